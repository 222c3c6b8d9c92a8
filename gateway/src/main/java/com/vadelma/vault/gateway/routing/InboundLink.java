package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.shard.Operation;
import com.vadelma.vault.shard.Outcome;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves another gateway's operations and calls. It never forwards them again.
 *
 * <pre>
 * heartbeat:   count (4) | count x [shard (4) | term (8) | problem length (2) | problem]
 * call header: request: the method name; response: succeeded (1)
 * </pre>
 */
final class InboundLink extends Link {
  private final Router router;
  private final RoutingEnvironment environment;
  private final Consumer<InboundLink> onClose;
  private int pendingCount;

  InboundLink(
      Channel channel,
      Router router,
      RoutingEnvironment environment,
      Consumer<InboundLink> onClose) {
    super(
        channel,
        router.getLoop(),
        environment.budget(),
        environment.membership().get().gateways().size());
    this.router = router;
    this.environment = environment;
    this.onClose = onClose;
  }

  @Override
  void writeHeartbeat(ByteBuf output) {
    List<LeaderClaim> claims = environment.shards().getClaims();
    output.writeInt(claims.size());
    for (LeaderClaim claim : claims) {
      output.writeInt(claim.shard()).writeLong(claim.term());
      OperationCodec.writeBytes(output, claim.problem().getBytes(StandardCharsets.UTF_8));
    }
  }

  @Override
  void handleHeartbeat(ByteBuf payload) {}

  @Override
  void handleMessage(FrameType type, int number, ByteBuf header, byte @Nullable [] body) {
    pendingCount++;
    if (type == FrameType.CALL) {
      handleCall(number, header.toString(StandardCharsets.UTF_8), body);
    } else if (body == null) {
      sendOutcome(number, Router.OVERLOADED);
    } else {
      handleOperation(number, OperationCodec.readOperation(header, body), body.length);
    }
  }

  private void handleOperation(int number, Operation operation, int bodyBytes) {
    MemoryBudget budget = environment.budget();
    if (!budget.tryReserve(bodyBytes)) {
      sendOutcome(number, Router.OVERLOADED);
      return;
    }
    router.submitLocally(
        operation,
        outcome -> {
          budget.release(bodyBytes);
          sendOutcome(number, outcome);
        });
  }

  private void sendOutcome(int number, Outcome outcome) {
    pendingCount--;
    byte[] body = OperationCodec.getBody(outcome);
    boolean sent =
        trySend(
            FrameType.OPERATION, number, out -> OperationCodec.writeOutcome(out, outcome), body);
    if (!sent && body.length > 0) {
      sendOutcome(number, Router.OVERLOADED);
    }
  }

  private void handleCall(int number, String method, byte @Nullable [] request) {
    if (request == null) {
      sendCallResult(number, null);
      return;
    }
    environment
        .callHandlers()
        .dispatchCall(method, request)
        .whenCompleteAsync((response, _) -> sendCallResult(number, response), router.getLoop());
  }

  private void sendCallResult(int number, byte @Nullable [] response) {
    pendingCount--;
    if (response == null
        || response.length > MAX_MESSAGE_BYTES
        || !trySend(FrameType.CALL, number, out -> out.writeBoolean(true), response)) {
      trySend(FrameType.CALL, number, out -> out.writeBoolean(false), OperationCodec.NO_BODY);
    }
  }

  @Override
  boolean isQueueCharged() {
    return true;
  }

  @Override
  boolean hasPendingRequests() {
    return pendingCount > 0;
  }

  @Override
  void handleClose() {
    onClose.accept(this);
  }
}
