package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.Json;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.PrivateKey;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/** The locked directory of a running export, and its manifest. Thread-safe. */
final class ExportDirectory implements Closeable {
  private static final String LOCK_FILE_NAME = ".lock";
  private static final long SAVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Path directory;
  private final FileChannel lockChannel;
  private final ExportManifest manifest;
  private final Map<String, ExportManifest.Part> parts;
  private final @Nullable PrivateKey signingKey;
  private long saveNanos = System.nanoTime();

  private ExportDirectory(
      Path directory,
      FileChannel lockChannel,
      ExportManifest manifest,
      @Nullable PrivateKey signingKey) {
    this.signingKey = signingKey;
    this.directory = directory;
    this.lockChannel = lockChannel;
    this.manifest = manifest;
    parts = new ConcurrentHashMap<>(manifest.listParts());
  }

  /** Starts the {@code requested} export in an empty {@code directory}, or resumes it. */
  static ExportDirectory open(
      Path directory, ExportManifest requested, boolean resume, @Nullable PrivateKey signingKey)
      throws IOException {
    DurableFiles.createDirectories(directory);
    Path manifestFile = directory.resolve(ExportManifest.FILE_NAME);
    if (PathUtils.isEmptyDirectory(directory)) {
      writeManifest(directory, requested, signingKey);
    } else if (!resume) {
      throw new ConfigException(directory + " is not empty; give a new directory, or add --resume");
    } else if (!Files.exists(manifestFile)) {
      throw new ConfigException(
          "%s has no %s, so its export cannot be resumed; give a new directory"
              .formatted(directory, ExportManifest.FILE_NAME));
    }
    ExportManifest manifest = ExportManifest.read(directory);
    manifest.checkResumable(directory, requested);
    checkSignature(directory, manifest, signingKey);
    // A second export would replace this one's temporary files just before they are renamed.
    var lockChannel =
        FileChannel.open(
            directory.resolve(LOCK_FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lockChannel.tryLock() == null) {
      lockChannel.close();
      throw new ConfigException("another export writes to " + directory + "; wait until it ends");
    }
    return new ExportDirectory(directory, lockChannel, manifest, signingKey);
  }

  /** A resumed export signs the digests of its earlier files, so they must be authentic. */
  private static void checkSignature(
      Path directory, ExportManifest manifest, @Nullable PrivateKey signingKey) throws IOException {
    if (signingKey == null && Files.exists(directory.resolve(ManifestSignature.FILE_NAME))) {
      throw new ConfigException(
          directory
              + " was exported with --sign-with; resume it the same way, or give a new directory");
    }
    if (signingKey != null && !ManifestSignature.isSignedWith(directory, manifest, signingKey)) {
      throw new ConfigException(
          "the manifest in %s is not signed with the key of --sign-with; give a new directory"
              .formatted(directory));
    }
  }

  private static void writeManifest(
      Path directory, ExportManifest manifest, @Nullable PrivateKey signingKey) throws IOException {
    if (signingKey == null) {
      Json.writeFileDurably(directory.resolve(ExportManifest.FILE_NAME), manifest);
    } else {
      ManifestSignature.writeSignedManifest(
          directory,
          Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(manifest),
          signingKey);
    }
  }

  Path getFile(int partition) {
    return manifest.getFile(directory, partition);
  }

  /** Returns the entry of {@code file} if that still has its recorded digest; otherwise null. */
  ExportManifest.@Nullable Part findIntactPart(Path file) throws IOException {
    ExportManifest.Part part = parts.get(file.getFileName().toString());
    if (part == null || !Files.exists(file)) {
      return null;
    }
    try (InputStream input = Files.newInputStream(file)) {
      return DigestUtils.sha256Hex(input).equals(part.sha256()) ? part : null;
    }
  }

  synchronized void addPart(Path file, ExportManifest.Part part) throws IOException {
    parts.put(file.getFileName().toString(), part);
    if (System.nanoTime() - saveNanos > SAVE_INTERVAL_NANOS) {
      saveManifest(false);
    }
  }

  /** Makes the names of the partitions' files durable, and then records them. */
  synchronized void saveManifest(boolean isFinished) throws IOException {
    DurableFiles.syncDirectory(directory);
    var sizes = new ArrayList<Long>();
    for (int partition = 0; isFinished && partition < manifest.partitionCount(); partition++) {
      sizes.add(Files.size(getFile(partition)));
    }
    writeManifest(directory, manifest.withProgress(parts, sizes), signingKey);
    saveNanos = System.nanoTime();
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }
}
