package com.vadelma.vault.engine.cache;

import com.vadelma.vault.common.LinearHashTable;
import com.vadelma.vault.directory.damage.MissingSlotReference;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One block in a {@link BlockCache}.
 *
 * <pre>
 * AWAITED  -> PINNED    its round or the refill has supplied its value
 * PINNED   -> UNPINNED  its step has left the window
 * </pre>
 */
public final class CachedBlock extends LinearHashTable.Node<CachedBlock> {
  enum State {
    AWAITED,
    PINNED,
    UNPINNED
  }

  /** Receives the value of an awaited block. */
  public interface Reader {
    void acceptBlock(int index, byte[] value);
  }

  final int block;
  final int weight;
  State state = State.AWAITED;
  byte @Nullable [] value;
  List<MissingSlotReference> missingSlots = List.of();

  /** Whether a request used it while it was pinned. */
  boolean isReused;

  /** The last stream that has had its value as an unpinned block, or 0. */
  int streamNumber;

  @Nullable Reader reader;
  int readerIndex;

  // The neighbors in the circular list of its state.
  CachedBlock older = this;
  CachedBlock newer = this;

  CachedBlock(int block, int weight) {
    super(block);
    this.block = block;
    this.weight = weight;
  }

  public int getBlock() {
    return block;
  }

  public boolean isPinned() {
    return state == State.PINNED;
  }

  /** Returns the bytes, which nobody may change, or null while they are awaited. */
  public byte @Nullable [] getValue() {
    return value;
  }

  /** Returns the bytes of a block that is not awaited. */
  public byte[] getRequiredValue() {
    return Objects.requireNonNull(value, "value");
  }

  /** Returns the slots for which the value was computed with zeros. It is right without any. */
  public List<MissingSlotReference> getMissingSlots() {
    return missingSlots;
  }

  /** Replaces the one reader that gets the value, together with {@code index}, when it arrives. */
  public void setReader(Reader newReader, int index) {
    reader = newReader;
    readerIndex = index;
  }
}
