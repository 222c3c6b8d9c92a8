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

class RecordHistoryTest {
  private static final String BACKUP_ETAG = "backup";

  /** Compares each plan with a model: the record's state after the last write of another caller. */
  @Test
  void stepLeadsToTheLastStateThatOthersWroteOrIsUnrestorable() {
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
        writes.add(createWrite(second, caller, etag, status));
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

      RestoreStep step = history.planStep(Instant.EPOCH);

      seenActions.add(step.action());
      var assertion = assertThat(expected).as("trial %d: %s", trial, step);
      switch (step.action()) {
        case RESTORE -> assertion.isEqualTo(history.backupEtag);
        case DELETE -> assertion.isNull();
        case KEEP -> assertion.isEqualTo(current);
        case UNRESTORABLE -> {
          // A delete's entry does not show whether the record existed.
          boolean isAbsenceUnknown =
              selected.size() == writes.size() && selected.getFirst().etag() == null;
          assertThat(expected == null ? isAbsenceUnknown : !expected.equals(history.backupEtag))
              .as("trial %d: %s", trial, step)
              .isTrue();
        }
      }
    }
    assertThat(seenActions).containsOnly(RestoreStep.Action.values());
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

  private static AuditEntry createWrite(int second, String caller, String etag, int status) {
    return new AuditEntry(
        Instant.ofEpochSecond(second).toString(),
        "g0",
        caller,
        caller,
        null,
        null,
        etag == null ? "delete" : "store",
        "id",
        "0a",
        etag,
        status,
        null);
  }
}
