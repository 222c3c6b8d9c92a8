package com.vadelma.vault.directory.codec;

import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.IndexEntry;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.LoggedWrite;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Serializes stores, uploads' parts and deletes. Lengths have a fixed width, so that the size of
 * the backup does not depend on those of records.
 *
 * <pre>
 * gap:        flags (1) | bytes (4)
 * part:       flags (1) | version (8) | offset (4) | bytes (4)
 * store:      flags (1) | tag (12) | version (8) | salt (16) | body bytes (4)
 *             | [uploaded bytes (4)] | bytes (4) | conditions | [index entry]
 * delete:     flags (1) | tag (12) | conditions
 * conditions: [If-Match versions] | [If-None-Match versions] | [idempotency key (20)]
 * index entry: scope (4) | 16 key hashes (8 each), padded with zeros
 * </pre>
 */
final class WriteCodec {
  /** A bound on a write or delete without the versions of its precondition. */
  private static final int MAX_FIXED_BYTES = 84;

  static final int INDEX_ENTRY_BYTES = Integer.BYTES + IndexEntry.MAX_KEY_COUNT * Long.BYTES;

  private static final int HAS_IF_MATCH = 1;
  private static final int HAS_IF_NONE_MATCH = 2;
  private static final int HAS_KEY = 4;
  private static final int HAS_UPLOAD = 8;
  private static final int IS_UPLOAD_PART = 16;
  private static final int IS_GAP = 32;
  private static final int HAS_INDEX_ENTRY = 64;
  private static final int RESERVED_FLAGS = 128;

  private WriteCodec() {}

  static int computeMaxBytes(Precondition precondition) {
    return MAX_FIXED_BYTES + Long.BYTES * precondition.countVersions();
  }

  static int computeMaxBytes(LoggedWrite write) {
    return write instanceof LoggedWrite.Store store
        ? computeMaxBytes(store.precondition())
            + (store.indexEntry().isEmpty() ? 0 : INDEX_ENTRY_BYTES)
        : MAX_FIXED_BYTES;
  }

  static void writeLoggedWrite(FieldWriter output, LoggedWrite write) {
    switch (write) {
      case LoggedWrite.Gap gap -> {
        output.writeByte(IS_GAP);
        output.writeFixedInt(gap.byteCount());
      }
      case LoggedWrite.UploadPart part -> {
        output.writeByte(IS_UPLOAD_PART);
        output.writeVersion(part.version());
        output.writeFixedInt(part.offset());
        output.writeFixedInt(part.byteCount());
      }
      case LoggedWrite.Store store -> {
        boolean hasUpload = store.uploadedBytes() != 0;
        boolean hasIndexEntry = !store.indexEntry().isEmpty();
        output.writeByte(
            computeFlags(store.precondition(), store.key())
                | (hasUpload ? HAS_UPLOAD : 0)
                | (hasIndexEntry ? HAS_INDEX_ENTRY : 0));
        output.writeTag(store.tag());
        output.writeVersion(store.version());
        output.writeFixedLong(store.saltHigh());
        output.writeFixedLong(store.saltLow());
        output.writeFixedInt(store.bodyBytes());
        if (hasUpload) {
          output.writeFixedInt(store.uploadedBytes());
        }
        output.writeFixedInt(store.byteCount());
        writeConditions(output, store.precondition(), store.key());
        if (hasIndexEntry) {
          writeIndexEntry(output, store.indexEntry());
        }
      }
    }
  }

  static LoggedWrite readLoggedWrite(FieldReader input) {
    int flags = readFlags(input);
    if ((flags & IS_GAP) != 0) {
      return new LoggedWrite.Gap(input.readFixedInt());
    }
    if ((flags & IS_UPLOAD_PART) != 0) {
      return new LoggedWrite.UploadPart(
          input.readVersion(), input.readFixedInt(), input.readFixedInt());
    }
    return new LoggedWrite.Store(
        input.readTag(),
        input.readVersion(),
        input.readFixedLong(),
        input.readFixedLong(),
        input.readFixedInt(),
        (flags & HAS_UPLOAD) != 0 ? input.readFixedInt() : 0,
        input.readFixedInt(),
        readPrecondition(input, flags),
        readKey(input, flags),
        (flags & HAS_INDEX_ENTRY) != 0 ? readIndexEntry(input) : IndexEntry.NONE);
  }

  static void writeIndexEntry(FieldWriter output, IndexEntry entry) {
    output.writeFixedInt(entry.scope());
    for (long keyHash : entry.padHashes()) {
      output.writeFixedLong(keyHash);
    }
  }

  static IndexEntry readIndexEntry(FieldReader input) {
    int scope = input.readFixedInt();
    long[] paddedHashes = new long[IndexEntry.MAX_KEY_COUNT];
    Arrays.setAll(paddedHashes, _ -> input.readFixedLong());
    return IndexEntry.fromPaddedHashes(scope, paddedHashes);
  }

  static void writeDelete(FieldWriter output, Command.Delete delete) {
    output.writeByte(computeFlags(delete.precondition(), delete.key()));
    output.writeTag(delete.tag());
    writeConditions(output, delete.precondition(), delete.key());
  }

  static Command.Delete readDelete(FieldReader input) {
    int flags = readFlags(input);
    return new Command.Delete(
        input.readTag(), readPrecondition(input, flags), readKey(input, flags));
  }

  private static int computeFlags(Precondition precondition, @Nullable IdempotencyKey key) {
    return (precondition.ifMatch() == null ? 0 : HAS_IF_MATCH)
        | (precondition.ifNoneMatch() == null ? 0 : HAS_IF_NONE_MATCH)
        | (key == null ? 0 : HAS_KEY);
  }

  private static int readFlags(FieldReader input) {
    int flags = input.readByte();
    if ((flags & RESERVED_FLAGS) != 0) {
      throw new IllegalArgumentException(
          "a write has the unknown flags " + flags + "; upgrade this gateway");
    }
    return flags;
  }

  private static void writeConditions(
      FieldWriter output, Precondition precondition, @Nullable IdempotencyKey key) {
    if (precondition.ifMatch() != null) {
      output.writeLongs(precondition.ifMatch());
    }
    if (precondition.ifNoneMatch() != null) {
      output.writeLongs(precondition.ifNoneMatch());
    }
    if (key != null) {
      output.writeKey(key);
    }
  }

  private static Precondition readPrecondition(FieldReader input, int flags) {
    if ((flags & (HAS_IF_MATCH | HAS_IF_NONE_MATCH)) == 0) {
      return Precondition.NONE;
    }
    return new Precondition(
        (flags & HAS_IF_MATCH) != 0 ? input.readLongs() : null,
        (flags & HAS_IF_NONE_MATCH) != 0 ? input.readLongs() : null);
  }

  private static @Nullable IdempotencyKey readKey(FieldReader input, int flags) {
    return (flags & HAS_KEY) != 0 ? input.readKey() : null;
  }
}
