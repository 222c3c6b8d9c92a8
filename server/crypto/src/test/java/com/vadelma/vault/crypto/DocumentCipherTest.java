package com.vadelma.vault.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.crypto.DocumentCipher.Sealed;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DocumentCipherTest {
  private static final int BLOCK_BYTES = 64;

  private final Keyring keyring = Keyring.generate(new SecureRandom());
  private final DocumentCipher cipher = new DocumentCipher(keyring, "credentials", 0);

  @Test
  void documentsRoundTripAndEveryChangeOrTruncationIsRejected() {
    var random = new Random(1);
    for (int length = 0; length < 5 * BLOCK_BYTES; length++) {
      byte[] document = new byte[length];
      random.nextBytes(document);
      Sealed sealed = cipher.sealDocument(document, BLOCK_BYTES);
      assertThat(sealed.bytes().length % BLOCK_BYTES).isZero();
      assertThat(cipher.openDocument(sealed)).isEqualTo(document);

      byte[] truncated = Arrays.copyOf(sealed.bytes(), random.nextInt(sealed.bytes().length));
      assertThat(cipher.openDocument(new Sealed(sealed.name(), truncated))).isNull();
      byte[] field = random.nextBoolean() ? sealed.name() : sealed.bytes();
      field[random.nextInt(field.length)] ^= 1;
      assertThat(cipher.openDocument(sealed)).isNull();
    }
  }

  @Test
  void copiesAreEqualAcrossRotationsAndDifferBetweenProviders() {
    byte[] document = {1, 2, 3};
    Sealed sealed = cipher.sealDocument(document, BLOCK_BYTES);
    var rotated = new DocumentCipher(keyring.addGeneration(new SecureRandom()), "credentials", 0);
    var other = new DocumentCipher(keyring, "credentials", 1);

    assertThat(rotated.sealDocument(document, BLOCK_BYTES).bytes()).isEqualTo(sealed.bytes());
    assertThat(other.sealDocument(document, BLOCK_BYTES).name()).isNotEqualTo(sealed.name());
    assertThat(other.openDocument(sealed)).isNull();
    assertThat(other.computeOwner()).isNotEqualTo(cipher.computeOwner());
    assertThat(other.computeBlockLabel(sealed.name(), 0))
        .isNotEqualTo(cipher.computeBlockLabel(sealed.name(), 0));
  }
}
