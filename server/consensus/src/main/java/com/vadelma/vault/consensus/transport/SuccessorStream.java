package com.vadelma.vault.consensus.transport;

import com.vadelma.vault.consensus.WarmState;
import com.vadelma.vault.consensus.transport.PeerConnection.FrameType;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a leader's {@link WarmState} to one follower, on a thread and a connection of its own. It
 * takes an update only after the previous one is acknowledged, so a slow follower costs the leader
 * neither time nor memory. Thread-safe.
 */
public final class SuccessorStream implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SuccessorStream.class);
  private static final Duration UPDATE_INTERVAL = Duration.ofMillis(10);
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(100);
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  /** Clients wait for a flush. */
  private static final Duration FLUSH_TIMEOUT = Duration.ofMillis(100);

  private final String successor;
  private final int shard;
  private final WarmState state;
  private final PeerNetwork network;
  private final BlockingQueue<CompletableFuture<Boolean>> flushes = new LinkedBlockingQueue<>();
  private final Thread thread;
  private volatile boolean isCurrent;
  private volatile boolean isCatchingUp;

  public SuccessorStream(String successor, int shard, WarmState state, PeerNetwork network) {
    this.successor = successor;
    this.shard = shard;
    this.state = state;
    this.network = network;
    thread = Threads.startDaemon("raft-successor-" + shard, this::runLoop);
  }

  /** Waits for a result of {@link WarmState}, up to the timeout of a request. */
  public static <T> T awaitResult(CompletableFuture<T> result) throws IOException {
    try {
      return result.get(PeerNetwork.REQUEST_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the successor stream was closed", e);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("the successor stream failed: " + e, e);
    }
  }

  public String getSuccessor() {
    return successor;
  }

  /** Returns whether the latest acknowledged update left no backlog. */
  public boolean isCurrent() {
    return isCurrent;
  }

  /** Returns whether the stream works, and has a backlog. */
  public boolean isCatchingUp() {
    return isCatchingUp;
  }

  /** Sends what is left without delay, and returns whether it was acknowledged in time. */
  public CompletableFuture<Boolean> flushUpdates() {
    var flush = new CompletableFuture<Boolean>();
    flushes.removeIf(CompletableFuture::isDone);
    flushes.add(flush);
    return flush.completeOnTimeout(false, FLUSH_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Does not wait for the thread, which ends after its current request. */
  @Override
  public void close() {
    thread.interrupt();
  }

  private void runLoop() throws InterruptedException {
    while (true) {
      try (PeerConnection connection = network.openConnection(successor)) {
        sendUpdates(connection);
      } catch (IOException e) {
        LOG.debug("shard {}: the stream to {} starts again", shard, successor, e);
      }
      isCurrent = false;
      isCatchingUp = false;
      Thread.sleep(RETRY_DELAY);
    }
  }

  private void sendUpdates(PeerConnection connection) throws IOException, InterruptedException {
    long streamId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    CompletableFuture<Boolean> flush = null;
    for (long index = 0; !Thread.currentThread().isInterrupted(); index++) {
      WarmState.Update update = awaitResult(state.takeUpdate(streamId, index));
      connection.sendRequest(
          FrameType.WARM_UPDATE, shard, update.encoder().get(), PeerNetwork.REQUEST_TIMEOUT);
      isCurrent = !update.hasBacklog();
      isCatchingUp = update.hasBacklog();
      if (isCurrent) {
        if (flush != null) {
          flush.complete(true);
        }
        Duration interval = update.isEmpty() ? IDLE_INTERVAL : UPDATE_INTERVAL;
        flush = flushes.poll(interval.toNanos(), TimeUnit.NANOSECONDS);
      }
    }
  }
}
