package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.history.HistoryChecker;
import com.vadelma.vault.history.HistoryRecorder;
import com.vadelma.vault.provider.StorageSettings;
import java.time.Duration;

/** A shard with three copies at each provider, whose closing provider is 0, for scripted faults. */
final class SmallCluster {
  static final long TIMEOUT_NANOS = SECONDS.toNanos(10);

  final SeedCluster cluster;
  final HistoryRecorder recorder;

  SmallCluster(int recordsPerBatch) {
    var scenario =
        new Scenario(
            Scenario.Kind.SURVIVABLE_FAULTS,
            ScenarioGenerator.createSettings(PadFormat.SEED, 30_000, 86_400, 60),
            3,
            3,
            recordsPerBatch,
            4,
            0,
            MILLISECONDS.toNanos(1),
            MILLISECONDS.toNanos(20));
    cluster = new SeedCluster(1, _ -> scenario, EngineDecorator.NONE);
    recorder = new HistoryRecorder(1, cluster.events::getNowNanos);
    cluster.startNodes();
  }

  SimulatedClients createClients(String idPrefix) {
    return new SimulatedClients(cluster, recorder, idPrefix);
  }

  /** Restarts {@code node} with 128 segments that total {@code capacityBytes}. */
  static void setCapacity(SimulatedStorageNode node, int capacityBytes) {
    node.crash();
    node.setSettings(createSettings(capacityBytes / 128, capacityBytes));
    node.start();
  }

  static StorageSettings createSettings(int segmentBytes, long capacityBytes) {
    return new StorageSettings(
        segmentBytes, capacityBytes, 2L * segmentBytes, Duration.ofMinutes(10), 1 << 16);
  }

  void checkHistory() {
    assertThat(HistoryChecker.findViolations(recorder.getHistory())).isEmpty();
  }
}
