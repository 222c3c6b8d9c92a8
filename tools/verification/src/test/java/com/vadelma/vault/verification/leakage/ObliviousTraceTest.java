package com.vadelma.vault.verification.leakage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.ShardReplica;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.shard.store.oblivious.ObliviousSettings;
import com.vadelma.vault.simulation.VirtualShard;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the providers' pooled traces of workloads that have equal volumes. */
final class ObliviousTraceTest {
  private static final int RECORD_COUNT = 10_000;
  private static final int ROUND_COUNT = 10_000;
  private static final int FETCH_COUNT = 16;
  private static final int OPERATION_COUNT = 21;
  private static final int ITEM_BYTES = 64 + 16;
  private static final double MAX_SCORE = 4.5;

  private enum Pattern {
    SCAN,
    WORKING_SET,
    SAME_RECORDS
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "NONE",
        "KEEP_POSITION",
        "RANDOM_PATH_ON_STASH_HIT",
        "SIZE_FROM_OCCUPANCY",
        "NO_DUMMY_READS"
      })
  void tracesDifferOnlyWithDefect(String defect) {
    var reference = new Trace(defect, Pattern.SCAN);
    boolean isDistinguished = false;
    for (Pattern pattern : List.of(Pattern.WORKING_SET, Pattern.SAME_RECORDS)) {
      var trace = new Trace(defect, pattern);
      double maxScore =
          trace.histograms.entrySet().stream()
              .mapToDouble(
                  entry ->
                      compareHistograms(entry.getValue(), reference.getHistogram(entry.getKey())))
              .max()
              .orElseThrow();
      boolean hasEqualWrites = trace.putCounts.equals(reference.putCounts);
      System.out.printf(
          "defect=%s pattern=%s reads=%d equal_writes=%b max_score=%.1f%n",
          defect, pattern, trace.readCount, hasEqualWrites, maxScore);
      System.out.printf(
          "  other extents deleted: %d against %d%n",
          trace.otherDeletions.size(), reference.otherDeletions.size());
      isDistinguished |= maxScore > MAX_SCORE || !hasEqualWrites;
    }
    assertEquals(!defect.equals("NONE"), isDistinguished);
  }

  /** Returns the two-sample chi-square statistic as a standard normal score. */
  private static double compareHistograms(long[] first, long[] second) {
    double statistic = 0;
    int degrees = 0;
    for (int bin = 0; bin < first.length; bin++) {
      double total = (double) first[bin] + second[bin];
      if (total >= 20) {
        statistic += Math.pow((double) first[bin] - second[bin], 2) / total;
        degrees++;
      }
    }
    double variance = 2.0 / (9 * degrees);
    return degrees == 0 ? 0 : (Math.cbrt(statistic / degrees) - 1 + variance) / Math.sqrt(variance);
  }

  private static final class ExtentHistory {
    String kind = "pad";
    int putRound;
    int readRound;
    int readCount;
  }

  private static final class Trace implements ShardObserver, ShardMetrics {
    final Map<String, long[]> histograms = new HashMap<>();
    final Map<String, Integer> putCounts = new HashMap<>();
    final Set<Label> otherDeletions = new HashSet<>();
    private final Map<Label, ExtentHistory> extents = new HashMap<>();
    private final Map<Label, ExtentHistory> unreadLabels = new HashMap<>();
    private final Set<Label> roundLabels = new HashSet<>();
    private final byte[][] bodies = new byte[RECORD_COUNT][];
    private int round;
    private int treeNodeCount;
    private int readCount;
    private int answerCount;
    private long missCount;

    Trace(String defect, Pattern pattern) {
      var random = new SplittableRandom(pattern.name().hashCode());
      var shard = new VirtualShard(1, random.split(), 6);
      // No cache, so that volumes are equal, and no slack, so that arrays overflow often.
      shard.useObliviousStore(
          ObliviousSettings.parseSettings(
              "block_bytes=64,roots=16,pad_arrays=64,slack=0,stash_fraction=1,defect=" + defect));
      ShardReplica leader =
          shard.startLeader(
              ShardSettings.DEFAULT,
              64 * 1000,
              Set.of(),
              this,
              this,
              transport ->
                  (node, request, timeoutNanos, callback) -> {
                    recordRequest(node.provider(), request);
                    transport.send(node, request, timeoutNanos, callback);
                  });
      RecordLocator locator = shard.createLocator();
      for (int record = 0; record < RECORD_COUNT; record++) {
        submitOperation(leader, locator, record, true);
        shard.runFor(500_000);
      }
      shard.runFor(100_000_000);
      for (round = 1; round <= ROUND_COUNT; round++) {
        int[] records =
            switch (pattern) {
              case SCAN ->
                  IntStream.range(0, OPERATION_COUNT)
                      .map(index -> (round * OPERATION_COUNT + index) % RECORD_COUNT)
                      .toArray();
              case WORKING_SET -> random.ints(0, 1000).distinct().limit(OPERATION_COUNT).toArray();
              case SAME_RECORDS -> IntStream.range(0, OPERATION_COUNT).toArray();
            };
        for (int index = 0; index < records.length; index++) {
          submitOperation(leader, locator, records[index], index >= FETCH_COUNT);
        }
        shard.runFor(50_000_000);
      }
      assertEquals(RECORD_COUNT + ROUND_COUNT * OPERATION_COUNT, answerCount);
      assertEquals(
          ROUND_COUNT * FETCH_COUNT,
          missCount,
          "volumes are equal only if every fetch of " + pattern + " is a cache miss");
    }

    private void submitOperation(
        ShardReplica leader, RecordLocator locator, int record, boolean isStore) {
      byte[] id = Integer.toString(record).getBytes(StandardCharsets.UTF_8);
      RecordTag tag = locator.computeTag(id);
      if (isStore) {
        bodies[record] = ByteBuffer.allocate(8).putInt(record).putInt(round).array();
      }
      leader.submit(
          isStore
              ? new Operation.Store(tag, Precondition.NONE, null, id, bodies[record])
              : new Operation.Fetch(tag, Precondition.NONE, false),
          outcome -> {
            answerCount++;
            if (isStore) {
              assertInstanceOf(Outcome.Stored.class, outcome);
            } else {
              assertArrayEquals(
                  bodies[record], assertInstanceOf(Outcome.Found.class, outcome).body());
            }
          });
    }

    /** Providers can tell a round's gets from a rebuild's, so this adds no knowledge. */
    @Override
    public void onSlotRead(Label label, @Nullable RecordTag tag, boolean isClosing) {
      roundLabels.add(label);
    }

    @Override
    public void addCount(Counter counter, long amount) {
      missCount += counter == Counter.CACHE_MISSES ? amount : 0;
    }

    long[] getHistogram(String feature) {
      return histograms.computeIfAbsent(feature, _ -> new long[256]);
    }

    private void recordRequest(int provider, Request request) {
      if (request instanceof Request.Put put
          && put.shares().length == ITEM_BYTES * put.labels().size()) {
        ExtentHistory history =
            extents.computeIfAbsent(
                put.extent(),
                _ -> {
                  var created = new ExtentHistory();
                  created.putRound = round;
                  created.readRound = round;
                  if (put.stream() != Request.Put.Stream.DATA) {
                    created.kind = "level " + treeNodeCount++ % 3;
                  }
                  return created;
                });
        put.labels().forEach(label -> unreadLabels.put(label, history));
        putCounts.merge(
            round + " " + provider + " " + history.kind + " " + put.labels().size(),
            1,
            Integer::sum);
      } else if (request instanceof Request.Get get) {
        get.labels().forEach(this::recordRead);
      } else if (request instanceof Request.Delete delete) {
        for (Label extent : delete.extents()) {
          ExtentHistory history = extents.get(extent);
          if (history == null) {
            otherDeletions.add(extent);
          } else if (history.readCount >= 0) {
            getHistogram(history.kind + " reads")[Math.min(255, history.readCount)]++;
            history.readCount = -1;
          }
        }
      }
    }

    private void recordRead(Label label) {
      ExtentHistory history = unreadLabels.remove(label);
      if (roundLabels.remove(label)) {
        assertNotNull(history, "a label was read twice");
        getHistogram(history.kind + " age")[(int) (6 * Math.log1p(round - history.putRound))]++;
        getHistogram(history.kind + " interval")[
            (int) (6 * Math.log1p(round - history.readRound))]++;
        getHistogram(history.kind + " label")[(int) (label.high() >>> 58)]++;
        history.readRound = round;
        history.readCount++;
        readCount++;
      }
    }
  }
}
