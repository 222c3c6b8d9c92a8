package com.vadelma.vault.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.common.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin of every command that talks to a cluster. */
public final class ClusterOption {
  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      defaultValue = "${env:VADELMA_CLUSTER}",
      description = "The cluster's cluster.json (default: the variable VADELMA_CLUSTER).")
  private @Nullable Path clusterFile;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "The bearer token to use instead of the one that cluster.json names.")
  private @Nullable Path tokenFile;

  public Path getClusterFile() {
    if (clusterFile == null) {
      throw new ConfigException("no cluster is given; add --cluster DIR/cluster.json");
    }
    if (!Files.isRegularFile(clusterFile)) {
      throw new ConfigException(
          "--cluster " + clusterFile + " is not a file; give the path of a cluster.json");
    }
    return clusterFile;
  }

  public @Nullable Path getTokenFile() {
    return tokenFile;
  }

  public ClientConfig readClientConfig() throws IOException {
    ClientConfig config;
    try {
      config = ClientConfig.readClusterFile(getClusterFile());
    } catch (JsonProcessingException e) {
      throw new ConfigException(
          "--cluster " + clusterFile + " is not JSON; give the path of a cluster.json", e);
    }
    return tokenFile == null ? config : config.setToken(ClientConfig.readToken(tokenFile));
  }

  VaultClient openClient() throws IOException {
    return new VaultClient(readClientConfig());
  }
}
