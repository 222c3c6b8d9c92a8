package com.vadelma.vault.shard.store.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.consensus.LogStateMachine.Checkpoint;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.shard.ShardFixture;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.store.extents.ShardKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old directories and second histories that the names of extents do not show. */
class UndetectedRollbackTest {
  private ShardFixture shard;
  private Checkpoint checkpoint;

  @BeforeEach
  void storeRecordAndCaptureCheckpoint() throws Exception {
    shard = new ShardFixture(1);
    shard.storeRecord(0, "first");
    shard.runFor(Duration.ofSeconds(11));
    checkpoint = shard.replica.captureCheckpoint();
  }

  @Test
  void oldDirectoryWaitsWhileAllHoldersOfANewerSegmentAreDown() throws Exception {
    List<StorageMember> oldQuorums =
        shard.members.stream().filter(node -> node.id() % 3 != 0).toList();
    for (int id = 13; id <= 20; id++) {
      StorageMember peer = shard.members.get(id % 4 * 3);
      var node =
          new StorageMember(
              id,
              "n" + id,
              peer.provider(),
              "o" + peer.provider(),
              peer.kind(),
              "m" + id,
              "",
              0,
              false);
      shard.members.add(node);
      shard.disks.put(node, new HashMap<>());
    }
    shard.stoppedNodes.addAll(oldQuorums);
    shard.startReplica(checkpoint);
    shard.runFor(Duration.ofSeconds(2));
    assertThat(shard.deleteRecord(0)).isInstanceOf(Outcome.Deleted.class);

    assertFetchIsRefused(
        shard.members.stream().filter(node -> !oldQuorums.contains(node)).toList());
  }

  @Test
  void oldDirectoryWaitsForTheOnlyTwoProvidersThatHoldADelete() throws Exception {
    List<StorageMember> holders =
        shard.members.stream().filter(node -> node.provider() < 2 && node.id() % 3 != 0).toList();
    var oldDisks = new HashMap<>(shard.disks);
    oldDisks.keySet().removeAll(holders);
    oldDisks.replaceAll((_, extents) -> new HashMap<>(extents));
    oldDisks.values().forEach(extents -> extents.replaceAll((_, shares) -> new HashMap<>(shares)));
    assertThat(shard.deleteRecord(0)).isInstanceOf(Outcome.Deleted.class);
    shard.disks.putAll(oldDisks);

    assertFetchIsRefused(holders);
  }

  @Test
  void secondHistoryThatOvertookTheFirstIsReported() throws Exception {
    var firstDisks = Map.copyOf(shard.disks);
    shard.disks.replaceAll((_, _) -> new HashMap<>());
    shard.startReplica(null);
    // Stands for a history that has used this many extents.
    shard.replica.getDirectory().getPages().skipExtentNumbersBelow(5000);
    for (int id = 1; id <= 200; id++) {
      shard.storeRecord(id, "second");
    }
    shard.startReplica(shard.replica.captureCheckpoint());
    shard.runFor(Duration.ofSeconds(20));
    firstDisks.forEach((node, extents) -> shard.disks.get(node).putAll(extents));

    assertThat(shard.restoreShard().damage())
        .as("damage of a backup with two histories")
        .isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void garbageOfTheSameHistoryIsNoDamage(int nodesPerProvider) throws Exception {
    var oldDisks = new HashMap<>(shard.disks);
    oldDisks.replaceAll((_, extents) -> new HashMap<>(extents));
    if (nodesPerProvider == 3) {
      // Every node has missed only the deletion of the backup.
      var keys = new ShardKeys(0, () -> shard.keyring);
      oldDisks.forEach(
          (node, extents) ->
              extents
                  .keySet()
                  .removeIf(
                      label ->
                          keys.decodeExtentLabel(node.provider(), label).kind()
                              != ItemId.KIND_BACKUP));
    }
    for (int rotation = 0; rotation < 2; rotation++) {
      shard.keyring = shard.keyring.addGeneration(shard.random);
      shard.runFor(Duration.ofSeconds(60));
    }
    shard.members.stream()
        .filter(node -> node.id() % 3 < nodesPerProvider)
        .forEach(node -> shard.disks.get(node).putAll(oldDisks.get(node)));

    assertThat(shard.restoreShard().damage()).isEmpty();
  }

  private void assertFetchIsRefused(List<StorageMember> stoppedNodes) throws Exception {
    shard.stoppedNodes.clear();
    shard.stoppedNodes.addAll(stoppedNodes);
    shard.startTerm = Long.MAX_VALUE;
    shard.startReplica(checkpoint);
    var outcomes = new ArrayList<Outcome>();
    shard.replica.submit(
        new Operation.Fetch(shard.toTag(0), Precondition.NONE, false), outcomes::add);
    shard.runFor(Duration.ofSeconds(5));

    assertThat(outcomes.getFirst())
        .as("fetch of the deleted record")
        .isInstanceOf(Outcome.Refused.class);
  }
}
