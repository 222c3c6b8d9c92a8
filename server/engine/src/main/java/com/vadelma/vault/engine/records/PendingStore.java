package com.vadelma.vault.engine.records;

import com.vadelma.vault.crypto.RecordCipher;
import com.vadelma.vault.directory.commands.LoggedWrite;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Requester;

/** An encrypted store on its way through the write-ahead log, in one part or in several. */
final class PendingStore {
  static final int MAX_PART_BYTES = LoggedWrite.MAX_BLOCKS * StoredArray.SHARE_BYTES;

  final PendingOperation pending;
  final Operation.Store request;
  final long version;
  final RecordCipher.Sealed encrypted;

  /** Whether the version that it replaces was cached, which makes the new one count as reused. */
  final boolean replacesCachedRecord;

  /** The ciphertext before this offset is in batches. */
  int batchedBytes;

  boolean hasProposedPart;

  /** Whether it counts towards the limit of waiting stores. */
  boolean isQueued;

  PendingStore(
      PendingOperation pending,
      long version,
      RecordCipher.Sealed encrypted,
      boolean replacesCachedRecord) {
    this.pending = pending;
    this.version = version;
    this.encrypted = encrypted;
    this.replacesCachedRecord = replacesCachedRecord;
    request = (Operation.Store) pending.operation;
  }

  Requester getRequester() {
    return request.requester();
  }

  boolean isUpload() {
    return encrypted.ciphertext().length > MAX_PART_BYTES;
  }

  int getNextPartBytes() {
    return Math.min(MAX_PART_BYTES, encrypted.ciphertext().length - batchedBytes);
  }
}
