package com.vadelma.vault.bench;

import com.vadelma.vault.bench.StateFile.Header;
import com.vadelma.vault.client.PreconditionFailedException;
import com.vadelma.vault.client.StoredRecord;
import com.vadelma.vault.client.VaultException;
import com.vadelma.vault.client.WriteOptions;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * A generator's exclusive use of its records, with their expected state. Closing saves that state.
 *
 * <p>The lock of the {@link StateFile} excludes generators on this machine. An <i>owner record</i>
 * in the cluster has the file's owner id and latest run number, which excludes generators that have
 * another file, or an older copy of this one.
 */
record Partition(String idPrefix, long bodySeed, FreshnessChecker checker, @Nullable StateFile file)
    implements Closeable {
  private static final int OWNER_RECORD_BYTES = 2 * Long.BYTES;

  /** Throws {@link IOException} if the records are in use, or their state cannot be reused. */
  static Partition acquirePartition(BenchOptions options, Path stateDirectory, RecordClient client)
      throws IOException {
    if (options.workload == Workload.LOAD) {
      return new Partition(
          "bench/load-" + options.seed + "/", options.seed, new FreshnessChecker(), null);
    }
    String idPrefix = "bench/" + options.dataset + "/";
    String name = options.partitionIndex + "-of-" + options.partitionCount;
    String ownerRecordId = idPrefix + "owner-" + options.partitionIndex;
    Path path = stateDirectory.resolve("bench-" + options.dataset + "-" + name + ".state");
    var file = new StateFile(path);
    try {
      Header saved = file.readHeader();
      Optional<StoredRecord> owner = client.fetchRecord(ownerRecordId).join();
      if (owner.isPresent() && (saved == null || !isOwner(saved, owner.get().body()))) {
        throw new IOException(
            "another generator has used these records, and "
                + path
                + " lacks its writes; use its --state-dir and --partition-count, or stop it, delete"
                + " the record "
                + ownerRecordId
                + " and run without --reuse");
      }
      if (options.reuse && owner.isEmpty()) {
        throw new IOException(
            "the cluster has no record " + ownerRecordId + "; run without --reuse to load it");
      }
      Header previous = saved != null ? saved : new Header(new SecureRandom().nextLong(), 0, 0);
      var partition =
          options.reuse
              ? new Partition(idPrefix, previous.bodySeed(), file.readChecker(), file)
              : new Partition(idPrefix, options.seed, new FreshnessChecker(), file);
      var header = new Header(previous.ownerId(), previous.runNumber() + 1, partition.bodySeed);
      file.writeHeaderDurably(header);
      WriteOptions condition =
          options.unconditional
              ? WriteOptions.UNCONDITIONAL
              : owner.map(seen -> WriteOptions.ifMatch(seen.etag())).orElse(WriteOptions.IF_ABSENT);
      try {
        client.storeRecord(ownerRecordId, encodeOwner(header), condition).join();
      } catch (CompletionException e) {
        if (e.getCause() instanceof PreconditionFailedException) {
          throw new IOException("another generator has just stored " + ownerRecordId, e);
        }
        file.writeCheckerDurably(partition.checker);
        throw e;
      }
      return partition;
    } catch (IOException | RuntimeException e) {
      file.close();
      if (e instanceof CompletionException && e.getCause() instanceof VaultException failure) {
        throw failure;
      }
      throw e;
    }
  }

  private static byte[] encodeOwner(Header header) {
    return ByteBuffer.allocate(OWNER_RECORD_BYTES)
        .putLong(header.ownerId())
        .putLong(header.runNumber())
        .array();
  }

  /**
   * Returns whether {@code ownerRecord} is this file's. Its run number is lower than the file's
   * after a failed store of the record.
   */
  private static boolean isOwner(Header header, byte[] ownerRecord) {
    ByteBuffer fields = ByteBuffer.wrap(ownerRecord);
    return ownerRecord.length == OWNER_RECORD_BYTES
        && fields.getLong() == header.ownerId()
        && fields.getLong() <= header.runNumber();
  }

  /** No write may begin after this call. */
  @Override
  public void close() throws IOException {
    if (file != null) {
      try (file) {
        file.writeCheckerDurably(checker);
      }
    }
  }
}
