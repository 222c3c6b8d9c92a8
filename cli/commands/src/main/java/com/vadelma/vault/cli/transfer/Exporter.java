package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.client.RefusedException;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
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
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/** Reads the cluster's export partitions in parallel and writes them in the form of an import. */
public final class Exporter {
  private static final int MAX_ATTEMPTS = 8;
  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(100);
  private static final byte[] END_PREFIX = {'{', '"', 'e', 'n', 'd', '"'};

  private final Source source;
  private final int partitionCount;
  private final int concurrency;
  private final boolean gzip;
  private final PrintStream messages;
  private final Progress progress;
  private boolean envelopesOnly;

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

  /** Sets whether resources are written as envelopes too, which preserves their media types. */
  public void setEnvelopesOnly(boolean envelopesOnly) {
    this.envelopesOnly = envelopesOnly;
  }

  /** Writes all records to {@code target}, which stays open. */
  public void exportToStream(OutputStream target) throws IOException, InterruptedException {
    var output = new LineWriter(target, gzip);
    runTasks(partition -> copyPartition(partition, output));
    output.finishOutput();
  }

  /**
   * Writes one file for each partition, and the manifest. A file gets its name only when it is
   * complete.
   *
   * @param token the one that the source sends
   */
  public void exportToDirectory(Path directory, boolean resume, String token)
      throws IOException, InterruptedException {
    ExportManifest manifest =
        ExportManifest.createIncomplete(token, gzip, partitionCount)
            .openDirectory(directory, resume);
    // Locks the manifest, because a second export would replace this one's temporary files just
    // before they are renamed.
    Path manifestFile = directory.resolve(ExportManifest.FILE_NAME);
    try (var lockChannel = FileChannel.open(manifestFile, StandardOpenOption.WRITE)) {
      if (lockChannel.tryLock() == null) {
        throw new ConfigException("another export writes to " + directory + "; wait until it ends");
      }
      runTasks(
          partition ->
              manifest.hasPartition(directory, partition)
                  || writePartitionFile(manifest.getFile(directory, partition), partition));
      manifest.markComplete(directory);
    }
  }

  private boolean writePartitionFile(Path file, int partition)
      throws IOException, InterruptedException {
    Path temporaryFile = file.resolveSibling("." + file.getFileName() + ".tmp");
    Files.deleteIfExists(temporaryFile);
    try (var channel =
        FileChannel.open(
            temporaryFile,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
      var output = new LineWriter(Channels.newOutputStream(channel), gzip);
      if (!copyPartition(partition, output)) {
        return false;
      }
      output.finishOutput();
      channel.force(true);
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    return true;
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
  private boolean copyPartition(int partition, LineWriter output) throws InterruptedException {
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

  private void copyRecords(LineReader reader, Set<String> writtenIds, LineWriter output)
      throws IOException, BadLineException {
    for (byte[] line = reader.readLine(); line != null; line = reader.readLine()) {
      if (Arrays.mismatch(line, END_PREFIX) == END_PREFIX.length) {
        if (Json.MAPPER.readTree(line).path("count").asLong(-1) == reader.getLineNumber() - 1) {
          return;
        }
        throw new IOException("the stream's record count does not match its last line");
      }
      RecordLine record = RecordLine.parseLine(line);
      if (writtenIds.add(record.id())) {
        writeLine(output, envelopesOnly ? record.formatEnvelope() : record.formatLine());
        progress.countRecord();
      }
    }
    throw new IOException("the stream ended before its last line");
  }

  /** Throws an unchecked exception, because a failure of the output must not be retried. */
  private static void writeLine(LineWriter output, byte[] line) {
    try {
      output.writeLine(line);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
