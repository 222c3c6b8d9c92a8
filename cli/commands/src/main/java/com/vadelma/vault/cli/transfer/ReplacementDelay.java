package com.vadelma.vault.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.PrintStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.apache.commons.codec.digest.MurmurHash3;
import org.apache.commons.lang3.ThreadUtils;

/**
 * Delays a line that replaces a different, earlier line with its id, until a killed run's write of
 * that earlier line has expired. That write would otherwise undo it. Nothing shows whether such a
 * run existed, so every import assumes one that ended at its own start. Confined to one thread.
 */
final class ReplacementDelay {
  /** Fills a table of 32 MiB. */
  private static final int MAX_ID_COUNT = 1_500_000;

  private final IntFunction<Duration> lifetimeByBodyBytes;
  private final PrintStream messages;
  private final long startNanos = System.nanoTime();
  private final Duration minLifetime;
  private final Long2LongOpenHashMap contentHashByIdHash = new Long2LongOpenHashMap();

  /** The lifetimes above {@link #minLifetime}. */
  private final Map<Long, Duration> longLifetimeByIdHash = new HashMap<>();

  private Duration maxLongLifetime = Duration.ZERO;

  /** {@code lifetimeByBodyBytes} gives the time for which a write can take effect. */
  ReplacementDelay(IntFunction<Duration> lifetimeByBodyBytes, PrintStream messages) {
    this.lifetimeByBodyBytes = lifetimeByBodyBytes;
    this.messages = messages;
    minLifetime = lifetimeByBodyBytes.apply(0);
  }

  /** Returns once {@code record} may be sent. Call it for the records in input order. */
  void awaitRecord(RecordLine record) {
    Duration lifetime = lifetimeByBodyBytes.apply(record.body().length);
    if (!getRemainingTime(lifetime).isPositive() && !hasUnexpiredLargeRecord()) {
      return;
    }
    long idHash = computeHash(record.id().getBytes(UTF_8), 0);
    long contentHash =
        computeHash(
            record.body(),
            Objects.hash(record.mediaType(), record.indexKeys(), record.isDeletion()));
    if (contentHashByIdHash.getOrDefault(idHash, contentHash) != contentHash) {
      awaitExpiry(longLifetimeByIdHash.getOrDefault(idHash, minLifetime));
    } else if (contentHashByIdHash.size() >= MAX_ID_COUNT) {
      awaitExpiry(minLifetime);
    }
    boolean isLarge = lifetime.compareTo(minLifetime) > 0;
    if (isLarge) {
      longLifetimeByIdHash.put(idHash, lifetime);
      maxLongLifetime = lifetime.compareTo(maxLongLifetime) > 0 ? lifetime : maxLongLifetime;
    }
    if (isLarge || getRemainingTime(minLifetime).isPositive()) {
      contentHashByIdHash.put(idHash, contentHash);
    }
  }

  /** Returns whether a killed run's write of a record so far can outlast the minimum lifetime. */
  boolean hasUnexpiredLargeRecord() {
    return getRemainingTime(maxLongLifetime).isPositive();
  }

  private static long computeHash(byte[] bytes, int seed) {
    return MurmurHash3.hash128x64(bytes, 0, bytes.length, seed)[0];
  }

  private Duration getRemainingTime(Duration lifetime) {
    return lifetime.minusNanos(System.nanoTime() - startNanos);
  }

  private void awaitExpiry(Duration lifetime) {
    Duration delay = getRemainingTime(lifetime);
    if (delay.isPositive()) {
      messages.println(
          "waiting %d s, so that a delayed write of a killed import cannot undo a later line with its id"
              .formatted(delay.toSeconds()));
      ThreadUtils.sleepQuietly(delay);
    }
  }
}
