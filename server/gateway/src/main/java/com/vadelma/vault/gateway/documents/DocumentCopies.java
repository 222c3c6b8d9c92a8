package com.vadelma.vault.gateway.documents;

import com.fasterxml.jackson.databind.JsonNode;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.crypto.DocumentCipher;
import com.vadelma.vault.crypto.DocumentCipher.Sealed;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.Response.ExtentSummary;
import com.vadelma.vault.protocol.StorageTransport;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sealed copies of a document at one storage node, one extent for each. Blocks, and is not
 * thread-safe. The node is untrusted: it can withhold a copy, but cannot forge one.
 */
final class DocumentCopies<T> {
  /** Exceeds the size of the most credentials that can be issued. */
  private static final int MAX_DOCUMENT_BYTES = 64 << 20;

  private static final int BLOCK_BYTES = 3072;

  // Releases 0.1.0 to 0.4.0 wrote blocks of the size of their pages, or of a quarter of it.
  private static final int MIN_BLOCK_BYTES = 128;
  private static final int MAX_BLOCK_BYTES = 32_768;

  private static final int MAX_COPY_COUNT = 16;
  private static final int BLOCKS_PER_REQUEST = 64;
  private static final String TIME_KEY = "time_millis";

  /** The content of one extent. {@code timeMillis} is the start of the period of its write. */
  record Copy<T>(long timeMillis, T value) {}

  /** An extent that holds an authentic copy of {@code version} or a later one. */
  record VerifiedCopy(Label extent, long version) {}

  private final DocumentType<T> type;

  private final StorageMember node;
  private final DocumentCipher cipher;
  private final StorageTransport transport;
  private final Duration requestTimeout;

  DocumentCopies(
      DocumentType<T> type,
      StorageMember node,
      Keyring keyring,
      StorageTransport transport,
      Duration requestTimeout) {
    this.type = type;
    this.node = node;
    cipher = new DocumentCipher(keyring, type.name(), node.provider());
    this.transport = transport;
    this.requestTimeout = requestTimeout;
  }

  /** Returns every authentic copy. */
  List<T> readValues() throws IOException {
    return readCopies(listExtents()).values().stream().map(Copy::value).toList();
  }

  /** Reads the extents of {@code listing}; returns empty if none holds an authentic copy. */
  Optional<VerifiedCopy> findNewestCopy(List<ExtentSummary> listing) throws IOException {
    return readCopies(listing).entrySet().stream()
        .map(entry -> new VerifiedCopy(entry.getKey(), type.getVersion(entry.getValue().value())))
        .max(Comparator.comparingLong(VerifiedCopy::version));
  }

  /**
   * Stores {@code expected} durably, unless the node has that version or a newer one with a time
   * that differs by less than {@code maxAge}. Then deletes the copies that are no longer needed.
   *
   * @return the copy that was stored or kept
   */
  VerifiedCopy writeCopy(Copy<T> expected, Duration maxAge) throws IOException {
    List<ExtentSummary> listing = listExtents();
    Map<Label, Copy<T>> copies = readCopies(listing);
    long version = type.getVersion(expected.value());
    Predicate<Copy<T>> isAdequate =
        copy ->
            type.getVersion(copy.value()) >= version
                && Math.abs(copy.timeMillis() - expected.timeMillis()) < maxAge.toMillis();
    var garbage = new HashSet<Label>();
    Label keptExtent =
        copies.entrySet().stream()
            .filter(entry -> isAdequate.test(entry.getValue()))
            .map(Map.Entry::getKey)
            .findAny()
            .orElse(null);
    if (keptExtent == null) {
      Sealed sealed = cipher.sealDocument(encodeCopy(expected), BLOCK_BYTES);
      putBlocks(sealed);
      keptExtent = Label.fromBytes(sealed.name());
      // Deletes unreadable extents only after it has written a copy. At other times, such an extent
      // may be one that another gateway is still writing.
      listing.forEach(summary -> garbage.add(summary.extent()));
      garbage.removeAll(copies.keySet());
      garbage.remove(keptExtent);
    }
    copies.forEach(
        (extent, copy) -> {
          if (type.getVersion(copy.value()) <= version && !isAdequate.test(copy)) {
            garbage.add(extent);
          }
        });
    if (!garbage.isEmpty()) {
      sendRequest(new Request.Delete(List.copyOf(garbage)), Response.Done.class);
    }
    return new VerifiedCopy(keptExtent, version);
  }

  private Map<Label, Copy<T>> readCopies(List<ExtentSummary> listing) throws IOException {
    var copies = new HashMap<Label, Copy<T>>();
    for (ExtentSummary summary : listing) {
      Copy<T> copy = readCopy(summary);
      if (copy != null) {
        copies.put(summary.extent(), copy);
      }
    }
    return copies;
  }

  private void putBlocks(Sealed sealed) throws IOException {
    int blockCount = sealed.bytes().length / BLOCK_BYTES;
    for (int start = 0; start < blockCount; start += BLOCKS_PER_REQUEST) {
      List<Label> labels = computeLabels(sealed.name(), start, blockCount);
      List<Label> sorted = labels.stream().sorted().toList();
      var blocks = ByteBuffer.allocate(labels.size() * BLOCK_BYTES);
      for (Label label : sorted) {
        blocks.put(sealed.bytes(), (start + labels.indexOf(label)) * BLOCK_BYTES, BLOCK_BYTES);
      }
      var put =
          new Request.Put(
              cipher.computeOwner(), Label.fromBytes(sealed.name()), sorted, blocks.array());
      sendRequest(put, Response.Done.class);
    }
  }

  private byte[] encodeCopy(Copy<T> copy) {
    return Json.toBytes(
        Json.MAPPER
            .createObjectNode()
            .put(TIME_KEY, copy.timeMillis())
            .putPOJO(type.name(), copy.value()));
  }

  private Copy<T> decodeCopy(byte[] document) throws IOException {
    JsonNode root = Json.MAPPER.readTree(document);
    return new Copy<>(
        root.required(TIME_KEY).asLong(),
        Json.MAPPER.treeToValue(root.required(type.name()), type.valueClass()));
  }

  List<ExtentSummary> listExtents() throws IOException {
    var request = new Request.ListExtents(cipher.computeOwner());
    return sendRequest(request, Response.Extents.class).extents().stream()
        .filter(summary -> summary.shareCount() <= MAX_DOCUMENT_BYTES / MIN_BLOCK_BYTES)
        .limit(MAX_COPY_COUNT)
        .toList();
  }

  private @Nullable Copy<T> readCopy(ExtentSummary summary) throws IOException {
    Label extent = summary.extent();
    byte[] name = extent.toBytes();
    var sealed = new ByteArrayOutputStream();
    // Reads up to the first missing block. The node's share count is only an upper bound.

    int blockCount = 0;
    for (int start = 0;
        start < summary.shareCount() && blockCount == start && sealed.size() <= MAX_DOCUMENT_BYTES;
        start += BLOCKS_PER_REQUEST) {
      List<Label> labels = computeLabels(name, start, summary.shareCount());
      List<Label> sorted = labels.stream().sorted().toList();
      Response.Shares response = sendRequest(new Request.Get(sorted), Response.Shares.class);
      for (Label label : labels) {
        byte[] block = response.shares().get(sorted.indexOf(label));
        if (block == null || block.length > MAX_BLOCK_BYTES) {
          break;
        }
        sealed.writeBytes(block);
        blockCount++;
      }
    }
    byte[] document = cipher.openDocument(new Sealed(name, sealed.toByteArray()));
    return document == null ? null : decodeCopy(document);
  }

  /**
   * Returns, in block order, the labels of the request that starts with the block at {@code
   * startIndex}.
   */
  private List<Label> computeLabels(byte[] name, int startIndex, int blockCount) {
    return IntStream.range(startIndex, Math.min(blockCount, startIndex + BLOCKS_PER_REQUEST))
        .mapToObj(index -> Label.fromBytes(cipher.computeBlockLabel(name, index)))
        .toList();
  }

  private <R extends Response> R sendRequest(Request request, Class<R> responseType)
      throws IOException {
    Response response = transport.sendAsync(node, request, requestTimeout.toNanos()).join();
    if (!responseType.isInstance(response)) {
      throw new IOException(
          "node " + node.name() + " answered " + response.getClass().getSimpleName());
    }
    return responseType.cast(response);
  }
}
