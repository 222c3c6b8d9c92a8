package com.vadelma.vault.shard.store.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.ShardFixture;
import com.vadelma.vault.shard.store.extents.ShardKeys;
import java.time.Duration;
import java.util.HashSet;
import org.junit.jupiter.api.Test;

class BackupExtentTest {
  @Test
  void storedPutWithoutAReplyCausesNoFullBackup() throws Exception {
    var shard = new ShardFixture(0);
    StorageMember node = shard.members.getFirst();
    shard.storeRecord(1, "body");
    shard.runFor(Duration.ofSeconds(5));
    var keys = new ShardKeys(0, () -> shard.keyring);
    var fullBackups = new HashSet<Label>();
    shard.isReplyDropped =
        (target, put) ->
            target.equals(node)
                && put.stream() == Request.Put.Stream.BACKUP
                && BackupName.fromItemId(keys.decodeExtentLabel(0, put.extent())).isFullBackup()
                && fullBackups.add(put.extent());

    shard.startReplica(shard.replica.captureCheckpoint());
    shard.runFor(Duration.ofSeconds(20));

    assertThat(fullBackups).hasSize(1);
  }
}
