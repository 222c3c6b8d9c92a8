package com.vadelma.vault.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class MediaTypePersistenceTest {
  private static final int RECORD_COUNT = 120;

  private final ShardFixture shard;

  MediaTypePersistenceTest() throws Exception {
    shard = new ShardFixture(1);
    shard.runFor(Duration.ofSeconds(2));
  }

  @Test
  void mediaTypesSurviveRelocationAChangeOfLeaderAndRecovery() throws Exception {
    for (int id = 0; id < RECORD_COUNT; id++) {
      storeRecord(id, 10 * id, selectMediaType(id));
    }
    long firstSlot = shard.findPageSlot(2);
    assertRecords();
    assertRecords();
    assertThat(shard.findPageSlot(2)).as("the slot after relocation").isNotEqualTo(firstSlot);

    shard.startReplica(shard.replica.captureCheckpoint());
    shard.runFor(Duration.ofSeconds(2));
    assertRecords();

    shard.runFor(Duration.ofSeconds(2));
    shard.startReplica(shard.restoreShard().checkpoint());
    shard.runFor(Duration.ofSeconds(2));
    assertRecords();
  }

  @Test
  void metadataHasTheBodySizeAndNeverAnOutdatedMediaType() {
    MediaType cachedType = MediaType.fromText("a/cached");
    var fetch = new Operation.Fetch(shard.toTag(0), Precondition.NONE, true);
    long version = storeRecord(0, 5, cachedType);
    assertThat(shard.runOperation(fetch)).isEqualTo(new Outcome.Metadata(version, 5, cachedType));

    version = storeRecord(0, 5000, MediaType.fromText("a/larger-than-the-cache"));
    assertThat(shard.runOperation(fetch)).isEqualTo(new Outcome.Metadata(version, 5000, null));
  }

  private long storeRecord(int id, int size, MediaType mediaType) {
    byte[] idBytes = ("id" + id).getBytes(UTF_8);
    var store =
        new Operation.Store(
            shard.toTag(id), Precondition.NONE, null, idBytes, createBody(size), mediaType);
    return ((Outcome.Stored) shard.runOperation(store)).version();
  }

  private void assertRecords() {
    for (int id = 0; id < RECORD_COUNT; id++) {
      var fetch = new Operation.Fetch(shard.toTag(id), Precondition.NONE, false);
      var record = (Outcome.Found) shard.runOperation(fetch);
      assertThat(record.body()).isEqualTo(createBody(10 * id));
      assertThat(record.mediaType().getText()).isEqualTo(selectMediaType(id).getText());
    }
  }

  private static byte[] createBody(int size) {
    return "b".repeat(size).getBytes(UTF_8);
  }

  private static MediaType selectMediaType(int id) {
    return switch (id % 3) {
      case 0 -> MediaType.fromText("application/fhir+json");
      case 1 -> MediaType.NONE;
      default -> MediaType.fromText("a/" + "x".repeat(4 * id));
    };
  }
}
