package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static com.vadelma.vault.engine.SplitFixture.createStore;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.directory.codec.LogEntryCodec;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.LogEntry;
import com.vadelma.vault.engine.split.SplitReply;
import com.vadelma.vault.engine.split.SplitRequest;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * All that providers see of a shard follows from its commands' times and sizes. These tests compare
 * those of a child between runs that differ in a secret.
 */
class SplitVolumeTest {
  /** The scan takes about 6 s. */
  private static final int RECORD_COUNT = 4000;

  private static final int FIRST_NEW_ID = 10_000;

  @Test
  void childShowsNotWhichWritesMove() {
    checkEqual(recordWrites(0, false), recordWrites(1, false));
  }

  @Test
  void comparisonDetectsMissingCover() {
    assertThatThrownBy(() -> checkEqual(recordWrites(0, true), recordWrites(1, true)))
        .hasMessageContaining("command");
  }

  /** The written records move if {@code residue} is 1. */
  private static List<String> recordWrites(int residue, boolean dropsCover) {
    return recordChildCommands(
        fixture -> {
          fixture.interceptor =
              body ->
                  dropsCover && body instanceof SplitRequest.PutCover
                      ? SplitFixture.createReply(SplitReply.Status.DONE)
                      : null;
          for (int index = 0; index < 400; index++) {
            int id = FIRST_NEW_ID + 2 * (index % 150) + residue;
            int bodyBytes = index % 100 == 50 ? 300_000 : index * 37 % 5000;
            submitWrite(
                fixture,
                index % 7 == 0
                    ? BackupFixture.createDelete(id)
                    : createStore(id, index, bodyBytes));
            fixture.advanceMillis(7);
          }
        });
  }

  private static void submitWrite(SplitFixture fixture, Operation write) {
    fixture.submit(
        write,
        outcome ->
            assertThat(outcome).isInstanceOfAny(Outcome.Stored.class, Outcome.Deleted.class));
  }

  /** Each request to the child takes 1 s, or fails, so over a thousand changes wait. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void coverContinuesWhileChangesHaveABacklog(boolean isChildFailing) {
    checkEqual(recordBacklog(0, isChildFailing), recordBacklog(1, isChildFailing));
  }

  private static List<String> recordBacklog(int residue, boolean isChildFailing) {
    return recordChildCommands(
        fixture -> {
          if (isChildFailing) {
            fixture.interceptor = _ -> SplitFixture.createReply(SplitReply.Status.FAILED);
          } else {
            fixture.requestDelayNanos = _ -> 1_000_000_000;
          }
          for (int index = 0; index < 2400; index++) {
            submitWrite(fixture, createStore(FIRST_NEW_ID + 2 * index + residue, 0, 8));
            fixture.advanceMillis(index % 4 == 0 ? 1 : 0);
          }
          fixture.interceptor = _ -> null;
          fixture.advanceMillis(2500);
        });
  }

  /** The scan's fetches wait behind each chart, for about ten rounds. */
  @Test
  void childShowsNoMissesOfTheParentsClients() {
    checkEqual(recordCharts(0), recordCharts(FIRST_NEW_ID));
  }

  private static List<String> recordCharts(int firstId) {
    return recordChildCommands(
        fixture -> {
          for (int index = 0; index < 160; index++) {
            int id = firstId + 2 * index;
            fixture.submit(createFetch(id), outcome -> fixture.checkRecord(id, outcome));
            fixture.advanceMillis(index % 32 == 31 ? 600 : 0);
          }
        });
  }

  /** Runs {@code workload} during the scan. */
  private static List<String> recordChildCommands(Consumer<SplitFixture> workload) {
    var fixture = new SplitFixture(SplitFixture.HALVES);
    fixture.storeRecords(RECORD_COUNT, _ -> 2500);
    fixture.startSplit();
    fixture.runUntil(() -> fixture.getDirectory(1).getRecordCount() > 0);
    var commands = new ArrayList<String>();
    fixture.shards.get(1).proposalListener =
        command -> commands.add(fixture.scheduler.nanoTime() + " " + describeCommand(command));
    workload.accept(fixture);
    assertThat(fixture.getState(1)).isEqualTo(Handover.State.COPYING);
    assertThat(commands).anyMatch(each -> each.contains("AppendLog")).hasSizeGreaterThan(500);
    return commands;
  }

  private static String describeCommand(Command command) {
    int length = LogEntryCodec.encodeLogEntry(new LogEntry(0, 0, 0, 0, List.of(command))).length;
    return command.getClass().getSimpleName()
        + switch (command) {
          case Command.Round round -> " " + round.readingStepCount() + " " + round.stepCount();
          case Command.AppendLog append -> " " + append.cellCount() + " " + length;
          default -> "";
        };
  }

  private static void checkEqual(List<String> actual, List<String> expected) {
    for (int index = 0; index < Math.min(actual.size(), expected.size()); index++) {
      assertThat(actual.get(index)).as("command %d", index).isEqualTo(expected.get(index));
    }
    assertThat(actual.size()).as("the count of commands").isEqualTo(expected.size());
  }
}
