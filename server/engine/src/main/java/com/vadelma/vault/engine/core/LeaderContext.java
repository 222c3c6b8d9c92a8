package com.vadelma.vault.engine.core;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.KeystreamRandom;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.shard.api.ShardMetrics;
import java.security.SecureRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * What all parts of one leader share. As a scheduler it runs tasks on the shard thread until the
 * leader stops, and after them whatever work they have made possible.
 */
public final class LeaderContext implements Scheduler {
  public final int shard;
  public final ShardSettings settings;
  public final ShardDirectory directory;
  public final RandomGenerator random;
  public final long epoch;
  public final long roundDelayNanos;
  public final ShardMetrics metrics;

  private final Scheduler scheduler;
  private final Supplier<Keyring> keyring;
  private Runnable poller = () -> {};
  private boolean isPollScheduled;
  private boolean isActive = true;
  private boolean isReceivingHandover;

  public LeaderContext(
      int shard,
      ShardSettings settings,
      ShardDirectory directory,
      Scheduler scheduler,
      SecureRandom secureRandom,
      Supplier<Keyring> keyring,
      ShardMetrics metrics) {
    this.shard = shard;
    this.settings = settings;
    this.directory = directory;
    this.scheduler = scheduler;
    this.keyring = keyring;
    this.metrics = metrics;
    roundDelayNanos = TimeUnit.MICROSECONDS.toNanos(settings.roundDelayMicros());
    random = new KeystreamRandom(secureRandom);
    epoch = random.nextLong(1, 1L << ItemId.EPOCH_BITS);
  }

  public Keyring getKeyring() {
    return keyring.get();
  }

  public byte[] drawSeed(int length) {
    byte[] seed = new byte[length];
    random.nextBytes(seed);
    return seed;
  }

  /** Sets the action that starts whatever work an event has made possible. */
  public void setPoller(Runnable action) {
    poller = action;
  }

  /**
   * Runs the poller in a later task, which all events before it share. Events that arrive outside
   * this scheduler, such as the replies of nodes, must call it. Only for the shard thread.
   */
  public void requestPoll() {
    if (!isPollScheduled) {
      isPollScheduled = true;
      scheduler.execute(this::runPoller);
    }
  }

  private void runPoller() {
    isPollScheduled = false;
    if (isActive) {
      poller.run();
    }
  }

  public boolean isActive() {
    return isActive;
  }

  /** Returns whether the shard is a child of a split, and does not serve its class yet. */
  public boolean isReceivingHandover() {
    return isReceivingHandover;
  }

  public void setReceivingHandover(boolean isReceiving) {
    isReceivingHandover = isReceiving;
  }

  /** Drops all later tasks of this leader. */
  public void deactivate() {
    isActive = false;
  }

  @Override
  public long nanoTime() {
    return scheduler.nanoTime();
  }

  @Override
  public void execute(Runnable task) {
    scheduler.execute(() -> runEvent(task));
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    scheduler.schedule(delayNanos, () -> runEvent(task));
  }

  /** Runs {@code task} every {@code periodNanos}, starting one period from now. */
  public void schedulePeriodically(long periodNanos, Runnable task) {
    schedule(
        periodNanos,
        () -> {
          task.run();
          schedulePeriodically(periodNanos, task);
        });
  }

  private void runEvent(Runnable event) {
    if (isActive) {
      event.run();
      requestPoll();
    }
  }
}
