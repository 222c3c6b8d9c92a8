package com.vadelma.vault.shard.store.pages;

import com.vadelma.vault.shard.api.PagePlacement;
import com.vadelma.vault.shard.api.ShardObserver;

/** A page of a log batch or a flush. It receives at most one of the two outcome calls. */
public interface OutgoingPage {

  byte[] encodePlaintext(int byteCount);

  /** Returns whether the page is only cover, so that nothing waits for its outcome. */
  boolean isEmpty();

  /** Shows {@code observer} the contents of the page, with its {@code placement}. */
  void reportContents(ShardObserver observer, int shard, PagePlacement placement);

  /** Called when all four shares of the page at {@code slot} are durable. */
  void onDurable(long slot);

  /** Called when the contents must go into another page. */
  void onFailed();
}
