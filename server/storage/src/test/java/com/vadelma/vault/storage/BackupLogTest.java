package com.vadelma.vault.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.storage.backup.BackupHost;
import com.vadelma.vault.storage.backup.BackupRestorer;
import com.vadelma.vault.storage.backup.BackupTail;
import com.vadelma.vault.storage.backup.BackupWriter;
import com.vadelma.vault.storage.backup.Confirmation;
import com.vadelma.vault.storage.backup.FrozenState;
import com.vadelma.vault.storage.memory.MemoryNode.Link;
import java.io.DataInputStream;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

/** The backup of a state that is only a hash of its log entries, which can have any size. */
class BackupLogTest implements BackupHost {
  private static final int MAX_ENTRY_BYTES = 2 << 20;

  private final StorageFixture fixture = new StorageFixture(3);
  private final BackupTail tail = new BackupTail();
  private final HashState state = new HashState();
  private final BackupWriter backup;
  private int snapshotBytes = Long.BYTES;
  private int fullBackupCount;

  private static final class HashState implements BackupRestorer.StateMachine {
    long hash;

    @Override
    public void readSnapshot(DataInputStream input) throws IOException {
      hash = input.readLong();
    }

    @Override
    public void applyEntry(byte[] entry) {
      hash = 1_000_003 * hash + Arrays.hashCode(entry);
    }

    @Override
    public List<Layout> listLayouts() {
      return List.of();
    }
  }

  BackupLogTest() {
    fixture.providers.setRequestListener((_, _) -> {});
    fixture.storage.stop();
    fixture.storage = new ShardStorage(fixture.createEnvironment(), fixture, this);
    backup = fixture.storage.getBackup();
    addEntry(1);
    fixture.storage.start();
    fixture.runUntil(fixture.storage::hasCheckedProviders);
    backup.start();
    fixture.advanceMillis(100);
  }

  private void addEntry(int length) {
    byte[] entry = new byte[length];
    fixture.random.nextBytes(entry);
    tail.addEntry(entry);
    state.applyEntry(entry);
    backup.recordRequest();
    backup.onLogEntryApplied();
  }

  /** Returns the milliseconds that it took. */
  private double awaitProof() {
    boolean[] isProven = {false};
    backup.awaitProvenBackup(() -> isProven[0] = true);
    return fixture.runUntil(() -> isProven[0]);
  }

  private void checkRecovery() throws IOException {
    fixture.storage.stop();
    StorageTransport blockingTransport =
        (node, request, timeoutNanos, callback) -> {
          var response = fixture.providers.sendAsync(node, request, timeoutNanos);
          fixture.runUntil(response::isDone);
          callback.accept(response.join());
        };
    var restored = new HashState();
    var restorer =
        new BackupRestorer(0, fixture.keyring, fixture.membership, blockingTransport, restored);
    assertThat(restorer.restoreDirectory().damage()).isEmpty();
    assertThat(restored.hash).isEqualTo(state.hash);
  }

  @Test
  void entriesOfAnySizeAreRestoredDespiteAForgingNodeOfEachProvider() throws IOException {
    for (int length : new int[] {0, 2028, 2029, 131_000, 140_000, 600_000, MAX_ENTRY_BYTES, 5}) {
      addEntry(length);
      assertThat(awaitProof()).isLessThan(200);
    }
    assertThat(fullBackupCount).isEqualTo(1);
    for (int provider = 0; provider < 4; provider++) {
      fixture.listNodes(provider).get(provider % 3).setForgedItems(_ -> true);
    }
    checkRecovery();
  }

  @Test
  void logThatOverflowsTheTailContinuesWithAFullBackupAtFullSpeed() throws IOException {
    snapshotBytes = 20 << 20;
    fixture.listNodes(0).forEach(node -> node.setLink(Link.REFUSING));
    fixture.advanceMillis(3000);
    for (int count = 0; count < 40; count++) {
      addEntry(1 << 20);
    }
    fixture.listNodes(0).forEach(node -> node.setLink(Link.UP));
    assertThat(backup.canAnswerNewStore()).isFalse();
    assertThat(awaitProof()).isLessThan(1500);

    addEntry(10);
    awaitProof();
    checkRecovery();
  }

  @Test
  void fullBackupIsPacedAndDelaysNoBatch() throws IOException {
    snapshotBytes = 7_500_000;
    for (int count = 0; count < 45; count++) {
      addEntry(100_000);
      fixture.advanceMillis(50);
    }
    fixture.runUntil(() -> fullBackupCount == 2);
    long startNanos = fixture.scheduler.nanoTime();
    long earlierPosition = tail.getConfirmation().fullBackupPosition();
    while (tail.getConfirmation().fullBackupPosition() == earlierPosition) {
      addEntry(100);
      assertThat(awaitProof()).isLessThan(60);
    }
    assertThat((fixture.scheduler.nanoTime() - startNanos) / 1e9).isBetween(9.5, 11.0);
    checkRecovery();
  }

  /** A full shard's log has about 250 KB/s, at 13,125 operations/s. */
  @Test
  void logOfAFullShardCostsUnderHalfAKilobytePerOperation() {
    // The directory is too large for the log to make a full backup due.
    snapshotBytes = 20 << 20;
    fixture.keyring = fixture.keyring.addGeneration(new SecureRandom());
    fixture.advanceMillis(40_000);
    long[] putBytes = {0};
    fixture.providers.setRequestListener(
        (_, request) ->
            putBytes[0] += request instanceof Request.Put put ? put.shares().length : 0);
    for (int round = 0; round < 4000; round++) {
      addEntry(fixture.random.nextInt(1000, 1500));
      fixture.advanceMillis(5);
    }
    double bytesPerOperation = putBytes[0] / (20.0 * 13_125);
    System.out.printf("The backup's log costs %.0f bytes per operation.%n", bytesPerOperation);
    assertThat(bytesPerOperation).isBetween(250.0, 450.0);
  }

  @Override
  public BackupTail getTail() {
    return tail;
  }

  @Override
  public long getTerm() {
    return 1;
  }

  @Override
  public ShardSettings getSettings() {
    return ShardSettings.DEFAULT;
  }

  @Override
  public FrozenState captureDirectory() {
    fullBackupCount++;
    long hash = state.hash;
    byte[] padding = new byte[snapshotBytes - Long.BYTES];
    return output -> {
      output.writeLong(hash);
      output.write(padding);
    };
  }

  @Override
  public long estimateDirectoryBytes() {
    return snapshotBytes;
  }

  @Override
  public int getOldestKeyGeneration() {
    return Integer.MAX_VALUE;
  }

  @Override
  public Executor getSnapshotExecutor() {
    return fixture.scheduler;
  }

  @Override
  public void proposeCover() {}

  @Override
  public void proposeConfirmation(Confirmation confirmation, Runnable onApplied) {
    fixture.scheduler.execute(
        () -> {
          tail.applyConfirmation(1, confirmation);
          onApplied.run();
        });
  }

  @Override
  public void awaitBarrier(Runnable action) {
    fixture.scheduler.execute(action);
  }
}
