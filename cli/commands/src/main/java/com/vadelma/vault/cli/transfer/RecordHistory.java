package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.cli.transfer.RestoreStep.Action;
import com.vadelma.vault.gateway.audit.AuditEntry;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is known of one record that the selected credential wrote. It decides how to undo the
 * writes.
 *
 * <p>Writes are ordered only by their positions, and each must have replaced the version of the one
 * before. Writes without a position allow a step only if it is right in every order.
 */
final class RecordHistory {
  private final String id;
  private final Set<AuditEntry> selectedWrites = new HashSet<>();
  private final Set<String> selectedEtags = new HashSet<>();
  private final List<AuditEntry> otherWrites = new ArrayList<>();

  private final List<AuditEntry> earlierWrites = new ArrayList<>();

  /** Null if the backup lacks the record, or its ETag. */
  @Nullable String backupEtag;

  /** Whether the audit log shows {@link #backupEtag} before the selected time range. */
  boolean isBackupVersionEarlier;

  /** Whether the audit log shows a read of {@link #backupEtag}, such as the export's. */
  boolean isBackupVersionRead;

  /** Null if the record is absent. */
  volatile @Nullable String currentEtag;

  /** Matches until the absent record is stored or deleted. Null from a release before 0.4.0. */
  volatile @Nullable String absenceEtag;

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

  /** Returns whether a repeated request's first entry is missing. */
  boolean hasUnmatchedRepetition() {
    return listWrites().stream().anyMatch(write -> write.repeated() != null);
  }

  /** Adds a write from before the backup, which serves only to match its repetitions. */
  void addEarlierWrite(AuditEntry write) {
    earlierWrites.add(write);
  }

  void clearOtherWrites() {
    otherWrites.clear();
  }

  /**
   * Returns whether the backup has a version that, by the entries so far, may be another cluster's.
   */
  boolean lacksEvidenceOfBackupVersion() {
    return backupEtag != null
        && !isBackupVersionRead
        && Stream.concat(selectedWrites.stream(), otherWrites.stream())
            .noneMatch(
                write ->
                    Objects.equals(backupEtag, write.etag())
                        || Objects.equals(backupEtag, write.previousEtag()));
  }

  RestoreStep planStep(Instant backupStart) {
    if (currentEtag != null && !isSelectedVersion(currentEtag)) {
      return planForOtherVersion(currentEtag);
    }
    List<AuditEntry> writes = listWrites();
    return writes.stream().allMatch(write -> write.position() != null)
        ? planForOrderedWrites(writes)
        : planForUnorderedWrites(writes, backupStart);
  }

  /** Returns the writes, last position first, without repetitions of those that are listed. */
  private List<AuditEntry> listWrites() {
    var writes = new ArrayList<>(selectedWrites);
    writes.addAll(otherWrites);
    Set<String> originals =
        Stream.concat(writes.stream(), earlierWrites.stream())
            .filter(write -> write.position() != null)
            .map(RecordHistory::describeRequest)
            .collect(Collectors.toSet());
    writes.removeIf(
        write -> write.repeated() != null && originals.contains(describeRequest(write)));
    writes.sort(Comparator.comparing(RecordHistory::getPosition).reversed());
    return writes;
  }

  private static String describeRequest(AuditEntry write) {
    return write.caller() + " " + write.etag();
  }

  /** Follows the replaced versions from the current one to the last that is not selected. */
  private RestoreStep planForOrderedWrites(List<AuditEntry> writes) {
    String etag = currentEtag;
    AuditEntry lastOther = null;
    for (AuditEntry write : writes) {
      if (etag != null && !isSelectedVersion(etag)) {
        break;
      }
      if (!Objects.equals(etag, write.etag())) {
        return createStep(
            Action.UNRESTORABLE, "it changed during the plan, or the audit log lacks a write");
      }
      if (!selectedWrites.contains(write)) {
        lastOther = write;
        break;
      }
      etag = write.previousEtag();
    }
    if (etag != null) {
      return planForEarlierVersion(etag);
    }
    if (currentEtag == null && lastOther != null) {
      return createStep(Action.KEEP, "deleted by " + lastOther.caller());
    }
    return hasUnselectedBackupVersion()
            && writes.stream().noneMatch(write -> Objects.equals(backupEtag, write.previousEtag()))
        ? createStep(
            Action.UNRESTORABLE, "the audit log does not show who removed the backup's version")
        : planForAbsence();
  }

  private RestoreStep planForEarlierVersion(String etag) {
    if (etag.equals(currentEtag)) {
      return createStep(Action.KEEP, "the credential only repeated an earlier store");
    }
    if (etag.equals(backupEtag) && lacksEvidenceOfBackupVersion()) {
      return createStep(
          Action.UNRESTORABLE,
          "the audit log does not show the backup's version; use a backup of this cluster");
    }
    if (etag.equals(backupEtag)) {
      return createStep(Action.RESTORE, currentEtag == null ? "it was deleted" : "it was replaced");
    }
    return createStep(
        Action.UNRESTORABLE,
        findOtherStore(etag)
            .map(
                write ->
                    "the backup lacks the version that %s stored at %s"
                        .formatted(write.caller(), write.time()))
            .orElse(
                "the backup lacks the version before; use this cluster's last one before the"
                    + " write"));
  }

  /** Handles writes with an unknown outcome, and those that a release before 0.4.0 served. */
  private RestoreStep planForUnorderedWrites(List<AuditEntry> writes, Instant backupStart) {
    List<AuditEntry> others =
        writes.stream().filter(write -> !selectedWrites.contains(write)).toList();
    if (currentEtag == null && selectedWrites.stream().noneMatch(RecordHistory::isDelete)) {
      return createStep(Action.KEEP, "the credential did not delete it");
    }
    for (AuditEntry write : others) {
      if (write.status() == 504 || !Objects.equals(backupEtag, write.etag())) {
        return createStep(
            Action.UNRESTORABLE,
            "the outcome or order of the %s by %s at %s is unknown"
                .formatted(write.action(), write.caller(), write.time()));
      }
    }
    if (!others.isEmpty()) {
      return backupEtag == null ? planForAbsence() : planForEarlierVersion(backupEtag);
    }
    if (isSelectedVersion(backupEtag)
        || writes.stream().anyMatch(write -> Instant.parse(write.time()).isBefore(backupStart))) {
      return createStep(
          Action.UNRESTORABLE, "the backup is newer than the write; use an older one");
    }
    return planForSelectedWrites(writes);
  }

  /** Handles unordered {@code writes} that are all selected, and logged after the backup began. */
  private RestoreStep planForSelectedWrites(List<AuditEntry> writes) {
    long unloggedVersionCount =
        writes.stream()
            .map(AuditEntry::previousEtag)
            .filter(etag -> etag != null && !etag.equals(backupEtag) && !isSelectedVersion(etag))
            .count();
    if (unloggedVersionCount > countUnknownStores()) {
      return createStep(
          Action.UNRESTORABLE, "the backup and the audit log lack a replaced version");
    }
    if (backupEtag != null) {
      return mayBackupHoldUnknownStore()
          ? planForUnknownStore()
          : planForEarlierVersion(backupEtag);
    }
    long creationCount =
        writes.stream()
            .filter(write -> write.status() == 201)
            .map(AuditEntry::etag)
            .distinct()
            .count();
    return creationCount > writes.stream().filter(RecordHistory::isDelete).count()
        ? planForAbsence()
        : createStep(
            Action.UNRESTORABLE, "the backup has no version of it, and it may never have existed");
  }

  private long countUnknownStores() {
    return selectedWrites.stream()
        .filter(write -> write.status() == 504 && !isDelete(write))
        .count();
  }

  private boolean mayBackupHoldUnknownStore() {
    return backupEtag != null
        && countUnknownStores() > 0
        && !isBackupVersionEarlier
        && findOtherStore(backupEtag).isEmpty();
  }

  private RestoreStep planForUnknownStore() {
    return createStep(
        Action.UNRESTORABLE,
        "the backup may hold a store whose outcome is unknown; use an older one");
  }

  private RestoreStep planForAbsence() {
    return createStep(currentEtag == null ? Action.KEEP : Action.DELETE, "it did not exist before");
  }

  private RestoreStep planForOtherVersion(String etag) {
    if (etag.equals(backupEtag)) {
      return mayBackupHoldUnknownStore()
          ? planForUnknownStore()
          : createStep(Action.KEEP, "it is unchanged since the backup");
    }
    return findOtherStore(etag)
        .map(store -> createStep(Action.KEEP, "stored later by " + store.caller()))
        .orElseGet(
            () ->
                createStep(
                    Action.UNRESTORABLE,
                    "the audit log does not show who stored the current version"));
  }

  private Optional<AuditEntry> findOtherStore(String etag) {
    return otherWrites.stream().filter(write -> etag.equals(write.etag())).findFirst();
  }

  private static String getPosition(AuditEntry write) {
    return Objects.requireNonNullElse(write.position(), "");
  }

  private boolean hasUnselectedBackupVersion() {
    return backupEtag != null && !isSelectedVersion(backupEtag);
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
