package com.vadelma.vault.engine.records;

import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.KeystreamRandom;
import com.vadelma.vault.crypto.RecordCipher;
import com.vadelma.vault.directory.IndexEntry;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.records.RecordEntry;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.shard.api.IndexHasher;
import com.vadelma.vault.shard.api.Operation;
import java.security.SecureRandom;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and decrypts records: a small one at once, and a large one on another thread, where it
 * delays no round. Callbacks run on the shard thread.
 */
final class RecordCryptor {
  /** Takes about 0.2 ms to encrypt. */
  static final int MAX_INLINE_BYTES = 256 << 10;

  private final LeaderContext context;
  private final Executor backgroundExecutor;
  private final SecureRandom secureRandom;
  private final Keyring indexKeyring;
  private final RecordCipher cipher;
  private final IndexHasher indexHasher;

  RecordCryptor(LeaderContext context, Executor backgroundExecutor, SecureRandom secureRandom) {
    this.context = context;
    this.backgroundExecutor = backgroundExecutor;
    this.secureRandom = secureRandom;
    indexKeyring = context.getKeyring().retainIndexSecretOnly();
    cipher = new RecordCipher(indexKeyring);
    indexHasher = new IndexHasher(indexKeyring);
  }

  IndexEntry computeIndexEntry(Operation.Store store) {
    return indexHasher.computeEntry(store.id(), store.indexKeys());
  }

  void sealRecord(Operation.Store store, long version, Consumer<RecordCipher.Sealed> callback) {
    if (store.body().length <= MAX_INLINE_BYTES) {
      callback.accept(sealRecord(cipher, store, version, context.random));
      return;
    }
    backgroundExecutor.execute(
        () -> {
          var random = new KeystreamRandom(secureRandom);
          var encrypted = sealRecord(new RecordCipher(indexKeyring), store, version, random);
          context.execute(() -> callback.accept(encrypted));
        });
  }

  private static RecordCipher.Sealed sealRecord(
      RecordCipher cipher, Operation.Store store, long version, RandomGenerator random) {
    RecordTag tag = store.tag();
    return cipher.sealRecord(
        tag.high(),
        tag.low(),
        version,
        store.id(),
        store.body(),
        store.mediaType(),
        store.indexKeys(),
        random);
  }

  /** {@code callback} receives null if {@code blocks} are not the version of {@code entry}. */
  void openRecord(
      RecordTag tag,
      RecordEntry entry,
      byte[][] blocks,
      Consumer<RecordCipher.@Nullable Opened> callback) {
    if (entry.bodyBytes() <= MAX_INLINE_BYTES) {
      callback.accept(openRecord(cipher, tag, entry, blocks));
      return;
    }
    backgroundExecutor.execute(
        () -> {
          var opened = openRecord(new RecordCipher(indexKeyring), tag, entry, blocks);
          context.execute(() -> callback.accept(opened));
        });
  }

  private static RecordCipher.@Nullable Opened openRecord(
      RecordCipher cipher, RecordTag tag, RecordEntry entry, byte[][] blocks) {
    return cipher.openRecord(
        tag.high(), tag.low(), entry.version(), entry.saltHigh(), entry.saltLow(), blocks);
  }
}
