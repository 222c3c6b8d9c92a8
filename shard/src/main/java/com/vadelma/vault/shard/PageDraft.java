package com.vadelma.vault.shard;

import java.util.ArrayList;
import java.util.List;

/** The entries chosen for one page of a round. */
final class PageDraft {
  final List<OutgoingEntry> entries = new ArrayList<>(4);
  private int freeBytes;

  PageDraft(int capacity) {
    freeBytes = capacity;
  }

  int getFreeBytes() {
    return freeBytes;
  }

  void addEntry(OutgoingEntry entry) {
    entries.add(entry);
    freeBytes -= entry.getEntry().getEncodedSize();
  }
}
