package com.vadelma.vault.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.bench.KeyChooser;
import com.vadelma.vault.bench.MixedTraffic;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.Operation;
import com.vadelma.vault.shard.Outcome;
import com.vadelma.vault.shard.RecordLocator;
import com.vadelma.vault.shard.ShardEnvironment;
import com.vadelma.vault.shard.ShardMetrics;
import com.vadelma.vault.shard.ShardObserver;
import com.vadelma.vault.shard.ShardReplica;
import com.vadelma.vault.shard.TinyLfuCache;
import com.vadelma.vault.simulation.SimulatedCluster.SeededSecureRandom;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.SplittableRandom;

/** One shard behind a {@link LimitedLink} in virtual time, with open-loop fetches and stores. */
final class FailoverFixture {
  private static final long COMMIT_LATENCY_NANOS = 5_000_000;
  private static final int LOAD_RATE = 10_000;

  private final EventQueue events = new EventQueue();
  final LimitedLink link = new LimitedLink(events);
  private final SplittableRandom random = new SplittableRandom(1);
  private final Keyring keyring = Keyring.generate(new SeededSecureRandom(random.split()));
  private final RecordLocator locator = new RecordLocator(keyring);
  private final Membership membership = SimulatedCluster.createMembership(3);
  private final PageCostCommand options;
  private final KeyChooser keys;
  private ShardReplica replica;

  /** The answers so far to the operations of one call of {@link #sendOperations}. */
  static final class Results {
    private final LongArrayList latenciesNanos = new LongArrayList();
    int successCount;
    int failureCount;

    long getLatencyMillis(double quantile) {
      latenciesNanos.sort(null);
      return latenciesNanos.getLong((int) (quantile * (latenciesNanos.size() - 1))) / 1_000_000;
    }
  }

  /** Loads the records that {@code options} describe. */
  FailoverFixture(PageCostCommand options) {
    this.options = options;
    options.shardCount = 1;
    keys = new KeyChooser(options.recordCount, !options.uniform, 0, 1, random);
    replica = createReplica(ShardObserver.NONE);
    startLeading(replica);
    events.runFor(SECONDS.toNanos(1));
    for (int index = 0; index < options.recordCount; index++) {
      events.runFor(SECONDS.toNanos(1) / LOAD_RATE);
      sendOperation(index, false, new Results());
    }
  }

  /** Replaces the leader by one with the same applied state and an empty cache. */
  void replaceLeader(ShardObserver observer) throws IOException {
    replica.stopLeading();
    var checkpoint = new ByteArrayOutputStream();
    replica.captureCheckpoint().writeTo(checkpoint);
    replica = createReplica(observer);
    replica.readCheckpoint(new ByteArrayInputStream(checkpoint.toByteArray())).run();
    startLeading(replica);
  }

  long[] getRecentlyRetiredPages() {
    return replica.getDirectory().getPages().getRecentlyRetiredPages();
  }

  Results sendOperations(int rate, int seconds) {
    return sendOperations(rate, seconds, MixedTraffic.FETCH_SHARE);
  }

  Results sendOperations(int rate, int seconds, double fetchShare) {
    var results = new Results();
    for (int count = 0; count < rate * seconds; count++) {
      events.runFor((long) (random.nextExponential() * SECONDS.toNanos(1) / rate));
      sendOperation(
          keys.drawIndex(events.getNowNanos()), random.nextDouble() < fetchShare, results);
    }
    return results;
  }

  private void sendOperation(int index, boolean isFetch, Results results) {
    byte[] id = ("record/" + index).getBytes(UTF_8);
    RecordTag tag = locator.computeTag(id);
    long startNanos = events.getNowNanos();
    replica.submit(
        isFetch
            ? new Operation.Fetch(tag, Precondition.NONE, false)
            : new Operation.Store(
                tag, Precondition.NONE, null, id, new byte[options.drawRecordSize(random)]),
        outcome -> {
          results.latenciesNanos.add(events.getNowNanos() - startNanos);
          if (outcome instanceof Outcome.Refused || outcome instanceof Outcome.Unknown) {
            results.failureCount++;
          } else {
            results.successCount++;
          }
        });
  }

  private ShardReplica createReplica(ShardObserver observer) {
    return new ShardReplica(
        new ShardEnvironment(
            0,
            options.createSettings(),
            new SimulatedProcess(events, 0),
            new SeededSecureRandom(random.split()),
            () -> keyring,
            () -> membership,
            link,
            new TinyLfuCache(options.computeCacheBytes()),
            ShardMetrics.NONE,
            observer,
            options.disabledMechanisms));
  }

  private void startLeading(ShardReplica leader) {
    leader.startLeading(
        (term, entry, _) ->
            events.schedule(COMMIT_LATENCY_NANOS, () -> leader.applyEntry(term, entry)),
        1);
  }
}
