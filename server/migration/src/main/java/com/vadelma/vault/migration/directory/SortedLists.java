package com.vadelma.vault.migration.directory;

import java.util.List;
import java.util.function.Predicate;

/** Binary search by a condition, for which {@code Collections.binarySearch} needs a key element. */
final class SortedLists {
  private SortedLists() {}

  /**
   * Returns the index of the first element that satisfies {@code condition}, or the size. All later
   * elements must satisfy it too.
   */
  static <T> int findFirstIndex(List<T> elements, Predicate<T> condition) {
    int low = 0;
    int high = elements.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (condition.test(elements.get(middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
