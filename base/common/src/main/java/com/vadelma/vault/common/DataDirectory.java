package com.vadelma.vault.common;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A node's exclusive hold on its data directory.
 *
 * <p>The file {@code identity.json} names the owner. Without it, a disk mounted at the wrong node
 * would pass for that node's own, and one copy of the data would silently count as two.
 */
public final class DataDirectory implements AutoCloseable {
  /** Exists in a gateway's directory from the start of a conversion until its groups are seeded. */
  public static final String CONVERSION_DIRECTORY = "conversion";

  /** Holds the erasures that a gateway has confirmed, and those that it waits for. */
  public static final String ERASURE_FILE = "erasure.json";

  private static final int FORMAT_VERSION = 2;
  private static final String IDENTITY_FILE = "identity.json";
  private static final String LOCK_FILE = "lock";

  // Refuses a second open in this process before it touches the lock file. Closing any descriptor
  // of a file drops the process's POSIX lock on it.
  private static final Set<Path> OPEN_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final FileChannel lockChannel;
  private final List<FileIdentity> ownerFiles = new ArrayList<>();
  private boolean wasEmpty;

  /** Provider nodes and unconverted gateways have no {@code padFormat}. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private record Identity(
      int formatVersion, String clusterId, String nodeName, @Nullable PadFormat padFormat) {}

  private DataDirectory(Path path, FileChannel lockChannel) {
    this.path = path;
    this.lockChannel = lockChannel;
  }

  /**
   * Creates or opens {@code directory} and locks it.
   *
   * @throws ConfigException if it is in use, or belongs to another node, cluster or program, or to
   *     a later release
   */
  public static DataDirectory open(Path directory, String clusterId, String nodeName)
      throws IOException {
    return open(directory, new Identity(FORMAT_VERSION, clusterId, nodeName, null), false);
  }

  /** Opens a gateway's directory, and also refuses unconverted data and another pad format. */
  public static DataDirectory open(GatewayConfig config) throws IOException {
    if (config.needsConversion()) {
      throw new ConfigException(
          "the bundle of gateway %s belongs to a cluster of release 0.4.0 or earlier, whose data needs a conversion; nothing was changed. Stop all gateways, upgrade the provider nodes, and run 'vadelma upgrade convert BUNDLE' on all gateways' machines at the same time. If the cluster is converted already, run 'vadelma upgrade finish', and use the new bundle. See docs/operations/conversion.md"
              .formatted(config.name()));
    }
    PadFormat padFormat = config.shardSettings().padFormat();
    return open(
        config.dataDirectory(),
        new Identity(FORMAT_VERSION, config.clusterId(), config.name(), padFormat),
        false);
  }

  /** Opens a gateway's directory of either format, and leaves it usable for its earlier release. */
  public static DataDirectory openForConversion(GatewayConfig config) throws IOException {
    var identity = new Identity(FORMAT_VERSION, config.clusterId(), config.name(), null);
    return open(config.dataDirectory(), identity, true);
  }

  private static DataDirectory open(Path directory, Identity identity, boolean isConversion)
      throws IOException {
    DurableFiles.createDirectories(directory);
    Path path = directory.toRealPath();
    if (!OPEN_DIRECTORIES.add(path)) {
      throw createInUseException(path);
    }
    FileChannel channel;
    try {
      channel =
          FileChannel.open(
              path.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    } catch (IOException e) {
      OPEN_DIRECTORIES.remove(path);
      throw e;
    }
    var opened = new DataDirectory(path, channel);
    try {
      if (channel.tryLock() == null) {
        throw createInUseException(path);
      }
      Release.checkNoDowngrade(path);
      Identity stored = opened.claimDirectory(identity);
      if (!isConversion) {
        opened.checkFormat(stored, identity);
        Release.recordVersionDurably(path);
      }
      PageCache.evictFiles(path, path.resolve(LOCK_FILE));
      opened.ownerFiles.add(FileIdentity.readFrom(path.resolve(LOCK_FILE)));
      opened.ownerFiles.add(FileIdentity.readFrom(path.resolve(IDENTITY_FILE)));
      return opened;
    } catch (IOException | RuntimeException e) {
      opened.close();
      throw e;
    }
  }

  public Path getPath() {
    return path;
  }

  /** Returns null for the directory of a provider node or an unconverted gateway. */
  public @Nullable PadFormat readPadFormat() {
    return readIdentity().padFormat();
  }

  /** Makes this the directory of a converted gateway, which no earlier release opens. */
  public void commitFormatDurably(PadFormat padFormat) throws IOException {
    Release.recordVersionDurably(path);
    Identity stored = readIdentity();
    Json.writeFileDurably(
        path.resolve(IDENTITY_FILE),
        new Identity(FORMAT_VERSION, stored.clusterId(), stored.nodeName(), padFormat));
  }

  private Identity readIdentity() {
    return Json.readFile(path.resolve(IDENTITY_FILE), Identity.class);
  }

  /** Returns whether the directory was new or wiped when it was opened. */
  public boolean wasEmpty() {
    return wasEmpty;
  }

  /** Throws {@link LostFileException} if the lock file or the identity file is not intact. */
  public void checkOwnership() {
    ownerFiles.forEach(FileIdentity::checkIntact);
  }

  @Override
  public void close() throws IOException {
    if (lockChannel.isOpen()) {
      lockChannel.close();
      OPEN_DIRECTORIES.remove(path);
    }
  }

  private Identity claimDirectory(Identity expected) throws IOException {
    Path file = path.resolve(IDENTITY_FILE);
    if (!Files.exists(file)) {
      checkEmpty();
      Json.writeFileDurably(file, expected);
      wasEmpty = true;
      return expected;
    }
    Identity actual = readIdentity();
    ConfigFiles.checkFormatVersion(file, actual.formatVersion(), FORMAT_VERSION);
    if (!actual.clusterId().equals(expected.clusterId())
        || !actual.nodeName().equals(expected.nodeName())) {
      throw new ConfigException(
          ("data directory %s belongs to node %s of cluster %s, not to node %s of cluster %s;"
                  + " mount the right disk, or set data_directory to an empty directory")
              .formatted(
                  path,
                  actual.nodeName(),
                  actual.clusterId(),
                  expected.nodeName(),
                  expected.clusterId()));
    }
    return actual;
  }

  private void checkFormat(Identity actual, Identity expected) throws IOException {
    if (actual.padFormat() != null && Files.exists(path.resolve(CONVERSION_DIRECTORY))) {
      throw new ConfigException(
          "the conversion of data directory %s is unfinished; repeat 'vadelma upgrade convert' at all gateways"
              .formatted(path));
    }
    if (actual.padFormat() == null && expected.padFormat() != null) {
      throw new ConfigException(
          "data directory %s has the state of release 0.4.0 or earlier, but the bundle is a converted one; nothing was changed. If the cluster is converted, the directory is an old copy, so move it aside. Otherwise restore the earlier gateway.json, and run 'vadelma upgrade convert'"
              .formatted(path));
    }
    if (actual.padFormat() != expected.padFormat()) {
      throw new ConfigException(
          "data directory %s was created with pad_format = %s, but the bundle has %s; it is fixed when a cluster is created, so restore gateway.json from the cluster's bundles"
              .formatted(path, actual.padFormat(), expected.padFormat()));
    }
    if (actual.formatVersion() < FORMAT_VERSION) {
      Json.writeFileDurably(path.resolve(IDENTITY_FILE), expected);
    }
  }

  private void checkEmpty() throws IOException {
    try (var children = Files.list(path)) {
      if (children
          .map(child -> child.getFileName().toString())
          .filter(name -> !name.endsWith(DurableFiles.TEMPORARY_SUFFIX))
          .anyMatch(name -> !name.equals(LOCK_FILE) && !name.equals("lost+found"))) {
        throw new ConfigException(
            "data directory %s holds files but no %s; set data_directory to an empty directory"
                .formatted(path, IDENTITY_FILE));
      }
    }
  }

  private static ConfigException createInUseException(Path path) {
    return new ConfigException("data directory " + path + " is in use; stop the node that has it");
  }
}
