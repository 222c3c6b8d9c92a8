package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.checkBody;
import static com.vadelma.vault.engine.ShardFixture.computeTag;
import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static com.vadelma.vault.engine.ShardFixture.formatId;
import static com.vadelma.vault.engine.ShardFixture.generateBody;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import org.junit.jupiter.api.Test;

class MediaTypePersistenceTest {
  private static final int RECORD_COUNT = 120;

  private final BackupFixture backup = new BackupFixture();
  private final ShardFixture fixture = backup.fixture;

  @Test
  void mediaTypesSurviveJobsAChangeOfLeaderAndRecovery() {
    for (int id = 0; id < RECORD_COUNT; id++) {
      storeRecord(id, 10 * id, selectMediaType(id));
    }
    backup.fetchFor(10_000);
    fixture.restartFromCheckpoint();
    assertRecords();

    backup.advanceMillis(2000);
    backup.startRecoveredShard();
    assertRecords();
  }

  @Test
  void metadataHasTheBodySizeAndNeverAnOutdatedMediaType() {
    var fetch = new Operation.Fetch(computeTag(0), Precondition.NONE, true);
    for (int bodyBytes : new int[] {5, 6 << 20, 5000}) {
      MediaType type = MediaType.fromText("a/" + bodyBytes);
      long version = storeRecord(0, bodyBytes, type);

      assertThat(fixture.execute(fetch))
          .isIn(
              new Outcome.Metadata(version, bodyBytes, type),
              new Outcome.Metadata(version, bodyBytes, null));
    }
  }

  private long storeRecord(int id, int bodyBytes, MediaType type) {
    var store =
        new Operation.Store(
            computeTag(id),
            Precondition.NONE,
            null,
            formatId(id),
            generateBody(id, bodyBytes),
            type);
    return ((Outcome.Stored) fixture.execute(store)).version();
  }

  private void assertRecords() {
    for (int id = 0; id < RECORD_COUNT; id++) {
      Outcome outcome = fixture.execute(createFetch(id));
      checkBody(outcome, generateBody(id, 10 * id));
      assertThat(((Outcome.Found) outcome).mediaType().getText())
          .isEqualTo(selectMediaType(id).getText());
    }
  }

  private static MediaType selectMediaType(int id) {
    return switch (id % 3) {
      case 0 -> MediaType.fromText("application/fhir+json");
      case 1 -> MediaType.NONE;
      default -> MediaType.fromText("a/" + "x".repeat(4 * id));
    };
  }
}
