package com.vadelma.vault.deployment;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.vadelma.vault.common.Json;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The file {@code cluster.json}, which tells programs how to reach a cluster. */
public record ClusterFile(List<String> gatewayUrls, Path caFile, Path tokenFile, List<Node> nodes) {
  public static final String FILE_NAME = "cluster.json";

  /**
   * A gateway or provider process.
   *
   * @param role "gateway" or "provider"
   * @param provider null for a gateway
   * @param pidFile exists only in a local cluster
   * @param port the client API of a gateway, or the port of a provider node
   */
  public record Node(
      String name,
      String role,
      @Nullable Integer provider,
      Path pidFile,
      Path dataDirectory,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Path requestLog,
      Path bundleDirectory,
      String host,
      int port) {
    public boolean hasGatewayRole() {
      return provider == null;
    }
  }

  public static ClusterFile read(Path file) {
    return Json.readFile(file, ClusterFile.class);
  }
}
