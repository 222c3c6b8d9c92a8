package com.vadelma.vault.storage.backup;

/** Lets a write wait for the copy of the directory that the providers hold. */
public interface DirectoryBackup {
  /**
   * Runs {@code action} once everything applied so far would survive the loss of all gateways, and
   * a recovery would notice a rollback of one provider.
   */
  void awaitProvenBackup(Runnable action);

  /** Runs {@code action} at once, unless the backup has fallen behind by the loss window. */
  void awaitRecentBackup(Runnable action);

  /**
   * Runs {@code proposal} once a delete would be answered even if a provider falls silent, or never
   * if that takes several seconds. Until then the delete can still be refused.
   */
  void admitDelete(Runnable proposal);

  /** Returns whether a store proposed now would be answered even if a provider falls silent. */
  boolean canAnswerNewStore();
}
