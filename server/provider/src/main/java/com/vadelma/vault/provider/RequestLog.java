package com.vadelma.vault.provider;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a provider can record: one JSON line for each item of each put, get and delete, written
 * before the request is served. Other requests have no items. Thread-safe.
 */
final class RequestLog implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(RequestLog.class);

  private final OutputStream output;
  private final ToIntFunction<Label> storedShareBytes;
  private long batch;
  private boolean isFailing;

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Line(
      long timeUs,
      String peer,
      String address,
      long batch,
      String requestId,
      String op,
      String label,
      int bytes,
      @Nullable String extent,
      @Nullable String owner,
      @Nullable String stream,
      @Nullable Integer mask,
      @Nullable Integer slotBytes,
      @Nullable String trafficClass) {}

  RequestLog(Path file, ToIntFunction<Label> storedShareBytes) throws IOException {
    DurableFiles.createDirectories(file.toAbsolutePath().resolveSibling(""));
    output = new FileOutputStream(file.toFile(), true);
    this.storedShareBytes = storedShareBytes;
    // Starts at the file's size, which exceeds every earlier batch number, since each batch wrote
    // more than one byte.
    batch = Files.size(file);
  }

  synchronized void appendRequest(String peer, String address, long requestId, Request request) {
    List<Item> items = listItems(request);
    if (items.isEmpty()) {
      return;
    }
    batch++;
    long timeMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    String id = HexFormat.of().toHexDigits(requestId);
    Integer slotBytes = request instanceof Request.GetSlots get ? get.slotBytes() : null;
    String trafficClass =
        request instanceof Request.GetSlots get
            ? get.trafficClass().name().toLowerCase(Locale.ROOT)
            : null;
    var lines = new ByteArrayOutputStream();
    for (Item item : items) {
      String label = item.label().toString();
      lines.writeBytes(
          Json.toBytes(
              new Line(
                  timeMicros,
                  peer,
                  address,
                  batch,
                  id,
                  item.op(),
                  label,
                  item.bytes(),
                  item.extent(),
                  item.owner(),
                  item.stream(),
                  item.mask(),
                  slotBytes,
                  trafficClass)));
      lines.write('\n');
    }
    try {
      lines.writeTo(output);
      isFailing = false;
    } catch (IOException e) {
      if (!isFailing) {
        LOG.warn("Cannot write the request log; lines are dropped until it has space", e);
      }
      isFailing = true;
    }
  }

  @Override
  public synchronized void close() throws IOException {
    output.close();
  }

  private record Item(
      String op,
      Label label,
      int bytes,
      @Nullable String extent,
      @Nullable String owner,
      @Nullable String stream,
      @Nullable Integer mask) {}

  private static Item createSlotsItem(Request.GetSlots get, int index) {
    int byteCount = Integer.bitCount(get.getMask(index)) * get.slotBytes();
    return new Item("get", get.getLabel(index), byteCount, null, null, null, get.getMask(index));
  }

  private static List<Item> listPutItems(Request.Put put) {
    int shareBytes = put.shares().length / Math.max(1, put.labels().size());
    String extentHex = put.extent().toString();
    String ownerHex = HexFormat.of().toHexDigits(put.owner());
    String stream = put.stream().name().toLowerCase(Locale.ROOT);
    return put.labels().stream()
        .map(label -> new Item("put", label, shareBytes, extentHex, ownerHex, stream, null))
        .toList();
  }

  private List<Item> listItems(Request request) {
    return switch (request) {
      case Request.Put put -> listPutItems(put);
      case Request.Get get ->
          get.labels().stream()
              .map(
                  label ->
                      new Item(
                          "get", label, storedShareBytes.applyAsInt(label), null, null, null, null))
              .toList();
      case Request.GetSlots get ->
          IntStream.range(0, get.getItemCount())
              .mapToObj(index -> createSlotsItem(get, index))
              .toList();
      case Request.Delete delete ->
          delete.extents().stream()
              .map(extent -> new Item("delete", extent, 0, extent.toString(), null, null, null))
              .toList();
      default -> List.of();
    };
  }
}
