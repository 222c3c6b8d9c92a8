package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.shard.Operation;
import com.vadelma.vault.shard.Outcome;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends operations and calls to another gateway, and learns from its heartbeats which shards it
 * leads. When the connection closes, every unanswered operation ends as {@link Outcome.Unknown}.
 */
final class OutboundLink extends Link implements OperationSink {
  private final String gateway;
  private final Runnable onClaimsChanged;
  private final Map<Integer, Consumer<Outcome>> operations = new HashMap<>();
  private final Map<Integer, CompletableFuture<byte[]>> calls = new HashMap<>();
  private @Nullable List<LeaderClaim> claims;
  private int nextNumber;

  OutboundLink(
      Channel channel,
      Scheduler loop,
      MemoryBudget budget,
      int gatewayCount,
      String gateway,
      Runnable onClaimsChanged) {
    super(channel, loop, budget, gatewayCount);
    this.gateway = gateway;
    this.onClaimsChanged = onClaimsChanged;
  }

  /** Returns whether the peer has sent a heartbeat and the connection is still open. */
  boolean isReady() {
    return claims != null;
  }

  List<LeaderClaim> getClaims() {
    return claims == null ? List.of() : claims;
  }

  @Override
  public void submit(Operation operation, Consumer<Outcome> callback) {
    int number = nextNumber++;
    if (!isOpen()) {
      callback.accept(Router.NOT_LEADER);
    } else if (trySend(
        FrameType.OPERATION,
        number,
        output -> OperationCodec.writeOperation(output, operation),
        OperationCodec.getBody(operation))) {
      operations.put(number, callback);
    } else {
      callback.accept(Router.OVERLOADED);
    }
  }

  void sendCall(String method, byte[] request, CompletableFuture<byte[]> response) {
    int number = nextNumber++;
    if (trySend(
        FrameType.CALL,
        number,
        output -> output.writeCharSequence(method, StandardCharsets.UTF_8),
        request)) {
      calls.put(number, response);
    } else {
      response.completeExceptionally(createFailure("is busy or unreachable"));
    }
  }

  @Override
  void writeHeartbeat(ByteBuf output) {}

  @Override
  void handleHeartbeat(ByteBuf payload) {
    var received = new ArrayList<LeaderClaim>();
    for (int count = payload.readInt(); count > 0; count--) {
      received.add(
          new LeaderClaim(
              payload.readInt(),
              payload.readLong(),
              gateway,
              new String(OperationCodec.readBytes(payload), StandardCharsets.UTF_8)));
    }
    if (!received.equals(claims)) {
      claims = received;
      onClaimsChanged.run();
    }
  }

  @Override
  void handleMessage(FrameType type, int number, ByteBuf header, byte @Nullable [] body) {
    if (type == FrameType.OPERATION) {
      // Only the outcome of a fetch has a body, so dropping one never hides a write.
      Outcome outcome = body == null ? Router.OVERLOADED : OperationCodec.readOutcome(header, body);
      requireRequest(operations.remove(number), number).accept(outcome);
    } else if (header.readBoolean() && body != null) {
      requireRequest(calls.remove(number), number).complete(body);
    } else {
      requireRequest(calls.remove(number), number)
          .completeExceptionally(createFailure("failed the call; see its log"));
    }
  }

  private static <T> T requireRequest(@Nullable T request, int number) {
    if (request == null) {
      throw new IllegalStateException("response " + number + " matches no request");
    }
    return request;
  }

  /** The client's request already holds a reservation for its body. */
  @Override
  boolean isQueueCharged() {
    return false;
  }

  @Override
  boolean hasPendingRequests() {
    return !operations.isEmpty() || !calls.isEmpty();
  }

  @Override
  void handleClose() {
    claims = null;
    onClaimsChanged.run();
    operations.values().forEach(callback -> callback.accept(Router.UNKNOWN));
    operations.clear();
    calls.values().forEach(call -> call.completeExceptionally(createFailure("stopped answering")));
    calls.clear();
  }

  private IOException createFailure(String problem) {
    return new IOException("gateway " + gateway + " " + problem);
  }
}
