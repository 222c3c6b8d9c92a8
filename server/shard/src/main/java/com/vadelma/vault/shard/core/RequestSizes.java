package com.vadelma.vault.shard.core;

/**
 * The sizes of read rounds, log batches and flushes, in pages. Extents and the pad pool are
 * dimensioned by them too.
 */
public final class RequestSizes {
  /**
   * The floor of a read round and of a log batch, and the unit of the size of a flush. A large
   * record supplies at most one of this many pages of a round.
   */
  public static final int GROUP_PAGES = 8;

  public static final int MAX_FRAGMENTS_PER_ROUND = 4;

  /** The floor while a large record moves: the same cover per fragment, in fewer rounds. */
  public static final int BULK_FLOOR_PAGES = GROUP_PAGES * MAX_FRAGMENTS_PER_ROUND;

  /** The highest floor of a busy shard's log batches. Every log extent has room for it. */
  public static final int MAX_LOG_FLOOR_PAGES = 4 * GROUP_PAGES;

  /** A round that has this many pages to move leaves without delay. */
  public static final int FULL_REQUEST_PAGES = 64;

  public static final int MAX_REQUEST_PAGES = 128;
  public static final int MAX_FLUSH_SLOTS = 256;

  /** The pages that the shuffle pool may take in ahead of its flushes. */
  public static final int MAX_BACKLOG_PAGES = 1280;

  private RequestSizes() {}

  public static int roundDownToGroups(int pageCount) {
    return pageCount - pageCount % GROUP_PAGES;
  }

  public static int roundUpToGroups(int pageCount) {
    return roundDownToGroups(pageCount + GROUP_PAGES - 1);
  }
}
