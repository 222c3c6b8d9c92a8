package com.vadelma.vault.verification.instrumentation;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.gateway.GatewayMain;
import java.io.IOException;
import java.nio.file.Path;

/**
 * A gateway process for the leakage suite and for benchmarks, never for real data. Its one argument
 * is the bundle directory, and {@link InstrumentationOptions} lists its system properties.
 */
public final class InstrumentedGatewayMain {
  private InstrumentedGatewayMain() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    GatewayMain.runGateway(
        GatewayConfig.load(Path.of(arguments[0])),
        InstrumentationOptions.parseProperties(System.getProperties()).createInstrumentation());
  }
}
