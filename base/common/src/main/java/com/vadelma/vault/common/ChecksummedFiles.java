package com.vadelma.vault.common;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * JSON files that name their cluster and hold a checksum, from {@code format_version} 2 on. The
 * checksum is the SHA-256 of the other keys in compact JSON, so it ignores white space.
 */
public final class ChecksummedFiles {
  public static final int FORMAT_VERSION = 2;

  private static final String VERSION_KEY = "format_version";
  private static final String CLUSTER_KEY = "cluster_id";
  private static final String CHECKSUM_KEY = "sha256";
  private static final String REPAIR_ADVICE =
      "replace it with the file of another gateway of this cluster, or restore the bundle from a"
          + " recovery copy";

  private ChecksummedFiles() {}

  /** Returns the content of {@code file}; throws ConfigException if its checksum is wrong. */
  public static ObjectNode readTree(Path file) {
    ObjectNode tree = Json.readFile(file, ObjectNode.class);
    int formatVersion = tree.path(VERSION_KEY).asInt();
    ConfigFiles.checkFormatVersion(file, formatVersion, FORMAT_VERSION);
    JsonNode checksum = tree.remove(CHECKSUM_KEY);
    if (checksum == null ? formatVersion > 1 : !checksum.asText().equals(computeChecksum(tree))) {
      throw new ConfigException(file + " fails its checksum; " + REPAIR_ADVICE);
    }
    return tree;
  }

  /** {@code type} must have the nullable components {@code clusterId} and {@code sha256}. */
  public static <T> T readFile(Path file, Class<T> type) {
    readTree(file);
    return Json.readFile(file, type);
  }

  /** Replaces {@code file}. With a null {@code clusterId}, any cluster accepts it. */
  public static void writeFileDurably(Path file, Object content, @Nullable String clusterId)
      throws IOException {
    ObjectNode tree = Json.MAPPER.valueToTree(content);
    tree.put(VERSION_KEY, FORMAT_VERSION).put(CLUSTER_KEY, clusterId).remove(CHECKSUM_KEY);
    Json.writeFileDurably(file, tree.put(CHECKSUM_KEY, computeChecksum(tree)));
  }

  /**
   * Returns whether {@code file} names a cluster; throws ConfigException if that is not {@code
   * clusterId}.
   */
  public static boolean checkClusterId(Path file, String clusterId) {
    String actual = readTree(file).path(CLUSTER_KEY).textValue();
    if (actual != null && !actual.equals(clusterId)) {
      throw new ConfigException(
          "%s belongs to cluster %s, not to %s; %s"
              .formatted(file, actual, clusterId, REPAIR_ADVICE));
    }
    return actual != null;
  }

  private static String computeChecksum(ObjectNode tree) {
    return HexFormat.of().formatHex(Credentials.createDigest().digest(Json.toBytes(tree)));
  }
}
