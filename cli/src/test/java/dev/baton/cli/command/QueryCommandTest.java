package dev.baton.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

@Isolated("It replaces System.out and System.err.")
class QueryCommandTest {
  @ParameterizedTest
  @ValueSource(strings = {"--calculate=COUNT", "--events", "--trace=ab", "--datasets", "--fields"})
  void namesTheEventsThatTheCoverageLacks(String option) throws IOException {
    String coverage =
        """
        {"partition": 1, "gaps": [{"first_sequence": 650, "end_sequence": 700}]},
        {"partition": 2, "first_sequence": 40}
        """;

    assertThat(runQuery(option, coverage))
        .contains("Partition 1 has lost sequences 650 to 699")
        .contains("Partition 2 no longer has this environment's events below sequence 40")
        .doesNotContain("Covers every event");
  }

  @Test
  void completeAnswerCoversEveryEvent() throws IOException {
    assertThat(runQuery("--calculate=COUNT", "{\"partition\": 1, \"staleness_ms\": 7}"))
        .contains("Covers every event acked more than 7 ms ago")
        .doesNotContain("Partition");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--trace=ab", "--datasets", "--fields"})
  void listingTakesATimeRangeAndRefusesAFilter(String option) throws IOException {
    assertThat(runQuery(option + " --time-range=600", "")).contains("?time_range=600");
    assertThatThrownBy(() ->
            CommandLine.populateCommand(new QueryCommand(), option, "--where=a exists").call())
        .hasMessageContaining("only --time-range");
  }

  /**
   * Returns the request's URI, standard output and standard error for an answer with {@code
   * coverageEntries}.
   */
  private static String runQuery(String option, String coverageEntries) throws IOException {
    byte[] answer = ("{\"coverage\": [" + coverageEntries + "]}").getBytes(UTF_8);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            System.out.println(exchange.getRequestURI());
            exchange.sendResponseHeaders(200, answer.length);
            exchange.getResponseBody().write(answer);
          }
        });
    server.start();
    PrintStream originalOut = System.out;
    PrintStream originalErr = System.err;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (PrintStream capture = new PrintStream(output, true, UTF_8)) {
      System.setOut(capture);
      System.setErr(capture);
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      assertThat(
              new CommandLine(new QueryCommand())
                  .execute((option + " --token=key --url=" + url).split(" ", -1)))
          .isZero();
    } finally {
      System.setOut(originalOut);
      System.setErr(originalErr);
      server.stop(0);
    }
    return output.toString(UTF_8);
  }
}
