package com.vadelma.vault.crypto;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A record's index keys. They are as secret as the body, so they never print themselves. */
public final class IndexKeys {
  public static final int MAX_COUNT = 16;
  public static final int MAX_KEY_BYTES = 256;
  public static final IndexKeys NONE = new IndexKeys(List.of());

  /** Starts the keys that a gateway derives from a body, which clients neither set nor see. */
  public static final String DERIVED_PREFIX = "vadelma:";

  private final List<String> keys;

  private IndexKeys(List<String> keys) {
    this.keys = keys;
  }

  /**
   * Returns the distinct {@code keys}, in the order of their first occurrences.
   *
   * @throws IllegalArgumentException if there are too many, or one is invalid
   */
  public static IndexKeys of(List<String> keys) {
    List<String> distinctKeys = keys.stream().distinct().toList();
    if (distinctKeys.size() > MAX_COUNT) {
      throw new IllegalArgumentException(
          "a record has at most " + MAX_COUNT + " index keys, not " + distinctKeys.size());
    }
    distinctKeys.forEach(IndexKeys::checkKey);
    return keys.isEmpty() ? NONE : new IndexKeys(distinctKeys);
  }

  /** Throws IllegalArgumentException, which does not quote {@code key}, unless it is valid. */
  public static void checkKey(String key) {
    byte[] bytes = encodeKey(key);
    if (bytes.length == 0 || bytes.length > MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "an index key has 1 to " + MAX_KEY_BYTES + " bytes of UTF-8, not " + bytes.length);
    }
    if (!new String(bytes, StandardCharsets.UTF_8).equals(key)) {
      throw new IllegalArgumentException("an index key has an unpaired surrogate");
    }
  }

  public static byte[] encodeKey(String key) {
    return key.getBytes(StandardCharsets.UTF_8);
  }

  /** Reads what {@link #toBytes} returned. */
  public static IndexKeys readFrom(ByteBuffer input) {
    int count = input.get();
    if (count == 0) {
      return NONE;
    }
    var keys = new ArrayList<String>(count);
    while (keys.size() < count) {
      byte[] key = new byte[Byte.toUnsignedInt(input.get()) + 1];
      input.get(key);
      keys.add(new String(key, StandardCharsets.UTF_8));
    }
    return new IndexKeys(List.copyOf(keys));
  }

  /** Returns {@code count (1) | [length - 1 (1) | UTF-8]...}. */
  public byte[] toBytes() {
    var output = new ByteArrayOutputStream();
    output.write(keys.size());
    for (String key : keys) {
      byte[] bytes = encodeKey(key);
      output.write(bytes.length - 1);
      output.writeBytes(bytes);
    }
    return output.toByteArray();
  }

  /** Returns as many keys, of the same lengths, that depend on nothing else of these. */
  public IndexKeys createCover() {
    return new IndexKeys(
        IntStream.range(0, keys.size())
            .mapToObj(index -> Character.toString(index).repeat(encodeKey(keys.get(index)).length))
            .toList());
  }

  public List<String> getKeys() {
    return keys;
  }

  /** Returns the keys that a client gave. */
  public IndexKeys withoutDerivedKeys() {
    return keys.isEmpty()
        ? this
        : new IndexKeys(keys.stream().filter(key -> !key.startsWith(DERIVED_PREFIX)).toList());
  }

  /** Throws IllegalArgumentException if a client may not use {@code key}. */
  public static void checkNotDerived(String key) {
    if (key.startsWith(DERIVED_PREFIX)) {
      throw new IllegalArgumentException("the prefix " + DERIVED_PREFIX + " is reserved");
    }
  }

  public boolean isEmpty() {
    return keys.isEmpty();
  }

  public boolean containsKey(String key) {
    return keys.contains(key);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof IndexKeys that && keys.equals(that.keys);
  }

  @Override
  public int hashCode() {
    return keys.hashCode();
  }

  @Override
  public String toString() {
    return "IndexKeys[redacted]";
  }
}
