package com.vadelma.vault.crypto;

import static org.assertj.core.api.Assertions.assertThat;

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

  private static byte[] generateBytes(Random random, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
