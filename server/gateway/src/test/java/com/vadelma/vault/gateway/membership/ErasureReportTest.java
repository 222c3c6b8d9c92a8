package com.vadelma.vault.gateway.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.crypto.ArrayLabels;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.migration.reader.PagedKeys;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.api.ShardStatus.ExtentRange;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ErasureReportTest {
  private static final StorageMember NODE =
      new StorageMember(1, "node", 2, "", StorageKind.NATIVE, "", "a", 1, false);

  @TempDir private Path directory;
  private final Keyring keyring = Keyring.generate(new SecureRandom());
  private final ArrayLabels labels = new ArrayLabels(keyring, 0, NODE.provider());
  private List<Response.ExtentSummary> pagedExtents = List.of();

  /** The last use was at counter 100, and all plans below 120 are released. */
  @ParameterizedTest
  @CsvSource({"99, false", "119, false", "120, true"})
  void erasureIsConfirmedOnlyWithoutAnOrphanOfAReleasedPlan(long counter, boolean isConfirmed) {
    assertThat(isConfirmedWith(7, ArrayLabels.packIndex(counter, ArrayLabels.EXTENT_INDEX)))
        .isEqualTo(isConfirmed);
  }

  /** The sample has the backup position 50. */
  @ParameterizedTest
  @CsvSource({"50, false", "51, true"})
  void erasureIsConfirmedOnlyWithoutAnOlderSegmentOfTheBackup(long position, boolean isConfirmed) {
    assertThat(isConfirmedWith(position, ArrayLabels.packIndex(1, ArrayLabels.BACKUP_INDEX)))
        .isEqualTo(isConfirmed);
  }

  @Test
  void erasureIsNotConfirmedWhileAnExtentFromBeforeAConversionRemains() {
    pagedExtents = List.of(new Response.ExtentSummary(new Label(1, 2), 1, 0));
    assertThat(isConfirmedWith(7, ArrayLabels.packIndex(120, ArrayLabels.EXTENT_INDEX))).isFalse();
  }

  @Test
  void tombstoneOfAConversionDelaysNoErasure() {
    Label tombstone = new PagedKeys(0, keyring).getTombstone(NODE.provider());
    pagedExtents = List.of(new Response.ExtentSummary(tombstone, 1, 0));

    assertThat(isConfirmedWith(7, ArrayLabels.packIndex(120, ArrayLabels.EXTENT_INDEX))).isTrue();
  }

  private boolean isConfirmedWith(long... words) {
    labels.encodeIds(words);
    var extent = new Response.ExtentSummary(new Label(words[0], words[1]), 1, 0);
    var probe =
        new ErasureProbe(
            (_, request, _, callback) -> callback.accept(answerRequest(request, extent)),
            () -> keyring);
    var tracker = new ErasureTracker(directory.resolve("erasure.json"), 3600, probe, 1000);
    for (long millis = 1000; millis < 5000; millis += 1000) {
      tracker.addObservation(
          new ErasureTracker.Observation(
              millis, List.of(new ExtentRange(120, 100)), List.of(50L), List.of(NODE)));
    }
    return tracker.getErasedBefore() != null;
  }

  private Response answerRequest(Request request, Response.ExtentSummary extent) {
    var state = new Response.NodeState(1, false);
    return request instanceof Request.ListExtents list
        ? new Response.Extents(
            state, list.owner() == labels.getOwner() ? List.of(extent) : pagedExtents)
        : new Response.Labels(state, List.of());
  }
}
