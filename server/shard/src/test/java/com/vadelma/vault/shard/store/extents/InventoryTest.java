package com.vadelma.vault.shard.store.extents;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.ExtentFormat;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.ShardFixture;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.store.nodes.Layout;
import com.vadelma.vault.shard.store.nodes.QuorumWrite;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InventoryTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void extentWithAnUnansweredPutIsCheckedOnlyIfTheListingShowsARestart(boolean hasRestarted)
      throws Exception {
    var fixture = new ShardFixture(1);
    fixture.storeRecord(0, "body");
    var forcedResponse = new AtomicReference<Response>();
    StorageTransport transport =
        (node, request, timeoutNanos, callback) -> {
          if (request instanceof Request.Put) {
            return;
          }
          if (forcedResponse.get() == null) {
            fixture.sendRequest(node, request, timeoutNanos, callback);
          } else {
            callback.accept(forcedResponse.get());
          }
        };
    LeaderContext context = fixture.createContext();
    StorageNodes nodes = fixture.createNodes(context, transport);
    var keys = new ShardKeys(0, () -> fixture.keyring);
    var inventory =
        new Inventory(
            context, nodes, keys, new Proposer(context, (_, _, _) -> {}, 1, () -> {}), _ -> false);
    inventory.listUnverifiedNodes();
    fixture.runFor(Duration.ofMillis(100));
    StorageNode node = nodes.getNodes(0).getFirst();
    Extent extent = inventory.index.getPartsOn(node.getId()).firstEntry().getValue().extent;
    assertThat(node.isVerified()).isTrue();
    assertThat(inventory.isIncomplete(extent.getNumber(), node.getId())).isFalse();

    var unansweredPut =
        new Request.Put(
            1, keys.computeExtentLabel(0, extent), List.of(new Label(1, 1)), new byte[1]);
    QuorumWrite.sendPut(
        nodes,
        new Layout(1, extent.getReplicas(0), ExtentFormat.CURRENT_VERSION),
        _ -> unansweredPut,
        _ -> {},
        _ -> {});
    long incarnation = hasRestarted ? 2 : 1;
    forcedResponse.set(new Response.Extents(new Response.NodeState(incarnation, false), List.of()));
    inventory.startPeriodicChecks();
    fixture.runFor(Duration.ofMillis(2100));

    assertThat(node.isVerified()).isTrue();
    assertThat(inventory.isIncomplete(extent.getNumber(), node.getId())).isEqualTo(hasRestarted);
  }
}
