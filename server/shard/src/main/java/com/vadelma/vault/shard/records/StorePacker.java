package com.vadelma.vault.shard.records;

import java.util.ArrayList;
import java.util.List;

/** Packs the entries of one log batch into pages, by best fit. */
public final class StorePacker {
  private final List<PageDraft> pages = new ArrayList<>();
  private final int pageCapacity;
  private final int maxPages;

  public StorePacker(int pageCapacity, int maxPages) {
    this.pageCapacity = pageCapacity;
    this.maxPages = maxPages;
  }

  /** Returns false if no page has room for {@code entry}. */
  boolean tryAddEntry(OutgoingEntry entry) {
    int size = entry.getEntry().getEncodedSize();
    PageDraft best = null;
    for (PageDraft page : pages) {
      if (page.getFreeBytes() >= size
          && (best == null || page.getFreeBytes() < best.getFreeBytes())) {
        best = page;
      }
    }
    if (best == null && pages.size() == maxPages) {
      return false;
    }
    (best == null ? addPage() : best).addEntry(entry);
    return true;
  }

  /** Returns the pages, with empty ones up to {@code minPages}. */
  public List<PageDraft> finishPages(int minPages) {
    while (pages.size() < minPages) {
      addPage();
    }
    return pages;
  }

  private PageDraft addPage() {
    pages.add(new PageDraft(pageCapacity));
    return pages.getLast();
  }
}
