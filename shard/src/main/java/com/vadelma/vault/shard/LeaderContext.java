package com.vadelma.vault.shard;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.KeystreamRandom;
import com.vadelma.vault.crypto.PageCipher;
import com.vadelma.vault.crypto.ShareAuthenticator;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.directory.PageTable;
import com.vadelma.vault.directory.RecordTable;
import com.vadelma.vault.protocol.ShareCode;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** What all parts of one leader share. Everything that uses it runs on the shard thread. */
final class LeaderContext {
  final ShardEnvironment environment;
  final ShardSettings settings;
  final ShareCode code;
  final Directory directory;
  final BackupTail backupTail;
  final PageTable pages;
  final RecordTable records;
  final RandomGenerator random;
  final long epoch;
  final int pageCapacity;
  final RoundDelay roundDelay;
  final Barrier barrier = new Barrier();
  final WriteCauses writeCauses = new WriteCauses();

  private Runnable afterEvent = () -> {};
  private boolean active = true;

  LeaderContext(ShardEnvironment environment, Directory directory, BackupTail backupTail) {
    this.backupTail = backupTail;
    this.environment = environment;
    this.directory = directory;
    settings = environment.settings();
    code = ShareCode.of(settings.dataPieces());
    roundDelay = new RoundDelay(TimeUnit.MICROSECONDS.toNanos(settings.roundDelayMicros()));
    pages = directory.getPages();
    records = directory.getRecords();
    random = new KeystreamRandom(environment.random());
    epoch = random.nextLong(1, 1L << ItemId.EPOCH_BITS);
    pageCapacity = PageCipher.getCapacity(settings.pageBytes());
  }

  /** Sets the action that starts whatever work an event has made possible. */
  void setAfterEvent(Runnable action) {
    afterEvent = action;
  }

  boolean isActive() {
    return active;
  }

  /** Drops all later events of this leader. */
  void deactivate() {
    active = false;
  }

  long nanoTime() {
    return environment.scheduler().nanoTime();
  }

  boolean isEnabled(Mechanism mechanism) {
    return environment.isEnabled(mechanism);
  }

  /**
   * Returns whether a node's answer has the length of a piece of a share or, if enabled, of a pad's
   * seed.
   */
  boolean hasShareLength(byte[] stored) {
    return stored.length == code.getPieceBytes(settings.pageBytes())
        || stored.length == code.getPieceBytes(getPadItemBytes());
  }

  /** Returns the size of what a provider stores of a pad, with its MAC. */
  int getPadItemBytes() {
    return settings.padSeedBytes() > 0
        ? settings.padSeedBytes() + ShareAuthenticator.MAC_BYTES
        : settings.pageBytes();
  }

  void addCount(ShardMetrics.Counter counter, long amount) {
    environment.metrics().addCount(counter, amount);
  }

  /** Runs {@code event} on the shard thread while this leader is active. Any thread may call it. */
  void execute(Runnable event) {
    environment.scheduler().execute(() -> runEvent(event));
  }

  /** Runs {@code event} after {@code delayNanos} if this leader is still active. */
  void schedule(long delayNanos, Runnable event) {
    environment.scheduler().schedule(delayNanos, () -> runEvent(event));
  }

  /** Runs {@code event} now and every {@code periodNanos} while this leader is active. */
  void repeat(long periodNanos, Runnable event) {
    event.run();
    schedule(periodNanos, () -> repeat(periodNanos, event));
  }

  void runEvent(Runnable event) {
    if (active) {
      event.run();
    }
    if (active) {
      afterEvent.run();
    }
  }
}
