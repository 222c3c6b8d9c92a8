package com.vadelma.vault.shard.store.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.LogEntry;
import com.vadelma.vault.directory.LogEntryCodec;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupTailReleaseTest {
  @Test
  void releaseAfterTheConfirmedPositionIsNotConfirmed() {
    var tail = new BackupTail(0);
    addCommand(tail, new Command.AdvanceExtent(7, Extent.State.RELEASED));
    addCommand(tail, new Command.AdvanceExtent(8, Extent.State.RELEASED));
    assertThat(tail.findConfirmedReleases()).rejects(7, 8);

    addCommand(tail, new Command.ConfirmBackup(1, 1));

    assertThat(tail.findConfirmedReleases()).accepts(7).rejects(8);
  }

  @Test
  void tailThatLacksUnconfirmedLogEntriesConfirmsNoRelease() {
    assertThat(new BackupTail(5).findConfirmedReleases()).rejects(7);
  }

  private static void addCommand(BackupTail tail, Command command) {
    var logEntry = new LogEntry(1, 1, tail.getPosition(), 0, List.of(command));
    tail.addLogEntry(logEntry, LogEntryCodec.encodeLogEntry(logEntry));
  }
}
