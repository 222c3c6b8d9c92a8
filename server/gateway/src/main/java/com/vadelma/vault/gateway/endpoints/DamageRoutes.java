package com.vadelma.vault.gateway.endpoints;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.gateway.audit.AuditEvent.Action;
import com.vadelma.vault.gateway.http.Problem;
import com.vadelma.vault.gateway.http.ProblemException;
import com.vadelma.vault.gateway.http.Reply;
import com.vadelma.vault.gateway.http.Route;
import com.vadelma.vault.gateway.routing.HostedShard;
import com.vadelma.vault.gateway.routing.PeerCaller;
import com.vadelma.vault.gateway.routing.PeerMethod;
import com.vadelma.vault.gateway.routing.ShardTable;
import com.vadelma.vault.shard.api.ShardStatus;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets an administrator give up the slots that a provider has lost. */
public record DamageRoutes(ShardTable shards, Supplier<Membership> membership, PeerCaller caller) {
  private static final long COMMIT_TIMEOUT_SECONDS = 3;

  /** Its handler is {@link #abandonSlotsIfLeading}. */
  public static final PeerMethod<Target, Attempt> ABANDON_SLOTS =
      new PeerMethod<>("damage.abandon-slots", Target.class, Attempt.class);

  /** The request's body. {@code shard} is boxed, so that a body without it is refused. */
  public record Target(Integer shard) {}

  /** The response's body. */
  public record Abandoned(long slotCount) {}

  /**
   * One gateway's answer. All components are empty if it does not lead the shard.
   *
   * @param refusal why its leader proposed nothing
   */
  public record Attempt(@Nullable Long slotCount, @Nullable String refusal, boolean timedOut) {}

  public Route getRoute() {
    return Route.ofAdmin(
        "POST",
        "shards/abandon-slots",
        Action.ABANDON_SLOTS,
        request -> Reply.ofJson(200, abandonSlots(request.parseBody(Target.class))));
  }

  private Abandoned abandonSlots(Target target) throws InterruptedException {
    if (target.shard() < 0 || target.shard() >= shards.getShardCount()) {
      throw new ProblemException(
          Problem.INVALID_ARGUMENT,
          "shard is %d; give a value from 0 to %d."
              .formatted(target.shard(), shards.getShardCount() - 1));
    }
    boolean mayHaveApplied = false;
    String refusal = "it has no reachable leader";
    for (GatewayMember member : membership.get().gateways()) {
      try {
        Attempt attempt = caller.callGateway(member.name(), ABANDON_SLOTS, target).get();
        if (attempt.slotCount() != null) {
          return new Abandoned(attempt.slotCount());
        }
        mayHaveApplied |= attempt.timedOut();
        refusal = attempt.refusal() == null ? refusal : attempt.refusal();
      } catch (ExecutionException _) {
        mayHaveApplied = true;
      }
    }
    throw mayHaveApplied
        ? new ProblemException(
            Problem.OUTCOME_UNKNOWN,
            "A gateway did not answer, so the slots may have been given up. Run 'vadelma status'.")
        : new ProblemException(
            Problem.CONFLICT, "Shard %d gave up no slot: %s.".formatted(target.shard(), refusal));
  }

  /** Blocks until this gateway's leader of the shard has applied the command, if there is one. */
  public Attempt abandonSlotsIfLeading(Target target) throws InterruptedException {
    HostedShard hosted = shards.getShard(target.shard());
    ShardStatus status = hosted == null ? null : hosted.getRecentStatus();
    if (hosted == null || status == null || status.leader() == null) {
      return new Attempt(null, null, false);
    }
    try {
      long slotCount =
          hosted.getShard().abandonMissingSlots().get(COMMIT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      return new Attempt(slotCount, null, false);
    } catch (ExecutionException e) {
      return new Attempt(
          null, e.getCause() == null ? e.toString() : e.getCause().getMessage(), false);
    } catch (TimeoutException _) {
      return new Attempt(null, null, true);
    }
  }
}
