package com.vadelma.vault.shard.store.oblivious;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One immutable version of a pad array or tree node, and the state of its slots. */
final class Generation {
  final long number;
  final int provider;
  final @Nullable Block[] owners;
  final BitSet readIndexes = new BitSet();

  /** Unread and never owned. Bindings take the first, in chain order, and dummy reads the last. */
  final IntArrayFIFOQueue spareIndexes = new IntArrayFIFOQueue();

  /** Unread and no longer owned. */
  final IntArrayList deadIndexes = new IntArrayList();

  /** The live slots that were read as dummies. */
  final Int2ObjectMap<SlotValue> heldValues = new Int2ObjectOpenHashMap<>(0);

  /** Completes when all of {@link #values} have their bytes. */
  CompletableFuture<?> assembly = CompletableFuture.allOf();

  /** Null once every node has stored the generation. */
  SlotValue @Nullable [] values;

  /** The hash chain's link for the first spare pad. */
  byte[] chainLink = new byte[0];

  // ArrayStorage sets these before the write completes.
  int[] nodeIds = new int[0];
  byte[] columns = new byte[0];

  Generation(long number, int provider, @Nullable Block[] owners) {
    this.number = number;
    this.provider = provider;
    this.owners = owners;
    for (int index = 0; index < owners.length; index++) {
      if (owners[index] == null) {
        spareIndexes.enqueue(index);
      }
    }
  }

  /** Returns a dead, else a spare, else a live unread index; {@link Block#NONE} if all are read. */
  int takeDummyIndex() {
    if (!deadIndexes.isEmpty()) {
      return deadIndexes.popInt();
    }
    if (!spareIndexes.isEmpty()) {
      return spareIndexes.dequeueLastInt();
    }
    int index = readIndexes.nextClearBit(0);
    return index < owners.length ? index : Block.NONE;
  }

  void releaseSlot(int index) {
    owners[index] = null;
    if (readIndexes.get(index)) {
      heldValues.remove(index);
    } else {
      deadIndexes.add(index);
    }
  }
}
