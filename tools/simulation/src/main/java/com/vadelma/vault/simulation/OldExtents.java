package com.vadelma.vault.simulation;

import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.ExtentFormat;
import com.vadelma.vault.directory.LogEntry;
import com.vadelma.vault.directory.LogEntryCodec;
import com.vadelma.vault.directory.PageTable;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Makes a leader write extents of release 0.1.0. It seals each extent in the format that the
 * directory has committed, so it suffices to change its proposals.
 */
final class OldExtents {
  private OldExtents() {}

  /** Returns the log entry with each new data extent in the first format, as three copies. */
  static byte[] rewriteLogEntry(byte[] bytes) {
    return rewriteCommands(bytes, OldExtents::rewriteCommand);
  }

  /** Returns the log entry without the digests of whole copies, as release 0.3.0 wrote it. */
  static byte[] removeCopyDigests(byte[] bytes) {
    // The leader expects one result for each command, and AbortStore(0) changes nothing.
    return rewriteCommands(
        bytes,
        command -> command instanceof Command.AddCopyDigest ? new Command.AbortStore(0) : command);
  }

  private static byte[] rewriteCommands(byte[] bytes, UnaryOperator<Command> rewriter) {
    LogEntry logEntry = LogEntryCodec.decodeLogEntry(bytes);
    return LogEntryCodec.encodeLogEntry(
        new LogEntry(
            logEntry.term(),
            logEntry.epoch(),
            logEntry.sequence(),
            logEntry.elapsedMillis(),
            logEntry.commands().stream().map(rewriter).toList()));
  }

  private static Command rewriteCommand(Command command) {
    if (!(command instanceof Command.OpenExtent open) || open.format().isLog()) {
      return command;
    }
    int copyCount = Redundancy.forCopies(StorageKind.NATIVE).nodeCount();
    return new Command.OpenExtent(
        open.number(),
        open.keyGeneration(),
        open.capacity(),
        open.wrappedSeed(),
        Arrays.stream(open.replicas())
            .map(nodeIds -> Arrays.copyOf(nodeIds, copyCount))
            .toArray(int[][]::new),
        ExtentFormat.FIRST);
  }

  static List<Long> listNumbers(PageTable pages) {
    return pages.getExtents().stream()
        .filter(extent -> extent.getFormat().equals(ExtentFormat.FIRST))
        .map(Extent::getNumber)
        .toList();
  }
}
