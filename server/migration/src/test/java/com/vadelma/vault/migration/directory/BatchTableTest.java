package com.vadelma.vault.migration.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.migration.directory.Command.AddBatch;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BatchTableTest {
  private static final int CAPACITY = 512;

  private final Random random = new Random(1);

  @Test
  void batchesInAnyOrderSurviveTheLogAndASnapshotUnlessTheyOverlapOrOverflow() throws IOException {
    for (int count = 0; count < 100; count++) {
      var commands = new ArrayList<Command>(List.of(createExtent(4)));
      AddBatch[] expected = new AddBatch[CAPACITY];
      for (int index = 0; index < 20; index++) {
        var batch = new AddBatch(random.nextInt(CAPACITY), random.nextInt(1, 80), new byte[64]);
        random.nextBytes(batch.digests());
        commands.add(batch);
        int start = (int) batch.firstSlot();
        int end = start + batch.slotCount();
        if (end <= CAPACITY && Arrays.stream(expected, start, end).allMatch(Objects::isNull)) {
          Arrays.fill(expected, start, end, batch);
        }
      }

      BatchTable batches = applyAndRestore(commands);

      for (int offset = 0; offset < CAPACITY; offset++) {
        long slot = offset;
        if (expected[offset] == null) {
          assertThatThrownBy(() -> batches.getBatchOf(slot))
              .hasMessageContaining("no committed batch");
        } else {
          assertThat(batches.getBatchOf(slot).digests()).isEqualTo(expected[offset].digests());
        }
      }
    }
  }

  @Test
  void extentThatIsClosedOrHasNoStripesTakesNoBatch() throws IOException {
    var batch = new AddBatch(0, 8, new byte[16]);
    var close = new Command.AdvanceExtent(0, Extent.State.CLOSED);

    assertThat(applyAndRestore(List.of(createExtent(4), close, batch)).listBatches()).isEmpty();
    assertThat(applyAndRestore(List.of(createExtent(1), batch)).listBatches()).isEmpty();
  }

  @Test
  void copyDigestsFollowTheSnapshotAndMayBeAbsent() throws IOException {
    var batch = new AddBatch(8, 8, new byte[16]);
    random.nextBytes(batch.digests());
    var directory = new Directory(CAPACITY);
    directory.applyLogEntry(
        1, new LogEntry(1, 1, 0, 0, List.of(createExtent(1), new Command.AddCopyDigest(2, batch))));

    assertThat(restoreCopyDigests(directory.createBackupSnapshot()).listBatches(2))
        .usingRecursiveFieldByFieldElementComparator()
        .containsExactly(batch);
    assertThat(restoreCopyDigests(directory.createSnapshot()).listBatches(2)).isEmpty();
  }

  private static CopyDigests restoreCopyDigests(Snapshot snapshot) throws IOException {
    var bytes = new ByteArrayOutputStream();
    snapshot.writeTo(new DataOutputStream(bytes));
    var input = new DataInputStream(new ByteArrayInputStream(bytes.toByteArray()));
    var directory = new Directory(input);
    directory.readCopyDigests(input);
    return directory.getPages().getExtentOf(0).getCopyDigests();
  }

  private static Command createExtent(int width) {
    return new Command.OpenExtent(
        0,
        1,
        CAPACITY,
        new byte[1],
        new int[Slots.SHARE_COUNT][width + 2],
        new ExtentFormat(
            ExtentFormat.CURRENT_VERSION,
            ExtentFormat.NO_PROVIDER,
            Collections.nCopies(Slots.SHARE_COUNT, width)));
  }

  private static BatchTable applyAndRestore(List<Command> commands) throws IOException {
    var directory = new Directory(1000);
    directory.applyLogEntry(
        1,
        LogEntryCodec.decodeLogEntry(
            LogEntryCodec.encodeLogEntry(new LogEntry(1, 1, 0, 0, commands))));
    var snapshot = new ByteArrayOutputStream();
    directory.createSnapshot().writeTo(new DataOutputStream(snapshot));
    return new Directory(new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())))
        .getPages()
        .getExtentOf(0)
        .getBatches();
  }
}
