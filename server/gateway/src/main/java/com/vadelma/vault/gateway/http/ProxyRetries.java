package com.vadelma.vault.gateway.http;

import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.gateway.routing.ClusterDeadline;
import com.vadelma.vault.gateway.routing.Router;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.WriteDeadline;
import java.nio.ByteBuffer;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps refusals true for a PUT or DELETE that a proxy may have repeated. The proxy passes on only
 * the last gateway's answer, although an earlier gateway may have applied the write.
 */
final class ProxyRetries {
  private ProxyRetries() {}

  /** Replaces a refusal that another gateway need not have given with "outcome unknown". */
  static Reply convertRefusal(Reply reply) {
    Problem problem = reply.problem();
    if (problem == null
        || (reply.status() != 408 && reply.status() != 429 && reply.status() != 503)) {
      return reply;
    }
    return Reply.ofProblem(
        Problem.OUTCOME_UNKNOWN,
        "This gateway refused the request with %s, but the proxy may have sent it to another one before. Fetch the record to find out. A POST with Vadelma-Method is never repeated, and gets the refusal."
            .formatted(problem.getCode()));
  }

  /**
   * Routes a conditional write without an idempotency key, whose condition fails if an earlier copy
   * has taken effect. The write is recorded under {@code requestHash} with a random fingerprint, so
   * that any copy conflicts with it. A copy may also be a new request, so it still runs, but its
   * failed condition counts as unknown.
   */
  static void routeConditionalWrite(
      Router router,
      ByteBuffer requestHash,
      BiFunction<@Nullable IdempotencyKey, WriteDeadline, Operation> writeFactory,
      Consumer<Outcome> callback) {
    var key =
        new IdempotencyKey(
            requestHash.getLong(), requestHash.getInt(), ThreadLocalRandom.current().nextLong());
    var deadline = new ClusterDeadline(router.getClock(), router.getClock().getTime());
    Consumer<Outcome> copyCallback =
        outcome ->
            callback.accept(
                outcome instanceof Outcome.PreconditionFailed ? new Outcome.Unknown() : outcome);
    router.routeOperation(
        writeFactory.apply(key, deadline),
        outcome -> {
          if (outcome instanceof Outcome.IdempotencyConflict) {
            router.routeOperation(writeFactory.apply(null, WriteDeadline.NONE), copyCallback);
          } else {
            callback.accept(outcome);
          }
        });
  }
}
