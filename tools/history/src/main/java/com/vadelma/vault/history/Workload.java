package com.vadelma.vault.history;

import com.vadelma.vault.history.Invocation.Method;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A seeded mix of fetches, stores and deletes, with and without conditions and idempotency keys.
 * Popularity is skewed: clients race on a few records, while most stay unchanged for long enough to
 * be relocated. Thread-safe.
 */
public final class Workload {
  private static final int MAX_ATTEMPTS = 6;

  private final SplittableRandom random;
  private final List<String> recordIds;
  private final ToIntFunction<RandomGenerator> drawSize;
  private final Map<String, String> lastEtags = new HashMap<>();
  private final Set<String> emptiedRecordIds = new HashSet<>();
  private long serialNumber;

  /** An invocation with the body that it sends, which is empty unless it is a store. */
  public record Request(Invocation invocation, byte[] body) {
    public static Request createFetch(String recordId) {
      return new Request(Invocation.createFetch(recordId), new byte[0]);
    }
  }

  /**
   * Creates a workload on records that must not exist yet.
   *
   * @param unitBytes body sizes are drawn around this size
   */
  public Workload(long seed, String idPrefix, int recordCount, int unitBytes) {
    this(seed, idPrefix, recordCount, source -> drawSize(source, unitBytes));
  }

  /** Creates a workload whose body sizes, in bytes, come from {@code drawSize}. */
  public Workload(
      long seed, String idPrefix, int recordCount, ToIntFunction<RandomGenerator> drawSize) {
    random = new SplittableRandom(seed);
    recordIds = IntStream.range(0, recordCount).mapToObj(index -> idPrefix + index).toList();
    this.drawSize = drawSize;
  }

  public List<String> getRecordIds() {
    return recordIds;
  }

  public synchronized Request drawRequest() {
    String recordId = recordIds.get((int) (recordIds.size() * Math.pow(random.nextDouble(), 3)));
    int percentile = random.nextInt(100);
    if (percentile < 35) {
      return createStore(recordId, true);
    }
    Invocation invocation;
    if (percentile < 43) {
      String ifMatch = drawCondition(recordId, 30);
      invocation = new Invocation(recordId, Method.DELETE, null, ifMatch, null, drawKey(recordId));
    } else {
      Method method = percentile < 48 ? Method.HEAD : Method.GET;
      invocation = new Invocation(recordId, method, null, null, drawCondition(recordId, 15), null);
    }
    return new Request(invocation, new byte[0]);
  }

  /** Returns an unconditional store. */
  public synchronized Request createStore(String recordId) {
    return createStore(recordId, false);
  }

  private Request createStore(String recordId, boolean mayBeConditional) {
    byte[] body =
        random.nextInt(50) == 0 && emptiedRecordIds.add(recordId)
            ? new byte[0]
            : Bodies.createBody(serialNumber++, drawSize.applyAsInt(random), random);
    String ifMatch = mayBeConditional ? drawCondition(recordId, 30) : null;
    String ifNoneMatch =
        mayBeConditional && ifMatch == null && random.nextInt(8) == 0 ? Invocation.ANY_ETAG : null;
    String content = Bodies.computeDigest(body);
    return new Request(
        new Invocation(recordId, Method.PUT, content, ifMatch, ifNoneMatch, drawKey(recordId)),
        body);
  }

  /**
   * Takes note of an answer and returns whether the client sends the same request again. Writes
   * with an idempotency key are repeated after a failure, and sometimes after a success.
   */
  public synchronized boolean acceptAnswer(Invocation invocation, Answer answer, int attemptCount) {
    // Conditions use only ETags that came with a body, so that the checker knows their store.
    if (answer.etag() != null && (invocation.content() != null || answer.content() != null)) {
      lastEtags.put(invocation.recordId(), answer.etag());
    }
    return invocation.idempotencyKey() != null
        && attemptCount < MAX_ATTEMPTS
        && (!answer.status().isDefinite() || random.nextInt(8) == 0);
  }

  private static int drawSize(RandomGenerator random, int unitBytes) {
    int percentile = random.nextInt(100);
    if (percentile < 85) {
      return random.nextInt(unitBytes / 2);
    }
    if (percentile < 95) {
      return unitBytes - random.nextInt(128);
    }
    return unitBytes + random.nextInt((percentile < 99 ? 3 : 14) * unitBytes);
  }

  private @Nullable String drawCondition(String recordId, int percent) {
    if (random.nextInt(100) >= percent) {
      return null;
    }
    return random.nextInt(10) == 0 ? Invocation.ANY_ETAG : lastEtags.get(recordId);
  }

  private @Nullable String drawKey(String recordId) {
    return random.nextBoolean() ? recordId + "-key-" + serialNumber++ : null;
  }
}
