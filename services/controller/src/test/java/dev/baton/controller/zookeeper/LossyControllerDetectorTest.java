package dev.baton.controller.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LossyControllerDetectorTest {
  private static final List<String> NAMES = List.of("a", "b", "c");

  private final Map<String, LossyControllerDetector> detectors = new TreeMap<>();
  private final Set<String> avoidances = new TreeSet<>();
  private String lateLinks = "";

  /** In {@code pattern}, which repeats, 1 stands for a late ping on each of {@code links}. */
  @ParameterizedTest
  @CsvSource({
    "ab ac, 10, b:a c:a",
    "ab ac, 1, b:a c:a",
    "ab ac, 1000, ''",
    "ab, 1, ''",
    "ab ac bc, 10, ''"
  })
  void twoControllersAvoidTheThirdOnlyWhileBothOfItsLinksAloneAreLate(
      String links, String pattern, String expected) {
    for (String name : NAMES) {
      detectors.put(
          name,
          new LossyControllerDetector(
              NAMES.stream().filter(peer -> !peer.equals(name)).toList(),
              peer ->
                  lateLinks.contains(name + peer) || lateLinks.contains(peer + name)
                      ? new CompletableFuture<>()
                      : CompletableFuture.completedFuture(detectors.get(peer).getLossyPeer()),
              peer -> avoidances.add(name + ":" + peer)));
    }
    assertThat(runChecks(links, pattern)).isEqualTo(expected);
    runChecks(links, "0");
    assertThat(runChecks(links, "0")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void pingIsLateIfAnyOfThreeConnectionsIs(int lateIndex) {
    Map<String, CompletableFuture<String>> replies = new TreeMap<>();
    CompletableFuture<String> ping =
        LossyControllerDetector.sendPing(
            method -> replies.computeIfAbsent(method.name(), _ -> new CompletableFuture<>()));
    List<CompletableFuture<String>> promptReplies = new ArrayList<>(replies.values());
    CompletableFuture<String> lateReply = promptReplies.remove(lateIndex);

    promptReplies.forEach(reply -> reply.complete("a"));
    assertThat(ping).isNotDone();
    lateReply.complete("a");
    assertThat(ping).isCompletedWithValue("a");
  }

  private String runChecks(String links, String pattern) {
    avoidances.clear();
    for (int index = 0; index < 16; index++) {
      lateLinks = pattern.charAt(index % pattern.length()) == '1' ? links : "";
      detectors.values().forEach(LossyControllerDetector::checkPeers);
    }
    return String.join(" ", avoidances);
  }
}
