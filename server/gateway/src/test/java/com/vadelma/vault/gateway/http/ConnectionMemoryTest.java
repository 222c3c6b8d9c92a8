package com.vadelma.vault.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class ConnectionMemoryTest {
  @Test
  void pipelinedRequestsStayUndecodedWhileOneWaits() {
    var channel = new EmbeddedChannel();
    channel.pipeline().addLast(new Http1RequestDecoder(() -> !channel.inboundMessages().isEmpty()));
    channel.writeInbound(Unpooled.copiedBuffer("GET /a HTTP/1.1\r\n\r\n".repeat(3000), UTF_8));
    assertThat(channel.inboundMessages().size()).as("one head and its end").isEqualTo(2);
    channel.finishAndReleaseAll();
  }

  @Test
  void authenticatedConnectionsDoNotLockOutANewOne() {
    var listener = new EmbeddedChannel(new ConnectionLimiter(() -> 32, () -> 100, () -> 100));
    var connections = new ArrayList<Channel>();
    for (int index = 0; index < 40; index++) {
      var connection =
          new EmbeddedChannel(DefaultChannelId.newInstance()) {
            @Override
            protected SocketAddress remoteAddress0() {
              return new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
            }
          };
      connections.add(connection);
      listener.writeInbound(connection);
      connections.forEach(each -> ((EmbeddedChannel) each).runPendingTasks());
      assertThat(connection.isOpen()).as("connection %d", index).isTrue();
      AcceptedConnection.of(connection).setAnonymous(false);
    }
    assertThat(connections.subList(0, 30)).allMatch(Channel::isOpen);
    assertThat(connections).filteredOn(Channel::isOpen).hasSize(32);
  }
}
