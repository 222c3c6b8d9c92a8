package com.vadelma.vault.directory.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.directory.HashClass;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.IndexEntry;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.TableSlice;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.TakenRound;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.commands.LogEntry;
import com.vadelma.vault.directory.commands.LoggedWrite;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.LogExtent;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Stores, uploads, deletes, log extents and the commands of a split. */
class WriteCommandsTest {
  private static final RecordTag TAG = ShardDriver.getTag(1);
  private static final int BLOCK_BYTES = ShardDriver.BLOCK_BYTES;

  private final ShardDriver driver = new ShardDriver(1);
  private final ShardDirectory directory = driver.directory;

  WriteCommandsTest() {
    driver.createShard(0, 0);
  }

  private Result storeVersion(
      long version, Precondition precondition, @Nullable IdempotencyKey key) {
    return driver.appendWrite(ShardDriver.createStore(TAG, version, 0, 1500, precondition, key));
  }

  private static Precondition requireVersion(long version) {
    return new Precondition(new long[] {version}, null);
  }

  private CommandResult appendStore(
      ExtentName extent, int firstCell, int cellCount, int byteCount) {
    List<LoggedWrite> writes = List.of(driver.createStore(TAG, byteCount));
    return driver.applyCommand(new Command.AppendLog(extent, firstCell, cellCount, writes));
  }

  @Test
  void preconditionsAreDecidedInLogOrder() {
    List<Result> results =
        driver.appendBatch(
            List.of(
                ShardDriver.createStore(TAG, 10, 0, 100, Precondition.NONE, null),
                ShardDriver.createStore(TAG, 11, 0, 2000, requireVersion(10), null),
                ShardDriver.createStore(TAG, 12, 0, 100, requireVersion(10), null)));
    assertThat(results)
        .containsExactly(
            new Result(Result.Status.CREATED, 10, false),
            new Result(Result.Status.REPLACED, 11, false, 10),
            new Result(Result.Status.PRECONDITION_FAILED, 0, false));
    assertThat(directory.getBlockCount()).isEqualTo(2);
    assertThat(driver.applyCommand(new Command.Delete(TAG, requireVersion(10), null)))
        .isEqualTo(new CommandResult.Deleted(results.get(2)));
    assertThat(driver.deleteRecord(TAG)).isEqualTo(new Result(Result.Status.DELETED, 0, false, 11));
    assertThat(directory.findRecord(TAG)).isNull();
    assertThat(directory.getDirtyBlockCount()).isZero();
    assertThat(driver.takeRound(0, 1).getBlock(0)).isEqualTo(Addresses.NONE);
  }

  @Test
  void idempotencyKeyRepeatsFirstResultUntilItExpires() {
    var key = new IdempotencyKey(5, 6, 7);
    storeVersion(10, Precondition.NONE, key);
    assertThat(storeVersion(11, Precondition.NONE, key))
        .isEqualTo(new Result(Result.Status.CREATED, 10, true));
    assertThat(storeVersion(12, Precondition.NONE, new IdempotencyKey(5, 6, 9)).status())
        .isEqualTo(Result.Status.IDEMPOTENCY_CONFLICT);
    assertThat(directory.findVersion(TAG)).isEqualTo(10);
    assertThat(directory.findExpiringResult(key)).isNull();

    driver.advanceClock(390_000);
    assertThat(directory.hasResultFor(key)).isTrue();
    driver.advanceClock(20_000);
    assertThat(directory.hasResultFor(key)).isFalse();
    assertThat(directory.findExpiringResult(key))
        .isEqualTo(new Result(Result.Status.CREATED, 10, true));
    driver.advanceClock(300_000);
    assertThat(directory.getSavedResultCount()).isZero();
  }

  private void startUpload(long version) {
    assertThat(driver.appendWrite(new LoggedWrite.UploadPart(version, 0, 3 * BLOCK_BYTES)))
        .isEqualTo(Result.APPLIED);
    assertThat(directory.getBlockCount()).isEqualTo(3);
  }

  private Result publishUpload(long version, int uploadedBytes, Precondition precondition) {
    return driver.appendWrite(
        ShardDriver.createStore(TAG, version, uploadedBytes, 10, precondition, null));
  }

  @Test
  void uploadIsInvisibleUntilPublished() {
    startUpload(20);
    driver.unpinAllBlocks();
    assertThat(directory.findRecord(TAG)).isNull();
    assertThat(driver.appendWrite(new LoggedWrite.UploadPart(20, BLOCK_BYTES, BLOCK_BYTES)))
        .isEqualTo(Result.REJECTED);
    assertThat(driver.appendWrite(new LoggedWrite.UploadPart(20, 3 * BLOCK_BYTES, 5)))
        .isEqualTo(Result.REJECTED);
    assertThat(publishUpload(20, 3 * BLOCK_BYTES, Precondition.NONE).changesRecord()).isTrue();
    driver.startEpoch();
    assertThat(Arrays.stream(driver.getRecord(TAG).blocks()).map(directory::getBlockBytes))
        .containsExactly(BLOCK_BYTES, BLOCK_BYTES, BLOCK_BYTES, 10);
  }

  @Test
  void uploadEndsWithFailedConditionWrongLengthAbortOrEpoch() {
    List<Runnable> endings =
        List.of(
            () -> publishUpload(20, 3 * BLOCK_BYTES, requireVersion(1)),
            () -> publishUpload(20, 2 * BLOCK_BYTES, Precondition.NONE),
            () -> driver.applyCommand(new Command.AbortUpload(20)),
            driver::startEpoch);
    for (Runnable ending : endings) {
      startUpload(20);
      ending.run();
      assertThat(directory.getBlockCount()).isZero();
      assertThat(publishUpload(20, 3 * BLOCK_BYTES, Precondition.NONE)).isEqualTo(Result.REJECTED);
      assertThat(directory.findRecord(TAG)).isNull();
    }
  }

  @Test
  void batchIsRejectedUnlessItContinuesTheLog() {
    ExtentName first = driver.openLog();
    ExtentName second = driver.openLog();
    var unknown = new ExtentName(first.epoch() + 1, first.counter(), 0);
    assertThat(appendStore(first, 0, 8, 100)).isInstanceOf(CommandResult.Appended.class);
    long version = directory.findVersion(TAG);
    assertThat(
            List.of(
                appendStore(unknown, 8, 8, 100),
                appendStore(first, 0, 8, 100),
                appendStore(first, 16, 8, 100),
                appendStore(first, 8, 1, BLOCK_BYTES + 1),
                appendStore(first, 8, 8, -1),
                appendStore(first, 8, LogExtent.MAX_BATCH_CELLS + 1, 100)))
        .containsOnly(CommandResult.REJECTED);
    assertThat(directory.findVersion(TAG)).isEqualTo(version);

    assertThat(appendStore(second, 0, 8, 100)).isInstanceOf(CommandResult.Appended.class);
    assertThat(appendStore(first, 8, 8, 100)).isEqualTo(CommandResult.REJECTED);
    driver.applyCommand(new Command.CloseLog(second));
    assertThat(appendStore(second, 8, 8, 100)).isEqualTo(CommandResult.REJECTED);
  }

  @Test
  void emptyLogExtentIsReleasedWhenItCloses() {
    ExtentName closed = driver.openLog();
    ExtentName open = driver.openLog();
    driver.storeRecord(TAG, 100);
    driver.applyCommand(new Command.CloseLog(closed));
    assertThat(directory.isReferenced(closed.epoch(), closed.counter())).isFalse();
    assertThat(directory.isReferenced(open.epoch(), open.counter())).isTrue();
    assertThat(directory.listRetainedLogs()).isEmpty();

    driver.startEpoch();
    assertThat(directory.isReferenced(open.epoch(), open.counter())).isFalse();
    assertThat(directory.listRetainedLogs()).hasSize(1);
    assertThat(directory.listRetainedLogs().getFirst().batchCellCounts()).containsExactly(8);
  }

  @Test
  void logIsRetainedForDirtyBlockOfAnyAge() {
    driver.storeRecord(ShardDriver.getTag(2), 100);
    ExtentName oldest = directory.listLogExtents().getFirst().name();
    for (int index = 0; index < 100; index++) {
      driver.storeRecord(TAG, 256 * BLOCK_BYTES);
    }
    assertThat(directory.getOldestDirtyAgeCells()).isGreaterThan(directory.getMaxLogAgeCells());
    assertThat(directory.isReferenced(oldest.epoch(), oldest.counter())).isTrue();
    driver.unpinAllBlocks();
    assertThat(directory.listLogExtents()).hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void blockThatReplacedADirtyOneIsWrittenBackLastUntilItIsOld() {
    driver.storeRecord(TAG, 100);
    driver.storeRecord(TAG, 100);
    driver.storeRecord(ShardDriver.getTag(2), 100);
    driver.storeRecord(ShardDriver.getTag(3), 100);
    assertThat(driver.takeRound(0, 1).getBlock(0)).isEqualTo(getFirstBlock(ShardDriver.getTag(2)));

    while (directory.getOldestDirtyAgeCells() <= directory.getEvictionPeriod()) {
      driver.storeRecord(ShardDriver.getTag(4), 256 * BLOCK_BYTES);
    }
    TakenRound round = driver.takeRound(0, 2);
    assertThat(round.getBlock(0)).isEqualTo(getFirstBlock(TAG));
    assertThat(round.getBlock(1)).isEqualTo(getFirstBlock(ShardDriver.getTag(3)));
  }

  @Test
  void checkpointDoesNotRestoreARemovedDeferredBlockWhoseNumberWasReused() throws IOException {
    RecordTag removedTag = ShardDriver.getTag(2);
    for (RecordTag tag : List.of(TAG, TAG, removedTag, removedTag)) {
      driver.storeRecord(tag, 100);
    }
    int block = getFirstBlock(removedTag);
    driver.deleteRecord(removedTag);
    driver.storeRecord(ShardDriver.getTag(3), 100);
    assertThat(driver.takeRound(0, 1).getBlock(0)).isEqualTo(block);

    byte[] checkpoint = ShardDriver.writeSnapshot(directory.createSnapshot());
    var replica =
        ShardDirectory.readFrom(new DataInputStream(new ByteArrayInputStream(checkpoint)));

    assertThat(replica.getDirtyBlockCount()).isEqualTo(1);
    assertThat(replica.getStepOfBlock(block)).isEqualTo(directory.getStepOfBlock(block));
  }

  private int getFirstBlock(RecordTag tag) {
    return driver.getRecord(tag).blocks()[0];
  }

  @Test
  void entriesOfAnotherTermOrAfterLostEntryAreIgnored() {
    var other = new ShardDirectory();
    var results = new ArrayList<CommandResult>();
    List<Command> commands = List.of(new Command.StartRefresh());
    assertThat(other.applyLogEntry(2, new LogEntry(1, 9, 0, 5, commands), results::add)).isFalse();
    assertThat(other.applyLogEntry(1, new LogEntry(1, 9, 0, 5, commands), results::add)).isTrue();
    assertThat(other.applyLogEntry(1, new LogEntry(1, 9, 0, 5, commands), results::add)).isFalse();
    assertThat(other.applyLogEntry(1, new LogEntry(1, 9, 2, 5, commands), results::add)).isFalse();
    assertThat(other.applyLogEntry(1, new LogEntry(1, 8, 1, 5, commands), results::add)).isFalse();
    assertThat(results).containsExactly(CommandResult.REJECTED);
    assertThat(other.getClockMillis()).isEqualTo(5);
  }

  @Test
  void childGetsPlaceholdersResultsAndOwnership() {
    var parent = new ShardDriver(2);
    parent.createShard(1, 0);
    var key = new IdempotencyKey(-5, 6, 7);
    parent.appendWrite(ShardDriver.createStore(TAG, 30, 0, 100, Precondition.NONE, key));
    var handover = new Handover(3, new HashClass(1, 2));
    assertThat(parent.applyCommand(new Command.AdvanceHandover(handover, Handover.State.DROPPING)))
        .isEqualTo(CommandResult.REJECTED);
    parent.applyCommand(new Command.AdvanceHandover(handover, Handover.State.FROZEN));
    ShardDirectory restartedParent = ShardDriver.loadSnapshot(parent.directory.createSnapshot());
    assertThat(restartedParent.getOwnership().isRelinquished(TAG)).isTrue();

    var everything = new TableSlice(0, 1);
    driver.storeRecord(TAG, 3000);
    assertThat(directory.sharesRecordVersion(restartedParent)).isFalse();
    restartedParent.listSavedResults(everything).forEach(driver::applyCommand);
    driver.applyCommand(new Command.ImportPlaceholder(TAG, 30, 50, IndexEntry.NONE));
    driver.applyCommand(new Command.ActivateShard());
    ShardDirectory child = ShardDriver.loadSnapshot(directory.createSnapshot());
    assertThat(child.getOwnership().isActivated()).isTrue();
    assertThat(child.listVersions(everything)).isEqualTo(Map.of(TAG, 30L));
    assertThat(child.sharesRecordVersion(restartedParent)).isTrue();
    assertThat(child.getPlaceholderCount()).isEqualTo(1);
    assertThat(child.getBlockCount()).isZero();
    assertThat(driver.getRecord(TAG).isPlaceholder()).isTrue();
    assertThat(storeVersion(31, Precondition.NONE, key).version()).isEqualTo(30);
    assertThat(storeVersion(32, requireVersion(30), null).changesRecord()).isTrue();
    assertThat(directory.getPlaceholderCount()).isZero();
  }
}
