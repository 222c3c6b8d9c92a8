package com.vadelma.vault.deployment;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.vadelma.vault.common.Json;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The file {@code cluster.json}, which tells programs how to reach a cluster. */
public record ClusterFile(List<String> gatewayUrls, Path caFile, Path tokenFile, List<Node> nodes) {
  public static final String FILE_NAME = "cluster.json";

  /**
   * A gateway, worker or provider process.
   *
   * @param role "gateway", "worker" or "provider"
   * @param provider null for a gateway or worker
   * @param pidFile exists only in a local cluster
   * @param port the client API of a gateway, or the port of another node
   * @param zone that of a gateway, if it has one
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
      int port,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String zone) {
    public boolean hasGatewayRole() {
      return role.equals("gateway");
    }
  }

  public static ClusterFile read(Path file) {
    return Json.readFile(file, ClusterFile.class);
  }

  /** Returns this description for {@code directory}, to which it may have been copied or moved. */
  ClusterFile relocateTo(Path directory) {
    Path origin = caFile.resolveSibling("");
    UnaryOperator<Path> relocator =
        path -> path.startsWith(origin) ? directory.resolve(origin.relativize(path)) : path;
    return new ClusterFile(
        gatewayUrls,
        relocator.apply(caFile),
        relocator.apply(tokenFile),
        nodes.stream()
            .map(
                node ->
                    new Node(
                        node.name(),
                        node.role(),
                        node.provider(),
                        relocator.apply(node.pidFile()),
                        relocator.apply(node.dataDirectory()),
                        node.requestLog() == null ? null : relocator.apply(node.requestLog()),
                        relocator.apply(node.bundleDirectory()),
                        node.host(),
                        node.port(),
                        node.zone()))
            .toList());
  }
}
