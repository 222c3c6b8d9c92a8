package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.common.Release;
import com.vadelma.vault.network.EventLoops;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A mock takes the place of gateway 2, and sends the heartbeat of release 0.1.0. */
class IncompatibleGatewayTest extends FakeClusterTestBase {
  private static final byte[] OLD_HEARTBEAT = {0, 0, 0, 6, 1, 0, 0, 0, 0, 0};
  private static final String EXPECTED_PROBLEM =
      "gateway g2 runs a release that is incompatible with " + Release.VERSION;

  @Test
  void readinessNamesTheGatewayWhileItRunsAndTheOthersServe() throws IOException {
    cluster.stopGateway(2);
    GatewayConfig config = cluster.getConfig(2);
    SslContext context = NodeTls.load(config.tlsDirectory()).createServerContext(_ -> true);
    EventLoopGroup loops = EventLoops.createGroup("mock", 1);
    try {
      EventLoops.createServerBootstrap(
              loops,
              channel -> {
                channel.pipeline().addLast(context.newHandler(channel.alloc()));
                channel.writeAndFlush(Unpooled.wrappedBuffer(OLD_HEARTBEAT));
              })
          .bind(config.host(), config.forwardPort())
          .syncUninterruptibly();

      FakeCluster.waitUntil(() -> fetchReadiness().contains(EXPECTED_PROBLEM));
      assertThat(cluster.send(cluster.createPut(1, "record", BODY)).statusCode()).isEqualTo(201);
    } finally {
      loops.shutdownGracefully(50, 2000, TimeUnit.MILLISECONDS).syncUninterruptibly();
    }
    FakeCluster.waitUntil(() -> !fetchReadiness().contains(EXPECTED_PROBLEM));
  }

  private String fetchReadiness() throws IOException {
    return new String(cluster.send(cluster.createRequest(0, "/readyz")).body(), UTF_8);
  }
}
