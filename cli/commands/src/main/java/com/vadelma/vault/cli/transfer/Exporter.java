package com.vadelma.vault.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.vadelma.vault.client.RefusedException;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.Json;
import java.io.BufferedOutputStream;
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
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.output.CloseShieldOutputStream;
import org.apache.commons.lang3.ArrayUtils;
import org.jspecify.annotations.Nullable;

/** Reads the cluster's export partitions in parallel and writes them in the form of an import. */
public final class Exporter {
  private static final int MAX_ATTEMPTS = 8;
  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(100);
  private static final byte[] END_PREFIX = "{\"end\"".getBytes(UTF_8);

  private final Source source;
  private final int partitionCount;
  private final int concurrency;
  private final boolean gzip;
  private final PrintStream messages;
  private final Progress progress;
  private final Set<String> unreadableIdHashes = ConcurrentHashMap.newKeySet();
  private final Semaphore largeLinePermits = LargeLinePermit.createSemaphore();
  private Instant startTime = Instant.now();
  private boolean envelopesOnly;
  private @Nullable PublicKey publicKey;
  private @Nullable PrivateKey signingKey;

  /** Opens the body of {@code GET /v1/export/PARTITION}. */
  public interface Source {
    InputStream openPartition(int partition) throws IOException;
  }

  /** Returns whether the partition was read to its end. */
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

  /** Sets whether resources are written as envelopes too, with their ETags. */
  public void setEnvelopesOnly(boolean envelopesOnly) {
    this.envelopesOnly = envelopesOnly;
  }

  /** Sets the manifest's start time, which {@code restore} compares with those of audit entries. */
  public void setStartTime(Instant gatewayTime) {
    startTime = gatewayTime;
  }

  /** Encrypts the files of {@link #exportToDirectory} to {@code key}. */
  public void setPublicKey(PublicKey key) {
    publicKey = key;
  }

  /** Signs the manifest of {@link #exportToDirectory} with the Ed25519 {@code key}. */
  public void setSigningKey(PrivateKey key) {
    signingKey = key;
  }

  /** Returns the audit log's names of the records that the last export could not read. */
  public Set<String> getUnreadableIdHashes() {
    return Set.copyOf(unreadableIdHashes);
  }

  /** Writes all readable records to {@code target}, which stays open. */
  public void exportToStream(OutputStream target) throws IOException, InterruptedException {
    var output = new LineWriter(target, gzip);
    runTasks(
        partition -> {
          List<String> unreadable = copyPartition(partition, output);
          if (unreadable != null) {
            unreadableIdHashes.addAll(unreadable);
          }
          return unreadable != null;
        });
    if (!unreadableIdHashes.isEmpty()) {
      output.writeLine(
          Json.toBytes(
              Map.of(
                  RecordLine.INCOMPLETE_EXPORT_KEY,
                  "unreadable records: " + unreadableIdHashes.size())));
    }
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
    var requested =
        new ExportManifest(
            ExportManifest.FORMAT_VERSION,
            false,
            TokenFingerprint.computeFingerprint(token),
            gzip,
            envelopesOnly,
            publicKey == null ? null : DigestUtils.sha256Hex(publicKey.getEncoded()),
            startTime.toString(),
            partitionCount,
            List.of(),
            Map.of());
    try (var output = ExportDirectory.open(directory, requested, resume, signingKey)) {
      boolean isFinished = false;
      try {
        runTasks(partition -> updatePartitionFile(output, partition));
        isFinished = true;
      } finally {
        output.saveManifest(isFinished);
      }
    }
  }

  /** Keeps an intact file, unless a new one lacks fewer of the same records. */
  private boolean updatePartitionFile(ExportDirectory output, int partition)
      throws IOException, InterruptedException {
    Path file = output.getFile(partition);
    ExportManifest.Part part = output.findIntactPart(file);
    if (part == null || !part.unreadableIdHashes().isEmpty()) {
      Path temporaryFile = file.resolveSibling("." + file.getFileName() + ".tmp");
      Files.deleteIfExists(temporaryFile);
      ExportManifest.Part written = writePartitionFile(temporaryFile, partition);
      if (written != null
          && (part == null
              || Set.copyOf(part.unreadableIdHashes()).containsAll(written.unreadableIdHashes()))) {
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        output.addPart(file, written);
        part = written;
      }
      Files.deleteIfExists(temporaryFile);
    }
    if (part != null) {
      unreadableIdHashes.addAll(part.unreadableIdHashes());
    }
    return part != null;
  }

  private ExportManifest.@Nullable Part writePartitionFile(Path file, int partition)
      throws IOException, InterruptedException {
    try (var channel =
        FileChannel.open(
            file,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
      MessageDigest digest = DigestUtils.getSha256Digest();
      var stored =
          new BufferedOutputStream(
              new DigestOutputStream(Channels.newOutputStream(channel), digest));
      OutputStream shielded = CloseShieldOutputStream.wrap(stored);
      OutputStream plain =
          publicKey == null ? shielded : BackupEncryption.openEncryption(shielded, publicKey);
      var output = new LineWriter(plain, gzip);
      List<String> unreadable = copyPartition(partition, output);
      if (unreadable == null) {
        return null;
      }
      output.finishOutput();
      plain.close();
      stored.flush();
      channel.force(true);
      return new ExportManifest.Part(HexFormat.of().formatHex(digest.digest()), unreadable);
    }
  }

  /** Goes on after a failed partition, but gives up when as many have failed as run at once. */
  private void runTasks(PartitionTask task) throws IOException, InterruptedException {
    unreadableIdHashes.clear();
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

  /**
   * Retries a broken stream without writing any record twice. Returns the id hashes of the
   * unreadable records, or null if the partition failed.
   */
  private @Nullable List<String> copyPartition(int partition, LineWriter output)
      throws InterruptedException {
    var writtenIds = new HashSet<String>();
    for (int attempt = 1; ; attempt++) {
      try (InputStream input = source.openPartition(partition)) {
        return copyRecords(new LineReader(input), writtenIds, output);
      } catch (IOException | BadLineException | RefusedException e) {
        if (e instanceof RefusedException refusal
            && List.of(401, 403).contains(refusal.getStatus())) {
          throw refusal;
        }
        if (attempt == MAX_ATTEMPTS) {
          messages.println("partition " + partition + " failed: " + e.getMessage());
          return null;
        }
        Thread.sleep(FIRST_RETRY_DELAY.multipliedBy(1L << (attempt - 1)));
      }
    }
  }

  private List<String> copyRecords(LineReader reader, Set<String> writtenIds, LineWriter output)
      throws IOException, BadLineException {
    while (true) {
      try (var permit = new LargeLinePermit(largeLinePermits)) {
        List<String> unreadable = copyLine(reader, permit, writtenIds, output);
        if (unreadable != null) {
          return unreadable;
        }
      }
    }
  }

  /** Returns null after a record, and the unreadable records' id hashes after the last line. */
  private @Nullable List<String> copyLine(
      LineReader reader, LargeLinePermit permit, Set<String> writtenIds, LineWriter output)
      throws IOException, BadLineException {
    byte[] line = reader.readLine(permit::acquirePermit);
    if (line == null) {
      throw new IOException("the stream ended before its last line");
    }
    if (isEndLine(line)) {
      return parseEndLine(line, reader.getLineNumber() - 1);
    }
    RecordLine record = RecordLine.parseLine(line);
    if (writtenIds.add(record.id())) {
      writeLine(output, envelopesOnly ? record.formatEnvelope() : record.formatLine());
      progress.countRecord();
    }
    return null;
  }

  /** A gateway sends spaces while it has no line to send. */
  private static boolean isEndLine(byte[] line) {
    int start = ArrayUtils.indexOf(line, END_PREFIX[0]);
    return start >= 0
        && Arrays.mismatch(line, start, line.length, END_PREFIX, 0, END_PREFIX.length)
            == END_PREFIX.length;
  }

  private static List<String> parseEndLine(byte[] line, long recordCount) throws IOException {
    JsonNode end = Json.MAPPER.readTree(line);
    if (end.path(end.path("end").asBoolean() ? "count" : "readable_count").asLong(-1)
        != recordCount) {
      throw new IOException("the stream's record count does not match its last line");
    }
    return end.path("unreadable_id_hashes").valueStream().map(JsonNode::asText).toList();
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
