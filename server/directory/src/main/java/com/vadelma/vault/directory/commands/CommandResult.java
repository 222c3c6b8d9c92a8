package com.vadelma.vault.directory.commands;

import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.blocks.TakenRound;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.schedule.PlannedJob;
import java.util.List;

/** What one {@link Command} did. */
public sealed interface CommandResult {
  CommandResult APPLIED = new Applied();
  CommandResult REJECTED = new Rejected();

  /** The command took effect, and has no other result. */
  record Applied() implements CommandResult {}

  /** The command was invalid when it was applied, and changed nothing. */
  record Rejected() implements CommandResult {}

  /** The result of {@link Command.OpenLog}. */
  record LogOpened(LogExtent extent) implements CommandResult {}

  /**
   * The result of {@link Command.AppendLog}.
   *
   * @param results one per write; that of an upload's part is {@code APPLIED} or {@code REJECTED}
   */
  record Appended(List<Result> results) implements CommandResult {}

  /** The result of {@link Command.Delete}. */
  record Deleted(Result result) implements CommandResult {}

  /** The result of {@link Command.Round}. */
  record RoundTaken(TakenRound round) implements CommandResult {}

  /** The result of {@link Command.Plan} and {@link Command.RetryJob}. */
  record JobPlanned(PlannedJob job) implements CommandResult {}

  /** The result of {@link Command.AbandonDamage}. */
  record DamageAbandoned(long slotCount) implements CommandResult {}
}
