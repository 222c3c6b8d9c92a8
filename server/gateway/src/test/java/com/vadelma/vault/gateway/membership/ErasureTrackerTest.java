package com.vadelma.vault.gateway.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.crypto.ArrayLabels;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.api.ShardStatus.ExtentRange;
import com.vadelma.vault.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ErasureTrackerTest {
  private static final long DEADLINE_SECONDS = 86_400;
  private static final Instant START = Instant.ofEpochSecond(60);
  private static final List<Label> OLD_TOKENS = List.of(new Label(1, 1));
  private static final List<Label> NEW_TOKENS = List.of(new Label(1, 2));
  private static final List<StorageMember> MEMBERS =
      List.of(
          new StorageMember(1, "node", 0, "", StorageKind.NATIVE, "", "a", 1, false),
          new StorageMember(2, "database", 1, "", StorageKind.POSTGRESQL, "", "b", 1, false));

  @TempDir Path directory;
  private final Keyring keyring = Keyring.generate(new SecureRandom());
  private ErasureTracker tracker;
  private List<StorageMember> members = MEMBERS;
  private Instant now = START;
  private long nextNumber = 100;
  private long secondOldestNumber;
  private int listedProvider;
  private long listedNumber = 100;
  private long listedBackupPosition = 101;
  private long incarnation;
  private boolean rejectsRequests;
  private boolean isUnreachable;
  private List<Label> nodeTokens = List.of();
  private List<Label> databaseTokens = OLD_TOKENS;

  /** Takes a sample at START, whose extents are then released, deleted and erased. */
  @BeforeEach
  void takeFirstSample() {
    openTracker();
    observeHourly(1);
    secondOldestNumber = 100;
    databaseTokens = NEW_TOKENS;
  }

  @Test
  void timeWaitsForEveryShardsRelease() {
    secondOldestNumber = 99;
    assertErasureIsLate("shards [1]");
    secondOldestNumber = 100;
    assertTimeAdvances();
  }

  @Test
  void timeWaitsForTruncationAcrossARestartOfTheGateway() {
    databaseTokens = OLD_TOKENS;
    openTracker();
    assertErasureIsLate("servers [database]");
    databaseTokens = NEW_TOKENS;
    assertTimeAdvances();
  }

  @Test
  void timeWaitsForANodesDeletionAndThenForItsErasure() {
    listedNumber = 99;
    assertErasureIsLate("nodes [node]");
    listedNumber = 100;
    nodeTokens = OLD_TOKENS;
    assertErasureIsLate("nodes [node]");
    nodeTokens = NEW_TOKENS;
    assertTimeAdvances();
  }

  @Test
  @ExpectedFailure(issue = "N-removed-member-erasure", message = "erasure time after the removal")
  void timeDoesNotPassSharesThatARemovedNodeHasNotErased() {
    nodeTokens = OLD_TOKENS;
    assertErasureIsLate("nodes [node]");

    members = MEMBERS.subList(1, 2);
    observeHourly(2);

    assertThat(tracker.getErasedBefore()).as("erasure time after the removal").isNull();
  }

  /** A data-only load of an old dump brings back an extent after its partition's truncation. */
  @Test
  void timeDoesNotPassAnExtentThatADatabaseListsAgain() {
    members = MEMBERS.subList(1, 2);
    listedProvider = 1;
    listedNumber = 99;

    observeHourly(2);

    assertThat(tracker.getErasedBefore()).as("erasure time after the load").isNull();
  }

  /** The leader deletes the loaded rows, which stay in the file of their partition. */
  @Test
  @ExpectedFailure(issue = "N-reloaded-shares", message = "erasure time before the truncation")
  void timeWaitsForTheTruncationOfAnExtentThatADatabaseListedAgain() {
    members = MEMBERS.subList(1, 2);
    listedProvider = 1;
    listedNumber = 99;
    observeHourly(1);

    listedNumber = 100;
    observeHourly(2);

    assertThat(tracker.getErasedBefore()).as("erasure time before the truncation").isNull();
  }

  @Test
  void warningNamesTheParentThatRetainsAMovedRecord() {
    var cluster = new TestCluster();
    now = now.plus(Duration.ofDays(2));
    tracker.onOutage(cluster.createSnapshot().listShardsWithMovedRecords());
    assertThat(tracker.describeLateErasure(now).orElseThrow()).contains("out of service");

    cluster.backupPosition = 1L;
    tracker.onOutage(cluster.createSnapshot().listShardsWithMovedRecords());

    assertThat(tracker.describeLateErasure(now).orElseThrow())
        .contains("shards [0] may retain", "unreadable blocks")
        .doesNotContain("out of service");
  }

  @Test
  void timeWaitsForTheDeletionOfOlderBackups() {
    listedBackupPosition = 100;
    assertErasureIsLate("nodes [node]");
    listedBackupPosition = 101;
    assertTimeAdvances();
  }

  @Test
  void tokensOfAnotherIncarnationConfirmNothing() {
    nodeTokens = OLD_TOKENS;
    observeHourly(1);
    incarnation++;
    nodeTokens = NEW_TOKENS;
    assertErasureIsLate("nodes [node]");
    nodeTokens = List.of();
    assertTimeAdvances();
  }

  @Test
  void memberThatRejectsTheRequestConfirmsNothing() {
    rejectsRequests = true;
    assertErasureIsLate("does not report erasures");
    rejectsRequests = false;
    assertTimeAdvances();
  }

  @Test
  void timeWaitsForTheEndOfAnOutage() {
    isUnreachable = true;
    observeHourly(25);
    assertThat(tracker.getErasedBefore()).isNull();
    isUnreachable = false;
    assertTimeAdvances();
  }

  @Test
  void erasureIsNotLateWithinTheDeadline() {
    assertThat(tracker.describeLateErasure(START.plusSeconds(DEADLINE_SECONDS))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"{", "{\"format_version\":1,\"erased_before_millis\":5,\"samples\":[]}"})
  void damagedOrUnconfirmedFileMeansAnUnknownTime(String content) throws IOException {
    Files.writeString(directory.resolve("erasure.json"), content);
    openTracker();
    assertThat(tracker.getErasedBefore()).isNull();
  }

  private void assertErasureIsLate(String expectedCause) {
    observeHourly(25);
    assertThat(tracker.getErasedBefore()).isNull();
    assertThat(tracker.describeLateErasure(now).orElseThrow()).contains(expectedCause);
  }

  private void assertTimeAdvances() {
    observeHourly(2);
    assertThat(tracker.getErasedBefore()).isEqualTo(START);
    openTracker();
    assertThat(tracker.getErasedBefore()).isEqualTo(START);
  }

  private void openTracker() {
    var probe =
        new ErasureProbe(
            (node, request, _, callback) -> callback.accept(answerRequest(node, request)),
            () -> keyring);
    tracker =
        new ErasureTracker(
            directory.resolve("erasure.json"), DEADLINE_SECONDS, probe, now.toEpochMilli());
  }

  private Response answerRequest(StorageMember node, Request request) {
    var state = new Response.NodeState(incarnation, false);
    if (isUnreachable) {
      return new Response.Unreachable("timeout");
    }
    if (rejectsRequests) {
      return new Response.Rejected(state, "unsupported");
    }
    if (request instanceof Request.ListExtents list) {
      var labels = new ArrayLabels(keyring, 1, listedProvider);
      Label extent =
          encodeLabel(labels, 7, ArrayLabels.packIndex(listedNumber, ArrayLabels.EXTENT_INDEX));
      Label segment =
          encodeLabel(
              labels, listedBackupPosition, ArrayLabels.packIndex(1, ArrayLabels.BACKUP_INDEX));
      return new Response.Extents(
          state,
          list.owner() == labels.getOwner()
              ? List.of(
                  new Response.ExtentSummary(extent, 1, 0),
                  new Response.ExtentSummary(segment, 1, 0))
              : List.of());
    }
    return new Response.Labels(
        state, node.kind() == StorageKind.NATIVE ? nodeTokens : databaseTokens);
  }

  private static Label encodeLabel(ArrayLabels labels, long... words) {
    labels.encodeIds(words);
    return new Label(words[0], words[1]);
  }

  /** Both shards open one extent an hour. */
  private void observeHourly(int hourCount) {
    for (int hour = 0; hour < hourCount; hour++) {
      var ranges =
          List.of(
              new ExtentRange(100, nextNumber), new ExtentRange(secondOldestNumber, nextNumber));
      tracker.addObservation(
          new ErasureTracker.Observation(
              now.toEpochMilli(), ranges, List.of(nextNumber, nextNumber), members));
      now = now.plus(Duration.ofHours(1));
      nextNumber++;
    }
  }
}
