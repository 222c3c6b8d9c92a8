package com.vadelma.vault.gateway.membership;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.ConfigFiles;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.ProviderConfig;
import com.vadelma.vault.shard.api.ShardStatus.ExtentRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the time before which every deleted or replaced record has left all providers. Not
 * thread-safe.
 *
 * <p>Data that is dead at some time lies only in extents that exist at that time. So the tracker
 * samples each shard's next extent number, and waits until all lower ones are released. It then
 * waits for the nodes' erasure timeout, during which every node must be in service without a
 * restart. The directory's own clock does not serve, because it stands still while a shard has no
 * leader.
 */
final class ErasureTracker {
  private static final Logger LOG = LoggerFactory.getLogger(ErasureTracker.class);
  private static final int FORMAT_VERSION = 1;
  private static final int SAMPLES_PER_DEADLINE = 64;
  private static final int MAX_SAMPLE_COUNT = 2 * SAMPLES_PER_DEADLINE;

  /**
   * One inspection at which every shard served and every node was in service.
   *
   * @param incarnations by node name
   */
  record Observation(
      long startMillis,
      long endMillis,
      List<ExtentRange> rangesByShard,
      Map<String, Long> incarnations,
      boolean hasPostgresql) {}

  private record Sample(long timeMillis, List<Long> nextExtentNumbers) {
    boolean isReleased(List<ExtentRange> ranges) {
      // A shard that was created after the sample holds nothing that was dead at its time.
      return ranges.size() >= nextExtentNumbers.size()
          && IntStream.range(0, nextExtentNumbers.size())
              .allMatch(shard -> ranges.get(shard).oldestNumber() >= nextExtentNumbers.get(shard));
    }
  }

  private record Content(int formatVersion, long erasedBeforeMillis, List<Sample> samples) {}

  /** A released sample whose extents the nodes are still overwriting. */
  private record Candidate(long timeMillis, Observation release) {}

  private final Path file;
  private final long deadlineSeconds;
  private final List<Sample> samples = new ArrayList<>();
  private long erasedBeforeMillis;
  private @Nullable Candidate candidate;

  /** Continues from {@code file}. Without a readable one, the time is unknown at first. */
  ErasureTracker(Path file, long deadlineSeconds) {
    this.file = file;
    this.deadlineSeconds = deadlineSeconds;
    try {
      if (Files.exists(file)) {
        Content content = Json.readFile(file, Content.class);
        ConfigFiles.checkFormatVersion(file, content.formatVersion(), FORMAT_VERSION);
        erasedBeforeMillis = content.erasedBeforeMillis();
        samples.addAll(content.samples());
      }
    } catch (ConfigException e) {
      LOG.warn("Ignoring the saved erasure time: {}", e.getMessage());
    }
  }

  @Nullable Instant getErasedBefore() {
    return erasedBeforeMillis == 0 ? null : Instant.ofEpochMilli(erasedBeforeMillis);
  }

  /** Restarts the wait for the nodes, because one may have missed a deletion. */
  void onOutage() {
    candidate = null;
  }

  void addObservation(Observation observation) {
    var previous = new Content(FORMAT_VERSION, erasedBeforeMillis, List.copyOf(samples));
    advanceCandidate(observation);
    long intervalMillis = TimeUnit.SECONDS.toMillis(deadlineSeconds) / SAMPLES_PER_DEADLINE;
    if (samples.isEmpty()
        || (samples.size() < MAX_SAMPLE_COUNT
            && observation.startMillis() - samples.getLast().timeMillis() >= intervalMillis)) {
      samples.add(
          new Sample(
              observation.startMillis(),
              observation.rangesByShard().stream().map(ExtentRange::nextNumber).toList()));
    }
    var content = new Content(FORMAT_VERSION, erasedBeforeMillis, samples);
    try {
      if (!content.equals(previous)) {
        Json.writeFileDurably(file, content);
      }
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", file, e.toString());
    }
  }

  private void advanceCandidate(Observation observation) {
    if (candidate != null
        && candidate.release().incarnations().equals(observation.incarnations())) {
      if (observation.startMillis() - candidate.release().endMillis()
          < computeWaitMillis(observation)) {
        return;
      }
      erasedBeforeMillis = candidate.timeMillis();
      samples.removeIf(sample -> sample.timeMillis() <= erasedBeforeMillis);
    }
    candidate =
        samples.reversed().stream()
            .filter(sample -> sample.isReleased(observation.rangesByShard()))
            .findFirst()
            .map(sample -> new Candidate(sample.timeMillis(), observation))
            .orElse(null);
  }

  /**
   * Doubles a node's timeout, since the deletion first waits for the backup. A PostgreSQL partition
   * is truncated only with its last extent, up to an eighth of the deadline after its first.
   */
  private long computeWaitMillis(Observation observation) {
    long nodeSeconds = ProviderConfig.computeErasureTimeoutSeconds(deadlineSeconds);
    return TimeUnit.SECONDS.toMillis(
        Math.max(2 * nodeSeconds, observation.hasPostgresql() ? deadlineSeconds / 4 : 0));
  }
}
