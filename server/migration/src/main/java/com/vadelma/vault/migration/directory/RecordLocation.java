package com.vadelma.vault.migration.directory;

/**
 * The current version of a record and where it is.
 *
 * @param overheadWords the header and id of each entry in units of 4 bytes, rounded up, for space
 *     accounting
 * @param address the slot of its page, or minus the number of its fragments
 */
public record RecordLocation(long version, int size, int overheadWords, long address) {
  /** The fragment index that stands for an unfragmented record. */
  public static final int WHOLE_RECORD = -1;

  /** No record has exactly one fragment. */
  private static final long NO_PAGE_ADDRESS = -1;

  /** Returns the location of a record that a split has handed over without its unreadable body. */
  static RecordLocation createPlaceholder(long version, int size) {
    return new RecordLocation(version, size, 0, NO_PAGE_ADDRESS);
  }

  /** Returns whether this shard has no entry of the record, whose pages its parent keeps. */
  public boolean isPlaceholder() {
    return address == NO_PAGE_ADDRESS;
  }

  public boolean isFragmented() {
    return address < 0;
  }

  /** Returns the number of page entries that the record takes. */
  public int getEntryCount() {
    return isFragmented() ? (int) -address : 1;
  }
}
