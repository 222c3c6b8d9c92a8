package com.vadelma.vault.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.crypto.SlotCipher;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.storage.memory.MemoryNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GrowthLimitTest {
  private static final int NODES_PER_PROVIDER = 6;
  private static final double STRIPE_EXPANSION = 1.5;

  /** With seeded pads the closing role, which provider 0 has, takes most of the space. */
  private final ShardFixture fixture = new ShardFixture(PadFormat.SEED);

  @ParameterizedTest(name = "provider {0}")
  @ValueSource(ints = {0, 1})
  void growthOfOtherShardsFollowsTheirRolesAtTheProvider(int provider) {
    fixture.storeRecords(0, 100, 1);
    fixture.scheduler.advanceTime(Duration.ofSeconds(12));
    fixture.shardCount = 16;
    double projectedBytes =
        listNodes(provider).stream().mapToDouble(MemoryNode::getUsedBytes).sum()
            + STRIPE_EXPANSION * (4 * computeGrowthBytes(0) + 12 * computeGrowthBytes(1));

    assertThat(storeWithCapacity(provider, projectedBytes / 0.85))
        .isEqualTo(new Outcome.Refused(RefusalCause.DISK_FULL));
    assertThat(storeWithCapacity(provider, projectedBytes / 0.75))
        .isInstanceOf(Outcome.Stored.class);
  }

  private Outcome storeWithCapacity(int provider, double capacityBytes) {
    listNodes(provider)
        .forEach(node -> node.setCapacityBytes((long) (capacityBytes / NODES_PER_PROVIDER)));
    fixture.scheduler.advanceTime(Duration.ofSeconds(3));
    return fixture.execute(ShardFixture.createStore(1000, new byte[1]));
  }

  private List<MemoryNode> listNodes(int provider) {
    return IntStream.rangeClosed(1, NODES_PER_PROVIDER)
        .mapToObj(index -> fixture.providers.getNode(provider * NODES_PER_PROVIDER + index))
        .toList();
  }

  /** Returns what the shard will add at {@code provider} under load, before parity. */
  private double computeGrowthBytes(int provider) {
    var arrays = new ArrayList<StoredArray>();
    fixture.shard.getDirectory().forEachArray(arrays::add);
    fixture.shard.getDirectory().listLogExtents().stream()
        .filter(extent -> extent.closingProvider() != provider)
        .forEach(extent -> arrays.add(extent.getPadArray(provider)));
    long storedBytes =
        arrays.stream()
            .filter(array -> array.provider() == provider)
            .mapToLong(
                array ->
                    (long) array.slotCount() * (array.valueBytes() + SlotCipher.OVERHEAD_BYTES))
            .sum();
    long requiredBytes = fixture.getStatus().leader().engine().requiredBytes().get(provider);
    return (double) (requiredBytes - storedBytes);
  }
}
