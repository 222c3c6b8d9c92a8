package com.vadelma.vault.common;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code gateway.json} in a gateway's bundle. The gateway rewrites the membership, keyring
 * and credentials files when an operator changes them.
 *
 * @param host the address to listen on
 * @param tlsDirectory the argument of {@link NodeTls#load}
 * @param cacheMib the memory of all caches of the gateway; null if it follows the size of the
 *     shards that the gateway leads
 * @param keyringFile read and written through {@code keyWrapping}
 * @param postgresqlDirectory holds {@code NAME.json} for each POSTGRESQL member
 * @param role null for an ordinary gateway
 */
public record GatewayConfig(
    int formatVersion,
    String clusterId,
    String name,
    String host,
    int httpPort,
    int forwardPort,
    int raftPort,
    Path tlsDirectory,
    Path dataDirectory,
    Path auditDirectory,
    int shardCount,
    int replicaCount,
    @Nullable Integer cacheMib,
    ShardSettings shardSettings,
    Path membershipFile,
    Path keyringFile,
    KeyWrapping keyWrapping,
    Path credentialsFile,
    Path postgresqlDirectory,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Role role) {
  public static final int FORMAT_VERSION = 4;
  public static final String FILE_NAME = "gateway.json";
  public static final int MAX_SHARD_COUNT = 1024;

  /** The least memory of a gateway without a {@code cacheMib}. */
  public static final int MIN_DEFAULT_CACHE_MIB = 256;

  /** Earlier versions hold {@link #MIN_DEFAULT_CACHE_MIB} if the topology has no value. */
  private static final int FIRST_VERSION_WITH_OPTIONAL_CACHE = 3;

  /** Earlier versions belong to a cluster whose records are in pages. */
  private static final int FIRST_CONVERTED_VERSION = 4;

  /** What the process does. */
  public enum Role {
    @JsonProperty("gateway")
    GATEWAY,
    /** Runs only jobs, and listens only on {@code forwardPort}. */
    @JsonProperty("worker")
    WORKER
  }

  public GatewayConfig {
    if (formatVersion < FIRST_VERSION_WITH_OPTIONAL_CACHE
        && Objects.equals(cacheMib, MIN_DEFAULT_CACHE_MIB)) {
      cacheMib = null;
    }
  }

  /** Follows the name of a replicated file, for the file with its Paxos state. */
  public static final String BALLOT_SUFFIX = ".ballot";

  /** The file beside the keyring that holds the fingerprint of the cluster's keyrings. */
  public static final String FINGERPRINT_FILE_NAME = "key-fingerprint";

  /** The name of the generated passphrase file, which release 0.1.0 put into each bundle. */
  public static final String PASSPHRASE_FILE_NAME = "keyring.passphrase";

  /** Reads the configuration of a bundle. All paths in the result are absolute. */
  public static GatewayConfig load(Path bundleDirectory) {
    Path file = bundleDirectory.resolve(FILE_NAME);
    // Without this key, such a bundle would count as unconverted, and an abort would delete its
    // data.
    if (Json.readFile(file, JsonNode.class).path("shard_settings").has("engine")) {
      throw new ConfigException(
          file
              + " has the setting 'engine', so a development build wrote it; do not edit it, but"
              + " export the records with that build, and import them into a new cluster");
    }
    GatewayConfig config = Json.readFile(file, GatewayConfig.class);
    ConfigFiles.checkFormatVersion(file, config.formatVersion(), FORMAT_VERSION);
    return config;
  }

  /** Returns whether the bundle is that of a cluster of releases 0.1.0 to 0.4.0. */
  public boolean needsConversion() {
    return formatVersion < FIRST_CONVERTED_VERSION;
  }

  /** Reads, at each call, how to connect to the POSTGRESQL member {@code memberName}. */
  public PostgresqlConnection readPostgresqlConnection(String memberName) {
    return Json.readFile(
        postgresqlDirectory.resolve(memberName + ".json"), PostgresqlConnection.class);
  }
}
