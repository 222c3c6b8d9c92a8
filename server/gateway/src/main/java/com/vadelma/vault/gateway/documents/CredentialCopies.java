package com.vadelma.vault.gateway.documents;

import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.Credentials.Credential;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.ShardSettings;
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
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sealed copies of the credentials at one storage node, one extent for each. Blocks, and is not
 * thread-safe. The node is untrusted: it can withhold a copy, but cannot forge one.
 */
final class CredentialCopies {
  /** Exceeds the size of the most credentials that can be issued. */
  private static final int MAX_DOCUMENT_BYTES = 64 << 20;

  private static final int MAX_COPY_COUNT = 16;
  private static final int BLOCKS_PER_REQUEST = 64;

  /** The content of one extent. {@code timeMillis} is the start of the period of its write. */
  record Copy(long timeMillis, Credentials credentials) {}

  private final StorageMember node;
  private final DocumentCipher cipher;
  private final int blockBytes;
  private final StorageTransport transport;
  private final Duration requestTimeout;

  CredentialCopies(
      StorageMember node,
      Keyring keyring,
      int blockBytes,
      StorageTransport transport,
      Duration requestTimeout) {
    this.node = node;
    cipher = new DocumentCipher(keyring, "credentials", node.provider());
    this.blockBytes = blockBytes;
    this.transport = transport;
    this.requestTimeout = requestTimeout;
  }

  /** Returns every authentic copy. */
  List<Credentials> readCredentials() throws IOException {
    return readCopies(listExtents()).values().stream().map(Copy::credentials).toList();
  }

  /**
   * Stores {@code expected} durably, unless the node has that version or a newer one with a time
   * that differs by less than {@code maxAge}. Then deletes the copies that are no longer needed.
   */
  void writeCopy(Copy expected, Duration maxAge) throws IOException {
    List<ExtentSummary> listing = listExtents();
    Map<Label, Copy> copies = readCopies(listing);
    long version = expected.credentials().version();
    Predicate<Copy> isAdequate =
        copy ->
            copy.credentials().version() >= version
                && Math.abs(copy.timeMillis() - expected.timeMillis()) < maxAge.toMillis();
    var garbage = new HashSet<Label>();
    if (copies.values().stream().noneMatch(isAdequate)) {
      Sealed sealed = cipher.sealDocument(encodeCanonically(expected), blockBytes);
      putBlocks(sealed);
      // Deletes unreadable extents only after it has written a copy. At other times, such an extent
      // may be one that another gateway is still writing.
      listing.forEach(summary -> garbage.add(summary.extent()));
      garbage.removeAll(copies.keySet());
      garbage.remove(Label.fromBytes(sealed.name()));
    }
    copies.forEach(
        (extent, copy) -> {
          if (copy.credentials().version() <= version && !isAdequate.test(copy)) {
            garbage.add(extent);
          }
        });
    if (!garbage.isEmpty()) {
      sendRequest(new Request.Delete(List.copyOf(garbage)), Response.Done.class);
    }
  }

  private Map<Label, Copy> readCopies(List<ExtentSummary> listing) throws IOException {
    var copies = new HashMap<Label, Copy>();
    for (ExtentSummary summary : listing) {
      Copy copy = readCopy(summary);
      if (copy != null) {
        copies.put(summary.extent(), copy);
      }
    }
    return copies;
  }

  private void putBlocks(Sealed sealed) throws IOException {
    int blockCount = sealed.bytes().length / blockBytes;
    for (int start = 0; start < blockCount; start += BLOCKS_PER_REQUEST) {
      List<Label> labels = computeLabels(sealed.name(), start, blockCount);
      byte[] blocks =
          Arrays.copyOfRange(
              sealed.bytes(), start * blockBytes, (start + labels.size()) * blockBytes);
      var put =
          new Request.Put(cipher.computeOwner(), Label.fromBytes(sealed.name()), labels, blocks);
      sendRequest(put, Response.Done.class);
    }
  }

  /** Sorts the rights, so that all gateways give one copy the same name. */
  private static byte[] encodeCanonically(Copy copy) {
    Credentials credentials = copy.credentials();
    List<Credential> sorted =
        credentials.credentials().stream()
            .map(
                each ->
                    new Credential(
                        each.name(),
                        each.tokenSha256(),
                        new TreeSet<>(each.rights()),
                        each.idPrefixes(),
                        each.requestsPerSecond()))
            .toList();
    return Json.toBytes(
        new Copy(copy.timeMillis(), new Credentials(credentials.version(), sorted)));
  }

  private List<ExtentSummary> listExtents() throws IOException {
    var request = new Request.ListExtents(cipher.computeOwner());
    return sendRequest(request, Response.Extents.class).extents().stream()
        .filter(
            summary ->
                summary.shareCount()
                    <= MAX_DOCUMENT_BYTES / blockBytes * ShardSettings.MAX_DATA_PIECES)
        .limit(MAX_COPY_COUNT)
        .toList();
  }

  private @Nullable Copy readCopy(ExtentSummary summary) throws IOException {
    Label extent = summary.extent();
    byte[] name = extent.toBytes();
    var sealed = new ByteArrayOutputStream();
    // Reads up to the first missing block. The node's share count is only an upper bound.
    // Release 0.1.0 wrote blocks of the size of a piece under the setting data_pieces.
    int blockCount = 0;
    for (int start = 0;
        start < summary.shareCount() && blockCount == start && sealed.size() <= MAX_DOCUMENT_BYTES;
        start += BLOCKS_PER_REQUEST) {
      List<Label> labels = computeLabels(name, start, summary.shareCount());
      for (byte[] block : sendRequest(new Request.Get(labels), Response.Shares.class).shares()) {
        if (block == null || block.length > blockBytes) {
          break;
        }
        sealed.writeBytes(block);
        blockCount++;
      }
    }
    byte[] document = cipher.openDocument(new Sealed(name, sealed.toByteArray()));
    return document == null ? null : Json.fromBytes(document, Copy.class);
  }

  /** Returns the labels of the request that starts with the block at {@code startIndex}. */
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
