package com.vadelma.vault.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.vadelma.vault.client.RefusedException;
import com.vadelma.vault.client.StoredRecord;
import com.vadelma.vault.client.WriteOptions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs imports into a map, which evaluates preconditions as a gateway does. */
final class RecordingImporter {
  static final String GATEWAY_URL = "https://vault.example:7000";

  final Map<String, String> records = Collections.synchronizedMap(new LinkedHashMap<>());
  final List<String> readIds = new CopyOnWriteArrayList<>();
  final List<Importer.NewId> newIds = new ArrayList<>();
  private final ByteArrayOutputStream messageBytes = new ByteArrayOutputStream();
  final PrintStream messages = new PrintStream(messageBytes, true, UTF_8);
  Consumer<Importer> customizer = _ -> {};
  String idPrefix = "";
  BundleMode bundleMode = BundleMode.AUTO;
  boolean assignsIds;
  boolean hasReadRight = true;
  @Nullable Path checkpoint;

  /** The id whose write stops the import, as an outage does. */
  String failingId = "";

  /** Returns the number of rejections. */
  long importFiles(Path... files) throws IOException {
    messageBytes.reset();
    var importer = new Importer(this::writeRecord, "token", 8, messages);
    importer.setReader(this::readRecord);
    importer.setOptions(
        new ImportOptions(idPrefix, bundleMode, assignsIds, List.of(URI.create(GATEWAY_URL))));
    importer.setNewIdListener(newIds::add);
    customizer.accept(importer);
    return importer.importFiles(List.of(files), checkpoint);
  }

  synchronized CompletableFuture<?> writeRecord(RecordLine record) {
    WriteOptions options = record.condition().options();
    String stored = records.get(record.id());
    if (record.id().equals(failingId)) {
      return CompletableFuture.failedFuture(new IOException("outage"));
    }
    if (stored == null
        ? options.ifMatch() != null
        : options.ifAbsent()
            || (options.ifMatch() != null
                && !List.of("*", computeEtag(stored)).contains(options.ifMatch()))) {
      return createRefusal(412);
    }
    return CompletableFuture.completedFuture(
        record.isDeletion()
            ? records.remove(record.id())
            : records.put(record.id(), new String(record.body(), UTF_8)));
  }

  CompletableFuture<Optional<StoredRecord>> readRecord(String id) {
    readIds.add(id);
    return hasReadRight
        ? CompletableFuture.completedFuture(
            Optional.ofNullable(records.get(id))
                .map(body -> new StoredRecord(body.getBytes(UTF_8), computeEtag(body))))
        : createRefusal(403);
  }

  static String computeEtag(String body) {
    return "\"%016x\"".formatted(body.hashCode());
  }

  /** Only the client's package can construct its exceptions. */
  private static <T> CompletableFuture<T> createRefusal(int status) {
    try {
      var constructor = RefusedException.class.getDeclaredConstructor(int.class, String.class);
      constructor.setAccessible(true);
      return CompletableFuture.failedFuture(constructor.newInstance(status, "status " + status));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("RefusedException lacks the constructor (int, String)", e);
    }
  }

  String getMessages() {
    return messageBytes.toString(UTF_8);
  }
}
