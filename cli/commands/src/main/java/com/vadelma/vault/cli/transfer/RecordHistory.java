package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.cli.transfer.RestoreStep.Action;
import com.vadelma.vault.gateway.audit.AuditEntry;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What is known of one record that the selected credential wrote. It decides how to undo the
 * writes.
 *
 * <p>Wherever it can, it compares ETags, which never repeat, instead of times, which come from
 * several clocks. The backup's version is written only if it is the last one that anyone else
 * stored.
 */
final class RecordHistory {
  private final String id;
  private final Set<AuditEntry> selectedWrites = new HashSet<>();
  private final Set<String> selectedEtags = new HashSet<>();
  private final List<AuditEntry> otherWrites = new ArrayList<>();

  /** Null if the backup lacks the record, or its ETag. */
  @Nullable String backupEtag;

  /** Null if the record is absent. */
  volatile @Nullable String currentEtag;

  RecordHistory(String id) {
    this.id = id;
  }

  void addSelectedWrite(AuditEntry write) {
    selectedWrites.add(write);
    if (write.etag() != null) {
      selectedEtags.add(write.etag());
    }
  }

  /** Adds a write since the start of the backup. Call it after the selected writes are added. */
  void addWrite(AuditEntry write) {
    if (!selectedWrites.contains(write) && !isSelectedVersion(write.etag())) {
      otherWrites.add(write);
    }
  }

  /** Returns the number of deletes that {@link #addWrite} has added. */
  long countOtherDeletes() {
    return otherWrites.stream().filter(RecordHistory::isDelete).count();
  }

  void clearOtherWrites() {
    otherWrites.clear();
  }

  RestoreStep planStep(Instant backupStart) {
    AuditEntry lastOther = findLastOtherWrite();
    boolean isDeletedByOther = lastOther != null && isDelete(lastOther);
    if (currentEtag == null
        && (isDeletedByOther || selectedWrites.stream().noneMatch(RecordHistory::isDelete))) {
      return createStep(
          Action.KEEP, lastOther == null ? "it is absent" : "deleted by " + lastOther.caller());
    }
    if (currentEtag != null && !isSelectedVersion(currentEtag)) {
      return planForOtherVersion(currentEtag);
    }
    if (lastOther != null && lastOther.status() == 504) {
      return createStep(
          Action.UNRESTORABLE,
          "the outcome of the write by %s at %s is unknown"
              .formatted(lastOther.caller(), lastOther.time()));
    }
    AuditEntry firstSelected = Collections.min(selectedWrites, AuditEntry.TIME_ORDER);
    if (isDeletedByOther || (lastOther == null && firstSelected.status() == 201)) {
      return createStep(
          currentEtag == null ? Action.KEEP : Action.DELETE, "it did not exist before");
    }
    if (lastOther != null && (backupEtag == null || !backupEtag.equals(lastOther.etag()))) {
      return createStep(
          Action.UNRESTORABLE,
          "the backup lacks the version that %s stored at %s"
              .formatted(lastOther.caller(), lastOther.time()));
    }
    if (lastOther == null
        && (isSelectedVersion(backupEtag)
            || Instant.parse(firstSelected.time()).isBefore(backupStart))) {
      return createStep(
          Action.UNRESTORABLE, "the backup is newer than the write; use an older one");
    }
    return backupEtag == null
        ? createStep(
            Action.UNRESTORABLE, "the backup has no version of it, and it may never have existed")
        : createStep(Action.RESTORE, currentEtag == null ? "it was deleted" : "it was replaced");
  }

  private RestoreStep planForOtherVersion(String etag) {
    if (etag.equals(backupEtag)) {
      return createStep(Action.KEEP, "it is unchanged since the backup");
    }
    return otherWrites.stream()
        .filter(write -> etag.equals(write.etag()))
        .findFirst()
        .map(write -> createStep(Action.KEEP, "stored later by " + write.caller()))
        .orElseGet(
            () ->
                createStep(
                    Action.UNRESTORABLE,
                    "the audit log does not show who stored the current version"));
  }

  /** A store that is repeated with its Idempotency-Key is logged again, and counts only once. */
  private @Nullable AuditEntry findLastOtherWrite() {
    var seenEtags = new HashSet<String>();
    AuditEntry last = null;
    otherWrites.sort(AuditEntry.TIME_ORDER);
    for (AuditEntry write : otherWrites) {
      if (write.etag() == null || seenEtags.add(write.etag())) {
        last = write;
      }
    }
    return last;
  }

  private boolean isSelectedVersion(@Nullable String etag) {
    return selectedEtags.contains(etag);
  }

  private static boolean isDelete(AuditEntry write) {
    return write.action().equals("delete");
  }

  private RestoreStep createStep(Action action, String reason) {
    return new RestoreStep(action, id, currentEtag, reason);
  }
}
