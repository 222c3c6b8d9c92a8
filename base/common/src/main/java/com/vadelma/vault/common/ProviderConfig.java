package com.vadelma.vault.common;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code provider.json} in a provider node's bundle.
 *
 * @param provider which of the four shares the node stores, 0 to 3
 * @param host the address to listen on
 * @param tlsDirectory the argument of {@link NodeTls#load}
 * @param requestLog where to log each request item, or null for no log
 * @param capacityBytes the most disk space that the node uses; 0 for the whole file system
 * @param reserveBytes the least free space below which the node reports low space
 * @param erasureTimeoutSeconds the time within which the bytes of a deleted extent are overwritten
 */
@JsonIgnoreProperties("repair_bytes_per_second") // A key of releases 0.2.0 to 0.4.0.
public record ProviderConfig(
    int formatVersion,
    String clusterId,
    String name,
    int provider,
    String host,
    int port,
    Path tlsDirectory,
    Path dataDirectory,
    @Nullable Path requestLog,
    long capacityBytes,
    long reserveBytes,
    long erasureTimeoutSeconds) {
  public static final int FORMAT_VERSION = 1;
  public static final String FILE_NAME = "provider.json";
  private static final long MAX_ERASURE_TIMEOUT_SECONDS = 600;

  public ProviderConfig {
    if (capacityBytes < 0 || reserveBytes < 0 || erasureTimeoutSeconds < 1) {
      throw new IllegalArgumentException(
          "set capacity_bytes and reserve_bytes to 0 or more, and erasure_timeout_seconds to 1 or"
              + " more");
    }
  }

  /** Reads the configuration of a bundle. All paths in the result are absolute. */
  public static ProviderConfig load(Path bundleDirectory) {
    Path file = bundleDirectory.resolve(FILE_NAME);
    ProviderConfig config = Json.readFile(file, ProviderConfig.class);
    ConfigFiles.checkFormatVersion(file, config.formatVersion(), FORMAT_VERSION);
    return config;
  }

  /**
   * A node gets at most a quarter of the erasure deadline, since a refresh starts at half of it.
   */
  public static long computeErasureTimeoutSeconds(long erasureDeadlineSeconds) {
    return Math.clamp(erasureDeadlineSeconds / 4, 1, MAX_ERASURE_TIMEOUT_SECONDS);
  }
}
