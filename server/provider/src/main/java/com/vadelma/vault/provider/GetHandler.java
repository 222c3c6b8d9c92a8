package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.TrafficClass;
import com.vadelma.vault.protocol.WireFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers gets. Thread-safe. */
final class GetHandler {
  /** The limit on the replies to masked gets that wait for the disk, for each traffic class. */
  static final int MAX_PENDING_SLOT_BYTES = 64 << 20;

  private static final int MAX_REPLY_BYTES = WireFormat.MAX_FRAME_BYTES / 2;

  private final StorageEnvironment environment;
  private final Catalog catalog;
  private final Supplier<Response.NodeState> state;
  private final Semaphore interactiveReplyPermits = new Semaphore(MAX_PENDING_SLOT_BYTES);
  private final Semaphore bulkReplyPermits = new Semaphore(MAX_PENDING_SLOT_BYTES);

  GetHandler(StorageEnvironment environment, Catalog catalog, Supplier<Response.NodeState> state) {
    this.environment = environment;
    this.catalog = catalog;
    this.state = state;
  }

  void handleGet(Request.Get get, Consumer<Response.Reply> callback) {
    List<byte @Nullable []> cachedShares =
        TrafficClass.of(get) == TrafficClass.INTERACTIVE ? readCachedShares(get) : null;
    if (cachedShares != null) {
      callback.accept(new Response.Shares(state.get(), cachedShares));
      return;
    }
    environment.readers().execute(() -> callback.accept(readShares(get)));
  }

  /** Answers on the calling thread if the page cache holds all slots. */
  void handleGetSlots(Request.GetSlots get, Consumer<Response.Reply> callback) {
    boolean isBulk = get.trafficClass() == TrafficClass.BULK;
    Semaphore permits = isBulk ? bulkReplyPermits : interactiveReplyPermits;
    int replyBytes = get.countSelectedBytes();
    if (!permits.tryAcquire(replyBytes)) {
      callback.accept(
          new Response.Rejected(
              state.get(), "the read queue is full; the disk is too slow for this load"));
      return;
    }
    var read = new SlotRead(get, catalog);
    Runnable finishRead =
        () -> {
          permits.release(replyBytes);
          read.sendReply(state.get(), callback);
        };
    if (read.readCachedRanges()) {
      finishRead.run();
    } else {
      (isBulk ? environment.bulkReaders() : environment.readers())
          .execute(
              () -> {
                read.readRemainingRanges();
                finishRead.run();
              });
    }
  }

  /**
   * Returns all shares of {@code get} from the page cache, or null. Waking a reader thread, and
   * being woken by it, would cost more than these reads.
   */
  private @Nullable List<byte @Nullable []> readCachedShares(Request.Get get) {
    List<byte @Nullable []> shares = new ArrayList<>(get.labels().size());
    for (Label label : get.labels()) {
      ShareLocation location = catalog.findShare(label);
      byte[] share = location == null ? null : location.readShareIfCached();
      if (share == null) {
        return null;
      }
      shares.add(share);
    }
    return shares;
  }

  private long countShareBytes(Request.Get get) {
    return get.labels().stream().mapToLong(catalog::getShareBytes).sum();
  }

  private Response.Reply readShares(Request.Get get) {
    if ((long) Integer.BYTES * get.labels().size() + countShareBytes(get) > MAX_REPLY_BYTES) {
      return new Response.Rejected(
          state.get(), "the reply exceeds " + MAX_REPLY_BYTES + " bytes; ask for fewer labels");
    }
    List<byte @Nullable []> shares = catalog.readShares(get.labels());
    if (shares.stream().allMatch(Objects::isNull)
        && get.labels().stream().anyMatch(catalog::isUnreadable)) {
      // A reply without shares would tell a recovery that they were never stored.
      return new Response.Rejected(state.get(), "the reads of the shares failed; check the disk");
    }
    return new Response.Shares(state.get(), shares);
  }
}
