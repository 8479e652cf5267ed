package dev.baton.bookkeeper.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BookieStatesTest {
  private static final List<String> BOOKIES = List.of("dead", "remote", "local");

  private final BookieStates states = new BookieStates();

  @BeforeEach
  void recordPolls() {
    states.recordPoll("remote", false, true);
    states.recordPoll("local", true, true);
  }

  @Test
  void readsStayInTheZoneDespiteOneSlowRead() {
    states.getReadLoad("local").recordLatency(300, 1);
    assertThat(states.rankBookies(BOOKIES)).containsExactly("local", "remote", "dead");
  }

  @Test
  void readsLeaveASlowBookieAndReturnLater() {
    IntStream.range(0, 20).forEach(_ -> states.getReadLoad("local").recordLatency(200, 1));
    assertThat(states.rankBookies(BOOKIES)).startsWith("remote", "local");
    recordPolls();
    recordPolls();
    assertThat(states.rankBookies(BOOKIES)).startsWith("local");
  }

  @Test
  void aLongQueueSpreadsOverBothCopiesBeforeAnyReplyShowsIt() {
    for (String bookie : BOOKIES) {
      IntStream.range(0, 200).forEach(_ -> states.getReadLoad(bookie).recordLatency(100, 10));
    }

    List<String> choices = new ArrayList<>();
    for (int index = 0; index < 48; index++) {
      choices.add(states.rankBookies(BOOKIES).getFirst());
      states.getReadLoad(choices.getLast()).startRead();
    }

    assertThat(choices.subList(0, 12)).containsOnly("local");
    assertThat(choices).filteredOn("remote"::equals).hasSize(18);
  }

  @Test
  void aSuspectedBookieIsAvoidedUntilItAnswersAPoll() {
    states.suspectBookie("local");
    assertThat(states.rankBookies(BOOKIES)).startsWith("remote");
    assertThat(states.isWritable("local")).isFalse();
    recordPolls();
    assertThat(states.rankBookies(BOOKIES)).startsWith("local");
  }
}
