package com.vadelma.vault.gateway;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.NodeExit;
import com.vadelma.vault.common.NodeRuntime;
import io.netty.util.ResourceLeakDetector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** The process of a gateway or worker. Its one argument is the bundle directory. */
public final class GatewayMain {
  private GatewayMain() {}

  public static void main(String[] arguments) throws InterruptedException {
    try {
      if (arguments.length != 1) {
        throw new ConfigException("pass one argument, the gateway's bundle directory");
      }
      runGateway(GatewayConfig.load(Path.of(arguments[0])), Instrumentation.NONE);
    } catch (ConfigException | IOException | UncheckedIOException e) {
      NodeExit.exitAfterFailedStart(e);
    }
  }

  /** Runs a gateway until the process ends. On SIGTERM the gateway drains first. */
  public static void runGateway(GatewayConfig config, Instrumentation instrumentation)
      throws IOException, InterruptedException {
    NodeRuntime.prepareProcess(config.host());
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    DrainableNode node =
        config.role() == GatewayConfig.Role.WORKER
            ? WorkerNode.start(config, instrumentation)
            : GatewayNode.start(config, instrumentation);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopGateway(node), "shutdown"));
    Thread.currentThread().join();
  }

  private static void stopGateway(DrainableNode node) {
    try (node) {
      node.drainRequests();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      NodeRuntime.flushLog();
    }
  }
}
