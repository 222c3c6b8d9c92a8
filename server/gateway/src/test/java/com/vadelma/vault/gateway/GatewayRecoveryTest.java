package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.gateway.routing.ShardMap;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class GatewayRecoveryTest {
  private static final ShardMap SPLITTING = ShardMap.createInitial(1).planSplit(3).startSplit();
  private static final List<String> NO_BACKUP = List.of("no backup");

  /** Returns the damage that remains for shard 1, which has no backup. */
  private static List<String> restoreChild(
      ShardMap map, List<String> parentDamage, List<Integer> frozenChildren) throws IOException {
    var parent =
        new RestoredShard(_ -> {}, 0, 0, 5, Instant.EPOCH, 1, parentDamage, frozenChildren);
    var child = new RestoredShard(_ -> {}, 0, 0, 0, null, 0, NO_BACKUP, List.of());
    return GatewayRecovery.restoreShard(1, map, shard -> shard == 0 ? parent : child).damage();
  }

  @Test
  void childNeedsNoBackupWhileItsParentServesItsClass() throws IOException {
    assertThat(restoreChild(SPLITTING, List.of(), List.of())).isEmpty();
    assertThat(restoreChild(SPLITTING, List.of(), List.of(2))).isEmpty();
  }

  @Test
  void mapThatLacksAChildIsRefused() {
    var parent = new RestoredShard(_ -> {}, 0, 0, 5, Instant.EPOCH, 1, List.of(), List.of(1));

    assertThatThrownBy(
            () -> GatewayRecovery.restoreShard(0, ShardMap.createInitial(1), _ -> parent))
        .hasMessageContaining("has moved records to the shards [1]");
  }

  @Test
  void childThatMayHaveServedNeedsABackup() throws IOException {
    assertThat(restoreChild(SPLITTING, List.of(), List.of(1))).isEqualTo(NO_BACKUP);
    assertThat(restoreChild(SPLITTING, List.of("unreadable"), List.of())).isEqualTo(NO_BACKUP);
    assertThat(restoreChild(SPLITTING.finishSplit(), List.of(), List.of())).isEqualTo(NO_BACKUP);
  }
}
