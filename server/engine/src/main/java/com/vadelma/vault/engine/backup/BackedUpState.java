package com.vadelma.vault.engine.backup;

import com.vadelma.vault.consensus.LogStateMachine.Checkpoint;
import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.codec.LogEntryCodec;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.LogEntry;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.storage.backup.BackupTail;
import com.vadelma.vault.storage.backup.Confirmation;
import com.vadelma.vault.storage.backup.FrozenState;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * What every replica of a shard holds: the directory, and the tail of its backup.
 *
 * <p>A log entry that only advances the clock or confirms the backup is not backed up, so that an
 * idle shard writes nothing. The next entry that is carries the clock instead.
 *
 * <pre>
 * checkpoint:      directory | tail
 * backed-up entry: the directory's clock before it (8) | log entry
 * </pre>
 */
public record BackedUpState(ShardDirectory directory, BackupTail tail) {
  public BackedUpState {
    directory.setReleaseListener(tail::recordRelease);
  }

  public static BackedUpState createEmpty() {
    return new BackedUpState(new ShardDirectory(), new BackupTail());
  }

  public static BackedUpState readFrom(DataInputStream input) throws IOException {
    return new BackedUpState(ShardDirectory.readFrom(input), BackupTail.readFrom(input));
  }

  public Checkpoint captureCheckpoint() {
    Snapshot frozenDirectory = directory.createSnapshot();
    FrozenState frozenTail = tail.captureState();
    return stream -> {
      var output = new DataOutputStream(stream);
      frozenDirectory.writeTo(output);
      frozenTail.writeTo(output);
    };
  }

  /**
   * Updates the tail for {@code entry}, whose encoding is {@code bytes}. Call it before the
   * directory applies the entry, so that its results can wait for its position.
   */
  public void recordLogEntry(long term, LogEntry entry, byte[] bytes) {
    if (!directory.acceptsLogEntry(term, entry)) {
      return;
    }
    boolean hasChange = entry.sequence() == 0;
    for (Command command : entry.commands()) {
      if (command instanceof Command.ConfirmBackup(long position, int generation, long full)) {
        tail.applyConfirmation(term, new Confirmation(position, generation, full));
      } else {
        hasChange = true;
      }
    }
    if (hasChange) {
      tail.addEntry(
          ByteBuffer.allocate(Long.BYTES + bytes.length)
              .putLong(directory.getClockMillis())
              .put(bytes)
              .array());
    }
  }

  /** Applies what {@link #recordLogEntry} has added to a tail. */
  static void replayEntry(ShardDirectory directory, byte[] backedUp) {
    LogEntry entry =
        LogEntryCodec.decodeLogEntry(Arrays.copyOfRange(backedUp, Long.BYTES, backedUp.length));
    directory.skipIdleEntries(entry, ByteBuffer.wrap(backedUp).getLong());
    if (!directory.applyLogEntry(entry.term(), entry, _ -> {})) {
      throw new IllegalStateException(
          "log entry " + entry.sequence() + " of the backup does not continue the directory");
    }
  }
}
