package com.vadelma.vault.migration.directory;

import com.vadelma.vault.directory.Snapshot;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.stream.LongStream;

/**
 * What a new leader must know about pages so that providers learn nothing from the change. No
 * command's result depends on it, so a replica before release 0.4.0 may lack it.
 *
 * <pre>
 * snapshot, omitted if empty: format version (1) | uncounted pages | dead quarantined pages
 * </pre>
 */
public final class PageMarks {
  private static final int FORMAT_VERSION = 1;

  /** The pages of the window that entered it without advancing the shuffle pool's clock. */
  final LongSet uncountedPages = new LongOpenHashSet();

  /** The unreadable pages without a live entry. They pin no extent. */
  final LongSortedSet deadQuarantinedPages = new LongRBTreeSet();

  PageMarks() {}

  public int getUncountedPageCount() {
    return uncountedPages.size();
  }

  public long[] getDeadQuarantinedPages() {
    return deadQuarantinedPages.toLongArray();
  }

  void onExtentReleased(long number) {
    deadQuarantinedPages.subSet(Slots.of(number, 0), Slots.of(number + 1, 0)).clear();
  }

  Snapshot createSnapshot() {
    long[] uncounted = uncountedPages.toLongArray();
    long[] deadQuarantined = getDeadQuarantinedPages();
    return output -> {
      if (uncounted.length + deadQuarantined.length > 0) {
        output.writeByte(FORMAT_VERSION);
        SlotQueue.writeSlots(output, LongStream.of(uncounted).sorted().toArray());
        SlotQueue.writeSlots(output, deadQuarantined);
      }
    };
  }

  void readSnapshot(DataInputStream input) throws IOException {
    int formatVersion = input.read();
    if (formatVersion < 0) {
      return;
    }
    if (formatVersion != FORMAT_VERSION) {
      throw new IOException(
          "page mark format version " + formatVersion + " is unsupported; upgrade this gateway");
    }
    uncountedPages.addAll(LongList.of(SlotQueue.readSlots(input)));
    deadQuarantinedPages.addAll(LongList.of(SlotQueue.readSlots(input)));
  }
}
