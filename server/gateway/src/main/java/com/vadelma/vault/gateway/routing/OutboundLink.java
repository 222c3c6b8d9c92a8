package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends operations and calls to another gateway, or through it to a third, and learns from its
 * heartbeats which shards they lead. When the connection closes, every unanswered operation ends as
 * {@link Outcome.Unknown}, unless a part of it was never sent. Its own heartbeats list the gateways
 * that it needs a relay to.
 */
final class OutboundLink extends Link {
  private final String gateway;
  private final Supplier<List<String>> relayTargets;
  private final Runnable onClaimsChanged;
  private final Map<Integer, Consumer<Outcome>> operations = new HashMap<>();
  private final Map<Integer, CompletableFuture<byte[]>> calls = new HashMap<>();
  private Map<String, List<LeaderClaim>> claimsByGateway = Map.of();
  private int nextNumber;

  OutboundLink(
      Channel channel,
      Scheduler loop,
      MemoryBudget budget,
      ClusterClock clock,
      int gatewayCount,
      String gateway,
      Supplier<List<String>> relayTargets,
      Runnable onClaimsChanged) {
    super(channel, loop, budget, clock, gatewayCount);
    this.gateway = gateway;
    this.relayTargets = relayTargets;
    this.onClaimsChanged = onClaimsChanged;
  }

  /** Returns whether the link is open, and its peer is {@code target} or relays to it. */
  boolean canReach(String target) {
    return claimsByGateway.containsKey(target);
  }

  List<LeaderClaim> getClaims(String target) {
    return claimsByGateway.getOrDefault(target, List.of());
  }

  void submitOperation(String target, Operation operation, Consumer<Outcome> callback) {
    int number = nextNumber++;
    if (!isOpen()) {
      callback.accept(Router.NOT_LEADER);
    } else if (trySend(
        target.equals(gateway) ? FrameType.OPERATION : FrameType.RELAYED_OPERATION,
        number,
        output -> OperationCodec.writeOperation(writeRelayTarget(output, target), operation),
        OperationCodec.getBody(operation))) {
      operations.put(number, callback);
    } else {
      callback.accept(Router.OVERLOADED);
    }
  }

  void sendCall(String target, String method, byte[] request, CompletableFuture<byte[]> response) {
    int number = nextNumber++;
    if (trySend(
        target.equals(gateway) ? FrameType.CALL : FrameType.RELAYED_CALL,
        number,
        output ->
            writeRelayTarget(output, target).writeCharSequence(method, StandardCharsets.UTF_8),
        request)) {
      calls.put(number, response);
    } else {
      response.completeExceptionally(createFailure("is busy or unreachable"));
    }
  }

  private ByteBuf writeRelayTarget(ByteBuf output, String target) {
    if (!target.equals(gateway)) {
      OperationCodec.writeText(output, target);
    }
    return output;
  }

  @Override
  void writeHeartbeat(ByteBuf output) {
    relayTargets.get().forEach(target -> OperationCodec.writeText(output, target));
  }

  @Override
  void handleHeartbeat(ByteBuf payload) {
    var received = new HashMap<String, List<LeaderClaim>>();
    received.put(gateway, readClaims(payload, gateway));
    while (payload.isReadable()) {
      String target = OperationCodec.readText(payload);
      received.put(target, readClaims(payload, target));
    }
    if (!received.equals(claimsByGateway)) {
      claimsByGateway = received;
      onClaimsChanged.run();
    }
  }

  private static List<LeaderClaim> readClaims(ByteBuf payload, String leader) {
    var claims = new ArrayList<LeaderClaim>();
    for (int count = payload.readInt(); count > 0; count--) {
      claims.add(
          new LeaderClaim(
              payload.readInt(), payload.readLong(), leader, OperationCodec.readText(payload)));
    }
    return claims;
  }

  @Override
  void handleMessage(FrameType type, int number, ByteBuf header, byte @Nullable [] body) {
    if (type == FrameType.OPERATION) {
      // Reports a body that had no memory as a refusal. That never hides a write, because only the
      // outcome of a fetch has a body.
      Outcome outcome = body == null ? Router.OVERLOADED : OperationCodec.readOutcome(header, body);
      requireRequest(operations.remove(number), number).accept(outcome);
    } else if (header.readBoolean() && body != null) {
      requireRequest(calls.remove(number), number).complete(body);
    } else {
      requireRequest(calls.remove(number), number)
          .completeExceptionally(
              new IOException("gateway " + gateway + " failed the call; see its log"));
    }
  }

  private static <T> T requireRequest(@Nullable T request, int number) {
    if (request == null) {
      throw new IllegalStateException("response " + number + " matches no request");
    }
    return request;
  }

  /** Returns false, because the client's request already holds a reservation for its body. */
  @Override
  boolean isQueueCharged() {
    return false;
  }

  @Override
  boolean hasPendingRequests() {
    return !operations.isEmpty() || !calls.isEmpty();
  }

  @Override
  void handleClose(List<Integer> unsentNumbers) {
    claimsByGateway = Map.of();
    onClaimsChanged.run();
    operations.forEach(
        (number, callback) ->
            callback.accept(unsentNumbers.contains(number) ? Router.NOT_LEADER : Router.UNKNOWN));
    operations.clear();
    calls.values().forEach(call -> call.completeExceptionally(createFailure("stopped answering")));
    calls.clear();
  }

  private IOException createFailure(String problem) {
    return new IOException("gateway " + gateway + " " + problem);
  }
}
