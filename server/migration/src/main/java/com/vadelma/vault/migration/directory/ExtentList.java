package com.vadelma.vault.migration.directory;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;

/** The extents of one kind, in the order of their numbers. Only the directory changes it. */
public final class ExtentList extends AbstractList<Extent> implements RandomAccess {
  private final List<Extent> extents = new ArrayList<>();

  ExtentList() {}

  @Override
  public Extent get(int index) {
    return extents.get(index);
  }

  @Override
  public int size() {
    return extents.size();
  }

  /** Returns the index of the first extent whose number is at least {@code number}, or the size. */
  public int findIndexFrom(long number) {
    return SortedLists.findFirstIndex(extents, extent -> extent.getNumber() >= number);
  }

  /** Appends {@code extent}, whose number must exceed all others. */
  void addExtent(Extent extent) {
    extents.add(extent);
  }

  void removeExtent(Extent extent) {
    extents.remove(findIndexFrom(extent.getNumber()));
  }
}
