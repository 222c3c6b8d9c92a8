package com.vadelma.vault.provider;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.NodeExit;
import com.vadelma.vault.common.NodeRuntime;
import com.vadelma.vault.common.ProviderConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/**
 * Runs one storage node until the process is signalled. The node needs no shutdown step, because
 * everything that it has acknowledged is durable.
 */
public final class ProviderMain {
  private ProviderMain() {}

  public static void main(String[] arguments) throws InterruptedException {
    try {
      if (arguments.length != 1) {
        throw new ConfigException("expected one argument: the node's bundle directory");
      }
      runNode(Path.of(arguments[0]));
    } catch (ConfigException | IOException | UncheckedIOException e) {
      NodeExit.exitAfterFailedStart(e);
    }
  }

  /** Returns only by throwing. */
  public static void runNode(Path bundleDirectory) throws IOException, InterruptedException {
    ProviderConfig config = ProviderConfig.load(bundleDirectory);
    NodeRuntime.prepareProcess(config.host());
    try (var _ = ProviderNode.start(config)) {
      Thread.currentThread().join();
    }
  }
}
