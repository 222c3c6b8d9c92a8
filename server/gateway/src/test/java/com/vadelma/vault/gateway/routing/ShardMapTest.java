package com.vadelma.vault.gateway.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.gateway.documents.ShardMapFile;
import com.vadelma.vault.network.ChildShard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardMapTest {
  private static ShardMap completeSplit(ShardMap map, int shardCount) {
    return map.planSplit(shardCount).startSplit().finishSplit();
  }

  @Test
  void splitFromThreeToSixteenDividesEachParentEqually() {
    ShardMap map = completeSplit(ShardMap.createInitial(3), 16);
    int[] hashCounts = new int[16];
    for (int hash = 0; hash < 90; hash++) {
      hashCounts[map.selectShard(hash)]++;
    }

    assertThat(Arrays.stream(hashCounts).filter(count -> count == 5)).hasSize(6);
    assertThat(Arrays.stream(hashCounts).filter(count -> count == 6)).hasSize(10);
  }

  @Test
  void hashMovesOnlyFromAParentToTheChildWhoseClassHasIt() {
    var random = new Random(1);
    for (int trial = 0; trial < 200; trial++) {
      ShardMap map = ShardMap.createInitial(random.nextInt(1, 8));
      for (int split = 0; split < 4; split++) {
        ShardMap next = completeSplit(map, map.countShards() + random.nextInt(1, 12));
        checkMoves(map, next, random.ints(500).toArray());
        map = next;
      }
    }
  }

  /** A parent hands over by class, so routing and the handovers must agree on each hash. */
  private static void checkMoves(ShardMap previous, ShardMap next, int[] hashes) {
    List<ChildShard> added =
        next.children().subList(previous.children().size(), next.children().size());
    for (int hash : hashes) {
      List<ChildShard> matches =
          added.stream()
              .filter(child -> Integer.remainderUnsigned(hash, child.modulus()) == child.residue())
              .toList();
      assertThat(matches)
          .hasSizeLessThan(2)
          .allMatch(child -> child.parent() == previous.selectShard(hash));
      assertThat(next.selectShard(hash))
          .isEqualTo(matches.isEmpty() ? previous.selectShard(hash) : matches.getFirst().shard());
    }
  }

  @Test
  void parentGetsItsChildrenOnlyOnceTheSplitHasStarted() {
    ShardMap planned = ShardMap.createInitial(1).planSplit(2);
    assertThat(planned.listStartedChildren(0)).isEmpty();

    ShardMap started = planned.startSplit();
    assertThat(started.listStartedChildren(0)).containsExactly(new ChildShard(1, 0, 1, 2));
    assertThat(started.hasUnfinishedSplit()).isTrue();
    assertThat(started.finishSplit().hasUnfinishedSplit()).isFalse();
    assertThat(List.of(planned.version(), started.version(), started.finishSplit().version()))
        .containsExactly(2L, 3L, 4L);
  }

  @Test
  void illegalSplitsAreRefused() {
    ShardMap map = ShardMap.createInitial(3);

    assertThatThrownBy(() -> map.planSplit(3)).hasMessageContaining("above the present 3");
    assertThatThrownBy(() -> map.planSplit(1025)).hasMessageContaining("at most 1024");
    assertThatThrownBy(() -> map.planSplit(4).planSplit(5)).hasMessageContaining("unfinished");
    assertThatThrownBy(() -> map.planSplit(4).finishSplit()).hasMessageContaining("must ascend");
  }

  @Test
  void fileKeepsTheMapAndRejectsANewerFormat(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("shards.json");
    ShardMap map = completeSplit(ShardMap.createInitial(3), 7).planSplit(16);
    ShardMapFile.writeDurably(map, file);
    assertThat(ShardMapFile.read(file)).isEqualTo(map);

    Files.writeString(file, Files.readString(file).replaceFirst("(format_version\" ?: ?)2", "$13"));
    assertThatThrownBy(() -> ShardMapFile.read(file))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("reads at most 2");
  }
}
