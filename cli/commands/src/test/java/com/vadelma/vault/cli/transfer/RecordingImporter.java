package com.vadelma.vault.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Runs imports into a map. */
final class RecordingImporter {
  final Map<String, String> records = new LinkedHashMap<>();
  private final ByteArrayOutputStream messageBytes = new ByteArrayOutputStream();
  final PrintStream messages = new PrintStream(messageBytes, true, UTF_8);
  Consumer<Importer> customizer = _ -> {};

  /** Returns the number of rejections. */
  long importFiles(Path... files) throws IOException {
    messageBytes.reset();
    var importer = new Importer(this::writeRecord, "token", 8, messages);
    customizer.accept(importer);
    return importer.importFiles(List.of(files), null);
  }

  CompletableFuture<?> writeRecord(RecordLine record) {
    return CompletableFuture.completedFuture(
        record.isDeletion()
            ? records.remove(record.id())
            : records.put(record.id(), new String(record.body(), UTF_8)));
  }

  String getMessages() {
    return messageBytes.toString(UTF_8);
  }
}
