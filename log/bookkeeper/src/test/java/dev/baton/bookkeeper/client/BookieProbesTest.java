package dev.baton.bookkeeper.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.bookkeeper.metadata.BookieStatus;
import dev.baton.common.Endpoint;
import dev.baton.common.Json;
import dev.baton.common.UnavailableException;
import dev.baton.engine.LogServerSettings.Server;
import dev.baton.log.segment.Availability;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BookieProbesTest {
  /** Each bookie is in a zone of its own, and its name starts with its state. */
  @ParameterizedTest
  @CsvSource({
    "healthy-1, stalled-2, down-3, NO_QUORUM",
    "healthy-1, healthy-2, down-3, QUORUM",
    "healthy-1, healthy-2, stalled-3, ALL_SERVERS",
    "healthy-1, stalled-2, stalled-3, ALL_SERVERS"
  })
  void stalledBookieCountsOnlyWhileAnotherIsDown(
      String first, String second, String third, Availability expected) {
    Endpoint endpoint = new Endpoint("localhost", 1);
    List<Server> servers =
        Stream.of(first, second, third)
            .map(name -> new Server(name, name, endpoint, endpoint))
            .toList();

    assertThat(
            BookieProbes.probeServers(
                    servers,
                    name ->
                        name.startsWith("down")
                            ? CompletableFuture.failedFuture(new UnavailableException("refused"))
                            : CompletableFuture.completedFuture(createStatus(name)),
                    60_000)
                .join())
        .isEqualTo(expected);
  }

  /** Clients of earlier releases refuse an unknown member. */
  @Test
  void statusWithoutAStallHasOnlyTheMembersOfEarlierReleases() {
    assertThat(Json.MAPPER.valueToTree(createStatus("healthy-1")).fieldNames())
        .toIterable()
        .containsExactlyInAnyOrder(
            "name", "free_bytes", "writable", "stale_disk", "incomplete_ledger_count");
  }

  private static BookieStatus createStatus(String name) {
    return new BookieStatus(
        name, Long.MAX_VALUE, true, false, 0, null, name.startsWith("stalled") ? true : null);
  }
}
