package com.vadelma.vault.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.Slots;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PageReaderTest implements PageReader.Listener {
  private final List<String> events = new ArrayList<>();

  @Test
  void retryAtUnreachableReplicasLeavesNoPageInFlight() throws Exception {
    var fixture = new BackupFixture(1);
    fixture.storeRecord(0, "body");
    var context =
        new LeaderContext(fixture.createEnvironment(), fixture.replica.getDirectory(), null);
    var nodes = new StorageNodes(context);
    nodes.refreshMembership();
    var keys = new ShardKeys(0, () -> fixture.keyring);
    var reader = new PageReader(context, nodes, keys, new Inventory(context, nodes, keys, null));
    var slots = LongList.of(context.records.findRecord(fixture.toTag(0)).address());

    for (boolean reachable : List.of(false, false, true)) {
      nodes.getNodes(1).forEach(node -> node.reachable = reachable);
      for (int provider = 0; provider < Slots.SHARE_COUNT; provider++) {
        reader.rereadShares(provider, slots, this);
      }
      fixture.runFor(Duration.ofMillis(100));
      assertThat(reader.getPagesInFlight()).isZero();
    }

    assertThat(events).containsExactly("unanswered", "unanswered", "opened");
  }

  @Override
  public void onPageOpened(long slot, List<PageEntry> entries) {
    events.add("opened");
  }

  @Override
  public void onPageFailed(long slot, boolean damaged) {
    events.add(damaged ? "damaged" : "unanswered");
  }
}
