package com.vadelma.vault.directory;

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

  /** The largest {@code overheadWords} that a row of {@link RecordTable} holds. */
  public static final int MAX_OVERHEAD_WORDS = 127;

  public static int countWords(int byteCount) {
    return Math.ceilDiv(byteCount, Integer.BYTES);
  }

  public boolean isFragmented() {
    return address < 0;
  }

  /** Returns the number of page entries that the record takes. */
  public int getEntryCount() {
    return isFragmented() ? (int) -address : 1;
  }
}
