package com.vadelma.vault.gateway.http;

import com.vadelma.vault.directory.IdempotencyKey;
import java.nio.ByteBuffer;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Keeps refusals true for a PUT or DELETE that a proxy may have repeated. The proxy passes on only
 * the last gateway's answer, although an earlier gateway may have applied the write.
 */
final class ProxyRetries {
  private static final Reply POSSIBLE_COPY =
      Reply.ofProblem(
          Problem.OUTCOME_UNKNOWN,
          "An identical conditional request came through a proxy in the last minutes, and this one"
              + " may be the proxy's copy of it. Fetch the record to find out, or send a new"
              + " request with an Idempotency-Key.");

  private ProxyRetries() {}

  /** Replaces a refusal that another gateway need not have given with "outcome unknown". */
  static Reply convertRefusal(Reply reply, RequestHead head) {
    Problem problem = reply.problem();
    if (problem == Problem.IDEMPOTENCY_CONFLICT && head.idempotencyKey == null) {
      return POSSIBLE_COPY;
    }
    if (problem == null
        || (reply.status() != 408 && reply.status() != 429 && reply.status() != 503)) {
      return reply;
    }
    return Reply.ofProblem(
        Problem.OUTCOME_UNKNOWN,
        "This gateway refused the request with %s, but the proxy may have sent it to another one before. Fetch the record to find out. A POST with Vadelma-Method, which a proxy must not repeat, gets the refusal."
            .formatted(problem.getCode()));
  }

  /**
   * Returns the key of a conditional write that has no Idempotency-Key. Its fingerprint is random,
   * so every identical request conflicts with it and has no effect. Such a request may be the
   * proxy's second copy, its delayed first copy, or a new one.
   */
  static IdempotencyKey createKey(ByteBuffer requestHash) {
    return new IdempotencyKey(
        requestHash.getLong(), requestHash.getInt(), ThreadLocalRandom.current().nextLong());
  }
}
