package com.vadelma.vault.storage.backup;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.ArrayLabels;
import com.vadelma.vault.crypto.BackupSealer;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.protocol.Label;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The labels and bytes of one shard's backup. Not thread-safe.
 *
 * <p>A body is sealed, and is then the XOR of one share from each provider. So the keys and three
 * providers together learn nothing of the directory's salts and pad seeds.
 *
 * <pre>
 * item of a segment:     sealed header | a part of a batch's closing share, or nothing
 *                        index = number of the batch or marker (16 bits) | part (8 bits)
 * item of a full backup: sealed header | a share of one chunk;  index = chunk
 * item of pads:          32 cells of random bytes;              index = first cell / 32
 * body of a batch:       [length (4) | log entry]... | zeros up to whole cells
 * </pre>
 */
final class BackupFormat {
  static final int CELL_BYTES = 2048;
  static final int PAD_ITEM_CELLS = 32;
  static final int PAD_ITEM_BYTES = PAD_ITEM_CELLS * CELL_BYTES;
  static final int CHUNK_BYTES = 64 << 10;
  static final int SEALED_CHUNK_BYTES = CHUNK_BYTES + BackupSealer.OVERHEAD_BYTES;
  static final int HEADER_BYTES = ItemHeader.BYTES + BackupSealer.OVERHEAD_BYTES;
  static final int PART_BITS = 8;

  private static final int MAX_PART_CELLS = 64;

  private final Supplier<Keyring> keyring;
  private final List<ArrayLabels> labels;
  private final BackupSealer sealer;

  BackupFormat(int shard, Supplier<Keyring> keyring) {
    this.keyring = keyring;
    sealer = new BackupSealer(keyring.get(), shard);
    labels =
        IntStream.range(0, Membership.PROVIDER_COUNT)
            .mapToObj(provider -> new ArrayLabels(keyring.get(), shard, provider))
            .toList();
  }

  ArrayLabels getLabels(int provider) {
    return labels.get(provider);
  }

  /** Rounds {@code count} up to {@code bitCount} significant bits, so that sizes show less. */
  static int roundUp(int count, int bitCount) {
    int unit = Math.max(1, Integer.highestOneBit(count) >> (bitCount - 1));
    return Math.ceilDiv(count, unit) * unit;
  }

  /** Returns the cells of a batch: 1 to 8, 10, 12, 14, 16, 20 and so on, in equal parts. */
  static int countCells(int entryCount, long entryBytes) {
    long byteCount = entryBytes + (long) Integer.BYTES * entryCount + BackupSealer.OVERHEAD_BYTES;
    int cellCount = roundUp(Math.toIntExact(Math.ceilDiv(byteCount, CELL_BYTES)), 3);
    int partCount = countParts(cellCount);
    return Math.ceilDiv(cellCount, partCount) * partCount;
  }

  static int countParts(int cellCount) {
    return Math.ceilDiv(cellCount, MAX_PART_CELLS);
  }

  static byte[] encodeBatch(List<byte[]> entries, int cellCount) {
    var body = ByteBuffer.allocate(cellCount * CELL_BYTES - BackupSealer.OVERHEAD_BYTES);
    entries.forEach(entry -> body.putInt(entry.length).put(entry));
    return body.array();
  }

  static List<byte[]> decodeBatch(byte[] body, ItemHeader header) {
    var entries = new ArrayList<byte[]>();
    var input = ByteBuffer.wrap(body);
    while (entries.size() < header.end().position() - header.start().position()) {
      entries.add(new byte[input.getInt()]);
      input.get(entries.getLast());
    }
    return entries;
  }

  static void xorBytes(byte[] source, int sourceOffset, byte[] target) {
    for (int index = 0; index < target.length; index++) {
      target[index] ^= source[sourceOffset + index];
    }
  }

  Label computeExtentLabel(int provider, BackupName name) {
    return computeItemLabel(provider, name, ArrayLabels.BACKUP_INDEX);
  }

  Label computeItemLabel(int provider, BackupName name, int index) {
    long[] words = {name.position(), ArrayLabels.packIndex(name.getCounter(), index)};
    getLabels(provider).encodeIds(words);
    return new Label(words[0], words[1]);
  }

  /** Returns the indexes of those {@code itemLabels} that a gateway computed for {@code name}. */
  IntStream decodeItemIndexes(int provider, BackupName name, List<Label> itemLabels) {
    long[] words = decodeLabels(provider, itemLabels);
    return IntStream.range(0, itemLabels.size())
        .filter(index -> words[2 * index] == name.position())
        .filter(index -> ArrayLabels.getCounter(words[2 * index + 1]) == name.getCounter())
        .map(index -> ArrayLabels.getIndex(words[2 * index + 1]))
        .filter(itemIndex -> itemIndex != ArrayLabels.BACKUP_INDEX);
  }

  /** Returns the two words of each label's id. */
  long[] decodeLabels(int provider, List<Label> encoded) {
    long[] words = new long[2 * encoded.size()];
    for (int index = 0; index < encoded.size(); index++) {
      words[2 * index] = encoded.get(index).high();
      words[2 * index + 1] = encoded.get(index).low();
    }
    getLabels(provider).decodeLabels(words);
    return words;
  }

  /** The provider is associated data, so that no two providers get the same bytes. */
  byte[] sealHeader(int provider, BackupName name, int index, ItemHeader header) {
    return sealer.sealHeader(encodeId(provider, name, index), header.toBytes());
  }

  /** Returns null unless {@code item} starts with the authentic header of that index. */
  @Nullable ItemHeader openHeader(int provider, BackupName name, int index, byte[] item) {
    byte[] header =
        item.length < HEADER_BYTES
            ? null
            : sealer.openHeader(encodeId(provider, name, index), Arrays.copyOf(item, HEADER_BYTES));
    return header == null ? null : ItemHeader.fromBytes(header);
  }

  /** {@code index} is that of the body's first item. */
  byte[] sealBody(BackupName name, int index, ItemHeader header, byte[] body) {
    return sealer.sealBody(keyring.get(), header.keyGeneration(), encodeId(0, name, index), body);
  }

  /** Returns null if {@code sealed} is not authentic, or the keyring lacks its generation. */
  byte @Nullable [] openBody(BackupName name, int index, ItemHeader header, byte[] sealed) {
    return keyring.get().getGenerations().contains(header.keyGeneration())
        ? sealer.openBody(keyring.get(), header.keyGeneration(), encodeId(0, name, index), sealed)
        : null;
  }

  private static byte[] encodeId(int provider, BackupName name, int index) {
    return ByteBuffer.allocate(1 + 2 * Long.BYTES)
        .put((byte) provider)
        .putLong(name.position())
        .putLong(ArrayLabels.packIndex(name.getCounter(), index))
        .array();
  }
}
