package com.vadelma.vault.storage.arrays;

import static com.vadelma.vault.directory.extents.StoredArray.ITEM_SLOTS;

import com.vadelma.vault.crypto.SlotCipher;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.Layout;
import org.jspecify.annotations.Nullable;

/**
 * The selected slots among 16 consecutive positions: an item of an array, or a part of a log batch.
 * Sets of slots and of columns are bit masks.
 */
final class ItemRead {
  final ExtentName name;
  final Layout layout;
  final SlotCipher cipher;

  /** The stripe of an array's item, or the first cell of a log batch. */
  final int stripe;

  final int firstPosition;

  /** The range of the {@link SlotRead}'s sorted slots that this covers. */
  final int startIndex;

  int endIndex;
  int selectedSlots;

  /** The selected slots that have neither authenticated nor been given up. */
  int pendingSlots;

  /** The attempts that showed that the pending slots cannot be read. */
  int conclusiveFailureCount;

  // The state of the present attempt.
  int requestedColumns;
  int answeredColumns;
  int holdingColumns;

  /** The columns that count as requested, but whose backlogged nodes got no get. */
  int skippedColumns;

  /** By column, the replies from which the item can be rebuilt; null until it has one. */
  @Nullable Piece @Nullable [] pieces;

  /** One column of the item's stripe, as part {@code partIndex} of a reply. */
  record Piece(NodeGet get, int partIndex) {}

  ItemRead(
      ExtentName name,
      Layout layout,
      SlotCipher cipher,
      int stripe,
      int firstPosition,
      int startIndex) {
    this.name = name;
    this.layout = layout;
    this.cipher = cipher;
    this.stripe = stripe;
    this.firstPosition = firstPosition;
    this.startIndex = startIndex;
    endIndex = startIndex;
  }

  /** Adds the next of the sorted slots. */
  void addPosition(int position) {
    selectedSlots |= 1 << (position - firstPosition);
    pendingSlots = selectedSlots;
    endIndex++;
  }

  boolean isStriped() {
    return layout.width() > 1;
  }

  /** Returns the data column that holds the item; 0 for whole copies. */
  int getOwnColumn() {
    return firstPosition / ITEM_SLOTS % layout.width();
  }

  int getAllColumns() {
    return (1 << layout.nodeIds().size()) - 1;
  }

  /** Returns whether the slots of {@code column} are the item's, so that none must be rebuilt. */
  boolean isStoredIn(int column) {
    return !isStriped() || column == getOwnColumn();
  }

  /** Returns whether no reply of the columns that stayed silent could have helped. */
  boolean hasFailedConclusively() {
    int silentColumns = getAllColumns() & ~answeredColumns;
    int ownColumn = 1 << getOwnColumn();
    return silentColumns == 0
        || (isStriped()
            && (silentColumns & ownColumn) == 0
            && Integer.bitCount((silentColumns | holdingColumns) & ~ownColumn) < layout.width());
  }

  void resetAttempt() {
    requestedColumns = 0;
    answeredColumns = 0;
    holdingColumns = 0;
    skippedColumns = 0;
    pieces = null;
  }
}
