package com.vadelma.vault.shard.store.pages;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.ShardFixture;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.store.extents.Inventory;
import com.vadelma.vault.shard.store.extents.ShardKeys;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class PageReaderTest implements PageReader.Listener {
  private final List<String> events = new ArrayList<>();

  @Test
  void retryAtUnreachableReplicasLeavesNoPageInFlight() throws Exception {
    var fixture = new ShardFixture(1);
    fixture.storeRecord(0, "body");
    LeaderContext context = fixture.createContext();
    StorageNodes nodes = fixture.createNodes(context, fixture::sendRequest);
    var keys = new ShardKeys(0, () -> fixture.keyring);
    var reader =
        new PageReader(
            context,
            nodes,
            keys,
            new Inventory(context, nodes, keys, null, _ -> false),
            Comparator.naturalOrder());
    var slots = LongList.of(fixture.findPageSlot(0));

    for (boolean reachable : List.of(false, false, true)) {
      // The nodes miss only the probe, so a get that was sent anyway would open the page.
      nodes.getNodes(1).stream()
          .filter(_ -> !reachable)
          .forEach(node -> fixture.stoppedNodes.add(node.getMember()));
      nodes.getNodes(1).forEach(node -> nodes.sendRequest(node, new Request.Probe(), _ -> {}));
      fixture.runFor(Duration.ofMillis(10));
      fixture.stoppedNodes.clear();
      assertThat(nodes.getNodes(1)).allMatch(node -> node.isReachable() == reachable);
      reader.rereadPages(slots, this);
      fixture.runFor(Duration.ofMillis(100));
      assertThat(reader.getPagesInFlight()).isZero();
    }

    assertThat(events).containsExactly("unanswered", "unanswered", "opened");
  }

  @Override
  public Runnable prepareDelivery(long slot, byte[] plaintext) {
    return () -> events.add("opened");
  }

  @Override
  public void onPageFailed(long slot, boolean damaged) {
    events.add(damaged ? "damaged" : "unanswered");
  }
}
