package com.vadelma.vault.consensus.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.consensus.transport.PeerConnection;
import com.vadelma.vault.consensus.transport.PeerConnection.FrameType;
import com.vadelma.vault.consensus.transport.PeerNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerNetworkTest {
  @TempDir Path root;

  @Test
  void gatewayOutsideTheMembershipGetsNoStatusAndNoCheckpoint() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      cluster.startAll();
      cluster.appendValues(200);
      try (var member = createNetwork(cluster, "g1");
          var stranger = createNetwork(cluster, "removed")) {
        assertThat(sendRequest(member, FrameType.STATUS)).isNotEmpty();
        assertThatIOException().isThrownBy(() -> sendRequest(stranger, FrameType.STATUS));
        assertThatIOException()
            .isThrownBy(() -> sendRequest(stranger, FrameType.FETCH_CHECKPOINT))
            .isNotInstanceOf(PeerConnection.RefusedException.class);
      }
    }
  }

  @Test
  void connectionWithAnUnreadReplyRefusesTheNextRequest() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      cluster.startAll();
      try (var network = createNetwork(cluster, "g1");
          PeerConnection connection = network.openConnection("g0")) {
        Duration timeout = PeerNetwork.REQUEST_TIMEOUT;
        connection.writeRequest(FrameType.APPEND_ENTRIES, 9, new byte[0], timeout);
        assertThat(connection.tryWritePipelinedAppend(9, new byte[0])).isTrue();
        assertThatThrownBy(() -> connection.readReply(timeout))
            .hasMessageContaining("does not host shard 9");

        assertThatThrownBy(() -> connection.sendRequest(FrameType.STATUS, 0, new byte[0], timeout))
            .hasMessageContaining("unreadReplyCount=1");
        assertThatThrownBy(() -> connection.readReply(timeout))
            .hasMessageContaining("does not host shard 9");
        assertThat(connection.sendRequest(FrameType.STATUS, 0, new byte[0], timeout)).isNotEmpty();
      }
    }
  }

  /** An IOException would end the gateway with the exit code of a disk error. */
  @Test
  void busyRaftPortIsAConfigurationMistake() throws Exception {
    try (var cluster = new TestCluster(root, 3, 3, 1)) {
      cluster.startAll();
      try (var duplicate = createNetwork(cluster, "g1")) {
        assertThatThrownBy(() -> duplicate.startListening((_, _) -> new byte[0]))
            .isInstanceOf(ConfigException.class)
            .hasMessageContaining("raft_port");
      }
    }
  }

  private static PeerNetwork createNetwork(TestCluster cluster, String name) throws Exception {
    return new PeerNetwork(
        cluster.nodes.get(1).createConfig(cluster.issueCertificate(NodeIdentity.ofGateway(name))));
  }

  private static byte[] sendRequest(PeerNetwork network, FrameType type) throws IOException {
    return network.sendRequest("g0", type, 0, new byte[0]);
  }
}
