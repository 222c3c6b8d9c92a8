package com.vadelma.vault.crypto;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import javax.crypto.KDF;
import javax.crypto.SecretKey;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * The secrets of a cluster. Immutable.
 *
 * <p>The index secret keys record tags and extent names and never changes. Each generation's secret
 * keys pages, labels and pad seeds. Working keys are derived with HKDF-SHA256.
 *
 * <pre>
 * format version (4) | index secret (32) | count (4) | count x [generation (4) | secret (32)]
 * </pre>
 */
public final class Keyring {
  private static final int FORMAT_VERSION = 1;
  private static final int SECRET_BYTES = 32;

  private final byte[] indexSecret;
  private final NavigableMap<Integer, byte[]> generations;

  private Keyring(byte[] indexSecret, NavigableMap<Integer, byte[]> generations) {
    this.indexSecret = indexSecret;
    this.generations = generations;
  }

  /** Creates a keyring with generation 1. */
  public static Keyring generate(SecureRandom random) {
    var generations = new TreeMap<Integer, byte[]>();
    generations.put(1, generateSecret(random));
    return new Keyring(generateSecret(random), generations);
  }

  /** Parses the result of {@link #toBytes}; throws IllegalArgumentException on anything else. */
  public static Keyring fromBytes(byte[] bytes) {
    var input = ByteBuffer.wrap(bytes);
    int generationBytes = bytes.length - 2 * Integer.BYTES - SECRET_BYTES;
    if (generationBytes <= 0 || input.getInt() != FORMAT_VERSION) {
      throw new IllegalArgumentException("not a keyring of format version " + FORMAT_VERSION);
    }
    byte[] indexSecret = readSecret(input);
    int count = input.getInt();
    if ((long) count * (Integer.BYTES + SECRET_BYTES) != generationBytes) {
      throw new IllegalArgumentException("keyring length does not match its generation count");
    }
    var generations = new TreeMap<Integer, byte[]>();
    while (input.hasRemaining()) {
      generations.put(input.getInt(), readSecret(input));
    }
    return new Keyring(indexSecret, generations);
  }

  /** Returns the secrets in the clear. Wrap them before they reach a disk. */
  public byte[] toBytes() {
    var output =
        ByteBuffer.allocate(
            Integer.BYTES + (1 + generations.size()) * (Integer.BYTES + SECRET_BYTES));
    output.putInt(FORMAT_VERSION).put(indexSecret).putInt(generations.size());
    generations.forEach((generation, secret) -> output.putInt(generation).put(secret));
    return output.array();
  }

  /** Returns the generation that seals new pages. */
  public int getCurrentGeneration() {
    return generations.lastKey();
  }

  public Set<Integer> getGenerations() {
    return Set.copyOf(generations.keySet());
  }

  /** Returns a keyring with one more generation, which becomes the current one. */
  public Keyring addGeneration(SecureRandom random) {
    var extended = new TreeMap<>(generations);
    extended.put(getCurrentGeneration() + 1, generateSecret(random));
    return new Keyring(indexSecret, extended);
  }

  /** Returns a keyring without the generations below {@code oldestGeneration}. */
  public Keyring retireGenerationsBefore(int oldestGeneration) {
    int firstKept = Math.min(oldestGeneration, getCurrentGeneration());
    return new Keyring(indexSecret, new TreeMap<>(generations.tailMap(firstKept, true)));
  }

  SecretKey deriveIndexKey(String purpose, String algorithm) {
    return deriveKey(indexSecret, purpose, algorithm);
  }

  SecretKey deriveGenerationKey(int generation, String purpose) {
    byte[] secret = generations.get(generation);
    if (secret == null) {
      throw new IllegalStateException("the keyring lacks key generation " + generation);
    }
    return deriveKey(secret, purpose, "AES");
  }

  private static SecretKey deriveKey(byte[] secret, String purpose, String algorithm) {
    try {
      byte[] info = ("vadelma/1/" + purpose).getBytes(StandardCharsets.UTF_8);
      var parameters =
          HKDFParameterSpec.expandOnly(new SecretKeySpec(secret, "Generic"), info, SECRET_BYTES);
      return new SecretKeySpec(KDF.getInstance("HKDF-SHA256").deriveData(parameters), algorithm);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("HKDF-SHA256 failed", e);
    }
  }

  private static byte[] generateSecret(SecureRandom random) {
    byte[] secret = new byte[SECRET_BYTES];
    random.nextBytes(secret);
    return secret;
  }

  private static byte[] readSecret(ByteBuffer input) {
    byte[] secret = new byte[SECRET_BYTES];
    input.get(secret);
    return secret;
  }

  @Override
  public String toString() {
    return "Keyring" + generations.keySet();
  }
}
