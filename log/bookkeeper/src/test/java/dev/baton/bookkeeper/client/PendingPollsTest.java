package dev.baton.bookkeeper.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PendingPollsTest {
  private static final List<String> BOOKIES = List.of("a", "b", "c");

  @Test
  void bookieIsBackloggedAfterTwoRoundsUnlessAppendsDependOnIt() {
    PendingPolls polls = new PendingPolls();
    polls.addPoll("c", 10);

    assertThat(polls.findBackloggedBookie(BOOKIES, Set.of("a", "b")::contains, 11)).isEmpty();
    assertThat(polls.findBackloggedBookie(BOOKIES, Set.of("a", "b")::contains, 12)).contains("c");
    assertThat(polls.findBackloggedBookie(BOOKIES, "a"::equals, 12)).isEmpty();
    assertThat(polls.findBackloggedBookie(List.of("a", "c"), "a"::equals, 12)).isEmpty();
  }
}
