package com.vadelma.vault.storage.inventory;

import com.vadelma.vault.protocol.Response.ExtentSummary;
import com.vadelma.vault.storage.nodes.StorageNode;
import java.util.List;
import java.util.function.Consumer;

/** What the inventory needs of the directory's backup, whose extents share the listings. */
public interface BackupInspector {
  /** What a node's part of the backup shows about the directory. */
  enum Verdict {
    CONSISTENT,
    /** It holds a log entry that the directory lacks. */
    NEWER,
    UNANSWERED
  }

  /** Judges one listing. */
  interface Inspection {
    /** {@code ids} has the two decoded words of each of the {@code summaries}. */
    void inspectListing(List<ExtentSummary> summaries, long[] ids, Consumer<Verdict> onComplete);
  }

  /** Call it just before the listing of {@code node} is requested. */
  Inspection prepareInspection(StorageNode node);

  /** Returns whether no recovery can restore a directory that refers to this released extent. */
  boolean isReleaseProven(long counter);
}
