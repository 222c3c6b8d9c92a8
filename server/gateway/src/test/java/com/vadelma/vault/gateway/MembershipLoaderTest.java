package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.FreePorts;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.gateway.documents.ClusterDocuments;
import com.vadelma.vault.gateway.documents.DocumentBackup;
import com.vadelma.vault.gateway.documents.DocumentBackupUpdater;
import com.vadelma.vault.gateway.documents.DocumentType;
import com.vadelma.vault.gateway.documents.MembershipLoader;
import com.vadelma.vault.storage.memory.MemoryProviders;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipLoaderTest extends FakeClusterTestBase {
  @Test
  void gatewayThatKnowsOnlyReplacedPeersRejoins() throws Exception {
    ClusterDocuments peer = cluster.getFrontEnd(0).getDocuments();
    Membership current =
        peer.getMembership().updateValue(old -> new Membership(2, old.gateways(), old.nodes()));
    cluster.stopGateway(2);
    int closedPort = FreePorts.findRange(1);
    var gateways = new ArrayList<>(List.of(current.gateways().get(2)));
    for (String name : List.of("old-0", "old-1")) {
      gateways.add(new GatewayMember(name, "127.0.0.1", closedPort, closedPort, closedPort, false));
    }
    GatewayConfig config = cluster.getConfig(2);
    MembershipFile.writeDurably(
        config.membershipFile(), new Membership(1, gateways, current.nodes()));
    cluster.startGateway(2);
    ClusterDocuments restored = cluster.getFrontEnd(2).getDocuments();

    try (var resources = new Resources()) {
      var scheduler = resources.addThread("providers");
      var providers = new MemoryProviders(scheduler);
      var backup =
          new DocumentBackup<>(
              DocumentType.MEMBERSHIP,
              cluster.readKeyring(0),
              config.shardSettings(),
              (node, request, timeoutNanos, callback) ->
                  scheduler.execute(() -> providers.send(node, request, timeoutNanos, callback)));
      resources.add(DocumentBackupUpdater.startForMembership(peer, backup));
      resources.add(new MembershipLoader("g2", restored, backup));

      FakeCluster.waitUntil(restored::isCurrent);
    }
    assertThat(MembershipFile.read(config.membershipFile())).isEqualTo(current);
  }
}
