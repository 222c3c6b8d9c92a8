package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Requester;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves another gateway's operations and calls, and relays them to the gateways that it cannot
 * reach. A relayed request is sent on as a direct one, so no request takes more than two hops.
 *
 * <pre>
 * heartbeat:      claims | any number of [gateway | claims], for those that it can relay to
 * claims:         count (4) | count x [shard (4) | term (8) | problem]
 * call header:    request: the method name; response: succeeded (1)
 * relayed header: gateway | the header of the operation or call; the response is a direct one
 * gateway, problem: length (2) | UTF-8
 * </pre>
 */
final class InboundLink extends Link {
  /** Covers the flush of the last outcome, and the gap before the next queued message. */
  private static final long QUIET_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Router router;
  private final RoutingEnvironment environment;
  private final Consumer<InboundLink> onClose;
  private int pendingCount;
  private int runningOperationCount;
  private long lastOutcomeNanos;
  private List<String> relayTargets = List.of();
  private boolean hasAnsweredHeartbeat;

  InboundLink(
      Channel channel,
      Router router,
      RoutingEnvironment environment,
      Consumer<InboundLink> onClose) {
    super(
        channel,
        router.getLoop(),
        environment.budget(),
        environment.clock(),
        environment.membership().get().gateways().size());
    this.router = router;
    this.environment = environment;
    this.onClose = onClose;
    lastOutcomeNanos = router.getLoop().nanoTime() - QUIET_NANOS;
  }

  @Override
  void writeHeartbeat(ByteBuf output) {
    writeClaims(output, environment.shards().getClaims());
    for (String gateway : relayTargets) {
      OutboundLink link = router.getDirectLink(gateway);
      // Offers a relay only to a responsive gateway. A write that is relayed to one that has just
      // frozen would end as unknown.
      if (link != null && link.isResponsive()) {
        OperationCodec.writeText(output, gateway);
        writeClaims(output, link.getClaims(gateway));
      }
    }
  }

  private static void writeClaims(ByteBuf output, List<LeaderClaim> claims) {
    output.writeInt(claims.size());
    for (LeaderClaim claim : claims) {
      output.writeInt(claim.shard()).writeLong(claim.term());
      OperationCodec.writeText(output, claim.problem());
    }
  }

  @Override
  void handleHeartbeat(ByteBuf payload) {
    var received = new ArrayList<String>();
    while (payload.isReadable()) {
      received.add(OperationCodec.readText(payload));
    }
    if (!hasAnsweredHeartbeat || !received.equals(relayTargets)) {
      hasAnsweredHeartbeat = true;
      relayTargets = received;
      sendHeartbeat();
    }
  }

  /** Returns whether closing the link now could leave an operation without its outcome. */
  boolean hasActiveOperations() {
    return runningOperationCount > 0
        || hasPartialMessage()
        || router.getLoop().nanoTime() - lastOutcomeNanos < QUIET_NANOS;
  }

  boolean hasRelayTargets() {
    return !relayTargets.isEmpty();
  }

  @Override
  void handleMessage(FrameType type, int number, ByteBuf header, byte @Nullable [] body) {
    pendingCount++;
    String gateway =
        type == FrameType.RELAYED_CALL || type == FrameType.RELAYED_OPERATION
            ? OperationCodec.readText(header)
            : environment.shards().getGatewayName();
    if (type == FrameType.CALL || type == FrameType.RELAYED_CALL) {
      handleCall(number, gateway, header.toString(StandardCharsets.UTF_8), body);
    } else if (body == null) {
      sendOutcome(number, Router.OVERLOADED);
    } else {
      handleOperation(
          number,
          gateway,
          OperationCodec.readOperation(header, body, environment.clock()),
          body.length);
    }
  }

  private void handleOperation(int number, String gateway, Operation operation, int bodyBytes) {
    MemoryBudget budget = environment.budget();
    Requester requester = operation.requester();
    if (!budget.tryReserve(requester, bodyBytes)) {
      sendOutcome(number, Router.OVERLOADED);
      return;
    }
    runningOperationCount++;
    router.submitDirectly(
        gateway,
        operation,
        outcome -> {
          runningOperationCount--;
          budget.releaseBytes(requester, bodyBytes);
          sendOutcome(number, outcome);
        });
  }

  private void sendOutcome(int number, Outcome outcome) {
    lastOutcomeNanos = router.getLoop().nanoTime();
    byte[] body = OperationCodec.getBody(outcome);
    boolean sent =
        trySend(
            FrameType.OPERATION, number, out -> OperationCodec.writeOutcome(out, outcome), body);
    if (!sent && body.length > 0) {
      sendOutcome(number, Router.OVERLOADED);
    } else {
      pendingCount--;
    }
  }

  private void handleCall(int number, String gateway, String method, byte @Nullable [] request) {
    if (request == null) {
      sendCallResult(number, null);
      return;
    }
    router
        .sendCall(gateway, method, request, router::getDirectLink)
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
  void handleClose(List<Integer> unsentNumbers) {
    onClose.accept(this);
  }
}
