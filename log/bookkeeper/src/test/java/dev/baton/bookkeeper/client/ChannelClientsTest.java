package dev.baton.bookkeeper.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.bookkeeper.metadata.BookieList;
import dev.baton.bookkeeper.metadata.LedgerRecord;
import dev.baton.bookkeeper.security.PeerSecurity;
import dev.baton.common.ClusterCredentials;
import dev.baton.common.Futures;
import dev.baton.metadata.InMemoryMetadataStore;
import dev.baton.metadata.MetadataStore;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieClientImpl;
import org.apache.bookkeeper.proto.PerChannelBookieClient;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.junit.jupiter.api.Test;

class ChannelClientsTest {
  @Test
  void disconnectDoesNotWaitForABlockedNetworkThread() throws Exception {
    EventLoopGroup threads = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    ClientConfiguration configuration = createConfiguration();
    Semaphore blocker = new Semaphore(0);
    try (BookKeeper client = BookKeeper.forConfig(configuration).eventLoopGroup(threads).build()) {
      new ChannelClients(configuration, threads, ClientThread.createWorkerPool(threads), client)
          .replaceStockClients();
      PerChannelBookieClient connection =
          ((BookieClientImpl) client.getClientCtx().getBookieClient())
              .create(BookieId.parse("blue-1"), null, null, false);
      Channel channel = threads.register(new NioSocketChannel()).sync().channel();
      FieldUtils.writeField(connection, "channel", channel, true);
      threads.execute(blocker::acquireUninterruptibly);

      assertThat(CompletableFuture.runAsync(connection::disconnect))
          .succeedsWithin(Duration.ofSeconds(30));
    } finally {
      blocker.release();
      threads.shutdownGracefully().sync();
    }
  }

  private static ClientConfiguration createConfiguration() {
    MetadataStore metadata = new InMemoryMetadataStore();
    ClientConfiguration configuration = new ClientConfiguration();
    MetadataDriver.configureClient(
        configuration,
        new TableLedgerManager(metadata, LedgerRecord.getTable("blue")),
        new BookieDirectory(Futures.awaitResult(metadata.watchTable(BookieList.TABLE)), "blue"));
    PeerSecurity.configureClient(configuration, new ClusterCredentials("test-secret", null));
    return configuration;
  }
}
