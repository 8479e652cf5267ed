package dev.baton.bookkeeper.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.engine.LogServerSettings.Server;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ZonePlacementTest {
  @Test
  void spreadsPartitionsEvenlyWithOneBookiePerZone() {
    assertThat(countLedgers("a1 a2 b1 b2 c1 c2 c3", Set.of()))
        .isEqualTo(
            Map.of("a1", 30L, "a2", 30L, "b1", 30L, "b2", 30L, "c1", 20L, "c2", 20L, "c3", 20L));
  }

  @Test
  void prefersLiveBookiesAndNamesDeadOnesOnlyInADeadZone() {
    assertThat(countLedgers("a1 a2 b1 b2 c1", Set.of("a1", "b1", "b2")))
        .isEqualTo(Map.of("a2", 60L, "b1", 30L, "b2", 30L, "c1", 60L));
  }

  @Test
  void usesAllOfFourZonesUnlessOneIsDead() {
    assertThat(countLedgers("a1 b1 c1 d1", Set.of()).values()).containsOnly(45L);
    assertThat(countLedgers("a1 b1 c1 d1", Set.of("b1"))).containsOnlyKeys("a1", "c1", "d1");
  }

  @Test
  void refusesFewerThanThreeZones() {
    assertThatThrownBy(() -> countLedgers("a1 a2 b1", Set.of())).hasMessageContaining("3 zones");
  }

  /** Places 60 partitions on bookies whose names start with their zone. */
  private static Map<String, Long> countLedgers(String names, Set<String> dead) {
    List<Server> servers =
        Stream.of(names.split(" "))
            .map(name -> new Server(name, name.substring(0, 1), null, null))
            .toList();
    return IntStream.range(-1, 59)
        .boxed()
        .flatMap(partition ->
            ZonePlacement.chooseBookies(partition, servers, name -> !dead.contains(name)).stream())
        .collect(Collectors.groupingBy(name -> name, Collectors.counting()));
  }
}
