package com.vadelma.vault.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Release 0.3.0 could give a native node the only copy of an extent. */
class SingleCopyExtentTest {
  private static final int RECORD_COUNT = 300;
  private static final String BODY = "x".repeat(300);

  private final ShardFixture fixture = new ShardFixture(1);

  /** Nodes of the kind POSTGRESQL get one copy, so a change of kind leaves such a directory. */
  SingleCopyExtentTest() throws Exception {
    setKind(StorageKind.POSTGRESQL);
    fixture.startReplica(null);
    for (int id = 0; id < RECORD_COUNT; id++) {
      fixture.storeRecord(id, BODY + id);
    }
    fixture.runFor(Duration.ofSeconds(2));
    setKind(StorageKind.NATIVE);
    assertThat(listCopyCounts()).containsOnly(1);
  }

  @Test
  void extentsAreRewrittenWithThreeCopies() throws IOException {
    restartLeader(Duration.ofSeconds(20));
    assertThat(listCopyCounts()).containsOnly(3);
    assertThat(getBacklog()).isZero();

    fixture.members.subList(0, 2).forEach(node -> fixture.disks.get(node).clear());
    restartLeader(Duration.ofSeconds(1));
    for (int id = 0; id < RECORD_COUNT; id++) {
      assertThat(fixture.fetchRecord(id)).isEqualTo(BODY + id);
    }
  }

  @Test
  void extentsCountAsLackingACopyWhileTheyCannotBeRewritten() throws IOException {
    fixture.hangingProvider = 1;
    restartLeader(Duration.ofMillis(300));
    long writtenCount =
        fixture.replica.getDirectory().getPages().getExtents().stream()
            .filter(extent -> extent.getWrittenSlotCount() > 0 && extent.getReplicas(0).length == 1)
            .count();
    assertThat(writtenCount).isPositive().isLessThanOrEqualTo(getBacklog());
  }

  private void restartLeader(Duration duration) throws IOException {
    fixture.startReplica(fixture.replica.captureCheckpoint());
    fixture.runFor(duration);
  }

  private int getBacklog() {
    var status = fixture.replica.getStatus();
    fixture.runFor(Duration.ofMillis(1));
    return status.resultNow().leader().repairBacklogExtents();
  }

  private List<Integer> listCopyCounts() {
    return fixture.replica.getDirectory().getPages().getExtents().stream()
        .map(extent -> extent.getReplicas(0).length)
        .toList();
  }

  private void setKind(StorageKind kind) {
    fixture
        .members
        .subList(0, 3)
        .replaceAll(
            node -> {
              var changed =
                  new StorageMember(
                      node.id(),
                      node.name(),
                      0,
                      node.operator(),
                      kind,
                      node.machine(),
                      "",
                      0,
                      false);
              fixture.disks.put(changed, fixture.disks.get(node));
              return changed;
            });
  }
}
