package com.vadelma.vault.migration.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.Result.Status;
import com.vadelma.vault.migration.directory.Command.AddSlot;
import com.vadelma.vault.migration.directory.Command.AdvanceExtent;
import com.vadelma.vault.migration.directory.Command.Relocate;
import com.vadelma.vault.migration.directory.Command.RetirePage;
import com.vadelma.vault.migration.directory.Command.StageFragment;
import com.vadelma.vault.migration.directory.Command.UnwrittenStore;
import com.vadelma.vault.migration.directory.Extent.State;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DirectoryTest {
  private static final long TERM = 3;
  private static final long LOG_EXTENT = 2;
  private static final long LOG_PAGE = Slots.of(LOG_EXTENT, 0);
  private static final RecordTag TAG = new RecordTag(11, 12);
  private static final int WHOLE = RecordLocation.WHOLE_RECORD;

  private Directory directory = new Directory(4589);
  private long epoch = 100;
  private long sequence;

  /** Extent 0 holds 8 slots of pads, and extent 1 holds 4 pages that use half of them. */
  @BeforeEach
  void createPages() {
    for (int number = 0; number < 2; number++) {
      applyCommand(
          new Command.OpenExtent(
              number, 1, 8, new byte[40], new int[][] {{1}, {2}, {3}, {4}}, ExtentFormat.FIRST));
    }
    for (int offset = 0; offset < 8; offset++) {
      applyCommand(new AddSlot(offset, null));
    }
    for (int offset = 0; offset < 4; offset++) {
      assertThat(applyCommand(createPage(offset, offset))).isEqualTo(Status.APPLIED);
    }
  }

  @Test
  void logEntriesOfAnotherTermOrEpochOrAfterGapAreIgnored() {
    assertThat(directory.applyLogEntry(TERM + 1, new LogEntry(TERM, epoch, sequence, 0, List.of())))
        .isNull();
    assertThat(directory.applyLogEntry(TERM, new LogEntry(TERM, epoch + 1, sequence, 0, List.of())))
        .isNull();
    assertThat(directory.applyLogEntry(TERM, new LogEntry(TERM, epoch, sequence + 1, 0, List.of())))
        .isNull();
    assertThat(directory.applyLogEntry(TERM, new LogEntry(TERM, epoch, sequence, 0, List.of())))
        .isEmpty();
  }

  @Test
  void newEpochDropsThePadsOfOpenExtentsOnly() {
    applyCommand(new Command.AdvanceExtent(0, Extent.State.CLOSED));
    assertThat(directory.getPages().hasUnusedPad(getPage(0), 1)).isTrue();
    epoch++;
    sequence = 0;
    applyCommands(0);
    assertThat(directory.getPages().hasUnusedPad(getPage(0), 1)).isFalse();
    assertThat(directory.getPages().hasUnusedPad(Slots.of(0, 7), 1)).isTrue();
  }

  @Test
  void applyDecidesPreconditions() {
    var createOnly = new Precondition(null, new long[] {Precondition.ANY_VERSION});
    assertThat(applyCommand(createStore(1, getPage(0), createOnly, null)))
        .isEqualTo(Status.CREATED);
    assertThat(applyCommand(createStore(2, getPage(1), createOnly, null)))
        .isEqualTo(Status.PRECONDITION_FAILED);
    assertThat(
            applyCommand(createStore(3, getPage(1), new Precondition(new long[] {1}, null), null)))
        .isEqualTo(Status.REPLACED);
    assertThat(applyCommand(new Command.Delete(TAG, new Precondition(new long[] {1}, null), null)))
        .isEqualTo(Status.PRECONDITION_FAILED);
    assertThat(directory.getRecords().findRecord(TAG).version()).isEqualTo(3);
  }

  @Test
  void relocationThatLosesToStoreChangesNothing() {
    storeVersion(1, getPage(0));
    storeVersion(2, getPage(1));
    applyCommand(new Relocate(TAG, 1, WHOLE, getPage(2)));
    assertThat(directory.getRecords().findEntrySlot(TAG, 2, WHOLE)).isEqualTo(getPage(1));
    assertThat(directory.getPages().hasLiveEntry(getPage(2))).isFalse();
  }

  @Test
  void pageAheadOfItsSlotTakesStoresButOffersNoPads() throws IOException {
    AddSlot slot = createPage(4, 4);
    var page = new Command.AddPage(slot.slot(), slot.shareSlots());
    assertThat(applyCommand(page)).isEqualTo(Status.APPLIED);
    assertThat(applyCommand(page)).isEqualTo(Status.REJECTED);
    assertThat(storeVersion(1, page.slot())).isEqualTo(Status.CREATED);
    restoreFromSnapshot();
    Extent extent = directory.getPages().getExtentOf(page.slot());
    assertThat(extent.hasShare(4, 0)).isTrue();
    assertThat(extent.hasShare(4, 1)).isFalse();
    assertThat(extent.hasUnusedPad(4, 1)).isFalse();

    assertThat(applyCommand(slot)).isEqualTo(Status.APPLIED);

    assertThat(extent.hasUnusedPad(4, 1)).isTrue();
    assertThat(extent.getPageCount()).isEqualTo(5);
  }

  @Test
  void padIsUsedOnceAndNotAfterFence() {
    assertThat(applyCommand(createPage(4, 0))).isEqualTo(Status.REJECTED);
    assertThat(storeVersion(1, getPage(4))).isEqualTo(Status.REJECTED);
    applyCommand(new AdvanceExtent(0, State.FENCED));
    assertThat(applyCommand(createPage(5, 5))).isEqualTo(Status.REJECTED);
    assertThat(directory.getPages().findExtent(0).getWrappedSeed()).isNull();
  }

  @Test
  void extentIsReleasedOnlyWhenFencedAndUnreferenced() throws IOException {
    storeVersion(1, getPage(0));
    applyCommand(new AdvanceExtent(0, State.FENCED));
    for (int offset = 0; offset < 4; offset++) {
      applyCommand(new RetirePage(getPage(offset)));
    }
    restoreFromSnapshot();
    assertThat(applyCommand(new AdvanceExtent(0, State.RELEASED))).isEqualTo(Status.REJECTED);
    assertThat(directory.getPages().getRecentlyRetiredPages()).hasSize(4);
    applyCommand(new Command.Delete(TAG, Precondition.NONE, null));
    assertThat(directory.getPages().getRecentlyRetiredPages()).isEmpty();
    assertThat(applyCommand(new AdvanceExtent(1, State.RELEASED))).isEqualTo(Status.REJECTED);
    assertThat(applyCommand(new AdvanceExtent(0, State.RELEASED))).isEqualTo(Status.APPLIED);
  }

  @Test
  void fragmentsArePublishedTogetherAndDiscardedByNewEpoch() throws IOException {
    applyCommand(new StageFragment(TAG, 1, 0, getPage(0)));
    assertThat(storeVersion(1, -2)).isEqualTo(Status.REJECTED);
    applyCommand(new StageFragment(TAG, 1, 1, getPage(1)));
    assertThat(storeVersion(1, -2)).isEqualTo(Status.CREATED);
    applyCommand(new StageFragment(TAG, 2, 0, getPage(2)));
    restoreFromSnapshot();
    epoch++;
    sequence = 0;
    applyCommand(new Command.AbortStore(99));
    assertThat(directory.getRecords().findEntrySlot(TAG, 1, 1)).isEqualTo(getPage(1));
    assertThat(directory.getPages().hasLiveEntry(getPage(2))).isFalse();
  }

  @Test
  void idempotencyKeyAppliesOnceUntilItExpires() throws IOException {
    var key = new IdempotencyKey(5, 6, 700);
    applyCommand(createStore(1, getPage(0), Precondition.NONE, key));
    restoreFromSnapshot();
    Command repeat = createStore(2, getPage(1), Precondition.NONE, key);
    assertThat(applyAfter(IdempotencyKey.RETENTION_MILLIS, repeat))
        .isEqualTo(new Result(Status.CREATED, 1, true));
    assertThat(
            applyCommand(new Command.Delete(TAG, Precondition.NONE, new IdempotencyKey(5, 6, 800))))
        .isEqualTo(Status.IDEMPOTENCY_CONFLICT);
    assertThat(applyAfter(IdempotencyKey.RETENTION_MILLIS, repeat))
        .isEqualTo(new Result(Status.REPLACED, 2, false, 1));
  }

  @Test
  void supersededStoresTakeEffectInOrderAndKeepTheirResults() {
    var key = new IdempotencyKey(5, 6, 700);
    assertThat(
            applyCommands(
                0,
                new UnwrittenStore(TAG, 1, Precondition.NONE, key),
                new UnwrittenStore(TAG, 2, createIfMatch(1), null),
                new UnwrittenStore(new RecordTag(1, 2), 3, createIfMatch(2), null),
                new UnwrittenStore(TAG, 4, createIfMatch(1), null),
                createStore(5, getPage(0), Precondition.NONE, null),
                new UnwrittenStore(TAG, 6, createIfMatch(2), null)))
        .containsExactly(
            new Result(Status.CREATED, 1, false),
            new Result(Status.REPLACED, 2, false, 1),
            new Result(Status.PRECONDITION_FAILED, 0, false),
            new Result(Status.PRECONDITION_FAILED, 0, false),
            new Result(Status.REPLACED, 5, false, 2),
            new Result(Status.PRECONDITION_FAILED, 0, false));
    assertThat(applyAfter(0, createStore(7, getPage(1), Precondition.NONE, key)))
        .isEqualTo(new Result(Status.CREATED, 1, true));
    assertThat(directory.getRecords().findVersion(TAG)).isEqualTo(5);
  }

  @Test
  void unwrittenStoreIsRejectedUnlessItsSuccessorReplacesIt() {
    var usedKey = new IdempotencyKey(1, 2, 300);
    var key = new IdempotencyKey(5, 6, 700);
    applyCommand(createStore(1, getPage(0), Precondition.NONE, usedKey));
    var unwritten = new UnwrittenStore(TAG, 2, Precondition.NONE, key);
    assertThat(applyCommand(unwritten)).isEqualTo(Status.REJECTED);
    for (Command successor :
        List.of(
            new UnwrittenStore(TAG, 3, Precondition.NONE, null),
            createStore(3, getPage(7), Precondition.NONE, null),
            createStore(3, getPage(1), createIfMatch(9), null),
            createStore(3, getPage(1), Precondition.NONE, usedKey),
            new Command.Store(
                new RecordTag(1, 2),
                new RecordLocation(3, 10, 1, getPage(1)),
                Precondition.NONE,
                null))) {
      assertThat(applyCommands(0, unwritten, successor)).startsWith(Result.REJECTED);
      assertThat(directory.getRecords().findVersion(TAG)).isEqualTo(1);
    }
    assertThat(applyCommands(0, unwritten, createStore(4, getPage(1), Precondition.NONE, key)))
        .containsExactly(Result.REJECTED, new Result(Status.REPLACED, 4, false, 1));
  }

  @Test
  void failingStoreCannotTakeTheKeyOfASupersedingStore() {
    assertThat(
            applyCommands(
                0,
                new UnwrittenStore(TAG, 1, Precondition.NONE, null),
                new UnwrittenStore(TAG, 2, createIfMatch(9), new IdempotencyKey(5, 6, 700)),
                createStore(3, getPage(0), Precondition.NONE, new IdempotencyKey(5, 6, 800))))
        .containsExactly(
            new Result(Status.CREATED, 1, false),
            Result.REJECTED,
            new Result(Status.REPLACED, 3, false, 1));
    assertThat(directory.getRecords().findVersion(TAG)).isEqualTo(3);
  }

  @Test
  void failingStoreIsDecidedBeforeItsWrittenRepetition() {
    var key = new IdempotencyKey(5, 6, 700);
    assertThat(
            applyCommands(
                0,
                new UnwrittenStore(TAG, 1, createIfMatch(9), key),
                createStore(2, getPage(0), createIfMatch(9), key)))
        .containsExactly(
            new Result(Status.PRECONDITION_FAILED, 0, false),
            new Result(Status.PRECONDITION_FAILED, 0, true));
  }

  @Test
  void logPagesNeedTheirPadsAndUseThemOnce() {
    openLogExtent();
    assertThat(applyCommand(new Command.AddLogPages(LOG_PAGE, 2))).isEqualTo(Status.REJECTED);
    assertThat(applyCommand(new Command.AddLogPads(LOG_EXTENT))).isEqualTo(Status.APPLIED);
    assertThat(applyCommand(new Command.AddLogPages(LOG_PAGE + 1, 2))).isEqualTo(Status.APPLIED);

    assertThat(
            applyCommands(
                0,
                new Command.AddLogPads(LOG_EXTENT),
                new Command.AddLogPads(1),
                new Command.AddLogPages(LOG_PAGE, 2),
                new Command.AddLogPages(LOG_PAGE + 7, 2),
                new Command.AddLogPages(getPage(0), 1)))
        .containsOnly(Result.REJECTED);
    Extent extent = directory.getPages().findExtent(LOG_EXTENT);
    assertThat(extent.getShareCount(0)).isEqualTo(2);
    assertThat(extent.getShareCount(1)).isEqualTo(8);
  }

  @Test
  void uncountedPagesSurviveABackupAndLeaveWithTheWindow() throws IOException {
    storeInLog();
    var pages = new Command.AddLogPages(LOG_PAGE + 2, 3);
    applyCommands(0, pages, new Command.MarkUncountedPages(pages));
    restoreFromBackup();
    assertThat(directory.getPages().getMarks().getUncountedPageCount()).isEqualTo(3);

    applyCommand(new Relocate(TAG, 1, WHOLE, getPage(0)));

    assertThat(directory.getPages().getMarks().getUncountedPageCount()).isZero();
  }

  /** Releases before 0.4.0 decode {@link Command.MarkUncountedPages} as this command. */
  @Test
  void logPagesBeyondTheLargestExtentAreRejected() {
    storeInLog();

    assertThat(applyCommand(new Command.AddLogPages(LOG_PAGE + 2, Slots.MAX_EXTENT_SLOTS + 3)))
        .isEqualTo(Status.REJECTED);
    assertThat(directory.getPages().findExtent(LOG_EXTENT).getPageCount()).isEqualTo(2);
  }

  @Test
  void pageThatLeavesTheQuarantineIsUncounted() {
    storeInLog();
    applyCommand(new Command.QuarantinePage(LOG_PAGE));

    applyCommand(new Command.RetirePage(LOG_PAGE));

    assertThat(directory.getPages().getMarks().getUncountedPageCount()).isOne();
  }

  @Test
  void deadQuarantinedPagesSurviveABackupUntilTheyAreReadOrReleased() throws IOException {
    storeInLog();
    applyCommands(
        0,
        new Command.QuarantinePage(LOG_PAGE),
        new Command.QuarantinePage(LOG_PAGE + 1),
        new Command.Delete(TAG, Precondition.NONE, null));
    restoreFromBackup();
    PageMarks marks = directory.getPages().getMarks();
    assertThat(marks.getDeadQuarantinedPages()).containsExactly(LOG_PAGE, LOG_PAGE + 1);
    assertThat(directory.getPages().getQuarantinedPages()).isEmpty();

    applyCommand(new Command.RetirePage(LOG_PAGE));
    assertThat(marks.getDeadQuarantinedPages()).containsExactly(LOG_PAGE + 1);

    applyCommand(new AdvanceExtent(LOG_EXTENT, State.FENCED));
    assertThat(applyCommand(new AdvanceExtent(LOG_EXTENT, State.RELEASED)))
        .isEqualTo(Status.APPLIED);
    assertThat(marks.getDeadQuarantinedPages()).isEmpty();
  }

  @Test
  void logPageTakesStoresOnlyInItsOwnLogEntry() throws IOException {
    storeInLog();
    restoreFromSnapshot();

    assertThat(directory.getPages().isUnreadPage(LOG_PAGE)).isFalse();
    assertThat(directory.getPages().getRecentlyRetiredPages())
        .containsExactly(LOG_PAGE, LOG_PAGE + 1);
    assertThat(storeVersion(2, LOG_PAGE + 1)).isEqualTo(Status.REJECTED);
  }

  @Test
  void logExtentIsReleasedOnlyAfterItsEntriesAreRelocated() throws IOException {
    storeInLog();
    applyCommand(new AdvanceExtent(LOG_EXTENT, State.FENCED));
    restoreFromSnapshot();
    Extent extent = directory.getPages().findExtent(LOG_EXTENT);
    assertThat(extent.hasRecentlyRetiredPage()).isTrue();
    assertThat(applyCommand(new AdvanceExtent(LOG_EXTENT, State.RELEASED)))
        .isEqualTo(Status.REJECTED);

    applyCommand(new Relocate(TAG, 1, WHOLE, getPage(0)));

    assertThat(extent.hasRecentlyRetiredPage()).isFalse();
    assertThat(applyCommand(new AdvanceExtent(LOG_EXTENT, State.RELEASED)))
        .isEqualTo(Status.APPLIED);
  }

  @Test
  void closedLogExtentHasNoSeed() {
    storeInLog();

    applyCommand(new AdvanceExtent(LOG_EXTENT, State.CLOSED));

    assertThat(directory.getPages().findExtent(LOG_EXTENT).getWrappedSeed()).isNull();
  }

  @Test
  void logExtentIsNotContinuedByANewEpoch() {
    storeInLog();
    epoch++;
    sequence = 0;

    assertThat(applyCommand(new Command.AddLogPages(LOG_PAGE + 2, 1))).isEqualTo(Status.REJECTED);
  }

  @Test
  void logExtentWithDroppedPadsTakesNoPage() {
    storeInLog();
    applyCommand(new Command.DropPads(LOG_EXTENT, 3));

    assertThat(applyCommand(new Command.AddLogPages(LOG_PAGE + 2, 1))).isEqualTo(Status.REJECTED);
  }

  private void openLogExtent() {
    applyCommand(
        new Command.OpenExtent(
            LOG_EXTENT,
            1,
            8,
            new byte[40],
            new int[][] {{1}, {2}, {3}, {4}},
            new ExtentFormat(ExtentFormat.CURRENT_VERSION, 0, List.of(1, 1, 1, 1))));
  }

  /** Adds two log pages, of which the first holds version 1. */
  private void storeInLog() {
    openLogExtent();
    assertThat(
            applyCommands(
                0,
                new Command.AddLogPads(LOG_EXTENT),
                new Command.AddLogPages(LOG_PAGE, 2),
                createStore(1, LOG_PAGE, Precondition.NONE, null)))
        .doesNotContain(Result.REJECTED);
  }

  private static Precondition createIfMatch(long version) {
    return new Precondition(new long[] {version}, null);
  }

  private void restoreFromSnapshot() throws IOException {
    var bytes = new ByteArrayOutputStream();
    directory.createSnapshot().writeTo(new DataOutputStream(bytes));
    directory = new Directory(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));
  }

  private void restoreFromBackup() throws IOException {
    var bytes = new ByteArrayOutputStream();
    directory.createBackupSnapshot().writeTo(new DataOutputStream(bytes));
    var input = new DataInputStream(new ByteArrayInputStream(bytes.toByteArray()));
    directory = new Directory(input);
    directory.readCopyDigests(input);
  }

  private static long getPage(int offset) {
    return Slots.of(1, offset);
  }

  private static AddSlot createPage(int offset, long padSlot) {
    return new AddSlot(getPage(offset), new long[] {getPage(offset), padSlot, padSlot, padSlot});
  }

  private static Command createStore(
      long version, long address, Precondition precondition, IdempotencyKey key) {
    return new Command.Store(TAG, new RecordLocation(version, 10, 1, address), precondition, key);
  }

  private Status storeVersion(long version, long address) {
    return applyCommand(createStore(version, address, Precondition.NONE, null));
  }

  private Status applyCommand(Command command) {
    return applyAfter(0, command).status();
  }

  private Result applyAfter(long elapsedMillis, Command command) {
    return applyCommands(elapsedMillis, command).getFirst();
  }

  private List<Result> applyCommands(long elapsedMillis, Command... commands) {
    return directory.applyLogEntry(
        TERM, new LogEntry(TERM, epoch, sequence++, (int) elapsedMillis, List.of(commands)));
  }
}
