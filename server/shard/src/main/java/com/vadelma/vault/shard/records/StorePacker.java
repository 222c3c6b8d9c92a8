package com.vadelma.vault.shard.records;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Packs the entries of one log batch into pages, by best fit. */
public final class StorePacker {
  private static final Comparator<OutgoingEntry> DECREASING_SIZE =
      Comparator.comparingInt(entry -> -entry.getEntry().getEncodedSize());

  private final List<OutgoingEntry> entries = new ArrayList<>();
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
    if (best == null && pages.size() >= maxPages) {
      return false;
    }
    (best == null ? addPage() : best).addEntry(entry);
    entries.add(entry);
    return true;
  }

  /**
   * Returns the pages, with empty ones up to {@code minPages}. It packs them again, largest entry
   * first, if that saves a page.
   *
   * @param paddedCount gives the number of pages to which further empty ones fill a smaller number
   */
  public List<PageDraft> finishPages(int minPages, IntUnaryOperator paddedCount) {
    var tighter = new StorePacker(pageCapacity, pages.size() - 1);
    entries.sort(DECREASING_SIZE);
    StorePacker best =
        pages.size() > minPages && entries.stream().allMatch(tighter::tryAddEntry) ? tighter : this;
    int pageCount = paddedCount.applyAsInt(Math.max(minPages, best.pages.size()));
    while (best.pages.size() < pageCount) {
      best.addPage();
    }
    return best.pages;
  }

  private PageDraft addPage() {
    pages.add(new PageDraft(pageCapacity));
    return pages.getLast();
  }
}
