package com.vadelma.vault.bench;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which versions a fetch may return while writes to the same record overlap.
 *
 * <p>The stores and deletes of a record are numbered as they are sent. A write is superseded once
 * another write, sent after it ended, is known to have taken effect. A record's <i>minimum
 * version</i> is a number below which all writes are superseded, and a fetch must see a write at or
 * above its value at its start. A write with an unknown outcome may take effect at any time and
 * stays acceptable; a refused one never is. The check is a necessary condition of linearizability,
 * with no false alarms; it does not order overlapping writes.
 *
 * <p>Thread-safe. A record costs 12 bytes, plus an object for each write that is in flight or has
 * failed.
 */
final class FreshnessChecker {
  private static final int STRIPE_COUNT = 1024;
  private static final int LAST_SENT = 0;
  private static final int MIN_VERSION = 1;
  private static final int LAST_DELETE = 2;
  private static final int FIELD_COUNT = 3;

  /** Bounds the refused writes remembered for one record; forgetting one only weakens the check. */
  private static final int MAX_TRACKED_WRITES = 256;

  private final Stripe[] stripes = new Stripe[STRIPE_COUNT];

  /** What the client knows about a write. */
  enum WriteState {
    IN_FLIGHT,
    APPLIED,
    REFUSED,
    UNKNOWN
  }

  /** A store or delete. */
  static final class Write {
    final int recordIndex;
    final int version;

    /** The record's minimum version when the write was sent. */
    final int startMinVersion;

    private final boolean delete;

    /**
     * The lowest version in flight when the write was sent: the minimum version once it has
     * applied.
     */
    private final int lowestOverlappingVersion;

    private WriteState state = WriteState.IN_FLIGHT;

    private Write(
        int recordIndex,
        int version,
        int startMinVersion,
        boolean delete,
        int lowestOverlappingVersion) {
      this.recordIndex = recordIndex;
      this.version = version;
      this.startMinVersion = startMinVersion;
      this.delete = delete;
      this.lowestOverlappingVersion = lowestOverlappingVersion;
    }
  }

  private static final class Stripe {
    /** The writes of each record that are not known to have applied, by ascending version. */
    final Map<Integer, List<Write>> openWrites = new HashMap<>();

    int[] fields = {};

    int get(int recordIndex, int field) {
      int offset = recordIndex / STRIPE_COUNT * FIELD_COUNT + field;
      return offset < fields.length ? fields[offset] : 0;
    }

    void raiseField(int recordIndex, int field, int value) {
      raiseFieldAt(recordIndex / STRIPE_COUNT * FIELD_COUNT + field, value);
    }

    void raiseFieldAt(int offset, int value) {
      if (offset >= fields.length) {
        fields = Arrays.copyOf(fields, offset + offset / 8 + FIELD_COUNT);
      }
      fields[offset] = Math.max(fields[offset], value);
    }

    List<Write> getOpenWrites(int recordIndex) {
      return openWrites.getOrDefault(recordIndex, List.of());
    }
  }

  /** A record may be absent until a write to it has applied. */
  FreshnessChecker() {
    Arrays.setAll(stripes, _ -> new Stripe());
  }

  /**
   * Writes each stripe as follows. A write that is still in flight has an unknown outcome.
   *
   * <pre>
   * u32 count | u32 field ... | u32 count | (u32 record | u32 version | u8 delete | u8 refused) ...
   * </pre>
   */
  void writeTo(DataOutput output) throws IOException {
    for (Stripe stripe : stripes) {
      synchronized (stripe) {
        // Omits the trailing zeros, which would otherwise grow with each run.
        int fieldCount = stripe.fields.length;
        while (fieldCount > 0 && stripe.fields[fieldCount - 1] == 0) {
          fieldCount--;
        }
        output.writeInt(fieldCount);
        for (int offset = 0; offset < fieldCount; offset++) {
          output.writeInt(stripe.fields[offset]);
        }
        List<Write> writes = stripe.openWrites.values().stream().flatMap(List::stream).toList();
        output.writeInt(writes.size());
        for (Write write : writes) {
          output.writeInt(write.recordIndex);
          output.writeInt(write.version);
          output.writeBoolean(write.delete);
          output.writeBoolean(write.state == WriteState.REFUSED);
        }
      }
    }
  }

  static FreshnessChecker readFrom(DataInput input) throws IOException {
    var checker = new FreshnessChecker();
    for (Stripe stripe : checker.stripes) {
      int fieldCount = input.readInt();
      for (int offset = 0; offset < fieldCount; offset++) {
        stripe.raiseFieldAt(offset, input.readInt());
      }
      for (int remaining = input.readInt(); remaining > 0; remaining--) {
        var write = new Write(input.readInt(), input.readInt(), 0, input.readBoolean(), 0);
        write.state = input.readBoolean() ? WriteState.REFUSED : WriteState.UNKNOWN;
        stripe.openWrites.computeIfAbsent(write.recordIndex, _ -> new ArrayList<>(2)).add(write);
      }
    }
    return checker;
  }

  /** Returns the minimum version to pass to the checks of a fetch that is sent next. */
  int getMinVersion(int recordIndex) {
    Stripe stripe = stripes[recordIndex % STRIPE_COUNT];
    synchronized (stripe) {
      return stripe.get(recordIndex, MIN_VERSION);
    }
  }

  /** Returns whether any write to the record has been sent. */
  boolean hasWrites(int recordIndex) {
    Stripe stripe = stripes[recordIndex % STRIPE_COUNT];
    synchronized (stripe) {
      return stripe.get(recordIndex, LAST_SENT) > 0;
    }
  }

  Write beginWrite(int recordIndex, boolean delete) {
    Stripe stripe = stripes[recordIndex % STRIPE_COUNT];
    synchronized (stripe) {
      int version = stripe.get(recordIndex, LAST_SENT) + 1;
      stripe.raiseField(recordIndex, LAST_SENT, version);
      List<Write> writes = stripe.openWrites.computeIfAbsent(recordIndex, _ -> new ArrayList<>(2));
      int lowestVersion = version;
      for (Write other : writes) {
        if (other.state == WriteState.IN_FLIGHT) {
          lowestVersion = other.version;
          break;
        }
      }
      var write =
          new Write(
              recordIndex, version, stripe.get(recordIndex, MIN_VERSION), delete, lowestVersion);
      writes.add(write);
      return write;
    }
  }

  void endWrite(Write write, WriteState outcome) {
    Stripe stripe = stripes[write.recordIndex % STRIPE_COUNT];
    synchronized (stripe) {
      write.state = outcome;
      List<Write> writes = stripe.getOpenWrites(write.recordIndex);
      if (outcome == WriteState.APPLIED) {
        stripe.raiseField(write.recordIndex, MIN_VERSION, write.lowestOverlappingVersion);
        stripe.raiseField(write.recordIndex, LAST_DELETE, write.delete ? write.version : 0);
        int minVersion = stripe.get(write.recordIndex, MIN_VERSION);
        writes.removeIf(
            other ->
                other.state == WriteState.APPLIED
                    || (other.state == WriteState.REFUSED && other.version < minVersion));
      } else if (outcome == WriteState.REFUSED && writes.size() > MAX_TRACKED_WRITES) {
        writes.remove(write);
      }
      if (writes.isEmpty()) {
        stripe.openWrites.remove(write.recordIndex);
      }
    }
  }

  /**
   * Returns whether a request that started at {@code startMinVersion} may have seen {@code
   * version}.
   */
  boolean isVersionPossible(int recordIndex, int startMinVersion, int version) {
    Stripe stripe = stripes[recordIndex % STRIPE_COUNT];
    synchronized (stripe) {
      for (Write write : stripe.getOpenWrites(recordIndex)) {
        if (write.version == version) {
          return write.state != WriteState.REFUSED;
        }
      }
      return version >= startMinVersion && version <= stripe.get(recordIndex, LAST_SENT);
    }
  }

  /** Returns whether a request that started at {@code startMinVersion} may have seen no record. */
  boolean isAbsencePossible(int recordIndex, int startMinVersion) {
    Stripe stripe = stripes[recordIndex % STRIPE_COUNT];
    synchronized (stripe) {
      return stripe.get(recordIndex, LAST_DELETE) >= startMinVersion
          || stripe.getOpenWrites(recordIndex).stream()
              .anyMatch(write -> write.delete && write.state != WriteState.REFUSED);
    }
  }

  /**
   * Returns whether more than one write may be a record's last, because of overlapping writes or an
   * unknown outcome.
   */
  boolean isAmbiguous(int recordIndex) {
    Stripe stripe = stripes[recordIndex % STRIPE_COUNT];
    synchronized (stripe) {
      int minVersion = stripe.get(recordIndex, MIN_VERSION);
      int candidateCount = stripe.get(recordIndex, LAST_SENT) - minVersion + 1;
      for (Write write : stripe.getOpenWrites(recordIndex)) {
        if (write.state != WriteState.REFUSED) {
          return true;
        }
        candidateCount -= write.version >= minVersion ? 1 : 0;
      }
      return candidateCount > 1;
    }
  }

  /**
   * Returns whether another write may have replaced {@code version}, which a fetch that started at
   * {@code fetchMinVersion} saw, before the conditional store {@code write} was evaluated.
   */
  boolean isConflictPossible(Write write, int fetchMinVersion, int version) {
    Stripe stripe = stripes[write.recordIndex % STRIPE_COUNT];
    synchronized (stripe) {
      return fetchMinVersion != version
          || stripe.get(write.recordIndex, LAST_SENT) != version + 1
          || stripe.getOpenWrites(write.recordIndex).stream()
              .anyMatch(other -> other.state == WriteState.UNKNOWN);
    }
  }
}
