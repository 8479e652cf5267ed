package dev.baton.testing.system;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import dev.baton.common.Json;
import dev.baton.common.Service;
import dev.baton.common.TestPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Debian's {@code prometheus-alertmanager} on loopback, without clustering, and the receiver of its
 * notifications.
 */
final class Alertmanager implements Service {
  private final List<String> notifications = new CopyOnWriteArrayList<>();
  private final String address = "127.0.0.1:" + TestPorts.reservePort();
  private final HttpServer receiver;
  private final Process process;

  Alertmanager(Path directory, Path logFile) throws IOException {
    int receiverPort = TestPorts.reservePort();
    Path configuration =
        Files.writeString(
            Files.createDirectories(directory).resolve("alertmanager.yml"),
            """
            route: {receiver: test, group_by: [alertname], group_wait: 0s, group_interval: 1s, repeat_interval: 4h}
            receivers: [{name: test, webhook_configs: [{url: "http://127.0.0.1:%d/", send_resolved: true}]}]
            """
                .formatted(receiverPort));
    process =
        new ProcessBuilder(
                "prometheus-alertmanager",
                "--config.file=" + configuration,
                "--storage.path=" + directory,
                "--web.listen-address=" + address,
                "--cluster.listen-address=")
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    receiver =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), receiverPort),
            0,
            "/",
            exchange -> {
              for (JsonNode alert :
                  Json.MAPPER.readTree(exchange.getRequestBody()).required("alerts")) {
                notifications.add(
                    alert.at("/labels/alertname").asText()
                        + " "
                        + alert.required("status").asText());
              }
              exchange.sendResponseHeaders(200, -1);
              exchange.close();
            });
    receiver.start();
  }

  String getUrl() {
    return "http://" + address;
  }

  /** Returns the name and the status of each alert that Alertmanager has sent on. */
  List<String> listNotifications() {
    return List.copyOf(notifications);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
    receiver.stop(0);
  }
}
