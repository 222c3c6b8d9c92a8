package com.vadelma.vault.verification.instrumentation;

import com.vadelma.vault.protocol.Label;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;

/**
 * One event of a ground-truth file. Labels and record tags are cut to their first 64 bits.
 *
 * <pre>
 * file:  format version (4) | event...
 * event: type (1) | value count (4) | value (8)...
 * </pre>
 */
public record TruthEvent(EventType type, long... values) {
  public static final int FORMAT_VERSION = 2;

  /** The event types and their values. Stored by ordinal. */
  public enum EventType {
    /** Time in microseconds. */
    LEADER_STARTED,
    /** Time in microseconds of a log batch, a read round or both. */
    ROUND_STARTED,
    /** No values. The request's pages follow. */
    SWEEP_STARTED,
    /** No values. The pages of a refill batch or a retry follow. */
    REREAD_STARTED,
    /**
     * Slot, 1 for a log page, 4 labels; then for each entry its tag, version, fragment index,
     * fragment count and 1 if it is relocated.
     */
    PAGE_WRITTEN,
    /** Slot, 1 if swept, and the tags that clients wait for. */
    PAGE_READ,
    /** Time in microseconds, extent, node id, the ordinal of the stream, and the labels. */
    PUT_SENT,
    /** Time in microseconds, and the labels. */
    GET_SENT,
    /** The labels of a get that had no reply in time, whose pages may be read again. */
    GET_FAILED,
    /** The 4 labels of a page of the directory backup. */
    BACKUP_PAGE_WRITTEN,
    /** The slot of a page of which a share failed. */
    PAGE_READ_FAILED
  }

  /** Identifies a request by its operation and its set of labels. */
  public static long computeFingerprint(boolean isPut, long[] labels) {
    return Arrays.stream(labels).sum() + (isPut ? 1 : 0);
  }

  /** Returns the wall-clock time in the unit of the providers' request logs. */
  public static long getTimeMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  /** Reads the next event; throws EOFException at the end of the file. */
  public static TruthEvent readEvent(DataInputStream input) throws IOException {
    EventType type = EventType.values()[input.readByte()];
    long[] values = new long[input.readInt()];
    for (int i = 0; i < values.length; i++) {
      values[i] = input.readLong();
    }
    return new TruthEvent(type, values);
  }

  static long[] truncateLabels(List<Label> labels) {
    return labels.stream().mapToLong(Label::high).toArray();
  }

  void writeEvent(DataOutputStream output) throws IOException {
    output.writeByte(type.ordinal());
    output.writeInt(values.length);
    for (long value : values) {
      output.writeLong(value);
    }
  }
}
