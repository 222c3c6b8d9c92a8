package com.vadelma.vault.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackupCipherTest {
  private static final byte[] PLAINTEXT = new byte[96];

  private final Keyring keyring =
      Keyring.generate(new SecureRandom()).addGeneration(new SecureRandom());
  private final BackupCipher cipher = new BackupCipher(keyring, 1, 2, 77);
  private final byte[] page = cipher.sealPage(5, PLAINTEXT, new Random(1));

  @Test
  void extentsWithEqualEpochAndPlaintextHaveNoEqualBlock() {
    byte[] otherPage = new BackupCipher(keyring, 1, 2, 77).sealPage(5, PLAINTEXT, new Random(2));
    assertThat(cipher.openPage(5, otherPage)).isEqualTo(PLAINTEXT);
    assertThat(IntStream.iterate(0, offset -> offset < page.length, offset -> offset + Long.BYTES))
        .noneMatch(
            offset ->
                Arrays.equals(
                    page, offset, offset + Long.BYTES, otherPage, offset, offset + Long.BYTES));
  }

  /** This also shows that the key depends on every bit of the salt. */
  @Test
  void anyFlippedBitOrTruncationFailsAuthentication() {
    for (int index = 0; index < page.length; index++) {
      assertThat(cipher.openPage(5, Arrays.copyOf(page, index))).isNull();
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        byte[] corrupted = page.clone();
        corrupted[index] ^= (byte) (1 << bit);
        assertThat(cipher.openPage(5, corrupted)).isNull();
      }
    }
  }

  @Test
  void pageOpensOnlyUnderItsOwnIdentity() {
    assertThat(new BackupCipher(keyring, 1, 2, 77).openPage(5, page)).isEqualTo(PLAINTEXT);
    assertThat(cipher.openPage(6, page)).isNull();
    assertThat(new BackupCipher(keyring, 2, 2, 77).openPage(5, page)).isNull();
    assertThat(new BackupCipher(keyring, 1, 3, 77).openPage(5, page)).isNull();
    assertThat(new BackupCipher(keyring, 1, 2, 78).openPage(5, page)).isNull();
  }
}
