package com.vadelma.vault.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.gateway.audit.AuditEntry;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordHistoryTest {
  private static final String BACKUP_ETAG = "backup";

  /** Compares each plan with a model: the record's state after the last write of another caller. */
  @ParameterizedTest
  @ValueSource(ints = {0, 30, 100})
  void stepLeadsToTheLastStateThatOthersWroteOrIsUnrestorable(int unorderedPercent) {
    var random = new Random(1);
    var seenActions = EnumSet.noneOf(RestoreStep.Action.class);
    for (int trial = 0; trial < 5000; trial++) {
      var history = new RecordHistory("id");
      String current = random.nextBoolean() ? BACKUP_ETAG : null;
      String expected = current;
      history.backupEtag = current;
      int backupSecond = random.nextInt(3);
      var writes = new ArrayList<AuditEntry>();
      for (int second = 1, writeCount = 1 + random.nextInt(5); second <= writeCount; second++) {
        String etag = random.nextBoolean() ? "v" + second : null;
        int status = etag == null ? 204 : current == null ? 201 : 200;
        String caller = random.nextBoolean() ? "intruder" : "other";
        // Times are random: they come from several clocks, and from the response, not the effect.
        int time = 10 * random.nextInt(10) + second;
        if (random.nextInt(100) >= unorderedPercent) {
          writes.add(createWrite(time, caller, etag, status, "p" + second, current, null, null));
        } else if (random.nextBoolean()) {
          writes.add(createWrite(time, caller, etag, status));
        } else {
          writes.add(createWrite(time, caller, etag, 504));
        }
        if (random.nextInt(4) == 0) {
          writes.add(createWrite(100 + second, caller, etag, status, null, null, true, null));
        }
        current = etag;
        expected = caller.equals("other") ? etag : expected;
        history.backupEtag = second <= backupSecond ? etag : history.backupEtag;
      }
      List<AuditEntry> selected =
          writes.stream().filter(write -> write.caller().equals("intruder")).toList();
      if (selected.isEmpty()) {
        continue;
      }
      selected.forEach(history::addSelectedWrite);
      Collections.shuffle(writes, random);
      writes.forEach(history::addWrite);
      history.currentEtag = current;
      history.isBackupVersionRead = true;

      RestoreStep step = history.planStep(Instant.EPOCH);

      seenActions.add(step.action());
      var assertion = assertThat(expected).as("trial %d: %s", trial, step);
      switch (step.action()) {
        case RESTORE -> assertion.isEqualTo(history.backupEtag);
        case DELETE -> assertion.isNull();
        case KEEP -> assertion.isEqualTo(current);
        case UNRESTORABLE ->
            assertThat(
                    isUndetermined(writes, backupSecond == 0 && history.backupEtag != null)
                        || (expected != null && !expected.equals(history.backupEtag)))
                .as("trial %d: %s", trial, step)
                .isTrue();
      }
    }
    assertThat(seenActions).containsOnly(RestoreStep.Action.values());
  }

  @ParameterizedTest
  @CsvSource({"true, RESTORE", "false, UNRESTORABLE"})
  void writeOfRelease030IsUndoneOnlyWithAVersionThatThisClusterExported(
      boolean isExportLogged, RestoreStep.Action expected) {
    var history = new RecordHistory("id");
    history.backupEtag = BACKUP_ETAG;
    history.isBackupVersionRead = isExportLogged;
    history.currentEtag = "v1";
    history.addSelectedWrite(createWrite(1, "intruder", "v1", 200));

    assertThat(history.planStep(Instant.EPOCH).action()).isEqualTo(expected);
  }

  @Test
  void repeatedStoreDoesNotHideALaterEdit() {
    var history = new RecordHistory("id");
    history.backupEtag = "v1";
    history.currentEtag = "v4";
    history.addSelectedWrite(createWrite(4, "intruder", "v4", 200));
    history.addWrite(createWrite(1, "other", "v1", 200));
    history.addWrite(createWrite(2, "other", "v2", 200));
    history.addWrite(createWrite(3, "other", "v1", 200));

    assertThat(history.planStep(Instant.EPOCH).action()).isEqualTo(RestoreStep.Action.UNRESTORABLE);
  }

  @ParameterizedTest
  @CsvSource({"backup, RESTORE", "unlogged, UNRESTORABLE"})
  void versionBetweenSelectedWritesIsNotSkipped(String replacedEtag, RestoreStep.Action expected) {
    var history = new RecordHistory("id");
    history.backupEtag = BACKUP_ETAG;
    history.currentEtag = "v3";
    history.addSelectedWrite(createWrite(1, "intruder", "v1", 201, "p1", null, null, null));
    history.addSelectedWrite(
        createWrite(30, "intruder", "v3", 200, "p3", replacedEtag, null, null));

    assertThat(history.planStep(Instant.ofEpochSecond(20)).action()).isEqualTo(expected);
  }

  @Test
  void recordWhoseErasureIsMissingFromTheLogIsNotRecreated() {
    var history = new RecordHistory("id");
    history.backupEtag = BACKUP_ETAG;
    history.addSelectedWrite(createWrite(1, "intruder", null, 204, "p2", null, null, null));

    assertThat(history.planStep(Instant.EPOCH).action()).isEqualTo(RestoreStep.Action.UNRESTORABLE);
  }

  @Test
  void repetitionOfADeleteFromBeforeTheBackupIsIgnored() {
    var history = new RecordHistory("id");
    history.backupEtag = BACKUP_ETAG;
    history.addSelectedWrite(createWrite(9, "intruder", null, 204, "p3", BACKUP_ETAG, null, null));
    history.addWrite(createWrite(8, "other", null, 204, null, null, true, null));
    assertThat(history.planStep(Instant.EPOCH).action()).isEqualTo(RestoreStep.Action.UNRESTORABLE);

    history.addEarlierWrite(createWrite(1, "other", null, 204, "p1", "draft", null, null));

    assertThat(history.planStep(Instant.EPOCH).action()).isEqualTo(RestoreStep.Action.RESTORE);
  }

  /**
   * Writes without positions determine a plan if all are the intruder's, have known outcomes, and
   * follow a backup that has the record.
   */
  private static boolean isUndetermined(List<AuditEntry> writes, boolean hasEarlierBackupVersion) {
    return writes.stream().anyMatch(write -> write.position() == null && write.repeated() == null)
        && (!hasEarlierBackupVersion
            || writes.stream()
                .anyMatch(write -> write.caller().equals("other") || write.status() == 504));
  }

  private static AuditEntry createWrite(int second, String caller, String etag, int status) {
    return createWrite(second, caller, etag, status, null, null, null, null);
  }

  private static AuditEntry createWrite(
      int second,
      String caller,
      String etag,
      int status,
      String position,
      String previousEtag,
      Boolean repeated,
      String endUser) {
    return new AuditEntry(
        Instant.ofEpochSecond(second).toString(),
        "g0",
        caller,
        caller,
        null,
        endUser,
        etag == null ? "delete" : "store",
        "id",
        "0a",
        status == 504 ? null : etag,
        status,
        null,
        position,
        previousEtag,
        repeated);
  }
}
