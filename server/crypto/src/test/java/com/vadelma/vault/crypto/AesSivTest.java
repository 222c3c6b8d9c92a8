package com.vadelma.vault.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

class AesSivTest {
  private static final HexFormat HEX = HexFormat.of();

  @ParameterizedTest(name = "vector {0}")
  @CsvFileSource(resources = "/aes-siv-vectors.csv")
  void matchesPublishedVector(
      int vectorId,
      boolean isValid,
      String key,
      String associatedData,
      String plaintext,
      String sealed) {
    var cipher = new AesSiv(HEX.parseHex(key));
    assertThat(cipher.openMessage(HEX.parseHex(associatedData), HEX.parseHex(sealed)))
        .as("vector %d", vectorId)
        .isEqualTo(isValid ? HEX.parseHex(plaintext) : null);
    if (isValid) {
      assertThat(cipher.sealMessage(HEX.parseHex(associatedData), HEX.parseHex(plaintext)))
          .isEqualTo(HEX.parseHex(sealed));
    }
  }

  @Test
  void resultDoesNotDependOnEarlierMessages() {
    var random = new Random(1);
    byte[] key = generateBytes(random, AesSiv.KEY_BYTES);
    var reusedCipher = new AesSiv(key);
    for (int iteration = 0; iteration < 2000; iteration++) {
      byte[] associatedData = generateBytes(random, random.nextInt(40));
      byte[] plaintext = generateBytes(random, random.nextInt(1 << random.nextInt(14)));
      byte[] sealed = new AesSiv(key).sealMessage(associatedData, plaintext.clone());
      assertThat(reusedCipher.sealMessage(associatedData, plaintext)).isEqualTo(sealed);
      assertThat(reusedCipher.openMessage(associatedData, sealed)).isEqualTo(plaintext);
      assertThat(reusedCipher.openMessage(associatedData, plaintext)).isNull();
    }
  }

  @Test
  void batchEqualsSingleMessagesAndRejectsOnlyTheModifiedOne() {
    var random = new Random(2);
    var cipher = new AesSiv(generateBytes(random, AesSiv.KEY_BYTES));
    for (int iteration = 0; iteration < 1000; iteration++) {
      int count = 1 + random.nextInt(AesSiv.MAX_BATCH_SIZE);
      int dataBytes = random.nextInt(40);
      int length = random.nextInt(1 << random.nextInt(12));
      byte[] data = generateBytes(random, count * dataBytes);
      byte[] plaintexts = generateBytes(random, count * length);
      byte[] sealed = new byte[count * (length + 16)];
      cipher.sealBatch(count, data, dataBytes, plaintexts, length, sealed, 0);
      for (int index = 0; index < count; index++) {
        assertThat(copyElement(sealed, index, length + 16))
            .isEqualTo(
                cipher.sealMessage(
                    copyElement(data, index, dataBytes), copyElement(plaintexts, index, length)));
      }

      int modifiedIndex = random.nextInt(count);
      sealed[modifiedIndex * (length + 16) + random.nextInt(length + 16)] ^= 1;
      byte[] opened = new byte[plaintexts.length];
      assertThat(cipher.openBatch(count, data, dataBytes, sealed, opened, length))
          .isEqualTo((int) ((1L << count) - 1) & ~(1 << modifiedIndex));
      Arrays.fill(plaintexts, modifiedIndex * length, (modifiedIndex + 1) * length, (byte) 0);
      assertThat(opened).isEqualTo(plaintexts);
    }
  }

  private static byte[] copyElement(byte[] elements, int index, int length) {
    return Arrays.copyOfRange(elements, index * length, (index + 1) * length);
  }

  private static byte[] generateBytes(Random random, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
