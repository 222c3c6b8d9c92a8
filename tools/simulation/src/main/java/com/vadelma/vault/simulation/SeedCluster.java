package com.vadelma.vault.simulation;

import com.vadelma.vault.crypto.ArrayLabels;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.backup.ShardRecovery;
import com.vadelma.vault.history.Workload;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.provider.StorageSettings;
import com.vadelma.vault.shard.api.SplitEnvironment;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The cluster and the checkers of one seed. */
final class SeedCluster extends ShardCluster<SimulatedGateway> {
  static final int SHARD = 0;

  private static final long MAX_EVENT_COUNT = 20_000_000;
  private static final int SEGMENT_BYTES = 256 << 10;

  /** Scrubs slowly, since that would take most of the CPU time of an idle shard. */
  private static final StorageSettings STORAGE_SETTINGS =
      new StorageSettings(
          SEGMENT_BYTES, Long.MAX_VALUE, 2 * SEGMENT_BYTES, Duration.ofSeconds(2), 64 << 10);

  final EngineDecorator decorator;
  final ExtentChecker extents;
  final ContactChecker contacts = new ContactChecker();
  final CommandChecker commands;
  final SlotDamager damager = new SlotDamager(this);

  /** Given to each gateway that starts afterwards. */
  SplitEnvironment splitEnvironment = SplitEnvironment.NONE;

  SeedCluster(
      long seed, Function<RandomGenerator, Scenario> drawScenario, EngineDecorator decorator) {
    this(seed, drawScenario, decorator, new EventQueue(MAX_EVENT_COUNT), null);
  }

  private SeedCluster(
      long seed,
      Function<RandomGenerator, Scenario> drawScenario,
      EngineDecorator decorator,
      EventQueue events,
      @Nullable Keyring keyring) {
    super(seed, drawScenario, events);
    if (keyring != null) {
      setKeyring(keyring);
    }
    this.decorator = decorator;
    extents = new ExtentChecker(getKeyring(), this::getCommittedDirectory);
    commands = new CommandChecker(this::getKeyring, extents, contacts);
    network.setListener(extents);
    log.setListener(commands);
  }

  /** Returns another shard with this clock and keyring, and with its own nodes and checkers. */
  SeedCluster createSiblingShard() {
    return new SeedCluster(random.nextLong(), _ -> scenario, decorator, events, getKeyring());
  }

  ShardDirectory getCommittedDirectory() {
    return commands.getDirectory();
  }

  /** Restores the directory from the providers, and restarts the crashed gateways from it. */
  void recoverGateways() throws IOException {
    StorageTransport transport = network.createTransport("recovery", createProcess());
    ShardRecovery.RecoveredShard recovered =
        ShardRecovery.recoverShard(
            SHARD,
            getKeyring(),
            getMembership(),
            (node, request, timeoutNanos, callback) -> {
              List<Response> responses = new ArrayList<>();
              transport.send(node, request, timeoutNanos, responses::add);
              events.runUntil(timeoutNanos, () -> !responses.isEmpty());
              callback.accept(responses.getFirst());
            });
    // A child starts its backup with its arrays, which it creates only when its handover starts.
    boolean needsBackup =
        splitEnvironment.isSettled().getAsBoolean()
            || getCommittedDirectory().getRecordCount() > 0
            || getCommittedDirectory().getOwnership().isActivated();
    Invariant.RECOVERY_KEEPS_DELETES.check(
        !needsBackup || recovered.backup().damage().isEmpty(),
        recovered.backup().damage()::toString);
    var checkpoint = new ByteArrayOutputStream();
    recovered.state().captureCheckpoint().writeTo(checkpoint);
    commands.restartFrom(recovered.state().directory());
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
        random.nextLong(), idPrefix, scenario.recordCount(), ScenarioGenerator::drawBodyBytes);
  }

  @Override
  protected Label inventExtentLabel(int provider, RandomGenerator source) {
    long counter = source.nextLong(2 * getCommittedDirectory().getNextExtentCounter() + 1);
    long[] words = {source.nextLong(), ArrayLabels.packIndex(counter, ArrayLabels.EXTENT_INDEX)};
    extents.getLabels(provider).encodeIds(words);
    return new Label(words[0], words[1]);
  }

  @Override
  protected StorageSettings getStorageSettings() {
    return STORAGE_SETTINGS;
  }
}
