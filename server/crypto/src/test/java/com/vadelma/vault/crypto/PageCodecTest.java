package com.vadelma.vault.crypto;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PageCodecTest {
  private static final int CODE_COUNT = 36;

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {1024, 3072, 4608, 65_536})
  void entriesThatFillAPageExactlyRoundTrip(int pageBytes) {
    for (int trial = 0; trial < 300; trial++) {
      var entries = new ArrayList<PageEntry>();
      int freeBytes = PageCodec.getCapacity(pageBytes);
      while (freeBytes > 0) {
        entries.add(generateEntry(freeBytes));
        freeBytes -= entries.getLast().getEncodedSize();
      }
      assertThat(freeBytes).isZero();
      assertRoundTrip(entries, pageBytes);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 255, 256})
  void fullFragmentOfFormat2FitsInANewPageOfTheSameSize(int idLength) {
    var page = ByteBuffer.allocate(4608 - 32);
    byte[] id = generateBytes(idLength);
    byte[] data = generateBytes(page.capacity() - 3 - 16 - idLength);
    page.put((byte) 2).putChar((char) 1).putChar((char) idLength).putChar((char) data.length);
    page.putLong(-5).putInt(3).put(id).put(data);

    List<PageEntry> entries = PageCodec.decodeEntries(page.array());

    assertThat(entries)
        .usingRecursiveComparison()
        .isEqualTo(List.of(new PageEntry(id, -5, 3, data, MediaType.NONE)));
    assertRoundTrip(entries, 4608);
  }

  @Test
  void codesOfFormat3KeepTheirTexts() {
    var checksum = new CRC32();
    for (int code = 0; code < CODE_COUNT; code++) {
      checksum.update((MediaType.fromCode(code).getText() + "\n").getBytes(US_ASCII));
    }
    assertThat(checksum.getValue()).as("stored pages depend on these codes").isEqualTo(0xcef72676L);
  }

  @ParameterizedTest
  @ValueSource(bytes = {1, 4})
  void unknownFormatVersionIsRejected(byte formatVersion) {
    assertThatIllegalStateException()
        .isThrownBy(() -> PageCodec.decodeEntries(new byte[] {formatVersion, 0, 0}))
        .withMessageContaining("version " + formatVersion);
  }

  @Test
  void mediaTypeRejectsUnsafeTextAndNeverPrintsIt() {
    for (String suffix : List.of("\r", "\n", "\0", "\u007f", "ä", "x".repeat(505))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> MediaType.fromText("a/secret" + suffix))
          .withMessageNotContaining("secret");
    }
    assertThat(MediaType.fromText("a/secret").toString()).doesNotContain("secret");
  }

  private static void assertRoundTrip(List<PageEntry> entries, int pageBytes) {
    byte[] plaintext = PageCodec.encodeEntries(entries, pageBytes - ShareAuthenticator.MAC_BYTES);
    List<PageEntry> decoded = PageCodec.decodeEntries(plaintext);
    assertThat(decoded.stream().map(PageCodecTest::listFields).toList())
        .isEqualTo(entries.stream().map(PageCodecTest::listFields).toList());
  }

  private static List<Object> listFields(PageEntry entry) {
    return List.of(
        ByteBuffer.wrap(entry.id()),
        entry.version(),
        entry.fragmentIndex(),
        ByteBuffer.wrap(entry.data()),
        entry.mediaType().getText());
  }

  /**
   * Returns an entry that leaves either none of {@code freeBytes}, or enough for any next entry.
   */
  private PageEntry generateEntry(int freeBytes) {
    byte[] id = generateBytes(random.nextInt(257));
    int length = random.nextInt(MediaType.MAX_LENGTH + 1);
    MediaType mediaType =
        random.nextBoolean()
            ? MediaType.fromCode(random.nextInt(CODE_COUNT))
            : MediaType.fromText(
                new String(random.ints(length, ' ', '~' + 1).toArray(), 0, length));
    int maxDataLength = freeBytes - PageEntry.HEADER_BYTES - id.length - mediaType.getEncodedSize();
    int remainingBytes = random.nextInt(maxDataLength + 1);
    byte[] data = generateBytes(maxDataLength - (remainingBytes < 800 ? 0 : remainingBytes));
    return new PageEntry(id, random.nextLong(), random.nextInt(), data, mediaType);
  }

  private byte[] generateBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
