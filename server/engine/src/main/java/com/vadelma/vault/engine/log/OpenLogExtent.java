package com.vadelma.vault.engine.log;

import com.vadelma.vault.crypto.PadStream;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.storage.arrays.ArrayStore.WriteReceipt;
import java.util.ArrayList;
import java.util.List;

/** A log extent that this leader has opened. Its pad seeds exist only here. */
final class OpenLogExtent {
  final LogExtent extent;
  final List<PadStream> pads = new ArrayList<>();
  final List<WriteReceipt> padReceipts = new ArrayList<>();

  /** The cells before this one have been sent. None is ever sent twice. */
  int nextCell;

  /** Its batches that are sent and not yet proposed. */
  int unproposedBatchCount;

  boolean isClosed;

  OpenLogExtent(LogExtent extent) {
    this.extent = extent;
  }

  boolean hasAllPads() {
    return padReceipts.size() == pads.size();
  }

  /** Turns the cells in {@code buffer} into the closing shares of those from {@link #nextCell}. */
  void applyPads(byte[] buffer, int cellCount) {
    for (PadStream pad : pads) {
      for (int index = 0; index < cellCount; index++) {
        pad.xorPad(nextCell + index, extent.padBytes(), buffer, index * StoredArray.SHARE_BYTES);
      }
    }
  }
}
