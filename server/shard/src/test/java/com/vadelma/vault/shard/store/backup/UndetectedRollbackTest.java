package com.vadelma.vault.shard.store.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.consensus.LogStateMachine.Checkpoint;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.shard.ShardFixture;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Old directories and second histories that the checks miss. */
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
  @ExpectedFailure(issue = "L11", message = "damage of a backup with two histories")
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
