package com.vadelma.vault.migration.converter;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.api.Outcome;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordSetDigestTest {
  private static final RecordTag TAG = new RecordTag(1, 1);
  private static final RecordTag OTHER_TAG = new RecordTag(2, 2);
  private static final Outcome.Found RECORD = createRecord(5, "id", "body", "text/plain");
  private static final Outcome.Found OTHER = createRecord(6, "other", "", "text/plain");

  @Test
  void orderDoesNotMatter() {
    var reversed = new RecordSetDigest();
    reversed.addRecord(OTHER_TAG, OTHER);
    reversed.addRecord(TAG, RECORD);
    assertThat(reversed.hasSameRecords(createDigest(TAG, RECORD))).isTrue();
  }

  @Test
  void eachFieldMatters() {
    assertThat(
            List.of(
                new RecordSetDigest(),
                createDigest(new RecordTag(1, 2), RECORD),
                createDigest(OTHER_TAG, OTHER),
                createDigest(TAG, createRecord(4, "id", "body", "text/plain")),
                createDigest(TAG, createRecord(5, "ie", "body", "text/plain")),
                createDigest(TAG, createRecord(5, "id", "bodz", "text/plain")),
                createDigest(TAG, createRecord(5, "id", "body", "text/html"))))
        .noneMatch(createDigest(TAG, RECORD)::hasSameRecords);
  }

  private static RecordSetDigest createDigest(RecordTag tag, Outcome.Found record) {
    var digest = new RecordSetDigest();
    digest.addRecord(tag, record);
    digest.addRecord(OTHER_TAG, OTHER);
    return digest;
  }

  private static Outcome.Found createRecord(long version, String id, String body, String type) {
    return new Outcome.Found(
        version,
        id.getBytes(StandardCharsets.UTF_8),
        body.getBytes(StandardCharsets.UTF_8),
        MediaType.fromText(type));
  }
}
