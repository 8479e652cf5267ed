package dev.baton.metadata.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.Endpoint;
import dev.baton.common.ManualEventLoop;
import dev.baton.common.UnavailableException;
import dev.baton.metadata.protocol.MetadataProtocol;
import dev.baton.metadata.protocol.MetadataReply;
import dev.baton.metadata.protocol.MetadataRequest;
import dev.baton.transport.rpc.RpcMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

/** Durations are in virtual time. */
class FailoverClientTest {
  private static final List<Endpoint> CONTROLLERS =
      List.of(new Endpoint("a", 1), new Endpoint("b", 1), new Endpoint("c", 1));

  private record Call(Endpoint controller, CompletableFuture<byte[]> reply) {}

  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<Call> calls = new ArrayList<>();
  private final List<ControllerChannel> channels = new ArrayList<>();
  private final FailoverClient client =
      new FailoverClient(
          CONTROLLERS, ControllerTransport.overRpc(this::recordCall), loop, channels::add);

  @Test
  void operationMovesFromSilentControllerToTheFirstWithAQuorum() {
    answerCalls("a");
    CompletableFuture<String> result = startOperation();

    loop.advanceTime(1_000);
    assertThat(client.isConnected()).isFalse();
    answerCalls("b");
    answerCalls("a");
    assertThat(result).isNotDone();

    answerCalls("b");
    assertThat(result).isCompletedWithValue("b");
  }

  @Test
  void lateReplyOfTheActiveControllerEndsTheSearch() {
    answerCalls("a");
    CompletableFuture<String> result = startOperation();

    loop.advanceTime(2_000);
    answerCalls("a");

    assertThat(result).isCompletedWithValue("a");
    assertThat(client.isConnected()).isTrue();
    assertThat(channels).hasSize(1);
  }

  @RepeatedTest(20) // The preferred controller is random.
  void clientDoesNotReturnToASlowController() {
    answerCalls("a");

    loop.advanceTime(100);
    answerCalls("b");
    answerCalls("c");

    assertThat(channels).hasSize(1);
  }

  @RepeatedTest(20) // The preferred controller is random.
  void lateOperationLeavesAStalledConnectionAndPromptProbesDoNotUndoThat() {
    answerCalls("a");
    CompletableFuture<String> result = startOperation();

    loop.advanceTime(360);
    answerCalls("b");
    answerCalls("b");
    assertThat(result).isCompletedWithValue("b");

    for (int step = 0; step < 1_000; step++) {
      var _ = startOperation();
      loop.advanceTime(20);
      List.of("a", "b", "c").forEach(this::answerCalls);
    }
    assertThat(channels).hasSize(2);
  }

  @Test
  void operationFailsWithoutAQuorum() {
    CompletableFuture<String> result = startOperation();

    loop.advanceTime(5_000);

    assertThat(result.exceptionNow())
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("no quorum");
  }

  private CompletableFuture<String> startOperation() {
    return client.runOperation(channel ->
        channel
            .sendRequest(new MetadataRequest.ReadTable("table"))
            .thenApply(_ -> channel.controller().host()));
  }

  private <Q, R> CompletableFuture<R> recordCall(
      Endpoint controller, RpcMethod<Q, R> method, Q request, long timeoutMs) {
    calls.add(new Call(controller, new CompletableFuture<>()));
    return calls.getLast().reply().thenApply(method.replyCodec().decoder());
  }

  private void answerCalls(String host) {
    byte[] reply =
        MetadataProtocol.METHOD.replyCodec().encoder().apply(MetadataReply.ofPages(List.of()));
    loop.advanceTime(0);
    calls.stream()
        .filter(call -> call.controller().host().equals(host))
        .toList()
        .forEach(call -> call.reply().complete(reply));
    loop.advanceTime(0);
  }
}
