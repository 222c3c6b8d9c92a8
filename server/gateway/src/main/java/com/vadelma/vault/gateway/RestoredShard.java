package com.vadelma.vault.gateway;

import com.vadelma.vault.consensus.LogStateMachine.Checkpoint;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state that a shard's backup gives.
 *
 * @param lastTerm the highest Raft term that the backup shows, or 0
 * @param recoveryCount no less than the earlier recoveries after which the shard wrote a backup
 * @param backupTime no store acknowledged before it is missing; null if nothing was restored
 * @param keyGeneration the newest generation that the backup uses, or 0
 * @param damage why acknowledged deletes or older stores may be missing; empty if none are
 * @param children the shards to which it has handed over records
 */
public record RestoredShard(
    Checkpoint checkpoint,
    long lastTerm,
    long recoveryCount,
    long recordCount,
    @Nullable Instant backupTime,
    int keyGeneration,
    List<String> damage,
    List<Integer> children) {
  RestoredShard dismissDamage() {
    return new RestoredShard(
        checkpoint,
        lastTerm,
        recoveryCount,
        recordCount,
        backupTime,
        keyGeneration,
        List.of(),
        children);
  }
}
