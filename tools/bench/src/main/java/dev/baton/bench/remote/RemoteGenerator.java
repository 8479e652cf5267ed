package dev.baton.bench.remote;

import dev.baton.bench.load.LoadPlan;
import dev.baton.bench.load.LoadResult;
import dev.baton.bench.load.LoadSource;
import dev.baton.common.Endpoint;
import dev.baton.common.InvalidInputException;
import dev.baton.common.UnavailableException;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The coordinator's end of the connection to one {@code baton load --coordinator} process. */
public final class RemoteGenerator implements LoadSource {
  private static final Logger LOG = LoggerFactory.getLogger(RemoteGenerator.class);
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final MessageChannel channel;

  private RemoteGenerator(MessageChannel channel) {
    this.channel = channel;
  }

  /**
   * Listens on {@code address} until {@code count} generators with {@code adminToken} have
   * connected.
   */
  public static List<RemoteGenerator> acceptGenerators(
      Endpoint address, String adminToken, int count) {
    List<RemoteGenerator> generators = new ArrayList<>();
    try (ServerSocket listener = new ServerSocket()) {
      listener.bind(address.toSocketAddress());
      listener.setSoTimeout((int) TIMEOUT.toMillis());
      while (generators.size() < count) {
        Socket socket = listener.accept();
        try {
          generators.add(new RemoteGenerator(new MessageChannel(socket, adminToken, true)));
        } catch (IOException | InvalidInputException | UnavailableException e) {
          LOG.warn("Refused a generator: {}", e.getMessage());
          socket.close();
        }
      }
      return generators;
    } catch (IOException e) {
      generators.forEach(RemoteGenerator::close);
      throw new UnavailableException(
          "%d of %d generators connected to %s: %s"
              .formatted(generators.size(), count, address, e.getMessage()),
          e);
    }
  }

  /**
   * Gives each of {@code generators} an equal share of {@code plan}, and waits until all are ready.
   */
  public static void distributePlan(List<RemoteGenerator> generators, LoadPlan plan) {
    for (int index = 0; index < generators.size(); index++) {
      generators.get(index).channel.sendMessage(plan.withShare(index, generators.size()));
    }
    generators.forEach(generator -> generator.channel.receiveMessage(String.class, TIMEOUT));
  }

  @Override
  public void startLoad() {
    channel.sendMessage("start");
  }

  @Override
  public void stopLoad() {
    channel.sendMessage("stop");
  }

  @Override
  public LoadResult awaitResult() {
    return channel.receiveMessage(LoadResult.class, TIMEOUT);
  }

  @Override
  public void close() {
    channel.close();
  }
}
