package com.vadelma.vault.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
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
    var fixture = new BackupFixture(1);
    fixture.storeRecord(0, "body");
    ShardEnvironment environment = fixture.createEnvironment();
    var forcedResponse = new AtomicReference<Response>();
    StorageTransport transport =
        (node, request, timeoutNanos, callback) -> {
          if (forcedResponse.get() == null) {
            environment.transport().send(node, request, timeoutNanos, callback);
          } else {
            callback.accept(forcedResponse.get());
          }
        };
    var context =
        new LeaderContext(
            replaceTransport(environment, transport),
            fixture.replica.getDirectory(),
            new BackupTail(Long.MAX_VALUE));
    var nodes = new StorageNodes(context);
    var keys = new ShardKeys(0, environment.keyring());
    var inventory =
        new Inventory(context, nodes, keys, new Proposer(context, (_, _, _) -> {}, 1, () -> {}));
    inventory.listUnverifiedNodes();
    fixture.runFor(Duration.ofMillis(100));
    StorageNode node = nodes.getNodes(0).getFirst();
    Extent extent = inventory.findExtentsOf(node).getFirst();
    assertThat(inventory.isIntact(extent.getNumber(), 0)).isTrue();

    node.extentsBeingWritten.add(keys.computeExtentLabel(0, extent));
    long incarnation = node.state.incarnation() + (hasRestarted ? 1 : 0);
    forcedResponse.set(new Response.Extents(new Response.NodeState(incarnation, false), List.of()));
    inventory.listNodes();
    fixture.runFor(Duration.ofMillis(100));

    assertThat(node.verified).isTrue();
    assertThat(inventory.isIncomplete(extent.getNumber(), node.getId())).isEqualTo(hasRestarted);
  }

  private static ShardEnvironment replaceTransport(
      ShardEnvironment environment, StorageTransport transport) {
    return new ShardEnvironment(
        environment.shard(),
        environment.settings(),
        environment.scheduler(),
        environment.random(),
        environment.keyring(),
        environment.membership(),
        transport,
        environment.cache(),
        environment.metrics(),
        environment.observer(),
        environment.disabledMechanisms());
  }
}
