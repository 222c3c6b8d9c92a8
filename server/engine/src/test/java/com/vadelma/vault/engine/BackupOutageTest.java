package com.vadelma.vault.engine;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.storage.backup.BackupName.Kind;
import com.vadelma.vault.storage.memory.MemoryProviders;
import com.vadelma.vault.testing.ExpectedFailure;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the backup does while providers fail its puts. */
class BackupOutageTest {
  private final BackupFixture backup = new BackupFixture();
  private final ShardFixture fixture = backup.fixture;

  BackupOutageTest() {
    fixture.storeRecords(0, 5, 1);
    backup.advanceMillis(3000);
  }

  @Test
  @ExpectedFailure(issue = "N-delete-with-one-provider", message = "outcome of the delete")
  void deleteIsDecidedIfThreeProvidersBeginToFailWithItsBatch() {
    fixture.providers.setLatency(
        (node, request) ->
            node.provider() < 3 && request instanceof Request.Put
                ? SECONDS.toNanos(3600)
                : MemoryProviders.getDefaultLatencyNanos(request));

    assertThat(fixture.execute(BackupFixture.createDelete(0)))
        .as("outcome of the delete")
        .isNotInstanceOf(Outcome.Unknown.class);
  }

  @Test
  @ExpectedFailure(issue = "N-backup-growth", message = "log bytes after further changes of leader")
  void changesOfLeaderAddNoLogBeyondTheLimit() {
    backup.delayFullBackups();
    for (int second = 0; !backup.getLeaderStatus().writeFaults().backupBlocked(); second++) {
      assertThat(second).isLessThan(4000);
      sendDeletesForASecond();
    }
    long[] segmentBytes = {0};
    fixture.providers.setRequestListener(
        (node, request) -> {
          if (backup.findKind(node.provider(), request) == Kind.SEGMENT) {
            segmentBytes[0] += ((Request.Put) request).shares().length;
          }
        });

    for (int count = 0; count < 3; count++) {
      fixture.restartFromCheckpoint();
      IntStream.range(0, 5).forEach(_ -> sendDeletesForASecond());
    }

    assertThat(segmentBytes[0]).as("log bytes after further changes of leader").isZero();
  }

  /** Deletes of absent records fill the log without causing jobs. */
  private void sendDeletesForASecond() {
    var ids = new SplittableRandom(fixture.scheduler.nanoTime());
    for (int tick = 0; tick < 20; tick++) {
      ids.ints(1000, -(1 << 20), 0).forEach(id -> fixture.submit(BackupFixture.createDelete(id)));
      backup.advanceMillis(50);
    }
  }
}
