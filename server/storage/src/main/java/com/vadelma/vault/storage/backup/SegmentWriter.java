package com.vadelma.vault.storage.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.common.Membership;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Appends batches and markers to the current segment, and knows which providers are fit for them.
 * Each write has labels of its own, so a failed one need not end the segment.
 */
final class SegmentWriter {
  static final int NO_PROVIDER = -1;

  private static final int PROVIDER_COUNT = Membership.PROVIDER_COUNT;

  // These bound a listing of a segment's labels, and a recovery's memory.
  private static final int MAX_SEGMENT_WRITES = 2048;
  private static final int MAX_SEGMENT_BYTES = 32 << 20;

  /** Bounds the number of segments while nodes keep failing. */
  private static final long MIN_SEGMENT_LIFETIME_NANOS = MILLISECONDS.toNanos(500);

  private static final long FAILURE_PENALTY_NANOS = MILLISECONDS.toNanos(1000);

  // A put is late after three times the mean latency, within these bounds.
  private static final long MIN_LATE_NANOS = MILLISECONDS.toNanos(40);
  private static final long MAX_LATE_NANOS = MILLISECONDS.toNanos(200);
  private static final int LATENCY_SMOOTHING = 32;

  private final BackupContext context;
  private final List<PendingPut> pendingPuts = new ArrayList<>();
  private final long[] failureNanos = new long[PROVIDER_COUNT];
  private @Nullable BackupExtent segment;

  /**
   * The highest start of any other segment. {@link BackupEndCheck} reads only the segments that
   * start last, so the log beyond this position needs a segment that starts beyond it.
   */
  private long maxOtherStartPosition;

  private int writeCount;
  private int lastClosingProvider;
  private double meanLatencyNanos;

  private record PendingPut(int provider, long sentNanos, int writeNumber) {}

  SegmentWriter(BackupContext context) {
    this.context = context;
    Arrays.fill(failureNanos, context.nanoTime() - FAILURE_PENALTY_NANOS);
  }

  long getLateNanos() {
    return Math.clamp((long) (3 * meanLatencyNanos), MIN_LATE_NANOS, MAX_LATE_NANOS);
  }

  /** Records that no earlier leader's segment starts after {@code position}. */
  void setMaxInheritedStart(long position) {
    maxOtherStartPosition = position;
  }

  /** Ends the current segment, unless it reaches beyond {@code position}. */
  void closeSegmentUpTo(long position) {
    if (segment != null && segment.lastPosition <= position) {
      maxOtherStartPosition = Math.max(maxOtherStartPosition, segment.name.position());
      segment.isOpen = false;
      segment = null;
    }
  }

  /** Returns a segment for the log from {@code position} on, or null if no provider takes it. */
  private @Nullable BackupExtent selectSegment(long position) {
    BackupExtent current = segment;
    if (current != null
        && (current.name.position() > position
            || (current.name.position() <= maxOtherStartPosition
                && position > maxOtherStartPosition)
            || writeCount == MAX_SEGMENT_WRITES
            || current.bodyBytes > MAX_SEGMENT_BYTES
            || (current.getAgeNanos() > MIN_SEGMENT_LIFETIME_NANOS
                && IntStream.range(0, PROVIDER_COUNT)
                    .anyMatch(
                        provider -> current.hasBetterPlacement(provider, isLate(provider)))))) {
      closeSegmentUpTo(Long.MAX_VALUE);
    }
    if (segment == null && IntStream.range(0, PROVIDER_COUNT).anyMatch(this::hasWriteQuorum)) {
      segment = context.openExtent(position, BackupName.Kind.SEGMENT);
      writeCount = 0;
      pendingPuts.clear();
    }
    return segment;
  }

  private boolean hasWriteQuorum(int provider) {
    return segment == null
        ? context.health.selectBackupLayout(provider) != null
        : segment.hasWriteQuorum(provider);
  }

  private boolean hasFailedRecently(int provider) {
    return context.nanoTime() - failureNanos[provider] < FAILURE_PENALTY_NANOS;
  }

  private boolean isLate(int provider) {
    long limitNanos = context.nanoTime() - getLateNanos();
    return hasFailedRecently(provider)
        || pendingPuts.stream()
            .anyMatch(put -> put.provider == provider && put.sentNanos - limitNanos < 0);
  }

  /** Returns how many providers have a write quorum in the current or the next segment. */
  int countAvailableProviders() {
    return (int)
        IntStream.range(0, PROVIDER_COUNT)
            .filter(provider -> !hasFailedRecently(provider))
            .filter(p -> hasWriteQuorum(p) || context.health.selectBackupLayout(p) != null)
            .count();
  }

  /**
   * Returns who gets the closing share of a batch from {@code position} on: the next provider in
   * turn that is not late, else the next with a write quorum, else {@link #NO_PROVIDER}.
   */
  int selectClosingProvider(long position) {
    BackupExtent current = selectSegment(position);
    int selected = NO_PROVIDER;
    for (int step = 1; current != null && step <= PROVIDER_COUNT; step++) {
      int provider = (lastClosingProvider + step) % PROVIDER_COUNT;
      if (current.hasWriteQuorum(provider) && !isLate(provider)) {
        return provider;
      } else if (current.hasWriteQuorum(provider) && selected == NO_PROVIDER) {
        selected = provider;
      }
    }
    return selected;
  }

  /**
   * Sends a batch to the {@code provider} that {@link #selectClosingProvider} has just returned.
   */
  void writeBatch(
      int provider,
      ItemHeader header,
      byte[] body,
      PadSupply.TakenPads pads,
      BooleanConsumer onComplete) {
    BackupExtent current = Objects.requireNonNull(segment);
    int firstIndex = writeCount++ << BackupFormat.PART_BITS;
    byte[] share = context.format.sealBody(current.name, firstIndex, header, body);
    pads.applyPads(provider, share);
    int partBytes = share.length / header.partCount();
    var items = ByteBuffer.allocate(header.partCount() * BackupFormat.HEADER_BYTES + share.length);
    for (int part = 0; part < header.partCount(); part++) {
      items.put(context.format.sealHeader(provider, current.name, firstIndex + part, header));
      items.put(share, part * partBytes, partBytes);
    }
    lastClosingProvider = provider;
    current.lastPosition = Math.max(current.lastPosition, header.end().position());
    current.keyGeneration = Math.min(current.keyGeneration, header.keyGeneration());
    current.bodyBytes += share.length;
    putItems(current, provider, firstIndex, header.partCount(), items.array(), onComplete);
  }

  /**
   * Sends a marker to each provider with a write quorum, except {@code skippedProvider}.
   *
   * @param onDurable receives each provider that has stored it
   */
  void writeMarkers(ItemHeader header, int skippedProvider, IntConsumer onDurable) {
    long position = header.end().position();
    BackupExtent current = selectSegment(position + 1);
    if (current == null) {
      return;
    }
    int index = writeCount++ << BackupFormat.PART_BITS;
    current.lastPosition = Math.max(current.lastPosition, position);
    current.provenBackupNumber = context.fullBackupCount;
    for (int provider : IntStream.range(0, PROVIDER_COUNT).toArray()) {
      if (provider != skippedProvider && current.hasWriteQuorum(provider)) {
        byte[] marker = context.format.sealHeader(provider, current.name, index, header);
        putItems(
            current,
            provider,
            index,
            1,
            marker,
            isDurable -> {
              if (isDurable) {
                onDurable.accept(provider);
              }
            });
      }
    }
  }

  private void putItems(
      BackupExtent current,
      int provider,
      int firstIndex,
      int itemCount,
      byte[] items,
      BooleanConsumer onComplete) {
    var put = new PendingPut(provider, context.nanoTime(), firstIndex);
    pendingPuts.add(put);
    current.putItems(
        provider,
        firstIndex,
        itemCount,
        items,
        isDurable -> {
          // A put of an earlier segment says nothing about the nodes of this one.
          if (pendingPuts.remove(put) && !isDurable) {
            failureNanos[provider] = context.nanoTime();
          }
          if (isDurable) {
            long latencyNanos = Math.min(context.nanoTime() - put.sentNanos, getLateNanos());
            meanLatencyNanos += ((double) latencyNanos - meanLatencyNanos) / LATENCY_SMOOTHING;
          }
          onComplete.accept(isDurable);
        });
  }
}
