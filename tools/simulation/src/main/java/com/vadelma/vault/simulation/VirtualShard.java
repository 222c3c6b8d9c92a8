package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.Mechanisms;
import com.vadelma.vault.shard.MemoryProviders;
import com.vadelma.vault.shard.ShardEnvironment;
import com.vadelma.vault.shard.ShardReplica;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.shard.api.SegmentedLruCache;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.simulation.ShardCluster.SeededSecureRandom;
import com.vadelma.vault.simulation.controls.ControlMechanisms;
import com.vadelma.vault.simulation.controls.Mechanism;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;

/** Hosts one production shard in virtual time, with a log and providers that never fail. */
public final class VirtualShard {
  final EventQueue events = new EventQueue(500_000_000);
  long commitLatencyNanos = 2_000_000;
  Mechanisms mechanisms = Mechanisms.DEFAULT;

  private final Membership membership;
  private Keyring keyring;
  private final SplittableRandom random;

  /** {@code keySeed} determines the keys, and {@code random} the shard's own random choices. */
  public VirtualShard(long keySeed, SplittableRandom random) {
    this(keySeed, random, 3);
  }

  public VirtualShard(long keySeed, SplittableRandom random, int nodesPerProvider) {
    membership = SimulatedCluster.createMembership(nodesPerProvider);
    keyring = Keyring.generate(new SeededSecureRandom(new SplittableRandom(keySeed)));
    this.random = random;
  }

  public Keyring getKeyring() {
    return keyring;
  }

  public RecordLocator createLocator() {
    return new RecordLocator(keyring);
  }

  /** Adds a key generation, and returns it. */
  int rotateKey() {
    keyring = keyring.addGeneration(new SeededSecureRandom(random));
    return keyring.getCurrentGeneration();
  }

  public long getNowNanos() {
    return events.getNowNanos();
  }

  public void runFor(long durationNanos) {
    events.runFor(durationNanos);
  }

  public void scheduleTask(long delayNanos, Runnable task) {
    events.schedule(delayNanos, task);
  }

  /** Returns the leader of an empty shard, ready for operations. */
  public ShardReplica startLeader(
      ShardSettings settings,
      long cacheBytes,
      Set<Mechanism> disabledMechanisms,
      ShardMetrics metrics,
      ShardObserver observer,
      UnaryOperator<StorageTransport> transportDecorator) {
    StorageTransport transport =
        transportDecorator.apply(new MemoryProviders(new SimulatedProcess(events, 0)));
    ShardReplica replica =
        createReplica(settings, cacheBytes, disabledMechanisms, metrics, observer, transport);
    startLeading(replica);
    events.runFor(SECONDS.toNanos(1));
    return replica;
  }

  ShardReplica createReplica(
      ShardSettings settings,
      long cacheBytes,
      Set<Mechanism> disabledMechanisms,
      ShardMetrics metrics,
      ShardObserver observer,
      StorageTransport transport) {
    var environment =
        new ShardEnvironment(
            0,
            settings,
            new SimulatedProcess(events, 0),
            new SeededSecureRandom(random),
            () -> keyring,
            () -> membership,
            transport,
            new SegmentedLruCache(cacheBytes),
            metrics,
            observer);
    return new ShardReplica(
        ControlMechanisms.disableMechanisms(
            environment.replaceMechanisms(mechanisms, environment.cache()), disabledMechanisms));
  }

  /** Gives {@code replica} a new leader, which replaces its current one. */
  public void startLeading(ShardReplica replica) {
    replica.startLeading(
        (term, logEntry, _) ->
            events.schedule(commitLatencyNanos, () -> replica.applyLogEntry(term, logEntry)),
        1);
  }
}
