package com.vadelma.vault.verification.instrumentation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DelayingTransportTest {
  private static final StorageMember NODE =
      new StorageMember(1, "p0-n0", 0, "operator", StorageKind.NATIVE, "m0", "localhost", 1, false);

  @Test
  void refusesADelayFractionAboveOne() {
    assertThatThrownBy(() -> InstrumentedGatewayMain.createInstrumentation(5))
        .hasMessageContaining("vadelma.delayFraction is 5.0");
  }

  @Test
  void delayedRequestKeepsItsOriginalTimeout() {
    StorageTransport transport =
        InstrumentedGatewayMain.createInstrumentation(1)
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
