package com.vadelma.vault.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Random;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PadStreamTest {
  private static final int SHARE_BYTES = 1008;
  private final Random random = new Random(1);

  private byte[] drawBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static byte[] encryptWithJdkCtr(byte[] key, int rank, byte[] input)
      throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
    var counter = new IvParameterSpec(ByteBuffer.allocate(16).putLong(rank).array());
    cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"), counter);
    return cipher.doFinal(input);
  }

  @ParameterizedTest
  @ValueSource(ints = {32, SHARE_BYTES})
  void valueIsAesCtrOfSeedAndRank(int valueBytes) throws Exception {
    var stream = new PadStream(drawBytes(32));
    for (int rank : new int[] {0, 70_000, 1}) {
      byte[] seed = drawBytes(32);
      stream.setSeed(seed);
      byte[] target = new byte[valueBytes + 5];
      stream.copyValue(rank, valueBytes, target, 5);
      assertThat(Arrays.copyOfRange(target, 5, target.length))
          .isEqualTo(encryptWithJdkCtr(seed, rank, new byte[valueBytes]));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {32, SHARE_BYTES})
  void storedValueRemovesPadFromEveryPrefix(int valueBytes) {
    var stream = new PadStream(drawBytes(32));
    var expander = new PadExpander();
    byte[] block = drawBytes(SHARE_BYTES + 3);
    byte[] masked = block.clone();
    stream.xorPad(9, valueBytes, masked, 3);
    assertThat(masked).isNotEqualTo(block);
    byte[] value = new byte[valueBytes + 7];
    stream.copyValue(9, valueBytes, value, 7);
    for (int byteCount = 0; byteCount <= SHARE_BYTES; byteCount++) {
      byte[] target = masked.clone();
      expander.xorShare(value, 7, valueBytes, target, 3, byteCount);
      byte[] expected = masked.clone();
      System.arraycopy(block, 3, expected, 3, byteCount);
      assertThat(target).isEqualTo(expected);
    }
  }

  @Test
  void seededShareIsAesCtrOfItsValue() throws Exception {
    byte[] value = drawBytes(32);
    byte[] share = new byte[SHARE_BYTES];
    new PadExpander().xorShare(value, 0, 32, share, 0, SHARE_BYTES);
    assertThat(share).isEqualTo(encryptWithJdkCtr(value, 0, new byte[SHARE_BYTES]));
  }
}
