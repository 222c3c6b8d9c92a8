package com.vadelma.vault.crypto;

import java.security.SecureRandom;
import java.util.List;

/**
 * Makes the JVM compile the page, pad and MAC ciphers. Only optimized code uses the processor's AES
 * instructions, so the first thousand pages of a process are otherwise about ten times slower.
 */
public final class CipherWarmUp {
  private static final int PAGE_COUNT = 20_000;
  private static final int PAGE_BYTES = 1024;

  private CipherWarmUp() {}

  /** Takes about 250 ms of CPU time, with keys that are used for nothing else. */
  public static void warmUpCiphers() {
    var random = new SecureRandom();
    Keyring keyring = Keyring.generate(random);
    var cipher = new PageCipher(keyring, keyring.getCurrentGeneration(), ItemId.KIND_DATA, 0, 0);
    var authenticator = new ShareAuthenticator(keyring, keyring.getCurrentGeneration(), 0, 0, 0);
    PadGenerator pads = PadGenerator.generate(random);
    for (long pageId = 0; pageId < PAGE_COUNT; pageId++) {
      byte[] page = cipher.sealPage(pageId, PageCodec.encodeEntries(List.of(), PAGE_BYTES));
      cipher.openPage(pageId, page);
      pads.applyPad(0, pageId, page, page, 0);
      authenticator.writeMac(pageId, page, 0, PAGE_BYTES);
      authenticator.isAuthentic(pageId, page);
    }
  }
}
