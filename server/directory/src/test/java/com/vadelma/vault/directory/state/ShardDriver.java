package com.vadelma.vault.directory.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.IndexEntry;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.TakenRound;
import com.vadelma.vault.directory.codec.LogEntryCodec;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.commands.LogEntry;
import com.vadelma.vault.directory.commands.LoggedWrite;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.records.RecordEntry;
import com.vadelma.vault.directory.schedule.PlannedJob;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Proposes commands to a directory as a leader would, and applies them at once. */
final class ShardDriver {
  static final Layout LAYOUT = new Layout(4, List.of(1, 2, 3, 4, 5, 6), 0);
  static final List<Layout> LOG_LAYOUTS = List.of(LAYOUT, LAYOUT, LAYOUT, LAYOUT);
  static final int BLOCK_BYTES = StoredArray.SHARE_BYTES;
  static final long TERM = 1;

  final SplittableRandom random;
  final List<Observer> observers = new ArrayList<>();
  ShardDirectory directory = new ShardDirectory();
  double cacheFraction = 0.05;
  int keyGeneration;

  /** Returns the command that finishes a job. */
  Function<PlannedJob, Command.Finish> jobRunner =
      job ->
          new Command.Finish(
              job.id(),
              job.listNames(),
              job.outputs().stream().map(_ -> LAYOUT).toList(),
              job.checksum());

  private long epoch = 1;
  private long sequence;
  private long nextVersion = 1;
  private @Nullable ExtentName openExtent;
  private int nextCell;

  /** Is told of each log entry, which has at most one command. */
  interface Observer {
    void onApplied(byte[] entry, @Nullable Command command, CommandResult result, long nanos);
  }

  ShardDriver(long seed) {
    random = new SplittableRandom(seed);
  }

  static RecordTag getTag(int recordIndex) {
    return new RecordTag(new SplittableRandom(recordIndex).nextLong(), recordIndex);
  }

  static byte[] writeSnapshot(Snapshot snapshot) {
    var bytes = new ByteArrayOutputStream();
    try {
      snapshot.writeTo(new DataOutputStream(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  static ShardDirectory loadSnapshot(Snapshot snapshot) {
    var bytes = new ByteArrayInputStream(writeSnapshot(snapshot));
    try {
      ShardDirectory loaded = ShardDirectory.readFrom(new DataInputStream(bytes));
      assertThat(bytes.available()).isZero();
      return loaded;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  CommandResult applyCommand(Command command) {
    return applyEntry(1, List.of(command));
  }

  private CommandResult applyEntry(int elapsedMillis, List<Command> commands) {
    byte[] bytes =
        LogEntryCodec.encodeLogEntry(
            new LogEntry(TERM, epoch, sequence++, elapsedMillis, commands));
    LogEntry entry = LogEntryCodec.decodeLogEntry(bytes);
    CommandResult[] result = {CommandResult.APPLIED};
    long start = System.nanoTime();
    boolean isApplied = directory.applyLogEntry(TERM, entry, next -> result[0] = next);
    long nanos = System.nanoTime() - start;
    assertThat(isApplied).isTrue();
    for (Observer observer : observers) {
      observer.onApplied(bytes, commands.isEmpty() ? null : commands.getFirst(), result[0], nanos);
    }
    return result[0];
  }

  void startEpoch() {
    epoch++;
    sequence = 0;
    openExtent = null;
    applyEntry(1, List.of());
  }

  void advanceClock(int elapsedMillis) {
    applyEntry(elapsedMillis, List.of());
  }

  byte[] drawBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  void createShard(int closingProvider, int reservedBlockCount) {
    var create = new Command.Create(closingProvider, BLOCK_BYTES, 1.5, reservedBlockCount);
    assertThat(applyCommand(create)).isEqualTo(CommandResult.APPLIED);
    runJobs();
    assertThat(directory.isCreated()).isTrue();
  }

  long drawVersion() {
    return nextVersion++;
  }

  LoggedWrite.Store createStore(RecordTag tag, int byteCount) {
    return createStore(tag, drawVersion(), 0, byteCount, Precondition.NONE, null);
  }

  static LoggedWrite.Store createStore(
      RecordTag tag,
      long version,
      int uploadedBytes,
      int byteCount,
      Precondition precondition,
      @Nullable IdempotencyKey key) {
    int bodyBytes = (uploadedBytes + byteCount) / 2;
    return new LoggedWrite.Store(
        tag,
        version,
        ~version,
        -version,
        bodyBytes,
        uploadedBytes,
        byteCount,
        precondition,
        key,
        IndexEntry.NONE);
  }

  /** Stores a record of any size, with an upload if it needs one. */
  void storeRecord(RecordTag tag, int byteCount) {
    int partBytes = LoggedWrite.MAX_BLOCKS * BLOCK_BYTES;
    long version = drawVersion();
    int offset = 0;
    for (; byteCount - offset > partBytes; offset += partBytes) {
      assertThat(appendWrite(new LoggedWrite.UploadPart(version, offset, partBytes)))
          .isEqualTo(Result.APPLIED);
    }
    var store = createStore(tag, version, offset, byteCount - offset, Precondition.NONE, null);
    assertThat(appendWrite(store).changesRecord()).isTrue();
  }

  Result appendWrite(LoggedWrite write) {
    return appendBatch(List.of(write)).getFirst();
  }

  List<Result> appendBatch(List<LoggedWrite> writes) {
    int byteCount = writes.stream().mapToInt(LoggedWrite::byteCount).sum();
    int cellCount = roundUpCount(Math.ceilDiv(byteCount, BLOCK_BYTES));
    if (openExtent != null && nextCell + cellCount > LogExtent.CELL_COUNT) {
      applyCommand(new Command.CloseLog(openExtent));
      openExtent = null;
    }
    if (openExtent == null) {
      openExtent = openLog();
      nextCell = 0;
    }
    var append = new Command.AppendLog(openExtent, nextCell, cellCount, writes);
    nextCell += cellCount;
    return ((CommandResult.Appended) applyCommand(append)).results();
  }

  /** Rounds up to 8, 10, 12, 14, 16, 20 and so on. */
  static int roundUpCount(int count) {
    int unit = Math.max(1, Integer.highestOneBit(count) / 4);
    return Math.max(8, Math.ceilDiv(count, unit) * unit);
  }

  ExtentName openLog() {
    var open =
        new Command.OpenLog(keyGeneration, random.nextInt(4), LOG_LAYOUTS, LogExtent.CELL_COUNT);
    return ((CommandResult.LogOpened) applyCommand(open)).extent().name();
  }

  Result deleteRecord(RecordTag tag) {
    var delete = new Command.Delete(tag, Precondition.NONE, null);
    return ((CommandResult.Deleted) applyCommand(delete)).result();
  }

  RecordEntry getRecord(RecordTag tag) {
    return Objects.requireNonNull(directory.findRecord(tag));
  }

  /** Takes a round, after any jobs that must finish first. */
  TakenRound takeRound(int readingStepCount, int stepCount, int... blocks) {
    return takeRound(drawBytes(Command.SEED_BYTES), readingStepCount, stepCount, blocks);
  }

  TakenRound takeRound(byte[] seed, int readingStepCount, int stepCount, int... blocks) {
    while (directory.getStepHeadroom() < stepCount) {
      planDueJobs();
      assertThat(finishOldestJob()).as("a job that gives headroom").isTrue();
    }
    var round = new Command.Round(seed, readingStepCount, stepCount, blocks);
    return ((CommandResult.RoundTaken) applyCommand(round)).round();
  }

  /** Takes rounds until the present steps have left the window, and no block is dirty. */
  void unpinAllBlocks() {
    while (directory.getDirtyBlockCount() > 0) {
      takeRound(0, 256);
      runJobs();
    }
    for (long stepCount = directory.getStepCount(); directory.getWindowStart() < stepCount; ) {
      takeRound(0, 256);
      runJobs();
    }
  }

  void startRefresh() {
    openExtent = null;
    assertThat(applyCommand(new Command.StartRefresh())).isEqualTo(CommandResult.APPLIED);
  }

  void runRefresh() {
    startRefresh();
    while (directory.hasDirtyBlockBeforeRefresh()) {
      takeRound(0, 256);
    }
    runJobs();
    assertThat(directory.isRefreshing()).isFalse();
  }

  Command.Plan createPlan(int provider) {
    return new Command.Plan(drawBytes(32), drawBytes(64), provider, cacheFraction, keyGeneration);
  }

  void planDueJobs() {
    for (int provider = 0; provider < Addresses.PROVIDER_COUNT; provider++) {
      while (directory.isJobDue(provider)) {
        planJob(provider);
      }
    }
    while (directory.isRefreshJobDue()) {
      planJob(Command.Plan.REFRESH);
    }
  }

  PlannedJob planJob(int provider) {
    return ((CommandResult.JobPlanned) applyCommand(createPlan(provider))).job();
  }

  boolean finishOldestJob() {
    List<PlannedJob> jobs = directory.getJobs();
    if (!jobs.isEmpty()) {
      assertThat(applyCommand(jobRunner.apply(jobs.getFirst()))).isEqualTo(CommandResult.APPLIED);
    }
    return !jobs.isEmpty();
  }

  void runJobs() {
    do {
      planDueJobs();
    } while (finishOldestJob());
  }
}
