package com.vadelma.vault.storage.arrays;

/**
 * The slots of one read, by extent and position, so that requests do not show the caller's order.
 */
interface SortedSlots {
  int size();

  int getPosition(int index);

  /** Returns the index by which the caller knows the slot. */
  int getCallerIndex(int index);

  /** Returns the sealed length of the slot. */
  int getSlotBytes(int index);

  /** Returns the item of the slot at {@code startIndex}, with its slots before {@code endIndex}. */
  ItemRead createItem(ExtentKeys keys, int startIndex, int endIndex);
}
