package com.vadelma.vault.migration.reader;

import com.vadelma.vault.crypto.BackupCipher;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.LabelCipher;
import com.vadelma.vault.crypto.PageCodec;
import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.crypto.XorShares;
import com.vadelma.vault.protocol.Label;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Opens the pages of one backup extent. Not thread-safe.
 *
 * <p>An extent is a sequence of batches, each sent only after the one before it is durable. A batch
 * is a byte string, cut into ordinary pages of one entry each. A full backup's batches concatenate
 * to the directory's snapshot, and an empty batch ends it. Pages and entries carry the format
 * versions.
 *
 * <p>Each page adds one slot, named by the page id, with one share at each provider. The first
 * batch also has the slots that fill the {@link BackupPadPool}. Each batch with log entries, and
 * each marker, also has the slot of its trailer, whose id gives the position of its last log entry.
 *
 * <p>An extent of fallback pads has only those slots. A fallback batch has only batch 0, at one
 * provider, and each of its pages takes its other three shares from any one slot of fallback pads.
 *
 * <pre>
 * page id (the share sequence): batch index (32 bits) | page index (16 bits)
 * page entry: version = wall clock in ms | fragment index = the batch's page count | data
 * batch of a log segment: [length (4) | log entry]...
 * trailer id: 0 | 1 | log entries of the extent so far (20 bits) | checksum (26 bits)
 * </pre>
 */
final class BackupFormat {
  private static final int PAGE_INDEX_BITS = 16;
  private static final int PAD_SLOT_COUNT = 32;
  private static final int TRAILER_CHECKSUM_BITS = 26;
  private static final long MIN_TRAILER_ID = 1L << 46;

  /** The slots that hold only pads. They have the last page indexes of batch 0. */
  static final List<Long> PAD_SLOT_IDS =
      LongStream.range(toPageId(1, 0) - PAD_SLOT_COUNT, toPageId(1, 0)).boxed().toList();

  /**
   * Marks the sequences from which selectors are computed. No page id has it, so no provider
   * receives a label that reveals a selector.
   */
  private static final long SELECTOR_BIT = 1L << 47;

  private final BackupName name;
  private final List<LabelCipher> labelCiphers;
  private final BackupCipher cipher;

  /** One page of a batch. */
  record Page(long timeMillis, int batchPageCount, byte[] data) {}

  BackupFormat(Keyring keyring, BackupName name, int keyGeneration) {
    this.name = name;
    labelCiphers = PagedKeys.createShareCiphers(keyring, keyGeneration);
    cipher = new BackupCipher(keyring, keyGeneration, name.shard(), name.epoch());
  }

  static long toPageId(long batchIndex, int pageIndex) {
    return batchIndex << PAGE_INDEX_BITS | pageIndex;
  }

  static List<byte[]> decodeLogBatch(byte[] batch) {
    var entries = new ArrayList<byte[]>();
    for (var input = ByteBuffer.wrap(batch); input.hasRemaining(); ) {
      entries.add(new byte[input.getInt()]);
      input.get(entries.getLast());
    }
    return entries;
  }

  Label computeLabel(int provider, long pageId) {
    var id = new ItemId(ItemId.KIND_BACKUP, name.shard(), name.epoch(), pageId);
    return Label.fromBytes(labelCiphers.get(provider).computeLabel(id));
  }

  /** Returns the log positions that the trailers among {@code labels} show. */
  LongStream decodeTrailerPositions(int provider, List<Label> labels) {
    return labels.stream()
        .map(label -> labelCiphers.get(provider).decodeLabel(label.toBytes()))
        .filter(id -> id.kind() == ItemId.KIND_BACKUP && id.epoch() == name.epoch())
        .mapToLong(ItemId::sequence)
        .filter(slotId -> slotId >= MIN_TRAILER_ID)
        .map(slotId -> name.position() - 1 + ((slotId - MIN_TRAILER_ID) >>> TRAILER_CHECKSUM_BITS));
  }

  /** Returns the secret pseudorandom value that chooses a page's closing provider and pads. */
  long computeSelector(long pageId) {
    return computeLabel(0, SELECTOR_BIT | pageId).high();
  }

  /**
   * Returns the page that one of each provider's {@code candidates} XOR to, if any authenticates.
   */
  @Nullable Page openPage(long pageId, List<List<byte[]>> candidates) {
    for (byte[] first : candidates.get(0)) {
      for (byte[] second : candidates.get(1)) {
        for (byte[] third : candidates.get(2)) {
          for (byte[] fourth : candidates.get(3)) {
            byte[] plaintext =
                cipher.openPage(pageId, XorShares.combineShares(first, second, third, fourth));
            if (plaintext != null) {
              PageEntry entry = PageCodec.decodeEntries(plaintext).getFirst();
              return new Page(entry.version(), entry.fragmentIndex(), entry.data());
            }
          }
        }
      }
    }
    return null;
  }
}
