package com.vadelma.vault.directory.commands;

import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.IndexEntry;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import org.jspecify.annotations.Nullable;

/** A consecutive part of one record version's ciphertext in a log batch. */
public sealed interface LoggedWrite {
  /** The most blocks of one write. A larger record is uploaded in parts. */
  int MAX_BLOCKS = 256;

  /** Returns the length of this part in the batch. */
  int byteCount();

  /** The bytes of a store that was refused while its batch was written. It changes nothing. */
  record Gap(int byteCount) implements LoggedWrite {}

  /**
   * Adds whole blocks to an upload, which a later {@link Store} publishes. It is rejected unless
   * the upload has exactly {@code offset} bytes.
   */
  record UploadPart(long version, int offset, int byteCount) implements LoggedWrite {}

  /**
   * Publishes a version, if the precondition holds. Whatever its result, the upload of {@code
   * version} ends. It is rejected unless that upload has exactly {@code uploadedBytes}.
   *
   * @param bodyBytes the length that clients see; the ciphertext also has the id and media type
   * @param uploadedBytes the ciphertext that precedes this part; 0 without an upload
   */
  record Store(
      RecordTag tag,
      long version,
      long saltHigh,
      long saltLow,
      int bodyBytes,
      int uploadedBytes,
      int byteCount,
      Precondition precondition,
      @Nullable IdempotencyKey key,
      IndexEntry indexEntry)
      implements LoggedWrite {}
}
