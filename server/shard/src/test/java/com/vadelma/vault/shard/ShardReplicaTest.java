package com.vadelma.vault.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.SegmentedLruCache;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.api.ShardObserver;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardReplicaTest {
  private static final int SHARD = 1;

  @Test
  void cachedRecordsOfAShardAreRemovedOnStepDownButNotOnEpochRestart() throws Exception {
    var fixture = new ShardFixture(1);
    var cache = new SegmentedLruCache(64 << 20);
    var replica =
        new ShardReplica(
            new ShardEnvironment(
                SHARD,
                ShardFixture.SETTINGS,
                fixture,
                fixture.random,
                () -> fixture.keyring,
                () -> new Membership(1, List.of(), fixture.members),
                (_, _, _, _) -> {},
                cache,
                ShardMetrics.NONE,
                ShardObserver.NONE));
    List<RecordTag> tags = IntStream.range(0, 32).mapToObj(fixture::toTag).toList();
    tags.forEach(
        tag -> cache.put(tag, new Outcome.Found(1, new byte[1], new byte[1], MediaType.NONE)));
    var epochCount = new AtomicInteger();

    // Each failed proposal restarts the epoch.
    replica.startLeading(
        (_, _, onFailure) -> {
          epochCount.incrementAndGet();
          fixture.execute(onFailure);
        },
        1);
    fixture.runFor(Duration.ofSeconds(1));
    assertThat(epochCount).hasValueGreaterThan(1);
    assertThat(tags).allMatch(tag -> cache.get(tag) != null);

    replica.stopLeading();
    assertThat(tags).allMatch(tag -> cache.get(tag) == null);
  }
}
