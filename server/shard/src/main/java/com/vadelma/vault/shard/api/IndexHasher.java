package com.vadelma.vault.shard.api;

import com.vadelma.vault.crypto.IndexKeys;
import com.vadelma.vault.crypto.KeyedHash;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.IndexEntry;
import com.vadelma.vault.directory.PostingRequest.ScopeRange;
import java.util.Arrays;

/**
 * Computes the keyed hashes that the directory holds of index keys and ids. A collision only makes
 * a query fetch a record that it then discards. Not thread-safe: use one per thread.
 *
 * <p>The scope of an id is 19 bits of the hash of its first segment, and then 12 bits of the hash
 * of its first two, where {@code /} ends a segment. So the ids with the prefix {@code east/} have
 * one range of scopes, and those with {@code east/Observation/} one scope.
 */
public final class IndexHasher {
  private static final int SECOND_SEGMENT_MASK = (1 << 12) - 1;

  private final KeyedHash keyHash;
  private final KeyedHash scopeHash;

  public IndexHasher(Keyring keyring) {
    keyHash = new KeyedHash(keyring, "index-key");
    scopeHash = new KeyedHash(keyring, "index-scope");
  }

  public IndexEntry computeEntry(byte[] id, IndexKeys keys) {
    return keys.isEmpty()
        ? IndexEntry.NONE
        : new IndexEntry(
            computeScope(id), keys.getKeys().stream().mapToLong(this::hashKey).toArray());
  }

  /** Never returns zero. */
  public long hashKey(String key) {
    long hash = keyHash.computeHash(IndexKeys.encodeKey(key)).getLong();
    return hash == 0 ? 1 : hash;
  }

  /** Returns a range with the scope of {@code id}. */
  public ScopeRange computeIdRange(byte[] id) {
    int scope = computeScope(id);
    return new ScopeRange(scope, scope);
  }

  /** Returns a range with the scopes of all ids that start with {@code prefix}. */
  public ScopeRange computePrefixRange(byte[] prefix) {
    int firstEnd = findSeparator(prefix, 0);
    if (firstEnd == prefix.length) {
      return ScopeRange.ALL;
    }
    int scope = computeScope(prefix);
    return findSeparator(prefix, firstEnd + 1) < prefix.length
        ? new ScopeRange(scope, scope)
        : new ScopeRange(scope & ~SECOND_SEGMENT_MASK, scope | SECOND_SEGMENT_MASK);
  }

  private int computeScope(byte[] id) {
    int firstEnd = findSeparator(id, 0);
    int secondEnd = findSeparator(id, firstEnd + 1);
    return (hashSegments(id, firstEnd) & Integer.MAX_VALUE & ~SECOND_SEGMENT_MASK)
        | (hashSegments(id, secondEnd) & SECOND_SEGMENT_MASK);
  }

  private int hashSegments(byte[] id, int length) {
    return scopeHash.computeHash(Arrays.copyOf(id, length)).getInt();
  }

  /** Returns the index of the first {@code /} from {@code start} on, or else the length. */
  private static int findSeparator(byte[] id, int start) {
    for (int index = start; index < id.length; index++) {
      if (id[index] == '/') {
        return index;
      }
    }
    return id.length;
  }
}
