package com.vadelma.vault.shard.store.backup;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FullBackupPacerTest {
  private static final long FULL_SHARD_BYTES = 250_000_000;

  private boolean lacksCopy;
  private final FullBackupPacer pacer = new FullBackupPacer(0, () -> lacksCopy);

  @Test
  void rateFollowsTheSnapshotOnlyWhileACopyIsMissing() {
    assertThat(pacer.getBytesPerSecond(FULL_SHARD_BYTES)).isLessThan(1_000_000);

    lacksCopy = true;

    assertThat(FULL_SHARD_BYTES / pacer.getBytesPerSecond(FULL_SHARD_BYTES)).isEqualTo(90);
  }

  @Test
  void missingCopyShortensThePauseAfterASlowFullBackupToThreeMinutes() {
    var name = new BackupName(0, 1, 1, BackupName.Kind.FULL_BACKUP);
    pacer.onFullBackupStarted(name, 0);
    pacer.onFullBackupCompleted(name, SECONDS.toNanos(330));
    assertThat(pacer.canStartFullBackup(SECONDS.toNanos(330 + 600))).isFalse();

    lacksCopy = true;

    assertThat(pacer.canStartFullBackup(SECONDS.toNanos(330 + 179))).isFalse();
    assertThat(pacer.canStartFullBackup(SECONDS.toNanos(330 + 180))).isTrue();
  }
}
