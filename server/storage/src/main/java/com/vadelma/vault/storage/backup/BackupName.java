package com.vadelma.vault.storage.backup;

import com.vadelma.vault.crypto.ArrayLabels;
import java.util.Comparator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The name of a backup extent, which a listing reveals to whoever has the keys. It takes the place
 * of an array's epoch and counter in an id of {@link ArrayLabels}.
 *
 * <pre>
 * position (64 bits) | kind (2) | nonce (38) | {@link ArrayLabels#BACKUP_INDEX}, or an item's index
 * </pre>
 *
 * @param position that of a full backup's last log entry, or of a segment's first; 0 for pads
 */
public record BackupName(long position, Kind kind, long nonce) implements Comparable<BackupName> {
  private static final int NONCE_BITS = 38;
  private static final Comparator<BackupName> ORDER =
      Comparator.comparingLong(BackupName::position).thenComparingLong(BackupName::getCounter);

  /** What an extent holds. The ordinals are stored. */
  public enum Kind {
    /** The closing shares of consecutive batches of the log, and their markers. */
    SEGMENT,
    /** Four shares of each chunk of a snapshot. */
    FULL_BACKUP,
    /** Random bytes at each provider, from which later batches take three shares. */
    PADS
  }

  static BackupName create(long position, Kind kind, RandomGenerator random) {
    return new BackupName(position, kind, random.nextLong(1L << NONCE_BITS));
  }

  /** Returns the name in the two words of a decoded label, or null if they name no such extent. */
  public static @Nullable BackupName decodeId(long firstWord, long secondWord) {
    return ArrayLabels.getIndex(secondWord) == ArrayLabels.BACKUP_INDEX
        ? fromCounter(firstWord, ArrayLabels.getCounter(secondWord))
        : null;
  }

  static @Nullable BackupName fromCounter(long position, long counter) {
    int ordinal = (int) (counter >>> NONCE_BITS);
    return position < 0 || ordinal >= Kind.values().length
        ? null
        : new BackupName(position, Kind.values()[ordinal], counter & ((1L << NONCE_BITS) - 1));
  }

  long getCounter() {
    return (long) kind.ordinal() << NONCE_BITS | nonce;
  }

  /** Returns whether the extent may hold what the log entries up to {@code last} have removed. */
  public boolean holdsStateBefore(long last) {
    return switch (kind) {
      case SEGMENT -> position <= last;
      case FULL_BACKUP -> position < last;
      case PADS -> false;
    };
  }

  @Override
  public int compareTo(BackupName other) {
    return ORDER.compare(this, other);
  }
}
