package com.vadelma.vault.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.crypto.RecordCipher.Opened;
import com.vadelma.vault.crypto.RecordCipher.Sealed;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordCipherTest {
  private static final int BLOCK_BYTES = 1008;
  private static final byte[] ID = {'a', 'b'};
  private static final byte[] BODY = {1, 2, 3};

  private final SecureRandom random = new SecureRandom();
  private final Keyring keyring = Keyring.generate(random);
  private final RecordCipher cipher = new RecordCipher(keyring);

  private static byte[][] splitIntoBlocks(byte[] bytes) {
    byte[][] blocks = new byte[Math.ceilDiv(bytes.length, BLOCK_BYTES)][];
    Arrays.setAll(
        blocks,
        index ->
            Arrays.copyOfRange(
                bytes, index * BLOCK_BYTES, Math.min(bytes.length, (index + 1) * BLOCK_BYTES)));
    return blocks;
  }

  @ParameterizedTest
  @CsvSource({
    "1, 0, ''",
    "511, 2000, application/fhir+json",
    "36, 16346, text/plain",
    "36, 16347, text/plain",
    "36, 32715, x-custom/type",
    "36, 16777216, x-custom/type"
  })
  void recordOpensAfterKeyRotation(int idBytes, int bodyBytes, String typeText) {
    byte[] id = new byte[idBytes];
    byte[] body = new byte[bodyBytes];
    new Random(1).nextBytes(id);
    new Random(2).nextBytes(body);
    MediaType type = MediaType.fromText(typeText);
    Sealed sealed = cipher.sealRecord(1, 2, 3, id, body, type, IndexKeys.NONE, random);
    assertThat(sealed.ciphertext().length)
        .isEqualTo(RecordCipher.computeCiphertextBytes(id, body, type, IndexKeys.NONE));

    Opened opened =
        new RecordCipher(keyring.addGeneration(random).retireGenerationsBefore(2))
            .openRecord(
                1, 2, 3, sealed.saltHigh(), sealed.saltLow(), splitIntoBlocks(sealed.ciphertext()));
    assertThat(opened.id()).isEqualTo(id);
    assertThat(Arrays.mismatch(opened.body(), body)).isEqualTo(-1);
    assertThat(opened.mediaType()).isEqualTo(type);
  }

  @Test
  void otherTagVersionSaltKeyOrBytesDoNotOpen() {
    Sealed sealed = cipher.sealRecord(1, 2, 3, ID, BODY, MediaType.NONE, IndexKeys.NONE, random);
    long high = sealed.saltHigh();
    long low = sealed.saltLow();
    byte[][] blocks = {sealed.ciphertext()};
    assertThat(cipher.openRecord(9, 2, 3, high, low, blocks)).isNull();
    assertThat(cipher.openRecord(1, 9, 3, high, low, blocks)).isNull();
    assertThat(cipher.openRecord(1, 2, 9, high, low, blocks)).isNull();
    assertThat(cipher.openRecord(1, 2, 3, high + 1, low, blocks)).isNull();
    assertThat(cipher.openRecord(1, 2, 3, high, low + 1, blocks)).isNull();
    assertThat(new RecordCipher(Keyring.generate(random)).openRecord(1, 2, 3, high, low, blocks))
        .isNull();
    for (int index = 0; index < blocks[0].length; index++) {
      byte[][] truncated = {Arrays.copyOf(blocks[0], index)};
      assertThat(cipher.openRecord(1, 2, 3, high, low, truncated)).isNull();
      blocks[0][index] ^= 1;
      assertThat(cipher.openRecord(1, 2, 3, high, low, blocks)).isNull();
      blocks[0][index] ^= 1;
    }
    assertThat(cipher.openRecord(1, 2, 3, high, low, blocks).body()).isEqualTo(BODY);
  }

  @Test
  void exchangedOrDroppedSegmentsDoNotOpen() {
    Sealed sealed =
        cipher.sealRecord(1, 2, 3, ID, new byte[60_000], MediaType.NONE, IndexKeys.NONE, random);
    int segmentBytes = (16 << 10) + 16;
    byte[] bytes = sealed.ciphertext();
    byte[] first = Arrays.copyOf(bytes, segmentBytes);
    byte[] second = Arrays.copyOfRange(bytes, segmentBytes, 2 * segmentBytes);
    byte[] third = Arrays.copyOfRange(bytes, 2 * segmentBytes, 3 * segmentBytes);
    byte[] last = Arrays.copyOfRange(bytes, 3 * segmentBytes, bytes.length);
    assertThat(Stream.of(second, third, last).map(segment -> ByteBuffer.wrap(segment).getLong()))
        .as("the keystream of each segment")
        .doesNotHaveDuplicates();
    Function<byte[][], Opened> open =
        blocks -> cipher.openRecord(1, 2, 3, sealed.saltHigh(), sealed.saltLow(), blocks);
    assertThat(open.apply(new byte[][] {first, second, third, last})).isNotNull();
    assertThat(open.apply(new byte[][] {first, third, second, last})).isNull();
    assertThat(open.apply(new byte[][] {first, second, third})).isNull();
  }

  @Test
  void repeatedRandomBytesGiveEachMessageItsOwnSalt() {
    RandomGenerator constant = () -> 7;
    List<Sealed> versions =
        List.of(
            cipher.sealRecord(1, 2, 3, ID, BODY, MediaType.NONE, IndexKeys.NONE, constant),
            cipher.sealRecord(9, 2, 3, ID, BODY, MediaType.NONE, IndexKeys.NONE, constant),
            cipher.sealRecord(1, 9, 3, ID, BODY, MediaType.NONE, IndexKeys.NONE, constant),
            cipher.sealRecord(1, 2, 9, ID, BODY, MediaType.NONE, IndexKeys.NONE, constant),
            cipher.sealRecord(
                1, 2, 3, new byte[] {'a', 'c'}, BODY, MediaType.NONE, IndexKeys.NONE, constant),
            cipher.sealRecord(
                1, 2, 3, ID, new byte[] {1, 2, 4}, MediaType.NONE, IndexKeys.NONE, constant),
            cipher.sealRecord(
                1, 2, 3, ID, BODY, MediaType.fromText("text/plain"), IndexKeys.NONE, constant),
            cipher.sealRecord(1, 2, 3, ID, BODY, MediaType.NONE, IndexKeys.NONE, random));
    assertThat(versions).extracting(Sealed::saltHigh).doesNotHaveDuplicates();
  }
}
