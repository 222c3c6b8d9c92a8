package com.vadelma.vault.shard.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.crypto.PageCodec;
import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.crypto.ShareAuthenticator;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome.Found;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordSplitterTest {
  private static final long VERSION = 7;
  private static final MediaType FHIR_JSON = MediaType.fromText("application/fhir+json");

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {512, 3072, 4608})
  void recordIsAssembledFromItsPagesInAnyOrder(int pageBytes) {
    for (int trial = 0; trial < 3000; trial++) {
      Operation.Store store = generateStore(pageBytes);
      var splitter = new RecordSplitter(store, VERSION, pageBytes);
      List<PageEntry> entries = encodeAndDecodeEntries(splitter, pageBytes);
      RecordLocation location = splitter.createLocation(entries.size() == 1 ? 1 : -entries.size());
      assertThat(location.overheadWords()).isBetween(1, RecordLocation.MAX_OVERHEAD_WORDS);

      Collections.shuffle(entries, random);
      PageEntry lastEntry = entries.removeLast();
      var assembler = new RecordAssembler(location, pageBytes);
      for (PageEntry entry : entries) {
        assertThat(assembler.addEntry(entry)).isNull();
        assertThat(assembler.addEntry(entry)).as("after a duplicate").isNull();
      }
      Found record = Objects.requireNonNull(assembler.addEntry(lastEntry));
      assertThat(record.id()).isEqualTo(store.id());
      assertThat(record.body()).isEqualTo(store.body());
      assertThat(record.mediaType().getText()).isEqualTo(store.mediaType().getText());
    }
  }

  @Test
  void codedMediaTypeTakesNoSpaceFromTheBody() {
    Operation.Store store = createStore(9, PageCodec.getFragmentCapacity(3072, 9), FHIR_JSON);
    assertThat(new RecordSplitter(store, VERSION, 3072).getEntryCount()).isOne();
  }

  @Test
  void literalMediaTypeCountsAsOverheadAndCopiesNoBody() {
    Operation.Store store = createStore(8, 100, generateLiteral(38));
    var splitter = new RecordSplitter(store, VERSION, 3072);
    assertThat(splitter.createEntry(0).data()).isSameAs(store.body());
    assertThat(splitter.createLocation(1).overheadWords()).isEqualTo((16 + 8 + 2 + 38) / 4);
  }

  private static List<PageEntry> encodeAndDecodeEntries(RecordSplitter splitter, int pageBytes) {
    var entries = new ArrayList<PageEntry>();
    for (int index = 0; index < splitter.getEntryCount(); index++) {
      PageEntry entry = splitter.createEntry(index);
      assertThat(entry.getEncodedSize())
          .isEqualTo(splitter.getEncodedSize(index))
          .isLessThanOrEqualTo(PageCodec.getCapacity(pageBytes));
      int sealedBytes = pageBytes - ShareAuthenticator.MAC_BYTES;
      entries.addAll(PageCodec.decodeEntries(PageCodec.encodeEntries(List.of(entry), sealedBytes)));
    }
    return entries;
  }

  /** Prefers sizes at which the body or the media type ends within 3 bytes of a page's end. */
  private Operation.Store generateStore(int pageBytes) {
    int idLength = random.nextBoolean() ? Operation.MAX_ID_BYTES : random.nextInt(1, 256);
    MediaType mediaType =
        switch (random.nextInt(4)) {
          case 0 -> MediaType.NONE;
          case 1 -> FHIR_JSON;
          case 2 -> generateLiteral(MediaType.MAX_LENGTH);
          default -> generateLiteral(random.nextInt(1, MediaType.MAX_LENGTH));
        };
    int capacity = PageCodec.getFragmentCapacity(pageBytes, idLength);
    int[] freeBytes = {0, mediaType.getEncodedSize(), random.nextInt(capacity)};
    int size = random.nextInt(4) * capacity - freeBytes[random.nextInt(3)] + random.nextInt(-3, 4);
    return createStore(idLength, Math.max(0, size), mediaType);
  }

  private MediaType generateLiteral(int length) {
    return MediaType.fromText(new String(random.ints(length, ' ', '~' + 1).toArray(), 0, length));
  }

  private Operation.Store createStore(int idLength, int bodyLength, MediaType mediaType) {
    byte[] id = new byte[idLength];
    byte[] body = new byte[bodyLength];
    random.nextBytes(id);
    random.nextBytes(body);
    return new Operation.Store(new RecordTag(1, 1), Precondition.NONE, null, id, body, mediaType);
  }
}
