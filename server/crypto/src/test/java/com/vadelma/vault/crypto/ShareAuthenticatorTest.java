package com.vadelma.vault.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "format version {0}")
@ValueSource(ints = {1, 2})
class ShareAuthenticatorTest {
  private static final int ITEM_BYTES = 256;

  private final Keyring keyring = Keyring.generate(new SecureRandom());
  private final int formatVersion;
  private final ShareAuthenticator authenticator;

  ShareAuthenticatorTest(int formatVersion) {
    this.formatVersion = formatVersion;
    authenticator = createAuthenticator(keyring, 1, 2, 77, 3);
  }

  @Test
  void macReplacesOnlyTheEndOfItsItem() {
    byte[] original = generateBytes(3 * ITEM_BYTES);
    byte[] items = original.clone();
    authenticator.writeMac(5, items, ITEM_BYTES, ITEM_BYTES);

    byte[] item = Arrays.copyOfRange(items, ITEM_BYTES, 2 * ITEM_BYTES);
    assertThat(authenticator.isAuthentic(5, item)).isTrue();
    int macOffset = 2 * ITEM_BYTES - ShareAuthenticator.MAC_BYTES;
    System.arraycopy(original, macOffset, items, macOffset, ShareAuthenticator.MAC_BYTES);
    assertThat(items).isEqualTo(original);
  }

  @Test
  void anyFlippedBitOrTruncationFailsAuthentication() {
    byte[] item = createItem();
    for (int index = 0; index < item.length; index++) {
      byte[] corrupted = item.clone();
      corrupted[index] ^= (byte) (1 << index % 8);
      assertThat(authenticator.isAuthentic(5, corrupted)).isFalse();
      assertThat(authenticator.isAuthentic(5, Arrays.copyOf(item, index))).isFalse();
    }
  }

  @Test
  void itemAuthenticatesOnlyUnderItsOwnIdentity() {
    byte[] item = createItem();
    Keyring rotated = keyring.addGeneration(new SecureRandom());
    assertThat(createAuthenticator(rotated, 1, 2, 77, 3).isAuthentic(5, item)).isTrue();
    assertThat(createAuthenticator(keyring, 1, 2, 77, 2).isAuthentic(5, item)).isFalse();
    assertThat(authenticator.isAuthentic(6, item)).isFalse();
    assertThat(createAuthenticator(rotated, 2, 2, 77, 3).isAuthentic(5, item)).isFalse();
    assertThat(createAuthenticator(keyring, 1, 3, 77, 3).isAuthentic(5, item)).isFalse();
    assertThat(createAuthenticator(keyring, 1, 2, 78, 3).isAuthentic(5, item)).isFalse();
  }

  /** GMAC with a fixed nonce is affine, so the XOR of three items has a valid MAC. */
  @Test
  void repeatedSlotAllowsAForgeryOnlyInFormatVersion1() {
    var random = new Random(2);
    byte[] forgedItem = new byte[ITEM_BYTES];
    for (int itemIndex = 0; itemIndex < 3; itemIndex++) {
      byte[] item = new byte[ITEM_BYTES];
      random.nextBytes(item);
      createAuthenticator(keyring, 1, 2, 77, 3).writeMac(5, item, 0, ITEM_BYTES);
      for (int index = 0; index < ITEM_BYTES; index++) {
        forgedItem[index] ^= item[index];
      }
    }
    assertThat(authenticator.isAuthentic(5, forgedItem)).isEqualTo(formatVersion == 1);
  }

  private ShareAuthenticator createAuthenticator(
      Keyring keys, int generation, int shard, long epoch, int provider) {
    return formatVersion == 1
        ? new GmacShareAuthenticator(keys, generation, shard, epoch, provider)
        : new HmacShareAuthenticator(keys, generation, shard, epoch, provider);
  }

  private byte[] createItem() {
    byte[] item = generateBytes(ITEM_BYTES);
    authenticator.writeMac(5, item, 0, ITEM_BYTES);
    return item;
  }

  private static byte[] generateBytes(int length) {
    byte[] bytes = new byte[length];
    new Random(1).nextBytes(bytes);
    return bytes;
  }
}
