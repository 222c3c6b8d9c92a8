package com.vadelma.vault.shard.store.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.shard.ShardFixture;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.store.backup.BackupRestorer.RestoredShard;
import com.vadelma.vault.shard.store.extents.ShardKeys;
import com.vadelma.vault.testing.ExpectedFailure;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Actions that a recovery must not undo wait until two providers would show a lost batch. */
class BackupEvidenceTest {
  private ShardFixture shard;

  @BeforeEach
  void storeRecord() throws Exception {
    shard = new ShardFixture(1);
    shard.storeRecord(0, "body");
    shard.runFor(Duration.ofSeconds(10));
  }

  @Test
  void extentIsDeletedOnlyAfterItsReleaseIsProven() throws Exception {
    Map<Label, Map<Label, byte[]>> disk = shard.disks.get(shard.members.getLast());
    var keys = new ShardKeys(0, () -> shard.keyring);
    Map<Label, Long> numbersByLabel =
        shard.replica.getDirectory().getPages().getExtents().stream()
            .filter(extent -> disk.containsKey(keys.computeExtentLabel(3, extent)))
            .collect(
                Collectors.toMap(extent -> keys.computeExtentLabel(3, extent), Extent::getNumber));
    shard.keyring = shard.keyring.addGeneration(shard.random);
    shard.runUntil(() -> !numbersByLabel.values().stream().allMatch(this::hasExtent));
    shard.runUntil(() -> !disk.keySet().containsAll(numbersByLabel.keySet()));
    numbersByLabel.keySet().removeAll(disk.keySet());

    shard.removeLastBackupBatch();
    RestoredShard restored = shard.restoreShard();

    assertThat(restored.damage()).isEmpty();
    shard.startReplica(restored.checkpoint());
    assertThat(numbersByLabel.values()).isNotEmpty().noneMatch(this::hasExtent);
  }

  /** One batch with the release becomes durable, and then the backup stops before its proof. */
  @Test
  void nodeThatIsLowOnSpaceKeepsAnExtentWhoseReleaseIsUnproven() throws Exception {
    Extent extent = shard.replica.getDirectory().getPages().findDataExtentFrom(0);
    Label label = new ShardKeys(0, () -> shard.keyring).computeExtentLabel(3, extent);
    shard.keyring = shard.keyring.addGeneration(shard.random);
    shard.runUntil(() -> !hasExtent(extent.getNumber()));
    shard.isWriteDropped = _ -> true;
    shard.runFor(Duration.ofSeconds(1));
    int writeCount = shard.logWriteNanos.size();
    shard.isWriteDropped = name -> name.kind() != BackupName.Kind.SEGMENT;
    shard.runUntil(() -> shard.logWriteNanos.size() > writeCount);
    shard.runFor(Duration.ofMillis(5));
    shard.isWriteDropped = _ -> true;

    shard.isSpaceLow = true;
    shard.runFor(Duration.ofSeconds(5));

    shard.removeLastBackupBatch();
    RestoredShard restored = shard.restoreShard();
    assertThat(restored.damage()).isEmpty();
    shard.startReplica(restored.checkpoint());
    assertThat(hasExtent(extent.getNumber())).isTrue();
    assertThat(shard.disks.get(shard.members.getLast()).containsKey(label))
        .as("the node holds an extent of the restored directory")
        .isTrue();
  }

  private boolean hasExtent(long number) {
    return shard.replica.getDirectory().getPages().findExtent(number) != null;
  }

  @Test
  void deleteIsRefusedOnceABatchHasFailedAtThreeProviders() {
    shard.isReplyDropped = (node, _) -> node.provider() < 3;
    shard.fetchRecord(0);
    shard.runFor(Duration.ofMillis(200));

    assertThat(shard.deleteRecord(0)).isInstanceOf(Outcome.Refused.class);

    shard.isReplyDropped = (_, _) -> false;
    shard.runFor(Duration.ofSeconds(10));
    assertThat(shard.fetchRecord(0)).isEqualTo("body");
  }

  @Test
  @ExpectedFailure(issue = "N-delete-with-one-provider", message = "outcome of the delete")
  void deleteIsDecidedIfThreeProvidersBeginToFailWithItsBatch() {
    shard.isReplyDropped = (node, _) -> node.provider() < 3;

    assertThat(shard.deleteRecord(0))
        .as("outcome of the delete")
        .isNotInstanceOf(Outcome.Unknown.class);
  }
}
