package com.vadelma.vault.shard.store.pages;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.stream.LongStream;

/** The shares of retired pages that a later round will read. Their extents must stay until then. */
public interface DeferredReads {
  /** Returns the page of each deferred share. */
  LongStream streamPages();

  /** Removes and returns the pages up to {@code lastSlot} that are deferred at {@code provider}. */
  LongList takeSharesThrough(int provider, long lastSlot);
}
