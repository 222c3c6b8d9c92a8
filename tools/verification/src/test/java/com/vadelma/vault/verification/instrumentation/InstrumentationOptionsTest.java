package com.vadelma.vault.verification.instrumentation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.simulation.controls.Mechanism;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class InstrumentationOptionsTest {
  private static final StorageMember NODE =
      new StorageMember(1, "p0-n0", 0, "operator", StorageKind.NATIVE, "m0", "localhost", 1, false);

  @Test
  void jvmArgumentsCarryEveryOption() {
    var options =
        new InstrumentationOptions(
            Path.of("truth"), Set.of(Mechanism.CACHE, Mechanism.PAD_POOL), 0.01);
    var properties = new Properties();
    for (String argument : options.toJvmArguments()) {
      String[] parts = argument.substring("-D".length()).split("=", 2);
      properties.setProperty(parts[0], parts[1]);
    }

    assertThat(InstrumentationOptions.parseProperties(properties)).isEqualTo(options);
    assertThat(InstrumentationOptions.parseProperties(new Properties()))
        .isEqualTo(new InstrumentationOptions(null, Set.of(), 0));
  }

  @Test
  void refusesADelayFractionAboveOne() {
    assertThatThrownBy(() -> new InstrumentationOptions(null, Set.of(), 5))
        .hasMessageContaining("vadelma.delayFraction is 5.0");
  }

  @Test
  void delayedRequestKeepsItsOriginalTimeout() throws IOException {
    StorageTransport transport =
        new InstrumentationOptions(null, Set.of(), 1)
            .createInstrumentation()
            .transportDecorator()
            .apply((_, _, timeout, callback) -> callback.accept(createResponse(timeout / 1e6)));

    assertThat(sendProbe(transport, 1000)).isEqualTo(createResponse(800));
    assertThat(sendProbe(transport, 50)).isEqualTo(new Response.Unreachable("injected delay"));
  }

  private static Response createResponse(double timeoutMillis) {
    return new Response.Unreachable("timeout of " + timeoutMillis + " ms");
  }

  private static Response sendProbe(StorageTransport transport, long timeoutMillis) {
    var response = new CompletableFuture<Response>();
    transport.send(
        NODE,
        new Request.Probe(),
        TimeUnit.MILLISECONDS.toNanos(timeoutMillis),
        response::complete);
    return response.join();
  }
}
