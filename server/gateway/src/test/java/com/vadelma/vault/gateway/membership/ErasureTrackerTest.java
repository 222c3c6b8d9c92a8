package com.vadelma.vault.gateway.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.shard.api.ShardStatus.ExtentRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ErasureTrackerTest {
  private static final long DEADLINE_SECONDS = 86_400;

  @TempDir Path directory;

  @Test
  void timeAdvancesOnceAllShardsHaveReleasedAndTheNodesHaveErased() {
    addObservation(openTracker(), 1, 0, 0, 1);
    ErasureTracker tracker = openTracker();
    addObservation(tracker, 600, 101, 100, 1);
    addObservation(tracker, 700, 101, 101, 1);
    addObservation(tracker, 719, 101, 101, 1);
    assertThat(tracker.getErasedBefore()).isNull();
    addObservation(tracker, 720, 101, 101, 1);
    assertThat(tracker.getErasedBefore()).isEqualTo(Instant.ofEpochSecond(60));
    assertThat(openTracker().getErasedBefore()).isEqualTo(Instant.ofEpochSecond(60));
  }

  @Test
  void outageOrRestartOfANodeRestartsTheWait() {
    ErasureTracker tracker = openTracker();
    addObservation(tracker, 1, 0, 0, 1);
    addObservation(tracker, 700, 101, 101, 1);
    tracker.onOutage();
    addObservation(tracker, 720, 101, 101, 1);
    addObservation(tracker, 740, 101, 101, 2);
    assertThat(tracker.getErasedBefore()).isNull();
    addObservation(tracker, 760, 101, 101, 2);
    assertThat(tracker.getErasedBefore()).isEqualTo(Instant.ofEpochSecond(60));
  }

  @Test
  void damagedFileMeansAnUnknownTime() throws IOException {
    Files.writeString(directory.resolve("erasure.json"), "{");
    assertThat(openTracker().getErasedBefore()).isNull();
  }

  private ErasureTracker openTracker() {
    return new ErasureTracker(directory.resolve("erasure.json"), DEADLINE_SECONDS);
  }

  /** Both shards start with 100 extents and open one a minute. */
  private static void addObservation(
      ErasureTracker tracker,
      long minute,
      long firstOldestNumber,
      long secondOldestNumber,
      long incarnation) {
    long millis = TimeUnit.MINUTES.toMillis(minute);
    var ranges =
        List.of(
            new ExtentRange(firstOldestNumber, 100 + minute),
            new ExtentRange(secondOldestNumber, 100 + minute));
    tracker.addObservation(
        new ErasureTracker.Observation(millis, millis, ranges, Map.of("n", incarnation), false));
  }
}
