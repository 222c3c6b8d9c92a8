package com.vadelma.vault.shard.records;

import java.util.List;

/**
 * Distributes the entries of one round's stores over its pages.
 *
 * <p>Stored entries are mostly of popular records, which stay cached and die soon. Relocated
 * entries are mostly of records that miss the cache. A miss rewrites every live entry of its page,
 * so it is cheapest when the other entries there are stores. Each store therefore begins a page of
 * its own while relocated entries can fill the rest. The remaining stores are packed first fit.
 */
public final class StorePacker {
  private final List<PageDraft> pages;
  private final int pageCapacity;
  private final int maxPages;

  /** The relocated bytes of this round, minus the free bytes of {@link #pages}. */
  private long surplusRelocationBytes;

  /** Adds at most {@code maxPages} to the empty list {@code pages}. */
  public StorePacker(List<PageDraft> pages, int pageCapacity, int maxPages, int relocationPages) {
    this.pages = pages;
    this.pageCapacity = pageCapacity;
    this.maxPages = maxPages;
    surplusRelocationBytes = (long) relocationPages * pageCapacity;
  }

  /** Returns false if no page has room for {@code entry}. */
  boolean tryAddEntry(OutgoingEntry entry) {
    int size = entry.getEntry().getEncodedSize();
    int index = surplusRelocationBytes > 0 && pages.size() < maxPages ? pages.size() : 0;
    while (index < pages.size() && pages.get(index).getFreeBytes() < size) {
      index++;
    }
    if (index == maxPages) {
      return false;
    }
    if (index == pages.size()) {
      pages.add(new PageDraft(pageCapacity));
      surplusRelocationBytes -= pageCapacity;
    }
    pages.get(index).addEntry(entry);
    surplusRelocationBytes += size;
    return true;
  }
}
