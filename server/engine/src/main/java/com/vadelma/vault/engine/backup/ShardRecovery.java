package com.vadelma.vault.engine.backup;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.LogEntry;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.storage.backup.BackupRestorer;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Rebuilds the state from which a shard starts after the loss of all its replicas. Blocks. */
public final class ShardRecovery implements BackupRestorer.StateMachine {
  private ShardDirectory directory = new ShardDirectory();

  /** The state to start the shard's group from, and how complete it is. */
  public record RecoveredShard(BackedUpState state, BackupRestorer.Result backup) {}

  private ShardRecovery() {}

  /**
   * Returns the latest state that the providers' backups give. It has all its arrays, since none is
   * deleted before its release is backed up. Its first leader deletes the later ones.
   */
  public static RecoveredShard recoverShard(
      int shard, Keyring keyring, Membership membership, StorageTransport transport)
      throws IOException {
    var recovery = new ShardRecovery();
    BackupRestorer.Result backup =
        new BackupRestorer(shard, keyring, membership, transport, recovery).restoreDirectory();
    ShardDirectory directory = recovery.directory;
    directory.skipExtentCountersBelow(backup.nextCounter());
    // Rounds that were lost have read slots which this directory takes as unread, so every array is
    // replaced. The epoch is negative, unlike any leader's, and differs from an earlier recovery's.
    long epoch = -backup.tail().getPosition();
    var refresh = new LogEntry(0, epoch, 0, 0, List.of(new Command.StartRefresh()));
    directory.applyLogEntry(0, refresh, _ -> {});
    return new RecoveredShard(new BackedUpState(directory, backup.tail()), backup);
  }

  @Override
  public void readSnapshot(DataInputStream input) throws IOException {
    directory = ShardDirectory.readFrom(input);
  }

  @Override
  public void applyEntry(byte[] entry) {
    BackedUpState.replayEntry(directory, entry);
  }

  @Override
  public List<Layout> listLayouts() {
    var layouts = new ArrayList<Layout>();
    directory.forEachArray(array -> layouts.add(array.layout()));
    directory.listLogExtents().forEach(extent -> layouts.addAll(extent.layouts()));
    return layouts;
  }
}
