package com.vadelma.vault.directory.damage;

import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.tables.Streams;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * A list of references for each owner, which is a block or a step. After a provider's total loss
 * every block has one, so a reference takes 16 bytes, in immutable pages that snapshots share.
 *
 * <pre>
 * reference: counter (64 bits) | owner's index in the page (16) | offset (16) | provider (8) | rank (24)
 * </pre>
 */
final class ReferenceTable {
  private static final int PAGE_BITS = 6;
  private static final int INDEX_MASK = (1 << PAGE_BITS) - 1;
  private static final int INDEX_SHIFT = 48;
  private static final int OFFSET_SHIFT = 32;
  private static final int PROVIDER_SHIFT = 24;
  private static final int RANK_MASK = (1 << PROVIDER_SHIFT) - 1;
  private static final long[] EMPTY_PAGE = {};

  private final Long2ObjectOpenHashMap<long[]> pageByNumber = new Long2ObjectOpenHashMap<>();
  private int ownerCount;
  private long referenceCount;

  int getOwnerCount() {
    return ownerCount;
  }

  long getReferenceCount() {
    return referenceCount;
  }

  List<MissingSlotReference> listReferences(long owner) {
    if (ownerCount == 0) {
      return List.of();
    }
    long[] page = pageByNumber.getOrDefault(owner >> PAGE_BITS, EMPTY_PAGE);
    var references = new ArrayList<MissingSlotReference>(0);
    for (int index = 0; index < page.length; index += 2) {
      if (page[index + 1] >>> INDEX_SHIFT == (owner & INDEX_MASK)) {
        references.add(decodeReference(page[index], page[index + 1]));
      }
    }
    return List.copyOf(references);
  }

  private static MissingSlotReference decodeReference(long counter, long fields) {
    return new MissingSlotReference(
        new SlotId(counter, (int) fields >>> PROVIDER_SHIFT, (int) fields & RANK_MASK),
        (short) (fields >> OFFSET_SHIFT));
  }

  void setReferences(long owner, List<MissingSlotReference> references) {
    long[] page = pageByNumber.getOrDefault(owner >> PAGE_BITS, EMPTY_PAGE);
    var words = new LongArrayList(page.length + 2 * references.size());
    for (int index = 0; index < page.length; index += 2) {
      if (page[index + 1] >>> INDEX_SHIFT != (owner & INDEX_MASK)) {
        words.addElements(words.size(), page, index, 2);
      }
    }
    ownerCount += (references.isEmpty() ? 0 : 1) - (words.size() == page.length ? 0 : 1);
    for (MissingSlotReference reference : references) {
      words.add(reference.slot().counter());
      words.add(
          (owner & INDEX_MASK) << INDEX_SHIFT
              | Short.toUnsignedLong((short) reference.shareOffset()) << OFFSET_SHIFT
              | (long) reference.slot().provider() << PROVIDER_SHIFT
              | reference.slot().rank());
    }
    referenceCount += (words.size() - page.length) / 2;
    if (words.isEmpty()) {
      pageByNumber.remove(owner >> PAGE_BITS);
    } else {
      pageByNumber.put(owner >> PAGE_BITS, words.toLongArray());
    }
  }

  void forEachReference(Consumer<MissingSlotReference> action) {
    for (long[] page : pageByNumber.values()) {
      for (int index = 0; index < page.length; index += 2) {
        action.accept(decodeReference(page[index], page[index + 1]));
      }
    }
  }

  Snapshot createSnapshot() {
    Long2ObjectMap<long[]> pages = pageByNumber.clone();
    int frozenOwnerCount = ownerCount;
    return output -> {
      long[] numbers = pages.keySet().toLongArray();
      Arrays.sort(numbers);
      output.writeInt(frozenOwnerCount);
      Streams.writeLongs(output, numbers);
      for (long number : numbers) {
        Streams.writeLongs(output, pages.get(number));
      }
    };
  }

  void readSnapshot(DataInputStream input) throws IOException {
    ownerCount = input.readInt();
    for (long number : Streams.readLongs(input)) {
      long[] page = Streams.readLongs(input);
      pageByNumber.put(number, page);
      referenceCount += page.length / 2;
    }
  }
}
