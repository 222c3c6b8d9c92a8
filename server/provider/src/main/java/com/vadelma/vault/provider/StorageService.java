package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.BufferPut;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.Response.Reply;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers the requests of one storage node. Has no threads or sockets of its own. Thread-safe.
 *
 * <p>Reads never wait for writes, and a put never waits for another stream. Deletions and listings
 * take effect after all shares that arrived before them are stored.
 */
public final class StorageService implements Closeable {
  static final int MAX_PENDING_REQUESTS = 8192;

  private final StorageEnvironment environment;
  private final Catalog catalog;
  private final SegmentPool pool;
  private final StreamWriters writers;
  private final GetHandler getHandler;
  private final AtomicInteger pendingCount = new AtomicInteger();

  private StorageService(StorageEnvironment environment, Catalog catalog, SegmentPool pool) {
    this.environment = environment;
    this.catalog = catalog;
    this.pool = pool;
    writers = new StreamWriters(environment, catalog, pool);
    getHandler = new GetHandler(environment, catalog, this::getState);
  }

  /** Recovers the shares on the disk, and schedules the background work. */
  public static StorageService open(StorageEnvironment environment) throws IOException {
    var catalog = new Catalog(environment.writer()::nanoTime, environment.writer());
    List<Segment> segments =
        Recovery.recoverSegments(
            environment.disk(), catalog, environment.readers(), environment.writer().nanoTime());
    var pool = new SegmentPool(environment.disk(), environment.settings(), segments);
    var service = new StorageService(environment, catalog, pool);
    environment
        .writer()
        .execute(new Cleaner(environment, catalog, pool, service.writers)::startNextJob);
    new Scrubber(environment, catalog).start();
    return service;
  }

  /**
   * Calls {@code callback} once, on any thread. Does not block. The callback only borrows the
   * buffer of {@link Response.Slots}.
   */
  public void handleRequest(Request request, Consumer<Reply> callback) {
    admitRequest(callback, reply -> dispatchRequest(request, reply));
  }

  /** Like {@link #handleRequest}, with the ownership rules of {@link BufferPut}. */
  void handlePut(BufferPut put, Consumer<Reply> callback) {
    admitRequest(callback, reply -> appendPut(put, reply));
  }

  /** Runs {@code handler} with a callback that counts the request as pending until its reply. */
  private void admitRequest(Consumer<Reply> callback, Consumer<Consumer<Reply>> handler) {
    if (pendingCount.incrementAndGet() > MAX_PENDING_REQUESTS) {
      pendingCount.decrementAndGet();
      callback.accept(createReply("too many requests are pending; the node is overloaded"));
      return;
    }
    handler.accept(
        response -> {
          pendingCount.decrementAndGet();
          callback.accept(response);
        });
  }

  private void appendPut(BufferPut put, Consumer<Reply> reply) {
    writers
        .getWriter(put.stream())
        .appendDurablyOnSchedule(
            new Append(put, null, failure -> reply.accept(createReply(failure))));
  }

  private void dispatchRequest(Request request, Consumer<Reply> reply) {

    switch (request) {
      case Request.Probe _ -> reply.accept(createReply(null));
      case Request.Put put -> appendPut(BufferPut.wrapPut(put), reply);
      case Request.Get get -> getHandler.handleGet(get, reply);
      case Request.GetSlots get -> getHandler.handleGetSlots(get, reply);
      case Request.Delete delete -> replyAfterAppends(reply, () -> deleteExtents(delete.extents()));
      case Request.ListExtents list -> replyAfterAppends(reply, () -> listExtents(list.owner()));
      case Request.ListLabels list -> listLabels(list.extent(), reply);
      case Request.ListErasureTokens _ -> {
        // Replies after the pending appends, which sync the overwritten bytes of recycled files.
        List<Label> tokens = pool.listErasureTokens();
        replyAfterAppends(reply, () -> new Response.Labels(getState(), tokens));
      }
    }
  }

  /** Closes the files. The environment's threads must have stopped. */
  @Override
  public void close() throws IOException {
    pool.close();
  }

  int getShareBytes(Label label) {
    return catalog.getShareBytes(label);
  }

  Reply createReply(@Nullable String failure) {
    return failure == null
        ? new Response.Done(getState())
        : new Response.Rejected(getState(), failure);
  }

  /** A recovery asks only for listed shares, and the scrub may take minutes to retry these. */
  private void listLabels(Label extent, Consumer<Reply> reply) {
    Runnable sendListing =
        () ->
            replyAfterAppends(
                reply, () -> new Response.Labels(getState(), catalog.listLabels(extent)));
    List<ShareLocation> unreadableShares = catalog.listUnreadableShares(extent);
    if (unreadableShares.isEmpty()) {
      sendListing.run();
      return;
    }
    environment
        .maintenance()
        .execute(
            () -> {
              var _ = catalog.retryShares(unreadableShares);
              sendListing.run();
            });
  }

  private void replyAfterAppends(Consumer<Reply> reply, Supplier<Reply> action) {
    writers.executeAfterAppends(() -> reply.accept(action.get()));
  }

  private Reply listExtents(long owner) {
    return new Response.Extents(getState(), catalog.listExtents(owner));
  }

  private Reply deleteExtents(List<Label> extents) {
    for (Label extent : extents) {
      catalog.deleteExtent(extent);
    }
    pool.refreshSpace();
    return createReply(null);
  }

  Response.NodeState getState() {
    return new Response.NodeState(
        environment.incarnation(), pool.isLowOnSpace(), pool.getUsedBytes(), pool.getSpareBytes());
  }
}
