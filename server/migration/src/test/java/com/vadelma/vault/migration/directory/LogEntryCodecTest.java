package com.vadelma.vault.migration.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LogEntryCodecTest {
  private final Random random = new Random(4);

  @Test
  void randomEntriesRoundTrip() {
    for (int count = 0; count < 200; count++) {
      List<Command> commands =
          Stream.generate(this::generateCommand).limit(random.nextInt(20)).toList();
      var entry =
          new LogEntry(
              random.nextLong(), random.nextLong(), random.nextLong(), random.nextInt(), commands);
      assertThat(LogEntryCodec.decodeLogEntry(LogEntryCodec.encodeLogEntry(entry)))
          .usingRecursiveComparison()
          .isEqualTo(entry);
    }
  }

  @Test
  void noCommandExceedsItsComputedMaximum() {
    for (int count = 0; count < 5000; count++) {
      Command previous = generateCommand();
      Command command = generateCommand();
      assertThat(countEntryBytes(previous, command) - countEntryBytes(previous))
          .isLessThanOrEqualTo(LogEntryCodec.computeMaxBytes(command));
    }
  }

  private static int countEntryBytes(Command... commands) {
    return LogEntryCodec.encodeLogEntry(new LogEntry(1, 2, 3, 4, List.of(commands))).length;
  }

  @Test
  void unknownFormatVersionIsRejected() {
    byte[] bytes = LogEntryCodec.encodeLogEntry(new LogEntry(1, 2, 3, 4, List.of()));
    bytes[0] = 99;
    assertThatIllegalArgumentException()
        .isThrownBy(() -> LogEntryCodec.decodeLogEntry(bytes))
        .withMessageContaining("version 99");
  }

  @Test
  void overlongVarintIsRejected() {
    byte[] bytes = LogEntryCodec.encodeLogEntry(new LogEntry(1, 2, 3, 4, List.of()));
    Arrays.fill(bytes, 1, bytes.length, (byte) 0xff);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> LogEntryCodec.decodeLogEntry(bytes))
        .withMessageContaining("longer than 10 bytes");
  }

  private Command generateCommand() {
    var tag = new RecordTag(random.nextLong(), random.nextInt());
    long slot = random.nextLong(1L << 31, 1L << 48);
    int[] replicas = random.ints(1 + random.nextInt(3)).toArray();
    var precondition = new Precondition(generateVersions(), generateVersions());
    IdempotencyKey key =
        random.nextBoolean()
            ? null
            : new IdempotencyKey(random.nextLong(), random.nextInt(), random.nextLong());
    var location =
        new RecordLocation(
            random.nextLong(),
            random.nextInt(1 << 24),
            random.nextInt(69),
            random.nextBoolean() ? slot : -random.nextInt(2, 4096));
    List<Command> candidates =
        List.of(
            new Command.OpenExtent(
                slot,
                random.nextInt(),
                4096,
                new byte[40],
                new int[][] {replicas, {1}, {2, 3, 4}, replicas},
                new ExtentFormat(2, random.nextInt(-1, 4), List.of(1, 4, 8, random.nextInt(1, 9)))),
            new Command.AddLogPads(slot),
            new Command.ImportPlaceholder(
                new RecordTag(random.nextLong(), random.nextInt()),
                random.nextLong(),
                random.nextInt(1 << 24)),
            new Command.AddCopyDigest(
                random.nextInt(4),
                new Command.AddBatch(slot, random.nextInt(1, 4097), new byte[16])),
            new Command.AddLogPages(slot, random.nextInt(1, 4096)),
            new Command.AdvanceExtent(slot, Extent.State.values()[random.nextInt(4)]),
            new Command.SetReplicas(slot, random.nextInt(4), replicas),
            new Command.DropPads(slot, random.nextInt(4)),
            new Command.AddSlot(slot, null),
            new Command.AddSlot(
                slot, random.longs(4, slot - Integer.MAX_VALUE, slot + 1).toArray()),
            new Command.AddPage(
                slot, random.longs(4, slot - Integer.MAX_VALUE, slot + 1).toArray()),
            new Command.RetirePage(slot),
            new Command.QuarantinePage(slot),
            new Command.MarkUncountedPages(new Command.AddLogPages(slot, 8)),
            new Command.StageFragment(tag, random.nextLong(), random.nextInt(), slot),
            new Command.AbortStore(random.nextLong()),
            new Command.Relocate(tag, random.nextLong(), random.nextInt(), slot),
            new Command.Store(tag, location, precondition, key),
            new Command.UnwrittenStore(tag, random.nextLong(), precondition, key),
            new Command.ConfirmBackup(random.nextLong(), random.nextInt()),
            new Command.Delete(tag, precondition, key));
    return candidates.get(random.nextInt(candidates.size()));
  }

  private long[] generateVersions() {
    return random.nextBoolean()
        ? null
        : random.longs(random.nextInt(Precondition.MAX_VERSIONS + 1)).toArray();
  }
}
