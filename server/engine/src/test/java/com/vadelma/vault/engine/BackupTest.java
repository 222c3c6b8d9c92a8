package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static com.vadelma.vault.engine.ShardFixture.createStore;
import static com.vadelma.vault.engine.ShardFixture.generateBody;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.storage.backup.BackupName.Kind;
import com.vadelma.vault.storage.memory.MemoryNode;
import com.vadelma.vault.storage.memory.MemoryNode.Link;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the backup promises while a leader writes it. */
class BackupTest {
  private static final byte[] BODY = generateBody(1, 100);

  private final BackupFixture backup = new BackupFixture();
  private final ShardFixture fixture = backup.fixture;

  @Test
  void deleteIsAnsweredOnlyOnceTwoProvidersHoldAMarker() {
    fixture.storeRecords(0, 2, 1);
    backup.advanceMillis(1000);
    var markerProviders = new HashSet<Integer>();
    fixture.providers.setLatency(
        (node, request) ->
            BackupFixture.isMarker(request) && !markerProviders.contains(node.provider())
                ? 2_500_000_000L
                : 1_000_000);
    markerProviders.add(0);
    assertThat(fixture.execute(BackupFixture.createDelete(0))).isEqualTo(new Outcome.Unknown());

    markerProviders.add(1);
    assertThat(fixture.execute(BackupFixture.createDelete(1))).isInstanceOf(Outcome.Deleted.class);
  }

  @Test
  void repeatedDeleteWithAnExpiringKeyWaitsForTheProof() {
    fixture.storeRecords(0, 1, 1);
    backup.advanceMillis(1000);
    var key = new IdempotencyKey(1, 2, 3);
    var delete = new Operation.Delete(ShardFixture.computeTag(0), Precondition.NONE, key);
    long[] markerNanos = {2_500_000_000L};
    fixture.providers.setLatency(
        (_, request) -> BackupFixture.isMarker(request) ? markerNanos[0] : 1_000_000);
    assertThat(fixture.execute(delete)).isEqualTo(new Outcome.Unknown());
    while (fixture.shard.getDirectory().findExpiringResult(key) == null) {
      backup.advanceMillis(1000);
    }

    assertThat(fixture.execute(delete)).isInstanceOf(Outcome.Refused.class);

    markerNanos[0] = 1_000_000;
    backup.fetchFor(10_000);
    assertThat(fixture.execute(delete)).isInstanceOf(Outcome.Deleted.class);
  }

  @Test
  void deleteTakesOneTickAndTwoWrites() {
    fixture.storeRecords(0, 20, 1);
    long startNanos = fixture.scheduler.nanoTime();
    for (int id = 0; id < 20; id++) {
      assertThat(fixture.execute(BackupFixture.createDelete(id)))
          .isInstanceOf(Outcome.Deleted.class);
    }
    assertThat(fixture.scheduler.nanoTime() - startNanos).isLessThan(21 * 50_000_000L);
  }

  @ParameterizedTest(name = "provider {0}")
  @ValueSource(ints = {0, 1, 2, 3})
  void committedDeleteIsAnsweredAlthoughAProviderFallsSilent(int provider) {
    // The closing provider rotates with the batches, of which each tick of 50 ms has one. So in one
    // of four otherwise equal runs, the delete falls on the silent provider.
    long fallbackCount = 0;
    for (int tickCount = 0; tickCount < 4; tickCount++) {
      fallbackCount += new BackupTest().deleteWhileProviderFallsSilent(provider, tickCount);
    }
    assertThat(fallbackCount).isPositive();
  }

  /** Returns the count of fallback batches. */
  private long deleteWhileProviderFallsSilent(int provider, int tickCount) {
    fixture.storeRecords(0, 1, 1);
    backup.advanceMillis(12_000);
    fixture.execute(createFetch(0));
    backup.advanceMillis(50 * (1 + tickCount));
    fixture.proposalListener =
        command -> {
          if (command instanceof Command.Delete) {
            backup.listNodes(provider).forEach(node -> node.setLink(Link.SILENT));
          }
        };
    assertThat(fixture.execute(BackupFixture.createDelete(0))).isInstanceOf(Outcome.Deleted.class);
    backup.listNodes(provider).forEach(node -> node.setLink(Link.UP));
    assertThat(backup.recover().state().directory().getRecordCount()).isZero();
    return fixture.getCount(Counter.BACKUP_FALLBACK_BATCHES);
  }

  @Test
  void writesAreRefusedAndNotLeftUnknownWhileTheBackupCannotBeWritten() {
    fixture.storeRecords(0, 2, 1);
    backup.delayBackupPuts(60_000);
    for (int count = 0; count < 20; count++) {
      fixture.execute(createFetch(0));
      backup.advanceMillis(200);
    }
    assertThat(fixture.execute(createStore(0, BODY))).isInstanceOf(Outcome.Refused.class);
    assertThat(fixture.execute(BackupFixture.createDelete(1))).isInstanceOf(Outcome.Refused.class);

    backup.delayBackupPuts(0);
    backup.advanceMillis(60_000);
    fixture.checkAllRecords();
    fixture.storeRecords(0, 2, 2);
  }

  @Test
  void noStoreIsAcknowledgedASecondAfterTheBackupHasStopped() {
    fixture.storeRecords(0, 1, 1);
    backup.delayBackupPuts(60_000);
    // A slow commit uses up the margin with which stores are admitted.
    fixture.commitNanos = 500_000_000;
    long startNanos = fixture.scheduler.nanoTime();
    var acknowledgementMillis = new ArrayList<Long>();
    for (int id = 0; id < 300; id++) {
      fixture.submit(
          createStore(id, BODY),
          outcome -> {
            if (outcome instanceof Outcome.Stored) {
              acknowledgementMillis.add((fixture.scheduler.nanoTime() - startNanos) / 1_000_000);
            }
          });
      backup.advanceMillis(10);
    }
    assertThat(acknowledgementMillis).isNotEmpty().allMatch(millis -> millis < 910);
  }

  @Test
  void noArrayIsDeletedWhileTheBackupStillNeedsItAndJobsThenStop() {
    fixture.storeRecords(0, 300, 1);
    backup.advanceMillis(1000);
    backup.delayBackupPuts(600_000);
    backup.fetchFor(30_000);
    long finishedJobCount = fixture.getCount(Counter.FINISHED_JOBS);

    backup.fetchFor(10_000);
    assertThat(fixture.getCount(Counter.FINISHED_JOBS)).isEqualTo(finishedJobCount);
    assertThat(backup.getLeaderStatus().writeFaults().backupBlocked()).isTrue();

    backup.delayBackupPuts(0);
    backup.startRecoveredShard();
    fixture.checkAllRecords();
  }

  @Test
  void newLeaderKeepsAnOrphanWhoseReleaseIsNotBackedUp() {
    fixture.storeRecords(0, 300, 1);
    backup.advanceMillis(1000);
    backup.delayBackupPuts(600_000);
    backup.fetchFor(8000);
    fixture.restartFromCheckpoint();
    backup.advanceMillis(20_000);

    backup.delayBackupPuts(0);
    backup.startRecoveredShard();
    fixture.checkAllRecords();
  }

  @ParameterizedTest(name = "rounds stall: {0}")
  @ValueSource(booleans = {false, true})
  void deletesAndHitsCauseTheSameBackupTraffic(boolean stallsRounds) {
    List<String> ofDeletes = recordBackupPuts(stallsRounds, BackupFixture::createDelete);
    assertThat(recordBackupPuts(stallsRounds, _ -> createFetch(0)))
        .isEqualTo(ofDeletes)
        .hasSizeGreaterThan(400);
  }

  private static List<String> recordBackupPuts(
      boolean stallsRounds, IntFunction<Operation> operations) {
    var other = new BackupFixture();
    other.fixture.storeRecords(0, 10, 1);
    for (MemoryNode node : other.listNodes(0)) {
      node.setRejectedRequests(request -> stallsRounds && request instanceof Request.GetSlots);
    }
    other.advanceMillis(1000);
    var puts = new ArrayList<String>();
    other.fixture.providers.setRequestListener(
        (node, request) -> {
          if (BackupFixture.isBackupPut(request)) {
            long nanos = other.fixture.scheduler.nanoTime();
            puts.add(nanos + " " + node.id() + " " + ((Request.Put) request).shares().length);
          }
        });
    for (int id = 0; id < 10; id++) {
      other.fixture.submit(operations.apply(id));
      other.advanceMillis(333);
    }
    return puts;
  }

  @Test
  void noLabelAndNoBytesAreCommonToTwoProviders() {
    Map<Label, Integer> providersByValue = new HashMap<>();
    fixture.providers.setRequestListener(
        (node, request) -> {
          if (BackupFixture.isBackupPut(request) && request instanceof Request.Put put) {
            var values = new ArrayList<>(put.labels());
            values.add(put.extent());
            for (int offset = 0; offset + Label.BYTES <= put.shares().length; offset += 1000) {
              values.add(
                  Label.fromBytes(Arrays.copyOfRange(put.shares(), offset, offset + Label.BYTES)));
            }
            for (Label value : values) {
              assertThat(providersByValue.computeIfAbsent(value, _ -> node.provider()))
                  .isEqualTo(node.provider());
            }
          }
        });
    fixture.restartFromCheckpoint();
    fixture.storeRecords(0, 100, 1);
    assertThat(providersByValue).hasSizeGreaterThan(500);
  }

  @Test
  void fullBackupWithinAQuarterOfTheDeadlineDeletesAllEarlierStateAndThenNothingIsWritten() {
    var brief = new BackupFixture(BackupFixture.createSettings(400, 60));
    brief.fixture.storeRecords(0, 50, 1);
    brief.fixture.execute(BackupFixture.createDelete(0));
    brief.advanceMillis(12_000);
    long position = brief.getLeaderStatus().backupPosition();
    assertThat(brief.listNames()).anyMatch(name -> name.holdsStateBefore(position));

    brief.advanceMillis(110_000);
    assertThat(brief.listNames()).noneMatch(name -> name.holdsStateBefore(position));
    brief.advanceMillis(600_000);
    assertThat(brief.countPutsWithin(1_000_000)).isZero();
    assertThat(brief.recover().state().directory().getRecordCount()).isEqualTo(49);
  }

  @Test
  void longLogIsReplacedByAFullBackup() {
    fixture.storeRecords(0, 10, 1);
    backup.fetchFor(150_000);
    assertThat(fixture.getCount(Counter.FULL_BACKUPS)).isEqualTo(2);
    assertThat(backup.listNames()).filteredOn(name -> name.kind() == Kind.FULL_BACKUP).hasSize(1);
    assertThat(backup.listNames()).filteredOn(name -> name.kind() == Kind.PADS).hasSizeLessThan(16);
    assertThat(backup.recover().backup().damage()).isEmpty();
  }

  @Test
  void keyIsNeededUntilTheBackupAndTheArraysThatItRestoresHaveANewerOne() {
    fixture.storeRecords(0, 50, 1);
    backup.advanceMillis(12_000);
    fixture.shard.stopLeading();
    fixture.keyring = fixture.keyring.addGeneration(new SecureRandom());
    // A recovery starts a refresh, which gives every array the new generation.
    backup.startRecoveredShard();
    assertThat(backup.getStatus().oldestKeyGeneration()).isEqualTo(1);
    fixture.runUntil(() -> fixture.shard.getDirectory().getOldestKeyGeneration() == 2);
    assertThat(backup.getStatus().oldestKeyGeneration()).as("before the proof").isEqualTo(1);

    backup.advanceMillis(3000);
    assertThat(backup.getStatus().oldestKeyGeneration()).isEqualTo(2);
    fixture.keyring = fixture.keyring.retireGenerationsBefore(2);
    backup.startRecoveredShard();
    fixture.checkAllRecords();
  }

  @Test
  void rotationAloneCausesAFullBackup() {
    backup.advanceMillis(12_000);
    fixture.keyring = fixture.keyring.addGeneration(new SecureRandom());
    backup.advanceMillis(12_000);
    assertThat(fixture.getCount(Counter.FULL_BACKUPS)).isGreaterThan(1);
    fixture.keyring = fixture.keyring.retireGenerationsBefore(2);
    assertThat(backup.recover().backup().damage()).isEmpty();
  }

  @Test
  void lostCopiesAreReportedAndReplacedOneAfterAnother() {
    fixture.storeRecords(0, 50, 1);
    backup.advanceMillis(12_000);
    for (MemoryNode node : backup.listHolders(2)) {
      node.restart(false);
      fixture.runUntil(() -> backup.getLeaderStatus().backupBacklogExtents() > 0);
      backup.advanceMillis(10_000);
      assertThat(backup.getLeaderStatus().backupBacklogExtents()).isZero();
    }
    assertThat(backup.recover().backup().damage()).isEmpty();
  }

  @Test
  void markerThatANodeHasMissedGetsItsThirdCopy() {
    fixture.storeRecords(0, 5, 1);
    backup.advanceMillis(12_000);
    List<MemoryNode> nodes =
        List.of(backup.listHolders(1).getFirst(), backup.listHolders(2).getFirst());
    nodes.forEach(node -> node.setRejectedRequests(BackupFixture::isMarker));
    assertThat(fixture.execute(BackupFixture.createDelete(0))).isInstanceOf(Outcome.Deleted.class);
    nodes.forEach(node -> node.setRejectedRequests(_ -> false));

    backup.advanceMillis(30_000);

    for (int provider : List.of(1, 2)) {
      Map<Label, Long> copyCounts =
          backup.listNodes(provider).stream()
              .flatMap(node -> node.listItems().stream())
              .collect(Collectors.groupingBy(label -> label, Collectors.counting()));
      assertThat(Set.copyOf(copyCounts.values())).contains(3L).doesNotContain(2L);
    }
    assertThat(backup.countPutsWithin(300_000)).isZero();
  }

  @Test
  void deadNodeIsReplacedAfterTheReplacementTime() {
    fixture.storeRecords(0, 50, 1);
    backup.advanceMillis(12_000);
    backup.listHolders(1).getFirst().setLink(Link.SILENT);
    backup.advanceMillis(50_000);
    assertThat(backup.getLeaderStatus().backupBacklogExtents()).isPositive();
    backup.advanceMillis(20_000);
    assertThat(backup.getLeaderStatus().backupBacklogExtents()).isZero();
  }

  @Test
  void deleteDoesNotUsePadsThatAListingLacks() {
    fixture.storeRecords(0, 5, 1);
    backup.advanceMillis(12_000);
    Set<Label> pads = backup.listExtents(1, Kind.PADS);
    backup.listHolders(1).forEach(node -> pads.forEach(node::deleteExtent));
    backup.delayFullBackups();
    backup.advanceMillis(5000);
    var writtenKinds = new ArrayList<Kind>();
    fixture.providers.setRequestListener(
        (node, request) -> writtenKinds.add(backup.findKind(node.provider(), request)));
    assertThat(fixture.execute(BackupFixture.createDelete(0))).isInstanceOf(Outcome.Deleted.class);
    assertThat(writtenKinds)
        .filteredOn(kind -> kind != null && kind != Kind.FULL_BACKUP)
        .first()
        .isEqualTo(Kind.PADS);
  }

  @Test
  void nodeThatClaimsToLoseEveryCopyCannotKeepAnIdleShardWriting() {
    fixture.storeRecords(0, 5, 1);
    backup
        .listHolders(0)
        .getFirst()
        .setResponseFilter(
            (_, response) ->
                response instanceof Response.Extents listing
                    ? new Response.Extents(listing.state(), backup.removeBackups(0, listing))
                    : response);
    backup.advanceMillis(300_000);
    assertThat(backup.countPutsWithin(600_000)).isZero();
  }

  @Test
  void abortedFullBackupsAreDeletedAlthoughLeadersKeepChanging() {
    fixture.storeRecords(0, 5, 1);
    backup.advanceMillis(12_000);
    backup.delayFullBackups();
    for (int change = 0; change < 10; change++) {
      fixture.restartFromCheckpoint();
      backup.advanceMillis(2900);
    }
    assertThat(backup.listNames())
        .filteredOn(name -> name.kind() == Kind.FULL_BACKUP)
        .hasSizeBetween(2, 5);
    assertThat(backup.recover().backup().damage()).isEmpty();
  }

  @Test
  void logStopsGrowingWhileAProviderFailsAllFullBackupsAndResumesAfterwards() {
    fixture.storeRecords(0, 5, 1);
    backup.advanceMillis(3000);
    backup.delayFullBackups();
    var keys = new SplittableRandom(1);
    // Deletes of absent records fill the log without causing jobs.
    for (int tick = 0;
        tick < 4000 && !backup.getLeaderStatus().writeFaults().backupBlocked();
        tick++) {
      IntStream.range(0, 1000)
          .forEach(id -> fixture.submit(BackupFixture.createDelete(-1 - keys.nextInt(1 << 20))));
      backup.advanceMillis(50);
      if (fixture.getCount(Counter.BACKUP_PAGES) > 14_000) {
        backup.fetchFor(1000);
      }
    }
    assertThat(backup.getLeaderStatus().writeFaults().backupBlocked()).isTrue();
    backup.advanceMillis(10_000);
    long padExtentCount = backup.listNames().stream().filter(n -> n.kind() == Kind.PADS).count();
    backup.fetchFor(20_000);
    assertThat(backup.listNames().stream().filter(n -> n.kind() == Kind.PADS).count())
        .isLessThanOrEqualTo(padExtentCount + 1);
    assertThat(fixture.execute(createStore(0, BODY)))
        .isEqualTo(new Outcome.Refused(RefusalCause.PROVIDER_UNAVAILABLE));

    backup.delayBackupPuts(0);
    backup.fetchFor(40_000);
    fixture.storeRecords(0, 5, 2);
    assertThat(backup.recover().backup().damage()).isEmpty();
  }
}
