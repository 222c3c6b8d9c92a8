package com.vadelma.vault.storage.backup;

import static com.vadelma.vault.storage.backup.BackupFormat.CELL_BYTES;
import static com.vadelma.vault.storage.backup.BackupFormat.HEADER_BYTES;
import static com.vadelma.vault.storage.backup.BackupFormat.PAD_ITEM_BYTES;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.storage.backup.BackupSource.ItemCopies;
import com.vadelma.vault.storage.backup.ItemHeader.PadRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds bodies from the nodes' copies. Shares have no MAC of their own, so it tries the
 * combinations of nodes until a body authenticates. Blocks.
 */
final class BackupReader {

  private final BackupFormat format;
  private final BackupSource source;

  /** Receives every authentic header. */
  private final Consumer<ItemHeader> headerListener;

  // Batches take consecutive pads, so one extent of them is cached.
  private @Nullable BackupName cachedPadExtent;
  private Map<ItemKey, List<byte[]>> cachedPads = Map.of();

  private record ItemKey(int provider, int index) {}

  /**
   * A batch whose first part has an authentic header.
   *
   * @param parts the closing shares of each part that a node returned
   */
  record Batch(
      BackupName segment,
      int firstIndex,
      int provider,
      ItemHeader header,
      Map<Integer, List<byte[]>> parts) {}

  /** A complete full backup. */
  record FullBackup(ItemHeader header, List<byte[]> chunks) {}

  BackupReader(BackupFormat format, BackupSource source, Consumer<ItemHeader> headerListener) {
    this.format = format;
    this.source = source;
    this.headerListener = headerListener;
  }

  private @Nullable ItemHeader openHeader(BackupName name, ItemCopies item) {
    for (byte[] copy : item.copies()) {
      ItemHeader header = format.openHeader(item.provider(), name, item.index(), copy);
      if (header != null) {
        headerListener.accept(header);
        return header;
      }
    }
    return null;
  }

  private static List<byte[]> removeHeaders(ItemCopies item) {
    return item.copies().stream()
        .map(copy -> Arrays.copyOfRange(copy, Math.min(HEADER_BYTES, copy.length), copy.length))
        .toList();
  }

  /** Returns null if {@code name} is incomplete, invented or unreadable. */
  @Nullable FullBackup readFullBackup(BackupName name) throws IOException {
    List<Integer> indexes = List.copyOf(source.listItemIndexes(name));
    ItemHeader header = null;
    for (ItemCopies item : source.fetchItems(name, indexes.stream().limit(1).toList())) {
      header = header == null ? openHeader(name, item) : header;
    }
    if (header == null || indexes.size() < header.partCount()) {
      return null;
    }
    var chunks = new ArrayList<byte[]>();
    while (chunks.size() < header.partCount()) {
      int endIndex = Math.min(header.partCount(), chunks.size() + BackupSource.MAX_GET_ITEMS);
      List<Integer> window = IntStream.range(chunks.size(), endIndex).boxed().toList();
      Map<ItemKey, List<byte[]>> shares = new HashMap<>();
      for (ItemCopies item : source.fetchItems(name, window)) {
        shares.put(new ItemKey(item.provider(), item.index()), removeHeaders(item));
      }
      for (int index : window) {
        byte[] chunk = openChunk(name, index, header, shares);
        if (chunk == null) {
          return null;
        }
        chunks.add(chunk);
      }
    }
    return new FullBackup(header, chunks);
  }

  private byte @Nullable [] openChunk(
      BackupName name, int index, ItemHeader header, Map<ItemKey, List<byte[]>> shares) {
    var terms = new ArrayList<Term>();
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      List<byte[]> copies = shares.getOrDefault(new ItemKey(provider, index), List.of());
      terms.add(new Term(provider, 0, copies));
    }
    return combineTerms(
        terms, BackupFormat.SEALED_CHUNK_BYTES, sum -> format.openBody(name, index, header, sum));
  }

  /** Returns the batches of {@code segment} in the order of their writes, and reads its markers. */
  List<Batch> listBatches(BackupName segment) throws IOException {
    Map<Integer, Batch> batchesByIndex = new TreeMap<>();
    List<Integer> indexes = List.copyOf(source.listItemIndexes(segment));
    for (ItemCopies item : source.fetchItems(segment, indexes)) {
      ItemHeader header = openHeader(segment, item);
      if (header != null && header.partCount() > 0) {
        int part = item.index() % (1 << BackupFormat.PART_BITS);
        batchesByIndex
            .computeIfAbsent(
                item.index() - part,
                index -> new Batch(segment, index, item.provider(), header, new HashMap<>()))
            .parts
            .put(part, removeHeaders(item));
      }
    }
    return List.copyOf(batchesByIndex.values());
  }

  /** Returns the log entries of {@code batch}, or null if it is torn or unreadable. */
  @Nullable List<byte[]> openBatch(Batch batch) throws IOException {
    PadRange pads = batch.header.pads();
    if (pads == null) {
      return null;
    }
    loadPads(pads.extent());
    // A forged copy may have any length, so each length of the first part is tried.
    List<byte[]> firstParts = batch.parts.getOrDefault(0, List.of());
    for (int partBytes : firstParts.stream().map(part -> part.length).distinct().toList()) {
      int sealedBytes = partBytes * batch.header.partCount();
      byte[] body =
          combineTerms(
              listTerms(batch, pads, partBytes),
              sealedBytes,
              sum -> format.openBody(batch.segment, batch.firstIndex, batch.header, sum));
      if (body != null) {
        return BackupFormat.decodeBatch(body, batch.header);
      }
    }
    return null;
  }

  private void loadPads(BackupName extent) throws IOException {
    if (!extent.equals(cachedPadExtent)) {
      cachedPads = new HashMap<>();
      for (ItemCopies item :
          source.fetchItems(extent, List.copyOf(source.listItemIndexes(extent)))) {
        cachedPads.put(new ItemKey(item.provider(), item.index()), item.copies());
      }
      cachedPadExtent = extent;
    }
  }

  private List<Term> listTerms(Batch batch, PadRange pads, int partBytes) {
    var terms = new ArrayList<Term>();
    for (int part = 0; part < batch.header.partCount(); part++) {
      List<byte[]> copies = batch.parts.getOrDefault(part, List.of());
      terms.add(new Term(batch.provider, part * partBytes, copies));
    }
    int padOffset = pads.firstCell() * CELL_BYTES;
    int endIndex = Math.ceilDiv(padOffset + partBytes * batch.header.partCount(), PAD_ITEM_BYTES);
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      for (int index = padOffset / PAD_ITEM_BYTES;
          index < endIndex && provider != batch.provider;
          index++) {
        List<byte[]> copies = cachedPads.getOrDefault(new ItemKey(provider, index), List.of());
        terms.add(new Term(provider, index * PAD_ITEM_BYTES - padOffset, copies));
      }
    }
    return terms;
  }

  /** One item's copies, of which one is XORed into a sealed body, starting at {@code offset}. */
  private record Term(int provider, int offset, List<byte[]> copies) {}

  /**
   * Returns the first result of {@code opener} for the sum of one node's terms from each provider.
   * A choice for each term would let one forging node cost a time that is exponential in a batch's
   * length.
   */
  private static byte @Nullable [] combineTerms(
      List<Term> terms, int length, Function<byte[], byte @Nullable []> opener) {
    int[] nodeCounts = new int[Membership.PROVIDER_COUNT];
    for (Term term : terms) {
      if (term.copies.isEmpty()) {
        return null;
      }
      nodeCounts[term.provider] = Math.max(nodeCounts[term.provider], term.copies.size());
    }
    int[] choices = new int[nodeCounts.length];
    byte[] body;
    do {
      byte[] sum = new byte[length];
      for (Term term : terms) {
        byte[] copy = term.copies.get(choices[term.provider] % term.copies.size());
        int end = Math.min(length, term.offset + copy.length);
        for (int offset = Math.max(0, term.offset); offset < end; offset++) {
          sum[offset] ^= copy[offset - term.offset];
        }
      }
      body = opener.apply(sum);
    } while (body == null && advanceChoices(choices, nodeCounts));
    return body;
  }

  /** Returns false after the last combination. */
  private static boolean advanceChoices(int[] choices, int[] nodeCounts) {
    for (int provider = 0; provider < choices.length; provider++) {
      if (++choices[provider] < nodeCounts[provider]) {
        return true;
      }
      choices[provider] = 0;
    }
    return false;
  }
}
