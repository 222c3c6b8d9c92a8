package com.vadelma.vault.shard.core;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.KeystreamRandom;
import com.vadelma.vault.crypto.PageCodec;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.directory.PageTable;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.api.ShardObserver;
import java.security.SecureRandom;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** What all parts of one leader share. Everything that uses it runs on the shard thread. */
public final class LeaderContext {
  /** A task of {@link #executeInBatch} starts no event after this count or time. */
  private static final int MAX_EVENTS_PER_BATCH = 16;

  private static final long MAX_BATCH_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  public final int shard;
  public final ShardSettings settings;
  public final PageTable pages;
  public final RandomGenerator random;
  public final long epoch;
  public final int pageCapacity;
  public final RoundDelay roundDelay;
  public final Barrier barrier = new Barrier();
  public final ShardMetrics metrics;
  public final ShardObserver observer;
  private final Scheduler scheduler;
  private final Directory directory;
  private final Queue<Runnable> batchedEvents = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isBatchScheduled = new AtomicBoolean();
  private Runnable afterEvent = () -> {};
  private boolean isReceivingHandover;
  private boolean active = true;

  public LeaderContext(
      int shard,
      ShardSettings settings,
      Directory directory,
      Scheduler scheduler,
      SecureRandom secureRandom,
      ShardMetrics metrics,
      ShardObserver observer) {
    this.shard = shard;
    this.settings = settings;
    this.directory = directory;
    this.scheduler = scheduler;
    this.metrics = metrics;
    this.observer = observer;
    roundDelay = new RoundDelay(TimeUnit.MICROSECONDS.toNanos(settings.roundDelayMicros()));
    pages = directory.getPages();
    random = new KeystreamRandom(secureRandom);
    epoch = random.nextLong(1, 1L << ItemId.EPOCH_BITS);
    pageCapacity = PageCodec.getCapacity(settings.pageBytes());
  }

  /** Sets the action that starts whatever work an event has made possible. */
  public void setAfterEvent(Runnable action) {
    afterEvent = action;
  }

  public boolean isActive() {
    return active;
  }

  /** Drops all later events of this leader. */
  public void deactivate() {
    active = false;
  }

  /** Returns whether the shard is a child that its parent has yet to activate. */
  public boolean isReceivingHandover() {
    return isReceivingHandover;
  }

  /** Returns whether the shard was created by a split, and serves. */
  public boolean isActivatedChild() {
    return directory.getOwnership().isActivated();
  }

  public void setReceivingHandover(boolean isReceiving) {
    isReceivingHandover = isReceiving;
  }

  public long nanoTime() {
    return scheduler.nanoTime();
  }

  /** Returns the directory's clock, which runs only while the shard has a leader. */
  public long getClockMillis() {
    return directory.getClockMillis();
  }

  public long estimateSnapshotBytes() {
    return directory.estimateSnapshotBytes();
  }

  /** Returns a lower bound on the pages that the records need. */
  public long estimateLivePages() {
    return directory.getRecords().estimateLivePages();
  }

  /** Returns the most pages that are retired while one entry waits in the shuffle pool. */
  public int computeMaxPoolDelay() {
    return settings.computeMaxPoolDelay(estimateLivePages());
  }

  public void addCount(ShardMetrics.Counter counter, long amount) {
    metrics.addCount(counter, amount);
  }

  /** Runs {@code event} on the shard thread while this leader is active. Any thread may call it. */
  public void execute(Runnable event) {
    scheduler.execute(() -> runEvent(event));
  }

  /**
   * Like {@link #execute}, for short and frequent events. Those that arrive while the shard thread
   * is busy share one task, and one search for the work that they have made possible.
   */
  public void executeInBatch(Runnable event) {
    batchedEvents.add(event);
    scheduleBatch();
  }

  private void scheduleBatch() {
    if (isBatchScheduled.compareAndSet(false, true)) {
      scheduler.execute(this::runBatch);
    }
  }

  private void runBatch() {
    long startNanos = nanoTime();
    for (int count = 0;
        count < MAX_EVENTS_PER_BATCH
            && !batchedEvents.isEmpty()
            && nanoTime() - startNanos < MAX_BATCH_NANOS;
        count++) {
      Runnable event = batchedEvents.remove();
      if (active) {
        event.run();
      }
    }
    isBatchScheduled.set(false);
    if (!batchedEvents.isEmpty()) {
      scheduleBatch();
    }
    runEvent(() -> {});
  }

  /** Like {@link #schedule}, for a timeout that causes no event unless it {@code isPending}. */
  public void scheduleTimeout(long delayNanos, BooleanSupplier isPending, Runnable event) {
    scheduler.schedule(
        delayNanos,
        () -> {
          if (isPending.getAsBoolean()) {
            runEvent(event);
          }
        });
  }

  /** Runs {@code event} after {@code delayNanos} if this leader is still active. */
  public void schedule(long delayNanos, Runnable event) {
    scheduler.schedule(delayNanos, () -> runEvent(event));
  }

  /** Runs {@code event} now and every {@code periodNanos} while this leader is active. */
  public void runPeriodically(long periodNanos, Runnable event) {
    event.run();
    schedule(periodNanos, () -> runPeriodically(periodNanos, event));
  }

  /** Runs {@code event}, then whatever work it has made possible. */
  public void runEvent(Runnable event) {
    if (active) {
      event.run();
    }
    if (active) {
      afterEvent.run();
    }
  }
}
