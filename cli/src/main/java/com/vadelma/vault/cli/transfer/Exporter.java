package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.client.RefusedException;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.Json;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.GZIPOutputStream;

/** Reads the cluster's export partitions in parallel and writes them in the form of an import. */
public final class Exporter {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int MAX_ATTEMPTS = 8;
  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(100);
  private static final byte[] END_PREFIX = {'{', '"', 'e', 'n', 'd', '"'};

  private final Source source;
  private final int partitionCount;
  private final int concurrency;
  private final boolean gzip;
  private final PrintStream messages;
  private final Progress progress;

  /** Opens the body of {@code GET /v1/export/PARTITION}. */
  public interface Source {
    InputStream openPartition(int partition) throws IOException;
  }

  /** Returns whether the partition was exported completely. */
  private interface PartitionTask {
    boolean exportPartition(int partition) throws IOException, InterruptedException;
  }

  public Exporter(
      Source source, int partitionCount, int concurrency, boolean gzip, PrintStream messages) {
    if (concurrency < 1 || concurrency > 256) {
      throw new ConfigException("--concurrency is " + concurrency + "; use 1 to 256");
    }
    this.source = source;
    this.partitionCount = partitionCount;
    this.concurrency = concurrency;
    this.gzip = gzip;
    this.messages = messages;
    progress = new Progress(messages, "exported");
  }

  /** Writes all records to {@code target} and closes it. */
  public void exportToStream(OutputStream target) throws IOException, InterruptedException {
    try (OutputStream output = wrapOutput(target)) {
      runTasks(partition -> copyPartition(partition, output));
    }
  }

  /** Writes one file for each partition. A file gets its name only when it is complete. */
  public void exportToDirectory(Path directory, boolean resume)
      throws IOException, InterruptedException {
    DurableFiles.createDirectories(directory);
    try (var entries = Files.list(directory)) {
      if (!resume && entries.findAny().isPresent()) {
        throw new ConfigException(
            directory + " is not empty; give a new directory, or add --resume");
      }
    }
    runTasks(partition -> writePartitionFile(directory, partition));
    DurableFiles.syncDirectory(directory);
  }

  private boolean writePartitionFile(Path directory, int partition)
      throws IOException, InterruptedException {
    String name = String.format(Locale.ROOT, "part-%05d.ndjson%s", partition, gzip ? ".gz" : "");
    if (Files.exists(directory.resolve(name))) {
      return true;
    }
    Path temporaryFile = directory.resolve("." + name + ".tmp");
    Files.deleteIfExists(temporaryFile);
    Files.createFile(
        temporaryFile,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try (OutputStream output = wrapOutput(Files.newOutputStream(temporaryFile))) {
      if (!copyPartition(partition, output)) {
        return false;
      }
    }
    try (var channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
      channel.force(true);
    }
    Files.move(temporaryFile, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    return true;
  }

  private OutputStream wrapOutput(OutputStream target) throws IOException {
    return new BufferedOutputStream(
        gzip ? new GZIPOutputStream(target, BUFFER_BYTES) : target, BUFFER_BYTES);
  }

  /** Goes on after a failed partition, but gives up when as many have failed as run at once. */
  private void runTasks(PartitionTask task) throws IOException, InterruptedException {
    var nextPartition = new AtomicInteger();
    var completedCount = new AtomicInteger();
    var failedCount = new AtomicInteger();
    Callable<Boolean> worker =
        () -> {
          for (int partition = nextPartition.getAndIncrement();
              partition < partitionCount && failedCount.get() < concurrency;
              partition = nextPartition.getAndIncrement()) {
            (task.exportPartition(partition) ? completedCount : failedCount).incrementAndGet();
          }
          return true;
        };
    try (var executor = Executors.newFixedThreadPool(concurrency)) {
      for (Future<Boolean> result : executor.invokeAll(Collections.nCopies(concurrency, worker))) {
        result.get();
      }
    } catch (ExecutionException e) {
      throw new CompletionException(e.getCause());
    }
    progress.printLine("");
    if (completedCount.get() < partitionCount) {
      throw new IOException(
          "the export is incomplete: %d of %d partitions are missing; check 'vadelma status' and export again, with --resume for an --output-directory"
              .formatted(partitionCount - completedCount.get(), partitionCount));
    }
  }

  /** Retries a broken stream without writing any record twice. */
  private boolean copyPartition(int partition, OutputStream output) throws InterruptedException {
    var writtenIds = new HashSet<String>();
    for (int attempt = 1; ; attempt++) {
      try (InputStream input = source.openPartition(partition)) {
        copyRecords(new LineReader(input), writtenIds, output);
        return true;
      } catch (IOException | BadLineException | RefusedException e) {
        if (e instanceof RefusedException refusal
            && List.of(401, 403).contains(refusal.getStatus())) {
          throw refusal;
        }
        if (attempt == MAX_ATTEMPTS) {
          messages.println("partition " + partition + " failed: " + e.getMessage());
          return false;
        }
        Thread.sleep(FIRST_RETRY_DELAY.multipliedBy(1L << (attempt - 1)));
      }
    }
  }

  private void copyRecords(LineReader reader, Set<String> writtenIds, OutputStream output)
      throws IOException, BadLineException {
    for (byte[] line = reader.readLine(); line != null; line = reader.readLine()) {
      if (Arrays.mismatch(line, END_PREFIX) == END_PREFIX.length) {
        if (Json.MAPPER.readTree(line).path("count").asLong(-1) == reader.getLineNumber() - 1) {
          return;
        }
        throw new IOException("the stream's record count does not match its last line");
      }
      RecordLine record = RecordLine.parse(line);
      if (writtenIds.add(record.id())) {
        writeLine(output, record.format());
        progress.countRecord();
      }
    }
    throw new IOException("the stream ended before its last line");
  }

  /** Throws an unchecked exception, because a failure of the output must not be retried. */
  private void writeLine(OutputStream output, byte[] line) {
    synchronized (output) {
      try {
        output.write(line);
        output.write('\n');
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
