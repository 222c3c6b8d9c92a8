package com.vadelma.vault.directory.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.IndexEntry;
import com.vadelma.vault.directory.Posting;
import com.vadelma.vault.directory.PostingRequest;
import com.vadelma.vault.directory.PostingRequest.ScopeRange;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Snapshot;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IndexTableTest {
  private static final List<ScopeRange> ALL_SCOPES = List.of(ScopeRange.ALL);
  private static final int[] SCOPES = {0, 1, 5, Integer.MAX_VALUE};

  private final Random random = new Random(1);
  private final Map<RecordTag, IndexEntry> expectedEntries = new HashMap<>();
  private IndexTable table = new IndexTable();

  @Test
  void postingsMatchAReferenceThroughChangesAndSnapshots() throws IOException {
    List<RecordTag> tags =
        Stream.generate(() -> new RecordTag(random.nextLong(), random.nextInt()))
            .limit(3000)
            .toList();
    for (int round = 0; round < 8; round++) {
      int deletePercent = round % 4 == 3 ? 90 : 20;
      for (int count = 0; count < 6000; count++) {
        replaceEntry(
            tags.get(random.nextInt(tags.size())),
            random.nextInt(100) < deletePercent ? IndexEntry.NONE : drawEntry());
      }
      checkPostings();
      var frozenEntries = new HashMap<>(expectedEntries);
      Snapshot snapshot = table.createSnapshot();
      if (round % 2 == 0) {
        tags.forEach(tag -> replaceEntry(tag, drawEntry()));
        table = loadSnapshot(snapshot);
        expectedEntries.putAll(frozenEntries);
        expectedEntries.keySet().retainAll(frozenEntries.keySet());
        checkPostings();
      }
    }
  }

  @Test
  void removedEntriesLeaveNothingInASnapshot() throws IOException {
    byte[] emptySnapshot = serializeSnapshot(table.createSnapshot());
    IntStream.range(0, 1000)
        .forEach(_ -> replaceEntry(new RecordTag(random.nextLong(), 0), drawEntry()));
    List.copyOf(expectedEntries.keySet()).forEach(tag -> replaceEntry(tag, IndexEntry.NONE));
    assertThat(serializeSnapshot(table.createSnapshot())).isEqualTo(emptySnapshot);
    assertThat(table.getRowBytes()).isZero();
    checkPostings();
  }

  @Test
  void leavesAreMergedWhenMostPostingsAreRemoved() {
    var set = new PostingSet();
    List<Posting> postings =
        Stream.generate(() -> new Posting(0, new RecordTag(random.nextLong(), 0)))
            .limit(100_000)
            .toList();
    postings.forEach(posting -> set.addPosting(1, posting));
    postings.stream().skip(1000).forEach(posting -> set.removePosting(1, posting));
    assertThat(set.getLeafCount()).isLessThan(1000 / 16);
    assertThat(set.listPostings(new PostingRequest(1, ALL_SCOPES, Posting.START, 1024)))
        .isEqualTo(postings.stream().limit(1000).sorted().toList());
  }

  private IndexEntry drawEntry() {
    long[] keyHashes =
        random.longs(random.nextInt(1, 17), -10, 10).distinct().filter(hash -> hash != 0).toArray();
    return keyHashes.length == 0
        ? IndexEntry.NONE
        : new IndexEntry(SCOPES[random.nextInt(SCOPES.length)], keyHashes);
  }

  private void replaceEntry(RecordTag tag, IndexEntry entry) {
    assertThat(table.findEntry(tag)).isEqualTo(expectedEntries.getOrDefault(tag, IndexEntry.NONE));
    table.replaceEntry(tag, table.findEntry(tag), entry);
    expectedEntries.put(tag, entry);
  }

  private void checkPostings() {
    List<ScopeRange> overlappingScopes =
        List.of(
            new ScopeRange(Integer.MAX_VALUE, Integer.MAX_VALUE),
            new ScopeRange(1, 1),
            new ScopeRange(1, 4));
    for (long keyHash = -10; keyHash < 10; keyHash++) {
      checkPages(keyHash, ALL_SCOPES);
      checkPages(keyHash, overlappingScopes);
    }
  }

  private void checkPages(long keyHash, List<ScopeRange> scopes) {
    var postings = new ArrayList<Posting>();
    int limit = random.nextInt(1, 300);
    List<Posting> page;
    do {
      page =
          table.listPostings(
              new PostingRequest(
                  keyHash, scopes, postings.isEmpty() ? Posting.START : postings.getLast(), limit));
      postings.addAll(page);
    } while (page.size() == limit);
    assertThat(postings)
        .isEqualTo(
            expectedEntries.entrySet().stream()
                .filter(
                    entry ->
                        Arrays.stream(entry.getValue().keyHashes())
                            .anyMatch(hash -> hash == keyHash))
                .map(entry -> new Posting(entry.getValue().scope(), entry.getKey()))
                .filter(
                    posting ->
                        scopes.stream()
                            .anyMatch(
                                range ->
                                    range.first() <= posting.scope()
                                        && posting.scope() <= range.last()))
                .sorted()
                .toList());
  }

  private static byte[] serializeSnapshot(Snapshot snapshot) throws IOException {
    var bytes = new ByteArrayOutputStream();
    snapshot.writeTo(new DataOutputStream(bytes));
    return bytes.toByteArray();
  }

  private static IndexTable loadSnapshot(Snapshot snapshot) throws IOException {
    var loaded = new IndexTable();
    loaded.readSnapshot(new DataInputStream(new ByteArrayInputStream(serializeSnapshot(snapshot))));
    return loaded;
  }
}
