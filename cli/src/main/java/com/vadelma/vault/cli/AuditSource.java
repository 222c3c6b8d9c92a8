package com.vadelma.vault.cli;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.deployment.ClusterFile;
import java.io.IOException;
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
      description = "One gateway's bundle. Without it, all gateways of a local --cluster are read.")
  private @Nullable Path bundle;

  @Option(
      names = "--audit-directory",
      paramLabel = "DIR",
      description = "With --bundle: read a copy or an archive of that gateway's log.")
  private @Nullable Path auditDirectory;

  @Mixin private ClusterOption cluster = new ClusterOption();

  List<Log> openLogs() throws IOException {
    if (bundle != null) {
      return List.of(openLog(bundle));
    }
    if (auditDirectory != null) {
      throw new ConfigException("--audit-directory holds one gateway's log; add its --bundle");
    }
    var logs = new ArrayList<Log>();
    for (ClusterFile.Node node : ClusterFile.read(cluster.getClusterFile()).nodes()) {
      if (node.hasGatewayRole()) {
        logs.add(openLog(node.bundleDirectory()));
      }
    }
    return logs;
  }

  private Log openLog(Path bundleDirectory) throws IOException {
    GatewayConfig config = GatewayConfig.load(bundleDirectory);
    return new Log(
        config.name(),
        auditDirectory == null ? config.auditDirectory() : auditDirectory,
        Keyring.fromBytes(config.keyWrapping().readSecret(config.keyringFile())));
  }
}
