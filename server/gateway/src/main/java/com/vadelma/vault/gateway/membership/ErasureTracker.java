package com.vadelma.vault.gateway.membership;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.ConfigFiles;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.api.ShardStatus.ExtentRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the time before which every deleted or replaced record has left all providers. One thread
 * adds observations, and any thread may read the results.
 *
 * <p>Data that is dead at some time lies only in extents that exist at that time. So the tracker
 * samples each shard's next extent number, and the position of its backup, which has records' tags.
 * A sample's time is confirmed once:
 *
 * <ol>
 *   <li>every shard has released all extents with lower numbers;
 *   <li>every PostgreSQL server has truncated the partitions that had rows at the sample;
 *   <li>every member lists none of those extents and no backup up to that position;
 *   <li>every node then, without a restart, has overwritten all dead bytes that it had after that
 *       listing.
 * </ol>
 */
final class ErasureTracker {
  private static final Logger LOG = LoggerFactory.getLogger(ErasureTracker.class);

  /** The time in a file of an earlier format lacks confirmations, so such a file is ignored. */
  private static final int FORMAT_VERSION = 3;

  private static final int SAMPLES_PER_DEADLINE = 64;
  private static final int MAX_SAMPLE_COUNT = 2 * SAMPLES_PER_DEADLINE;

  /** Covers the inspections that confirm an erasure, which a short deadline leaves no time for. */
  private static final long CONFIRMATION_MARGIN_SECONDS = 30;

  /** One inspection at which every shard served. */
  record Observation(
      long startMillis,
      List<ExtentRange> rangesByShard,
      List<Long> backupPositions,
      List<StorageMember> nodes) {}

  /** {@code partitionTokens} holds the erasure tokens of each PostgreSQL member, by name. */
  private record Sample(
      long timeMillis,
      List<Long> nextExtentNumbers,
      List<Long> backupPositions,
      Map<String, List<Label>> partitionTokens) {
    /** A shard that was created after the sample holds nothing that was dead at its time. */
    List<Integer> listUnreleasedShards(List<ExtentRange> ranges) {
      return IntStream.range(0, nextExtentNumbers.size())
          .filter(
              shard ->
                  shard >= ranges.size()
                      || ranges.get(shard).oldestNumber() < nextExtentNumbers.get(shard))
          .boxed()
          .toList();
    }
  }

  private record Content(int formatVersion, long erasedBeforeMillis, List<Sample> samples) {}

  /**
   * A sample whose extents are released and whose partitions are truncated.
   *
   * @param releasedNumbers each shard's oldest extent number when that was observed
   * @param tokensAfterDeletion by the name of each node that lists none of the sample's extents
   */
  private record Candidate(
      Sample sample,
      List<Long> releasedNumbers,
      Map<String, Response.Labels> tokensAfterDeletion) {}

  private final Path file;
  private final long deadlineSeconds;
  private final ErasureProbe probe;
  private final long trackedSinceMillis;
  private final List<Sample> samples = new ArrayList<>();
  private long previousStartMillis;
  private @Nullable Candidate candidate;
  private volatile long erasedBeforeMillis;
  private volatile String obstacle = "this gateway has not asked the providers yet";

  /** Continues from {@code file}. Without a readable one, the time is unknown at first. */
  ErasureTracker(Path file, long deadlineSeconds, ErasureProbe probe, long nowMillis) {
    this.file = file;
    this.deadlineSeconds = deadlineSeconds;
    this.probe = probe;
    try {
      if (Files.exists(file)) {
        Content content = Json.readFile(file, Content.class);
        ConfigFiles.checkFormatVersion(file, content.formatVersion(), FORMAT_VERSION);
        if (content.formatVersion() == FORMAT_VERSION) {
          erasedBeforeMillis = content.erasedBeforeMillis();
          samples.addAll(content.samples());
        }
      }
    } catch (ConfigException e) {
      LOG.warn("Ignoring the saved erasure time: {}", e.getMessage());
    }
    previousStartMillis = nowMillis;
    trackedSinceMillis = samples.isEmpty() ? nowMillis : samples.getFirst().timeMillis();
  }

  @Nullable Instant getErasedBefore() {
    return erasedBeforeMillis == 0 ? null : Instant.ofEpochMilli(erasedBeforeMillis);
  }

  /** Returns a warning if a deletion may be past the deadline at {@code now}, and unconfirmed. */
  Optional<String> describeLateErasure(Instant now) {
    var since =
        Instant.ofEpochMilli(erasedBeforeMillis == 0 ? trackedSinceMillis : erasedBeforeMillis);
    return now.isAfter(since.plusSeconds(deadlineSeconds + CONFIRMATION_MARGIN_SECONDS))
        ? Optional.of("erasure is late for records deleted since %s: %s".formatted(since, obstacle))
        : Optional.empty();
  }

  /**
   * Records that an inspection gave no {@link Observation}.
   *
   * @param retainingShards the parents of finished splits that may still hold moved records
   */
  void onOutage(List<Integer> retainingShards) {
    obstacle =
        retainingShards.isEmpty()
            ? "a shard is out of service or being split"
            : "shards %s may retain records that a finished split moved; check their unreadable blocks, and that their children serve"
                .formatted(retainingShards);
  }

  /** Blocks while it queries the storage members. */
  void addObservation(Observation observation) {
    var tokensByNode = new HashMap<String, Response.Labels>();
    var partitionTokens = new TreeMap<String, List<Label>>();
    for (StorageMember node : observation.nodes()) {
      Response.Labels tokens = probe.fetchTokens(node).orElse(null);
      if (tokens == null) {
        String remedy =
            node.kind() == StorageKind.POSTGRESQL
                ? "check that it runs and that its standbys replay WAL without delay"
                : "start, upgrade or remove it";
        obstacle = "node %s does not report erasures; %s".formatted(node.name(), remedy);
        return;
      }
      tokensByNode.put(node.name(), tokens);
      if (node.kind() == StorageKind.POSTGRESQL) {
        partitionTokens.put(node.name(), tokens.labels());
      }
    }
    var previous = new Content(FORMAT_VERSION, erasedBeforeMillis, List.copyOf(samples));
    addSampleIfDue(observation, partitionTokens);
    advanceCandidate(observation, tokensByNode);
    if (candidate == null) {
      selectCandidate(observation, tokensByNode);
      advanceCandidate(observation, tokensByNode);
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

  /** Dates the sample at the previous observation, so that it covers the puts in flight then. */
  private void addSampleIfDue(Observation observation, Map<String, List<Label>> partitionTokens) {
    long timeMillis = Math.min(previousStartMillis, observation.startMillis());
    previousStartMillis = observation.startMillis();
    long intervalMillis = TimeUnit.SECONDS.toMillis(deadlineSeconds) / SAMPLES_PER_DEADLINE;
    if (samples.isEmpty()
        || (samples.size() < MAX_SAMPLE_COUNT
            && timeMillis - samples.getLast().timeMillis() >= intervalMillis)) {
      samples.add(
          new Sample(
              timeMillis,
              observation.rangesByShard().stream().map(ExtentRange::nextNumber).toList(),
              observation.backupPositions(),
              partitionTokens));
    }
  }

  /** Selects the newest sample whose extents are released and whose partitions are truncated. */
  private void selectCandidate(Observation observation, Map<String, Response.Labels> tokensByNode) {
    for (Sample sample : samples.reversed()) {
      List<Integer> shards = sample.listUnreleasedShards(observation.rangesByShard());
      List<String> servers =
          sample.partitionTokens().entrySet().stream()
              .filter(entry -> containsAnyToken(tokensByNode.get(entry.getKey()), entry.getValue()))
              .map(Map.Entry::getKey)
              .toList();
      if (!shards.isEmpty()) {
        obstacle =
            "shards %s still use older extents; check their unreadable data, and that their refresh advances"
                .formatted(shards);
      } else if (!servers.isEmpty()) {
        obstacle =
            "PostgreSQL servers %s have not truncated a partition; check for long transactions and shares without counts"
                .formatted(servers);
      } else {
        candidate =
            new Candidate(
                sample,
                observation.rangesByShard().stream().map(ExtentRange::oldestNumber).toList(),
                new HashMap<>());
        return;
      }
    }
  }

  private void advanceCandidate(
      Observation observation, Map<String, Response.Labels> tokensByNode) {
    if (candidate == null) {
      return;
    }
    var pendingNames = new ArrayList<String>();
    for (StorageMember node : observation.nodes()) {
      if (!confirmErasure(candidate, node, Objects.requireNonNull(tokensByNode.get(node.name())))) {
        pendingNames.add(node.name());
      }
    }
    if (pendingNames.isEmpty()) {
      erasedBeforeMillis = candidate.sample().timeMillis();
      samples.removeIf(sample -> sample.timeMillis() <= erasedBeforeMillis);
      candidate = null;
    } else {
      obstacle =
          "nodes %s still hold deleted shares or old backups; check their logs and erasure_timeout_seconds"
              .formatted(pendingNames);
    }
  }

  private boolean confirmErasure(Candidate pending, StorageMember node, Response.Labels tokens) {
    long incarnation = tokens.state().incarnation();
    Response.Labels baseline = pending.tokensAfterDeletion().get(node.name());
    if (baseline != null && baseline.state().incarnation() == incarnation) {
      return !containsAnyToken(tokens, baseline.labels());
    }
    boolean hasDeletedExtents =
        probe.hasDeletedExtents(
            node, incarnation, pending.releasedNumbers(), pending.sample().backupPositions());

    if (node.kind() == StorageKind.POSTGRESQL) {
      // Its partitions are truncated, but the load of a dump can bring an extent back.
      return hasDeletedExtents;
    }
    if (hasDeletedExtents) {
      // Fetches again, because a deletion may have arrived between the two requests.
      probe
          .fetchTokens(node)
          .filter(reply -> reply.state().incarnation() == incarnation)
          .ifPresent(reply -> pending.tokensAfterDeletion().put(node.name(), reply));
    }
    return false;
  }

  /** {@code reply} is null for a member that has been removed. */
  private static boolean containsAnyToken(Response.@Nullable Labels reply, List<Label> tokens) {
    return reply != null && !Collections.disjoint(new HashSet<>(tokens), reply.labels());
  }
}
