package com.vadelma.vault.bench;

import com.vadelma.vault.client.StoredRecord;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.client.WriteOptions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The calls of {@link VaultClient} whose answers the generator checks. */
interface RecordClient {
  CompletableFuture<Optional<StoredRecord>> fetchRecord(String id);

  /** Returns those of the records that exist. */
  CompletableFuture<Map<String, StoredRecord>> fetchRecords(List<String> ids);

  CompletableFuture<?> storeRecord(String id, byte[] body, WriteOptions options);

  CompletableFuture<?> deleteRecord(String id);

  static RecordClient wrapClient(VaultClient client) {
    return new RecordClient() {
      @Override
      public CompletableFuture<Optional<StoredRecord>> fetchRecord(String id) {
        return client.getAsync(id);
      }

      @Override
      public CompletableFuture<Map<String, StoredRecord>> fetchRecords(List<String> ids) {
        return client.getAllAsync(ids);
      }

      @Override
      public CompletableFuture<?> storeRecord(String id, byte[] body, WriteOptions options) {
        return client.putAsync(id, body, options);
      }

      @Override
      public CompletableFuture<?> deleteRecord(String id) {
        return client.deleteAsync(id);
      }
    };
  }
}
