package com.vadelma.vault.crypto;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.HexFormat;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;

/**
 * The secrets of a cluster. Immutable.
 *
 * <p>The index secret keys record tags and extent names and never changes. Each generation's secret
 * keys slots, labels and pad seeds. Working keys are derived with HKDF-SHA256.
 *
 * <p>A new generation is <em>pending</em>, and seals nothing, until it is activated. That lets the
 * operator save it first. Format version 2 means that the last generation is pending.
 *
 * <pre>
 * format version (4) | index secret (32) | count (4) | count x [generation (4) | secret (32)]
 * </pre>
 */
public final class Keyring {
  private static final int FORMAT_VERSION = 1;
  private static final int PENDING_FORMAT_VERSION = 2;
  static final int SECRET_BYTES = 32;

  private final byte[] indexSecret;
  private final NavigableMap<Integer, byte[]> generations;
  private final boolean isPending;

  private Keyring(
      byte[] indexSecret, NavigableMap<Integer, byte[]> generations, boolean isPending) {
    this.isPending = isPending;
    this.indexSecret = indexSecret;
    this.generations = generations;
  }

  /** Creates a keyring with generation 1. */
  public static Keyring generate(SecureRandom random) {
    var generations = new TreeMap<Integer, byte[]>();
    generations.put(1, generateSecret(random));
    return new Keyring(generateSecret(random), generations, false);
  }

  /** Parses the result of {@link #toBytes}; throws IllegalArgumentException on anything else. */
  public static Keyring fromBytes(byte[] bytes) {
    var input = ByteBuffer.wrap(bytes);
    int generationBytes = bytes.length - 2 * Integer.BYTES - SECRET_BYTES;
    int formatVersion = generationBytes <= 0 ? 0 : input.getInt();
    boolean isPending = formatVersion == PENDING_FORMAT_VERSION;
    if (formatVersion != FORMAT_VERSION && !isPending) {
      throw new IllegalArgumentException("not a keyring of format version 1 or 2");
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
    if (isPending && generations.size() == 1) {
      throw new IllegalArgumentException("keyring has no active generation");
    }
    return new Keyring(indexSecret, generations, isPending);
  }

  /** Returns the secrets in the clear. Wrap them before they reach a disk. */
  public byte[] toBytes() {
    var output =
        ByteBuffer.allocate(
            Integer.BYTES + (1 + generations.size()) * (Integer.BYTES + SECRET_BYTES));
    output.putInt(isPending ? PENDING_FORMAT_VERSION : FORMAT_VERSION);
    output.put(indexSecret).putInt(generations.size());
    generations.forEach((generation, secret) -> output.putInt(generation).put(secret));
    return output.array();
  }

  /** Returns the generation that seals new data. */
  public int getCurrentGeneration() {
    return isPending ? generations.headMap(generations.lastKey()).lastKey() : generations.lastKey();
  }

  /** Returns the pending generation if there is one, and otherwise the current one. */
  public int getNewestGeneration() {
    return generations.lastKey();
  }

  public boolean hasPendingGeneration() {
    return isPending;
  }

  /** Returns the generations in ascending order. */
  public Set<Integer> getGenerations() {
    return Collections.unmodifiableSet(new TreeSet<>(generations.keySet()));
  }

  /** Returns a keyring with one more generation, which becomes the current one. */
  public Keyring addGeneration(SecureRandom random) {
    return addPendingGeneration(random).activateNewestGeneration();
  }

  /** Returns a keyring with a pending generation; this one if it already has one. */
  public Keyring addPendingGeneration(SecureRandom random) {
    if (isPending) {
      return this;
    }
    var extended = new TreeMap<>(generations);
    extended.put(getNewestGeneration() + 1, generateSecret(random));
    return new Keyring(indexSecret, extended, true);
  }

  /** Returns a keyring in which the newest generation is the current one. */
  public Keyring activateNewestGeneration() {
    return new Keyring(indexSecret, generations, false);
  }

  /** Returns whether this keyring holds every secret of {@code other}, pending or not. */
  public boolean containsSecretsOf(Keyring other) {
    return MessageDigest.isEqual(indexSecret, other.indexSecret)
        && other.generations.entrySet().stream()
            .allMatch(
                entry -> MessageDigest.isEqual(generations.get(entry.getKey()), entry.getValue()));
  }

  /**
   * Returns whether zero or more rotations, activations and retirements can turn {@code ancestor}
   * into this keyring.
   */
  public boolean canDescendFrom(Keyring ancestor) {
    int oldestGeneration = generations.firstKey();
    return getNewestGeneration() >= ancestor.getNewestGeneration()
        && getCurrentGeneration() >= ancestor.getCurrentGeneration()
        && oldestGeneration >= ancestor.generations.firstKey()
        && containsSecretsOf(
            new Keyring(
                ancestor.indexSecret, ancestor.generations.tailMap(oldestGeneration, true), false));
  }

  /** Returns whether {@code generation} is older than every generation of this keyring. */
  public boolean hasRetired(int generation) {
    return generation < generations.firstKey();
  }

  /** Returns a public identifier that all keyrings of one cluster share. */
  public String computeFingerprint() {
    return HexFormat.of().formatHex(deriveBytes(indexSecret, "keyring-fingerprint", SECRET_BYTES));
  }

  /** Returns a keyring without the generations below {@code oldestGeneration}. */
  public Keyring retireGenerationsBefore(int oldestGeneration) {
    int firstKept = Math.min(oldestGeneration, getCurrentGeneration());
    return new Keyring(indexSecret, new TreeMap<>(generations.tailMap(firstKept, true)), isPending);
  }

  /**
   * Returns a keyring without generations, for keyed hashes only. Whatever outlives a retirement
   * must hold this instead of the whole keyring.
   */
  public Keyring retainIndexSecretOnly() {
    return new Keyring(indexSecret, new TreeMap<>(), false);
  }

  SecretKey deriveIndexKey(String purpose, String algorithm) {
    return new SecretKeySpec(deriveBytes(indexSecret, purpose, SECRET_BYTES), algorithm);
  }

  SecretKey deriveGenerationKey(int generation, String purpose) {
    return new SecretKeySpec(deriveGenerationBytes(generation, purpose, SECRET_BYTES), "AES");
  }

  byte[] deriveGenerationBytes(int generation, String purpose, int length) {
    byte[] secret = generations.get(generation);
    if (secret == null) {
      throw new IllegalStateException("the keyring lacks key generation " + generation);
    }
    return deriveBytes(secret, purpose, length);
  }

  private static byte[] deriveBytes(byte[] secret, String purpose, int length) {
    byte[] info = ("vadelma/1/" + purpose).getBytes(StandardCharsets.UTF_8);
    return Ciphers.expandSecret(secret, info, length);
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
