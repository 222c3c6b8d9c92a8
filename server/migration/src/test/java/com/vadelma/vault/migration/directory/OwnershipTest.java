package com.vadelma.vault.migration.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.directory.HashClass;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Ownership;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class OwnershipTest {
  private static final Handover HANDOVER = new Handover(3, new HashClass(3, 6));
  private static final RecordTag MOVED_TAG = new RecordTag(1, 9);

  private final Directory directory = new Directory(1000);
  private long nextSequence;

  @Test
  void snapshotKeepsTheOldFormatUntilASplitChangesTheShard() throws IOException {
    assertThat(writeSnapshot()[0]).isEqualTo((byte) 2);

    advanceHandover(Handover.State.FROZEN);
    applyCommand(new Command.ActivateShard());

    Ownership restored =
        new Directory(new DataInputStream(new ByteArrayInputStream(writeSnapshot())))
            .getOwnership();
    assertThat(restored.isActivated()).isTrue();
    assertThat(restored.getState(HANDOVER)).isEqualTo(Handover.State.FROZEN);
    assertThat(restored.isRelinquished(MOVED_TAG)).isTrue();
    assertThat(restored.isRelinquished(new RecordTag(1, 6))).isFalse();
  }

  @Test
  void freezeCanBeRevokedOnlyBeforeTheDrop() {
    assertThat(advanceHandover(Handover.State.DROPPING)).isEqualTo(Result.REJECTED);
    advanceHandover(Handover.State.FROZEN);
    advanceHandover(Handover.State.COPYING);
    assertThat(directory.getOwnership().isRelinquished(MOVED_TAG)).isFalse();

    advanceHandover(Handover.State.FROZEN);
    advanceHandover(Handover.State.DROPPING);
    assertThat(advanceHandover(Handover.State.COPYING)).isEqualTo(Result.REJECTED);
    assertThat(directory.getOwnership().isRelinquished(MOVED_TAG)).isTrue();
  }

  @Test
  void importedResultAnswersARepeatedWrite() {
    var key = new IdempotencyKey(1, 2, 4);
    applyCommand(new Command.ImportResult(key, Result.Status.PRECONDITION_FAILED, 0));

    assertThat(applyCommand(new Command.Delete(MOVED_TAG, Precondition.NONE, key)))
        .isEqualTo(new Result(Result.Status.PRECONDITION_FAILED, 0, true));
  }

  private Result advanceHandover(Handover.State state) {
    return applyCommand(new Command.AdvanceHandover(HANDOVER, state));
  }

  private Result applyCommand(Command command) {
    byte[] bytes =
        LogEntryCodec.encodeLogEntry(new LogEntry(1, 1, nextSequence++, 0, List.of(command)));
    return Objects.requireNonNull(directory.applyLogEntry(1, LogEntryCodec.decodeLogEntry(bytes)))
        .getFirst();
  }

  private byte[] writeSnapshot() throws IOException {
    var bytes = new ByteArrayOutputStream();
    directory.createSnapshot().writeTo(new DataOutputStream(bytes));
    return bytes.toByteArray();
  }
}
