package com.vadelma.vault.cli;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.deployment.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say which audit logs to read. Reading needs the files and the keyring. */
final class AuditSource {
  /** One gateway's log. */
  record Log(String gateway, Path directory, Keyring keyring) {}

  @Option(
      names = "--bundle",
      paramLabel = "DIR",
      description =
          "One gateway's bundle. Without it, the logs of all present and removed gateways of a"
              + " local --cluster are read.")
  private @Nullable Path bundle;

  @Option(
      names = "--audit-directory",
      paramLabel = "DIR",
      description = "With --bundle: read this copy or archive of a gateway's log.")
  private @Nullable Path auditDirectory;

  @Option(
      names = "--gateway",
      paramLabel = "NAME",
      description =
          "With --audit-directory: the gateway that wrote the log, which may have been removed"
              + " (default: that of --bundle).")
  private @Nullable String gatewayName;

  @Mixin private ClusterOption cluster = new ClusterOption();

  List<Log> openLogs() throws IOException {
    if (gatewayName != null && auditDirectory == null) {
      throw new ConfigException("--gateway names the writer of an --audit-directory; add that");
    }
    if (bundle != null) {
      return List.of(openLog(bundle));
    }
    if (auditDirectory != null) {
      throw new ConfigException(
          "--audit-directory needs the keyring; add the --bundle of any gateway of its cluster");
    }
    var logs = new ArrayList<Log>();
    for (ClusterFile.Node node : ClusterFile.read(cluster.getClusterFile()).nodes()) {
      if (node.hasGatewayRole()) {
        logs.add(openLog(node.bundleDirectory()));
      }
    }
    if (logs.isEmpty()) {
      throw new ConfigException("--cluster lists no gateway node; give a --bundle instead");
    }
    logs.addAll(findLogsOfRemovedGateways(logs));
    return logs;
  }

  /** Returns the other logs in the local cluster's {@code audit/NAME}. All share one key. */
  private List<Log> findLogsOfRemovedGateways(List<Log> presentLogs) throws IOException {
    Path root = cluster.getClusterFile().toRealPath().resolveSibling("audit");
    if (!Files.isDirectory(root)) {
      return List.of();
    }
    Keyring keyring = presentLogs.getFirst().keyring();
    try (var directories = Files.list(root)) {
      return directories
          .filter(Files::isDirectory)
          .sorted()
          .map(directory -> new Log(directory.getFileName().toString(), directory, keyring))
          .filter(log -> NodeIdentity.NAME_PATTERN.matcher(log.gateway()).matches())
          .filter(log -> presentLogs.stream().noneMatch(it -> it.gateway().equals(log.gateway())))
          .toList();
    }
  }

  private Log openLog(Path bundleDirectory) throws IOException {
    GatewayConfig config = GatewayConfig.load(bundleDirectory);
    return new Log(
        gatewayName == null ? config.name() : gatewayName,
        auditDirectory == null ? config.auditDirectory() : auditDirectory,
        Keyring.fromBytes(config.keyWrapping().readSecret(config.keyringFile())));
  }
}
