package com.vadelma.vault.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "format version {0}")
@ValueSource(ints = {1, 2})
class PageCipherTest {
  private static final int PAGE_BYTES = 4608;

  private final Keyring keyring = Keyring.generate(new SecureRandom());
  private final int formatVersion;
  private final PageCipher cipher;

  PageCipherTest(int formatVersion) {
    this.formatVersion = formatVersion;
    cipher = createCipher(keyring, 1, 2, 77);
  }

  @Test
  void randomPagesRoundTripAtOneSize() {
    var random = new Random(1);
    for (int pageId = 0; pageId < 500; pageId++) {
      List<PageEntry> entries = generateEntries(random);
      byte[] page = sealEntries(pageId, entries);
      assertThat(page).hasSize(PAGE_BYTES);
      assertThat(PageCodec.decodeEntries(cipher.openPage(pageId, page)))
          .usingRecursiveComparison()
          .withEqualsForType(Arrays::equals, byte[].class)
          .isEqualTo(entries);
    }
  }

  @Test
  void entryOfExactlyTheFragmentCapacityFits() {
    byte[] data = new byte[PageCodec.getFragmentCapacity(PAGE_BYTES, 256)];
    var entry = new PageEntry(new byte[256], 1, -1, data);
    assertThat(entry.getEncodedSize()).isEqualTo(PageCodec.getCapacity(PAGE_BYTES));
    assertThat(PageCodec.decodeEntries(cipher.openPage(0, sealEntries(0, List.of(entry)))))
        .hasSize(1);
  }

  @Test
  void anyFlippedBitFailsAuthentication() {
    byte[] page = sealEntries(5, generateEntries(new Random(2)));
    for (int index = 0; index < page.length; index++) {
      byte[] corrupted = page.clone();
      corrupted[index] ^= (byte) (1 << index % 8);
      assertThat(cipher.openPage(5, corrupted)).isNull();
    }
  }

  @Test
  void pageOpensOnlyUnderItsOwnIdentity() {
    byte[] page = sealEntries(5, List.of());
    Keyring rotated = keyring.addGeneration(new SecureRandom());
    assertThat(createCipher(rotated, 1, 2, 77).openPage(5, page))
        .isEqualTo(PageCodec.encodeEntries(List.of(), PAGE_BYTES));
    assertThat(cipher.openPage(6, page)).isNull();
    assertThat(createCipher(rotated, 2, 2, 77).openPage(5, page)).isNull();
    assertThat(new BackupCipher(keyring, 1, 2, 77).openPage(5, page)).isNull();
    assertThat(createCipher(keyring, 1, 3, 77).openPage(5, page)).isNull();
    assertThat(createCipher(keyring, 1, 2, 78).openPage(5, page)).isNull();
  }

  @Test
  void repeatedPageIdRepeatsTheKeystreamOnlyInFormatVersion1() {
    byte[] plaintext = new byte[PAGE_BYTES - PageCipher.TAG_BYTES];
    byte[] page = cipher.sealPage(5, plaintext);
    for (int changedIndex : new int[] {0, plaintext.length / 2, plaintext.length - 1}) {
      byte[] changedPlaintext = plaintext.clone();
      changedPlaintext[changedIndex] = 1;
      byte[] otherPage = createCipher(keyring, 1, 2, 77).sealPage(5, changedPlaintext);
      long equalByteCount =
          IntStream.range(0, PAGE_BYTES).filter(index -> page[index] == otherPage[index]).count();
      // Independent keystreams agree in 1 of 256 bytes.
      assertThat(equalByteCount > PAGE_BYTES / 64).isEqualTo(formatVersion == 1);
    }
  }

  private PageCipher createCipher(Keyring keys, int generation, int shard, long epoch) {
    return formatVersion == 1
        ? new GcmPageCipher(keys, generation, ItemId.KIND_DATA, shard, epoch)
        : new SivPageCipher(keys, generation, shard, epoch);
  }

  private byte[] sealEntries(long pageId, List<PageEntry> entries) {
    return cipher.sealPage(pageId, PageCodec.encodeEntries(entries, PAGE_BYTES));
  }

  private static List<PageEntry> generateEntries(Random random) {
    var entries = new ArrayList<PageEntry>();
    int freeBytes = PageCodec.getCapacity(PAGE_BYTES);
    while (true) {
      var entry =
          new PageEntry(
              new byte[1 + random.nextInt(256)],
              random.nextLong(),
              random.nextInt(-1, 4000),
              new byte[random.nextInt(1 << random.nextInt(13))]);
      freeBytes -= entry.getEncodedSize();
      if (freeBytes < 0) {
        return entries;
      }
      random.nextBytes(entry.id());
      random.nextBytes(entry.data());
      entries.add(entry);
    }
  }
}
