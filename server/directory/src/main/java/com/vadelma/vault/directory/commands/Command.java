package com.vadelma.vault.directory.commands;

import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.IndexEntry;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.damage.JobDamage;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.damage.SlotState;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.records.SavedResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One change to the directory. A leader builds a command from applied state while earlier ones are
 * unapplied, so the directory rejects one that has become invalid and never throws for it.
 */
public sealed interface Command {
  /** The length of each seed. */
  int SEED_BYTES = 32;

  /** Write-only rounds do not count, because a refresh takes them itself. */
  default boolean isCausedByClient() {
    return switch (this) {
      case Round round -> round.readingStepCount() > 0;
      case AppendLog _, Delete _, AbortUpload _, SplitCommand _ -> true;
      default -> false;
    };
  }

  /**
   * Fixes the format of an empty shard, and starts the refresh that writes its first arrays.
   *
   * @param padBytes the stored length of a pad: a share's or a seed's
   * @param dummyRatio the pad period in multiples of the public block count
   * @param reservedBlockCount the least public block count until {@link ActivateShard}
   */
  record Create(int closingProvider, int padBytes, double dummyRatio, int reservedBlockCount)
      implements Command {
    public static final double MIN_DUMMY_RATIO = 0.25;

    /** With a higher ratio, the pad arrays of the largest shard would exceed their ranks. */
    public static final double MAX_DUMMY_RATIO = 4;
  }

  /** Names a log extent before its first put. {@code layouts} is indexed by provider. */
  record OpenLog(int keyGeneration, int closingProvider, List<Layout> layouts, int cellCount)
      implements Command {}

  /** Ends the appends to a log extent, which can then be released. A new epoch closes all. */
  record CloseLog(ExtentName extent) implements Command {}

  /**
   * Adds a durable batch to the write-ahead log. It is rejected whole unless {@code extent} is open
   * and ends at {@code firstCell}, and no other extent has had a batch since its first.
   *
   * @param writes their bytes are concatenated from the start of the batch, without gaps
   */
  record AppendLog(ExtentName extent, int firstCell, int cellCount, List<LoggedWrite> writes)
      implements Command {}

  /** Removes the blocks of an unpublished upload. */
  record AbortUpload(long version) implements Command {}

  /** Deletes a record, if the precondition holds. */
  record Delete(RecordTag tag, Precondition precondition, @Nullable IdempotencyKey key)
      implements Command {}

  /**
   * Takes {@code stepCount} steps, of which the first {@code readingStepCount} read slots.
   *
   * @param blocks those to read, at most {@code readingStepCount}. One that is gone, dirty or in
   *     the window is ignored, and its step is taken as if it had not been named.
   */
  record Round(byte[] seed, int readingStepCount, int stepCount, int[] blocks) implements Command {
    public static final int MAX_STEPS = 512;
  }

  /**
   * Fixes the next job of {@code provider}, or of the refresh. It is rejected if none is due.
   *
   * @param padSeeds two seeds, since a job has up to two outputs
   * @param cacheFraction the leader's cache as a fraction of the record bytes
   */
  record Plan(byte[] seed, byte[] padSeeds, int provider, double cacheFraction, int keyGeneration)
      implements Command {
    /** The {@code provider} that selects the next job of the refresh. */
    public static final int REFRESH = -1;
  }

  /** Gives an unfinished job new names, and releases its previous ones. */
  record RetryJob(long jobId, int keyGeneration) implements Command {}

  /**
   * Installs the outputs of the oldest job. It is rejected for another job or outdated names.
   *
   * @param checksum that of the leader's plan; a replica with another one halts
   * @param damage each slot that it adds must have had its {@link SetDamage}, which keeps the slot
   */
  record Finish(
      long jobId, List<ExtentName> names, List<Layout> layouts, long checksum, JobDamage damage)
      implements Command {
    /** Finishes a job of a shard without damaged slots. */
    public Finish(long jobId, List<ExtentName> names, List<Layout> layouts, long checksum) {
      this(jobId, names, layouts, checksum, JobDamage.EMPTY);
    }
  }

  /**
   * Records the state of bad slots of one extent and provider, whether or not they are real. It is
   * rejected if the shard would then keep more extents than {@link DamageTable} allows.
   *
   * @param state {@code MISSING} or {@code RETURNED}
   */
  record SetDamage(long counter, int provider, int[] ranks, SlotState state) implements Command {
    /** Keeps a command far below the size of a log entry. */
    public static final int MAX_RANK_COUNT = 32_768;

    /** Records the state of one slot. */
    public SetDamage(SlotId slot, SlotState state) {
      this(slot.counter(), slot.provider(), new int[] {slot.rank()}, state);
    }
  }

  /** Gives up all missing slots, and so the blocks that lack them. Only an operator causes it. */
  record AbandonDamage() implements Command {}

  /**
   * Closes all log extents, and starts to replace them and every array. A running refresh starts
   * again, except that of the creation, during which the command is rejected.
   */
  record StartRefresh() implements Command {}

  /**
   * Like {@link StartRefresh}, but skips each partition above level 0 that has none of the arrays
   * with {@code arrayCounters}. It is rejected during a refresh.
   */
  record StartRepair(long[] arrayCounters) implements Command {}

  /**
   * Tells all replicas that the backup at the providers is complete up to {@code position}, and
   * needs no key older than {@code keyGeneration}. It does not change the directory.
   *
   * @param fullBackupPosition that of the full backup from which a recovery starts, or 0
   */
  record ConfirmBackup(long position, int keyGeneration, long fullBackupPosition)
      implements Command {}

  /** Changes nothing, but is backed up. So a batch of the backup does not imply a delete. */
  record CoverBackup() implements Command {}

  /** A command of a split. */
  sealed interface SplitCommand extends Command {}

  /** Moves a parent's handover to {@code state}, if that transition is legal. */
  record AdvanceHandover(Handover handover, Handover.State state) implements SplitCommand {}

  /** Makes a child serve its hash class. */
  record ActivateShard() implements SplitCommand {}

  /** Gives a child a result that its parent has saved. */
  record ImportResult(SavedResult result) implements SplitCommand {}

  /** Gives a child a record whose body its parent cannot read. */
  record ImportPlaceholder(RecordTag tag, long version, int bodyBytes, IndexEntry indexEntry)
      implements SplitCommand {}
}
