package com.vadelma.vault.simulation;

import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.PageCodec;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.history.Workload;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.Mechanisms;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.shard.api.SplitEnvironment;
import com.vadelma.vault.shard.store.backup.BackupRestorer;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** The cluster and the checkers of one seed of the paged engine. */
final class SimulatedCluster extends ShardCluster<SimulatedGateway> {
  final RecoveryChecker recoveryChecker = new RecoveryChecker();
  final ItemNames names = new ItemNames(this::getKeyring);
  final CountingMetrics metrics = new CountingMetrics();
  final TrafficChecker traffic;
  final WriteAheadLogChecker logChecker;
  final PadChecker padChecker = new PadChecker(this);
  final DirectoryChecker directoryChecker;

  /** Given to each gateway that starts afterwards. */
  ShardObserver observer = ShardObserver.NONE;

  /** Given to each gateway that starts afterwards. */
  Mechanisms mechanisms = Mechanisms.DEFAULT;

  /** Given to each gateway that starts afterwards. */
  SplitEnvironment splitEnvironment = SplitEnvironment.NONE;

  /** Wraps the transport of each gateway that starts afterwards. */
  UnaryOperator<StorageTransport> transportDecorator = UnaryOperator.identity();

  /** Whether the run began with {@link OldExtents}. */
  boolean hasOldExtents;

  private Directory committed;

  SimulatedCluster(long seed, Function<RandomGenerator, Scenario> drawScenario) {
    this(seed, drawScenario, new EventQueue(20_000_000));
  }

  private SimulatedCluster(
      long seed, Function<RandomGenerator, Scenario> drawScenario, EventQueue events) {
    super(seed, drawScenario, events);
    committed = new Directory(PageCodec.getCapacity(scenario.settings().pageBytes()));
    traffic = new TrafficChecker(this::getCommittedDirectory, names, scenario, events);
    logChecker = new WriteAheadLogChecker(this::getCommittedDirectory, names, traffic);
    directoryChecker =
        new DirectoryChecker(
            this::getCommittedDirectory, traffic, names, recoveryChecker, logChecker, padChecker);
    network.setListener(traffic);
    log.setListener(directoryChecker);
  }

  /** Returns another shard with this clock and keyring, and with its own nodes and checkers. */
  SimulatedCluster createSiblingShard() {
    var sibling = new SimulatedCluster(random.nextLong(), _ -> scenario, events);
    sibling.setKeyring(getKeyring());
    return sibling;
  }

  Directory getCommittedDirectory() {
    return committed;
  }

  /** Restores the directory from the providers, and restarts the crashed gateways from it. */
  void recoverGateways() throws IOException {
    StorageTransport transport = network.createTransport("recovery", createProcess());
    BackupRestorer.RestoredShard restored =
        BackupRestorer.restoreShard(
            SimulatedGateway.SHARD,
            scenario.settings(),
            getKeyring(),
            getMembership(),
            (node, request, timeoutNanos, callback) -> {
              List<Response> responses = new ArrayList<>();
              transport.send(node, request, timeoutNanos, responses::add);
              events.runUntil(timeoutNanos, () -> !responses.isEmpty());
              callback.accept(responses.getFirst());
            });
    Invariant.RECOVERY_KEEPS_DELETES.check(
        restored.damage().isEmpty(), restored.damage()::toString);
    var checkpoint = new ByteArrayOutputStream();
    restored.checkpoint().writeTo(checkpoint);
    committed =
        new Directory(new DataInputStream(new ByteArrayInputStream(checkpoint.toByteArray())));
    recoveryChecker.checkRestoredDirectory(committed);
    log.restartFrom(checkpoint.toByteArray());
    gateways.forEach(SimulatedGateway::start);
  }

  @Override
  protected SimulatedGateway createGateway(String name) {
    return new SimulatedGateway(name, this);
  }

  @Override
  protected Workload createWorkload(String idPrefix) {
    return new Workload(
        random.nextLong(), idPrefix, scenario.recordCount(), scenario.settings().pageBytes());
  }

  @Override
  protected Label inventExtentLabel(int provider, RandomGenerator source) {
    return names.computeExtentLabel(
        provider,
        new ItemId(
            source.nextBoolean() ? ItemId.KIND_DATA : ItemId.KIND_BACKUP,
            SimulatedGateway.SHARD,
            source.nextLong(1L << ItemId.EPOCH_BITS),
            source.nextLong(1L << 48)));
  }

  /** Scans the disk, since a get would make the node detect earlier corruption. */
  @Override
  LongSet scanFingerprints(MemoryDisk disk) {
    var fingerprints = new LongOpenHashSet();
    disk.findLong(
        value -> {
          if (traffic.isFingerprint(value)) {
            fingerprints.add(value);
          }
          return false;
        });
    return fingerprints;
  }
}
