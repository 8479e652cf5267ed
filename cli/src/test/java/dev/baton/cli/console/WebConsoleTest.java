package dev.baton.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.transport.http.ClientIdentifier;
import dev.baton.transport.http.HttpRequest;
import dev.baton.transport.http.HttpResponse;
import dev.baton.transport.http.HttpRouter;
import dev.baton.transport.http.StreamingHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class WebConsoleTest {
  @Test
  void filesNeedNoMemoryOfBlockingRequests() {
    List<String> nonBlockingPaths = new ArrayList<>();
    WebConsole.addOperatorRoutes(
        new HttpRouter() {
          @Override
          public void addRoute(
              String method, String pathPattern, Function<HttpRequest, HttpResponse> handler) {}

          @Override
          public void addStreamingRoute(
              String method, String pathPattern, StreamingHandler handler) {
            nonBlockingPaths.add(pathPattern);
          }

          @Override
          public void addClientIdentifier(ClientIdentifier identifier) {}
        });

    assertThat(nonBlockingPaths).contains("/", "/console/{name}", "/console/uplot/uPlot.esm.js");
  }
}
