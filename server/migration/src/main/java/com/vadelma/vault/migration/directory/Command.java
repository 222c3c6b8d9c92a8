package com.vadelma.vault.migration.directory;

import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import org.jspecify.annotations.Nullable;

/** One change to the directory. A log entry holds a list of them, applied in order. */
public sealed interface Command {
  /** A command that depends on a new page. It shares the log entry that adds the page. */
  sealed interface Placement extends Command {}

  /**
   * Creates an extent, before any share is written to it.
   *
   * @param replicas the ids of the storage nodes, per provider
   */
  record OpenExtent(
      long number,
      int keyGeneration,
      int capacity,
      byte[] wrappedSeed,
      int[][] replicas,
      ExtentFormat format)
      implements Command {}

  /** Moves an extent one way through its states; see {@link Extent.State}. */
  record AdvanceExtent(long number, Extent.State state) implements Command {}

  /** Changes the nodes that hold an extent at one provider. */
  record SetReplicas(long number, int provider, int[] replicas) implements Command {}

  /** Discards the unused pads that an extent has at one provider. */
  record DropPads(long number, int provider) implements Command {}

  /**
   * Records that consecutive slots of an open extent were striped together, and are durable. It
   * precedes the commands that add those slots.
   *
   * @param digests the concatenated digests of the shares at each provider that has stripes
   */
  record AddBatch(long firstSlot, int slotCount, byte[] digests) implements Command {}

  /**
   * Records the digest of a durable batch at a provider that stores whole copies of it. It precedes
   * the commands that add the slots or log pages of the batch.
   */
  record AddCopyDigest(int provider, AddBatch batch) implements Command {}

  /**
   * Records that the four shares of {@code slot} are durable.
   *
   * @param shareSlots null for four pads. Otherwise the slot holds a page, and these are the slots
   *     of its shares by provider. Where one is an earlier slot, that pad is spent and {@code slot}
   *     holds a new pad.
   */
  record AddSlot(long slot, long @Nullable [] shareSlots) implements Command {}

  /** Adds a page ahead of the {@link AddSlot} of its slot. Only logs of release 0.1.0 hold it. */
  record AddPage(long slot, long[] shareSlots) implements Command {}

  /** Records that all pads of a log extent are durable. */
  record AddLogPads(long number) implements Command {}

  /** Adds consecutive pages to a log extent. They are retired at the end of their log entry. */
  record AddLogPages(long firstSlot, int pageCount) implements Command {}

  /** Records that the log pages of {@code pages} do not advance the shuffle pool's clock. */
  record MarkUncountedPages(AddLogPages pages) implements Placement {}

  /** Marks a page as read, and lifts its quarantine. */
  record RetirePage(long slot) implements Command {}

  /**
   * Marks a retired page as unreadable. A dead page is rejected, and only gets a {@linkplain
   * PageMarks mark}.
   */
  record QuarantinePage(long slot) implements Command {}

  /** Adds a fragment of a version that a later {@link Store} publishes. */
  record StageFragment(RecordTag tag, long version, int fragmentIndex, long slot)
      implements Placement {}

  /** Discards the staged fragments of a version. */
  record AbortStore(long version) implements Command {}

  /** Moves an entry to another page, if its version is still current or staged. */
  record Relocate(RecordTag tag, long version, int fragmentIndex, long slot) implements Placement {}

  /** Publishes a version, if the precondition holds. */
  record Store(
      RecordTag tag,
      RecordLocation location,
      Precondition precondition,
      @Nullable IdempotencyKey key)
      implements Placement {}

  /**
   * A store whose body is in no page. It fails its precondition or repeats the result of its key
   * like a {@link Store}. It takes effect only if the next command of another type is a Store that
   * is certain to replace it, so no state between log entries ever names its version. In every
   * other case it is rejected, and must be written.
   */
  record UnwrittenStore(
      RecordTag tag, long version, Precondition precondition, @Nullable IdempotencyKey key)
      implements Placement {}

  /**
   * Tells all replicas that the backup at the providers is complete up to {@code position}, and
   * needs no key older than {@code keyGeneration}. It does not change the directory.
   */
  record ConfirmBackup(long position, int keyGeneration) implements Command {}

  /** A command of a split. Release 0.2.0 cannot decode it. */
  sealed interface SplitCommand extends Command {}

  /** Moves a parent's handover to {@code state}, if that transition is legal. */
  record AdvanceHandover(Handover handover, Handover.State state) implements SplitCommand {}

  /** Makes a child serve its hash class. */
  record ActivateShard() implements SplitCommand {}

  /** Gives a child the result that its parent has saved for {@code key}. */
  record ImportResult(IdempotencyKey key, Result.Status status, long version)
      implements SplitCommand {}

  /** Gives a child a record whose body its parent cannot read. Release 0.3.0 cannot decode it. */
  record ImportPlaceholder(RecordTag tag, long version, int size) implements SplitCommand {}

  /** Deletes a record, if the precondition holds. */
  record Delete(RecordTag tag, Precondition precondition, @Nullable IdempotencyKey key)
      implements Command {}
}
