package com.vadelma.vault.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** Pins the key derivation and the layout of each stored format. */
class StoredFormatTest {
  private static final byte[] PLAINTEXT = Arrays.copyOf(new byte[] {2}, 19);

  private final Keyring keyring =
      Keyring.fromBytes(
          parseHex("00000001" + "00".repeat(32) + "0000000100000001" + "07".repeat(32)));
  private final BackupCipher backupCipher = new BackupCipher(keyring, 1, 2, 77);

  /** The classes of release 0.1.0 produced these bytes. */
  @Test
  void formatVersion1Opens() {
    byte[] page =
        parseHex("3a0139e3bd092a7b3cafb27639b05f160d4ecf7623dd77ad941332a3a532d605f3fb5c");
    byte[] backupPage =
        parseHex("3f642f26dd2b14a44a7a15dd58ee2653177c2b1f937ca5d0bf71d3bda7d009eb49c16f");
    byte[] item =
        parseHex("0200000000000000000000000000000000000037e16038cb09474022e092088c802d5c");

    assertThat(new GcmPageCipher(keyring, 1, ItemId.KIND_DATA, 2, 77).openPage(5, page))
        .isEqualTo(PLAINTEXT);
    assertThat(backupCipher.openPage(5, backupPage)).isEqualTo(PLAINTEXT);
    assertThat(new GmacShareAuthenticator(keyring, 1, 2, 77, 3).isAuthentic(5, item)).isTrue();
  }

  /** Tink's AES-SIV and Bouncy Castle's HKDF and HMAC produced these bytes. */
  @Test
  void formatVersion2Opens() {
    byte[] page =
        parseHex("cb5cdea9e41bdde984d689729382a8161b66d0279a21f38a44fd2c5e77de7f349af88a");
    byte[] backupPage =
        parseHex(
            "000102030405060708090a0b0c0d0e0f"
                + "98df6cc3e953c8e843cc0d75935f605fc51a3793862ca7b127e69f2722a9a52a0624e3");
    byte[] item =
        parseHex("02000000000000000000000000000000000000e09175e82bc49e28c743040009807613");

    assertThat(new SivPageCipher(keyring, 1, 2, 77).openPage(5, page)).isEqualTo(PLAINTEXT);
    assertThat(backupCipher.openPage(5, backupPage)).isEqualTo(PLAINTEXT);
    assertThat(new HmacShareAuthenticator(keyring, 1, 2, 77, 3).isAuthentic(5, item)).isTrue();
  }

  private static byte[] parseHex(String text) {
    return HexFormat.of().parseHex(text);
  }
}
