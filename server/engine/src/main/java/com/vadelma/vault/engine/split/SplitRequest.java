package com.vadelma.vault.engine.split;

import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.TableSlice;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.records.SavedResult;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import java.util.List;

/**
 * A parent's request to a child.
 *
 * @param session the number that the child's leader issued; ignored by {@link OpenSession}
 * @param generation rises whenever the parent stops waiting for a reply. The child rejects lower
 *     ones from then on, so a delayed request cannot undo its own retry.
 */
public record SplitRequest(long session, long generation, Body body) {
  /** What the child is asked to do. */
  public sealed interface Body {}

  /**
   * Ends all earlier sessions, so that none of their requests can still take effect.
   *
   * @param expectedBlockCount what a child without arrays reserves when it creates them
   */
  public record OpenSession(int expectedBlockCount) implements Body {}

  /** Asks for the child's records in {@code slice}. A placeholder is listed with version 0. */
  public record ListVersions(TableSlice slice) implements Body {}

  /** Stores a record under the version that it has in the parent. */
  public record PutRecord(RecordTag tag, Outcome.Found record) implements Body {
    Operation.Store createStore(Precondition precondition) {
      return new Operation.Store(
              tag, precondition, null, record.id(), record.body(), record.mediaType())
          .withIndexKeys(record.indexKeys());
    }
  }

  /** Logs the cells of a record of zeros, and does not store it. */
  public record PutCover(PutRecord put) implements Body {}

  /** Deletes a record that the parent no longer has. An absent one causes the same traffic. */
  public record RemoveRecord(RecordTag tag) implements Body {}

  /** Adds a record that the parent cannot read. The parent keeps its blocks. */
  public record PutPlaceholder(Command.ImportPlaceholder command) implements Body {}

  /** Asks an active child which of {@code tags} are placeholders. It needs no session. */
  public record ListPlaceholders(List<RecordTag> tags) implements Body {}

  /** Gives an active child the body of a placeholder. It needs no session. */
  public record FillPlaceholder(PutRecord put) implements Body {}

  /** Saves the results of idempotency keys. */
  public record PutResults(List<SavedResult> results) implements Body {}

  /** Makes the child serve. The parent's freeze must be backed up. */
  public record Activate() implements Body {}
}
