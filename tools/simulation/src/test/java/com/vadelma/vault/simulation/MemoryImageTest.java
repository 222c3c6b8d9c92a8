package com.vadelma.vault.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.ShardReplica;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.api.ShardObserver;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs a shard twice from the same generator state, as after the restore of a memory image, with a
 * different store in each run. It compares the shares that providers receive under equal labels.
 */
class MemoryImageTest {
  /** Independent keystreams agree in 1 of 256 bytes. */
  private static final double MAX_EQUAL_BYTE_FRACTION = 1.0 / 32;

  @ParameterizedTest(name = "backup pages: {0}")
  @ValueSource(booleans = {false, true})
  void equalGeneratorStateRepeatsNoKeystream(boolean isBackup) {
    ShareRecorder firstRun = runStore("Patient/1", "{\"diagnosis\":\"SYNTHETIC-MARKER\"}");
    ShareRecorder secondRun = runStore("Flag/7", "{}");

    var equalByteFractions = new ArrayList<Double>();
    firstRun.sharesByLabel.forEach(
        (label, share) -> {
          byte[] otherShare = secondRun.sharesByLabel.getOrDefault(label, share);
          if (firstRun.backupLabels.contains(label) == isBackup
              && !Arrays.equals(share, otherShare)) {
            equalByteFractions.add(computeEqualByteFraction(share, otherShare));
          }
        });
    assertThat(equalByteFractions)
        .isNotEmpty()
        .allMatch(fraction -> fraction < MAX_EQUAL_BYTE_FRACTION);
  }

  private static double computeEqualByteFraction(byte[] first, byte[] second) {
    return IntStream.range(0, first.length).filter(index -> first[index] == second[index]).count()
        / (double) first.length;
  }

  private static ShareRecorder runStore(String id, String body) {
    var recorder = new ShareRecorder();
    var shard = new VirtualShard(1, new SplittableRandom(2));
    ShardReplica replica =
        shard.startLeader(
            ShardSettings.DEFAULT,
            1 << 20,
            Set.of(),
            ShardMetrics.NONE,
            recorder,
            transport ->
                (node, request, timeoutNanos, callback) -> {
                  if (request instanceof Request.Put put) {
                    recorder.recordPut(put);
                  }
                  transport.send(node, request, timeoutNanos, callback);
                });
    shard.runFor(SECONDS.toNanos(2));
    byte[] idBytes = id.getBytes(UTF_8);
    replica.submit(
        new Operation.Store(
            shard.createLocator().computeTag(idBytes),
            Precondition.NONE,
            null,
            idBytes,
            body.getBytes(UTF_8)),
        _ -> {});
    shard.runFor(SECONDS.toNanos(1));
    return recorder;
  }

  private static final class ShareRecorder implements ShardObserver {
    final Map<Label, byte[]> sharesByLabel = new HashMap<>();
    final Set<Label> backupLabels = new HashSet<>();

    void recordPut(Request.Put put) {
      int shareBytes = put.shares().length / put.labels().size();
      for (int index = 0; index < put.labels().size(); index++) {
        sharesByLabel.put(
            put.labels().get(index),
            Arrays.copyOfRange(put.shares(), index * shareBytes, (index + 1) * shareBytes));
      }
    }

    @Override
    public void onBackupPageWritten(int shard, List<Label> labels) {
      backupLabels.addAll(labels);
    }
  }
}
