package com.vadelma.vault.verification.instrumentation;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.gateway.GatewayMain;
import com.vadelma.vault.gateway.Instrumentation;
import java.io.IOException;
import java.nio.file.Path;

/**
 * A gateway process for benchmarks. Its one argument is the bundle directory. The fraction {@code
 * vadelma.delayFraction} of its provider requests leave 200 ms late.
 */
public final class InstrumentedGatewayMain {
  private static final String DELAY_FRACTION = "vadelma.delayFraction";

  private InstrumentedGatewayMain() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    GatewayMain.runGateway(
        GatewayConfig.load(Path.of(arguments[0])),
        createInstrumentation(Double.parseDouble(System.getProperty(DELAY_FRACTION, "0"))));
  }

  static Instrumentation createInstrumentation(double delayFraction) {
    if (!(delayFraction >= 0 && delayFraction <= 1)) {
      throw new IllegalArgumentException(
          DELAY_FRACTION + " is " + delayFraction + "; it must be from 0 to 1");
    }
    return new Instrumentation(transport -> new DelayingTransport(transport, delayFraction));
  }
}
