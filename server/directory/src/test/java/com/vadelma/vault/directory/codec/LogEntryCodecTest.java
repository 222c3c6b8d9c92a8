package com.vadelma.vault.directory.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.directory.HashClass;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.IndexEntry;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.LogEntry;
import com.vadelma.vault.directory.commands.LoggedWrite;
import com.vadelma.vault.directory.damage.JobDamage;
import com.vadelma.vault.directory.damage.MissingSlotReference;
import com.vadelma.vault.directory.damage.RankReference;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.damage.SlotState;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.records.SavedResult;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LogEntryCodecTest {
  private static final RecordTag TAG = new RecordTag(Long.MIN_VALUE, -1);
  private static final IdempotencyKey KEY = new IdempotencyKey(-1, 2, 3);
  private static final ExtentName NAME = new ExtentName(-7, Long.MAX_VALUE, Integer.MAX_VALUE);
  private static final Layout LAYOUT = new Layout(4, List.of(9, 8, 7, 6, 5, Integer.MAX_VALUE), 2);
  private static final Precondition CONDITIONS = new Precondition(new long[64], new long[] {-1, 4});
  private static final RankReference REFERENCE =
      new RankReference(1, 70_000, new MissingSlotReference(new SlotId(5, 3, 4095), -17));

  private static byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(length).nextBytes(bytes);
    return bytes;
  }

  private static Command createFinish(JobDamage damage) {
    return new Command.Finish(3, List.of(NAME, NAME), List.of(LAYOUT, LAYOUT), -1, damage);
  }

  private static List<Command> createCommands() {
    List<LoggedWrite> writes =
        List.of(
            new LoggedWrite.Gap(17),
            new LoggedWrite.UploadPart(Long.MAX_VALUE, 1008, 2016),
            new LoggedWrite.Store(
                TAG, -2, 3, 4, 5, 6, 7, CONDITIONS, KEY, new IndexEntry(13, new long[] {-1, 14})),
            new LoggedWrite.Store(
                TAG, 8, 9, 10, 11, 0, 12, Precondition.NONE, null, IndexEntry.NONE));
    return List.of(
        new Command.Create(3, 32, 1.5, 1 << 26),
        new Command.OpenLog(1, 2, List.of(LAYOUT, LAYOUT, LAYOUT, LAYOUT), LogExtent.CELL_COUNT),
        new Command.CloseLog(NAME),
        new Command.AppendLog(NAME, 4000, 96, writes),
        new Command.AbortUpload(Long.MIN_VALUE),
        new Command.Delete(TAG, CONDITIONS, KEY),
        new Command.Delete(TAG, new Precondition(null, new long[0]), null),
        new Command.Round(createBytes(32), 40, 512, new int[] {0, 1 << 25, -1}),
        new Command.Round(createBytes(32), 0, 8, new int[0]),
        new Command.Plan(createBytes(32), createBytes(64), Command.Plan.REFRESH, 0.05, 2),
        new Command.RetryJob(Long.MAX_VALUE, 3),
        createFinish(JobDamage.EMPTY),
        createFinish(
            new JobDamage(
                List.of(new long[] {1, -1}), 5, List.of(REFERENCE, REFERENCE), List.of(REFERENCE))),
        new Command.SetDamage(1, 2, new int[] {3, 1 << 18}, SlotState.RETURNED),
        new Command.AbandonDamage(),
        new Command.StartRefresh(),
        new Command.StartRepair(new long[] {7, 1L << 39}),
        new Command.ConfirmBackup(1L << 40, 2, 1L << 39),
        new Command.AdvanceHandover(new Handover(4, new HashClass(1, 8)), Handover.State.FROZEN),
        new Command.CoverBackup(),
        new Command.ActivateShard(),
        new Command.ImportResult(new SavedResult(KEY, Result.Status.REPLACED, Long.MAX_VALUE)),
        new Command.ImportPlaceholder(TAG, 5, 1 << 24, new IndexEntry(6, new long[] {7})));
  }

  private static byte[] encodeCommands(Command... commands) {
    return LogEntryCodec.encodeLogEntry(new LogEntry(3, -4, 5, 6, List.of(commands)));
  }

  @Test
  void sizeOfAStoreDoesNotShowItsKeyCount() {
    assertThat(
            IntStream.rangeClosed(1, IndexEntry.MAX_KEY_COUNT)
                .mapToObj(
                    count -> new IndexEntry(count, LongStream.rangeClosed(1, count).toArray()))
                .map(
                    entry ->
                        new LoggedWrite.Store(
                            TAG, 1, 2, 3, 4, 0, 5, Precondition.NONE, null, entry))
                .map(
                    store ->
                        encodeCommands(new Command.AppendLog(NAME, 0, 8, List.of(store))).length)
                .distinct())
        .hasSize(1);
  }

  @Test
  void everyCommandSurvivesRoundTrip() {
    var entry = new LogEntry(Long.MAX_VALUE, -1, Long.MAX_VALUE, 17, createCommands());
    assertThat(LogEntryCodec.decodeLogEntry(LogEntryCodec.encodeLogEntry(entry)))
        .usingRecursiveComparison()
        .withStrictTypeChecking()
        .ignoringOverriddenEqualsForFieldsMatchingRegexes(".*")
        .isEqualTo(entry);
    Stream<Class<?>> types =
        Stream.of(Command.class, Command.SplitCommand.class)
            .flatMap(type -> Arrays.stream(type.getPermittedSubclasses()));
    assertThat(types.filter(Class::isRecord))
        .allMatch(type -> entry.commands().stream().anyMatch(type::isInstance));
  }

  @Test
  void sizeIsBoundedAndTruncationIsRefused() {
    int headerBytes = encodeCommands().length;
    for (Command command : createCommands()) {
      byte[] bytes = encodeCommands(command);
      assertThat(bytes.length - headerBytes).isBetween(1, LogEntryCodec.computeMaxBytes(command));
      for (int length = headerBytes + 1; length < bytes.length; length++) {
        byte[] prefix = Arrays.copyOf(bytes, length);
        assertThatThrownBy(() -> LogEntryCodec.decodeLogEntry(prefix))
            .isInstanceOf(IllegalArgumentException.class);
      }
    }
  }

  @Test
  void sizeShowsNeitherMissesNorLiveDamagedSlots() {
    int[] blocks = IntStream.range(0, 200).map(index -> index << 18).toArray();
    assertThat(encodeCommands(new Command.Round(createBytes(32), 256, 256, blocks)))
        .hasSameSizeAs(encodeCommands(new Command.Round(createBytes(32), 256, 256, new int[0])));
    assertThat(
            encodeCommands(
                createFinish(new JobDamage(List.of(), 3, List.of(REFERENCE), List.of(REFERENCE)))))
        .hasSameSizeAs(
            encodeCommands(createFinish(new JobDamage(List.of(), 3, List.of(), List.of()))));
  }

  @Test
  void unknownFormatOrCommandIsRefused() {
    byte[] bytes = encodeCommands(new Command.StartRefresh());
    bytes[bytes.length - 1] = 99;
    assertThatThrownBy(() -> LogEntryCodec.decodeLogEntry(bytes))
        .hasMessageContaining("command type 99");
    bytes[0] = 2;
    assertThatThrownBy(() -> LogEntryCodec.decodeLogEntry(bytes))
        .hasMessageContaining("format version 2");
  }
}
