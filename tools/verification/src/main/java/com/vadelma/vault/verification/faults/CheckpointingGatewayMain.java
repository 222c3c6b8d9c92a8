package com.vadelma.vault.verification.faults;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.gateway.GatewayMain;
import com.vadelma.vault.gateway.Instrumentation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.UnaryOperator;

/** The production gateway with a checkpoint every few seconds, so that faults hit checkpoints. */
public final class CheckpointingGatewayMain {
  /** If this environment variable is set, the log has the production deadline for its erasure. */
  static final String KEEP_LOG_VARIABLE = "VADELMA_FAULTS_KEEP_LOG";

  private static final long CHECKPOINT_INTERVAL_BYTES = 512 << 10;

  /** Makes every member close and erase its log every 5 s. */
  private static final Duration LOG_ERASURE_DEADLINE = Duration.ofSeconds(40);

  private CheckpointingGatewayMain() {}

  /** Takes the bundle directory. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    GatewayMain.runGateway(
        GatewayConfig.load(Path.of(arguments[0])),
        new Instrumentation(
            UnaryOperator.identity(),
            config ->
                new ConsensusConfig(
                    config.gatewayName(),
                    config.listenAddress(),
                    config.directory(),
                    config.shardCount(),
                    config.replicaCount(),
                    config.membership(),
                    config.tls(),
                    CHECKPOINT_INTERVAL_BYTES,
                    System.getenv(KEEP_LOG_VARIABLE) == null
                        ? LOG_ERASURE_DEADLINE
                        : config.erasureDeadline())));
  }
}
