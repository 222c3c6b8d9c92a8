package com.vadelma.vault.migration.directory;

import java.util.List;

/**
 * The commands that a shard's log commits together.
 *
 * @param term the term in which the leader built it
 * @param epoch the leader's random identity
 * @param sequence counts the log entries of the epoch; 0 begins it
 * @param elapsedMillis the leader's monotonic time since its previous log entry
 */
public record LogEntry(
    long term, long epoch, long sequence, int elapsedMillis, List<Command> commands) {}
