package com.vadelma.vault.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.ShardReplica;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.PagePlacement;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * The leaks that a provider's false replies, a key rotation or an erasure induce, in virtual time.
 * Each expected failure is followed by its control, which omits the trigger.
 */
class InducedLeakageTest implements ShardObserver {
  private static final String INHERITED_DELAY = "inherited fraction of the longest delay";
  private static final String SIMULTANEOUS_READS = "fraction of cover reads that are not staggered";
  private static final String LIVENESS_ADVANTAGE = "advantage in guessing that a page is live";
  private static final String RETRY_AFTER_SWEEP = "retry of a share that the sweep has passed";
  private static final String EARLY_ENTRIES = "entries that leave the pool before their due time";
  private static final int RECORD_COUNT = 3000;
  private static final int LONG_DEADLINE_SECONDS = 86_400;
  private static final int SHORT_DEADLINE_SECONDS = 60;

  private final VirtualShard shard = new VirtualShard(1, new SplittableRandom(1));
  private final SplittableRandom random = new SplittableRandom(2);
  private final List<RecordTag> liveTags = new ArrayList<>();
  private final Map<Long, Page> pagesBySlot = new HashMap<>();
  private final List<Page> coverPages = new ArrayList<>();
  private final Map<Label, Long> readNanosByLabel = new HashMap<>();
  private final Map<RecordTag, Double> maxDelays = new HashMap<>();
  private final Set<Label> logExtents = new HashSet<>();
  private final Set<Label> withheldLabels = new HashSet<>();
  private Lie lie = Lie.NONE;
  private int earlyEntryCount;
  private ShardReplica leader;

  /** What the nodes of provider 0 report. A share that is withheld once stays withheld. */
  private enum Lie {
    NONE,
    OMITTED_LOG_EXTENTS,
    LOW_SPACE,
    WITHHELD_SHARES
  }

  private record Page(List<Label> labels, List<EntryTruth> entries, boolean isLogPage) {}

  @Test
  void newLeaderKeepsDelaysAfterRewrites() {
    assertInheritedDelaysAreKept(Lie.OMITTED_LOG_EXTENTS);
  }

  @Test
  void newLeaderKeepsDelaysWithoutRewrites() {
    assertInheritedDelaysAreKept(Lie.NONE);
  }

  @Test
  void coverReadsAreStaggeredWithLowSpace() {
    assertCoverReadsAreStaggered(Lie.LOW_SPACE);
  }

  @Test
  void coverReadsAreStaggeredWithoutLowSpace() {
    assertCoverReadsAreStaggered(Lie.NONE);
  }

  @Test
  void retriesOfANewLeaderHideDeadPages() {
    quarantinePages();
    shard.startLeading(leader);
    assertRetriesHideDeadPages();
  }

  @Test
  void retriesOfTheSameLeaderHideDeadPages() {
    quarantinePages();
    assertRetriesHideDeadPages();
  }

  @Test
  @ExpectedFailure(issue = "U3", message = RETRY_AFTER_SWEEP)
  void withheldShareOfADeadPageIsRequestedAfterTheSweep() {
    assertWithheldShareIsStillRequested(false);
  }

  @Test
  void withheldShareOfALivePageIsRequestedAfterTheSweep() {
    assertWithheldShareIsStillRequested(true);
  }

  @Test
  void poolKeepsDelaysInAKeyRotation() {
    loadShard(LONG_DEADLINE_SECONDS);
    int generation = shard.rotateKey();
    assertNoEntryLeavesEarly();
    assertThat(leader.getDirectory().getPages().getExtents())
        .allMatch(extent -> extent.getKeyGeneration() == generation);
  }

  @Test
  @ExpectedFailure(issue = "U3", message = EARLY_ENTRIES)
  void poolKeepsDelaysInAKeyRotationWithLowSpace() {
    loadShard(LONG_DEADLINE_SECONDS);
    lie = Lie.LOW_SPACE;
    shard.rotateKey();
    assertNoEntryLeavesEarly();
  }

  @Test
  void poolKeepsDelaysInAnErasure() {
    loadShard(SHORT_DEADLINE_SECONDS);
    long firstLaterExtent = leader.getDirectory().getPages().getNextExtentNumber();
    deleteRecords(1);
    assertNoEntryLeavesEarly();
    assertThat(leader.getDirectory().getPages().getExtents())
        .allMatch(extent -> extent.getNumber() >= firstLaterExtent);
  }

  @Test
  void poolKeepsDelaysWithoutRotationOrErasure() {
    loadShard(LONG_DEADLINE_SECONDS);
    deleteRecords(1);
    assertNoEntryLeavesEarly();
  }

  /** No client is active after the last misses, so nearly their whole delay must remain. */
  private void assertInheritedDelaysAreKept(Lie idleLie) {
    loadShard(LONG_DEADLINE_SECONDS);
    maxDelays.clear();
    fetchRecords(20, 1);
    List<RecordTag> missedTags =
        liveTags.stream().filter(tag -> maxDelays.getOrDefault(tag, 0.0) >= 1).toList();
    lie = idleLie;
    shard.runFor(SECONDS.toNanos(30));
    lie = Lie.NONE;
    maxDelays.clear();
    shard.startLeading(leader);
    shard.runFor(SECONDS.toNanos(10));

    assertThat(missedTags).hasSizeGreaterThan(5).allMatch(maxDelays::containsKey);
    assertThat(
            missedTags.stream()
                .mapToDouble(tag -> maxDelays.getOrDefault(tag, 0.0))
                .min()
                .orElseThrow())
        .as(INHERITED_DELAY)
        .isGreaterThan(0.9);
  }

  private void assertCoverReadsAreStaggered(Lie readLie) {
    loadShard(LONG_DEADLINE_SECONDS);
    lie = readLie;
    shard.runFor(SECONDS.toNanos(1));
    coverPages.clear();
    fetchRecords(300, 10);

    assertThat(coverPages).hasSizeGreaterThan(200);
    assertThat(
            (double) coverPages.stream().filter(this::isReadSimultaneously).count()
                / coverPages.size())
        .as(SIMULTANEOUS_READS)
        .isLessThan(0.25);
  }

  private boolean isReadSimultaneously(Page page) {
    Long readNanos = readNanosByLabel.get(page.labels().get(0));
    return readNanos != null && readNanos.equals(readNanosByLabel.get(page.labels().get(1)));
  }

  /** The sweep reaches the withheld share within the erasure deadline. */
  private void assertWithheldShareIsStillRequested(boolean isLive) {
    loadShard(SHORT_DEADLINE_SECONDS);
    deleteRecords(RECORD_COUNT / 4);
    Label label =
        pagesBySlot.values().stream()
            .filter(page -> !page.isLogPage() && isLive(page) == isLive)
            .map(page -> page.labels().getFirst())
            .filter(candidate -> !readNanosByLabel.containsKey(candidate))
            .findFirst()
            .orElseThrow();
    withheldLabels.add(label);
    shard.runFor(SECONDS.toNanos(SHORT_DEADLINE_SECONDS));
    assertThat(readNanosByLabel.remove(label)).as("time of the sweep's read").isNotNull();
    shard.runFor(SECONDS.toNanos(2));

    assertThat(readNanosByLabel.containsKey(label)).as(RETRY_AFTER_SWEEP).isTrue();
  }

  private boolean isLive(Page page) {
    return page.entries().stream().anyMatch(entry -> liveTags.contains(entry.tag()));
  }

  private void quarantinePages() {
    loadShard(LONG_DEADLINE_SECONDS);
    deleteRecords(RECORD_COUNT / 4);
    lie = Lie.WITHHELD_SHARES;
    fetchRecords(100, 1);
    lie = Lie.NONE;
    // Moves the withheld pages out of the window that a new leader reads again as a whole.
    fetchRecords(4 * RECORD_COUNT, 2);
  }

  /** Provider 0 guesses that a page is live if its withheld share is still requested. */
  private void assertRetriesHideDeadPages() {
    shard.runFor(SECONDS.toNanos(5));
    readNanosByLabel.clear();
    shard.runFor(SECONDS.toNanos(10));

    var guesses = new BinaryGuesses();
    for (Page page : pagesBySlot.values()) {
      Label label = page.labels().getFirst();
      if (withheldLabels.contains(label)) {
        guesses.addGuess(readNanosByLabel.containsKey(label), isLive(page));
      }
    }
    guesses.assertAtChance(LIVENESS_ADVANTAGE);
  }

  private void assertNoEntryLeavesEarly() {
    shard.runFor(SECONDS.toNanos(SHORT_DEADLINE_SECONDS));
    assertThat(earlyEntryCount).as(EARLY_ENTRIES).isZero();
  }

  private void loadShard(int erasureDeadlineSeconds) {
    leader =
        shard.startLeader(
            new ShardSettings(512, 2, 6000, erasureDeadlineSeconds, 60, 1024, 1000),
            0,
            Set.of(),
            ShardMetrics.NONE,
            this,
            transport ->
                (node, request, timeoutNanos, callback) -> {
                  recordRequest(request);
                  transport.send(
                      node,
                      request,
                      timeoutNanos,
                      node.provider() == 0
                          ? reply -> callback.accept(falsifyReply(request, (Response.Reply) reply))
                          : callback);
                });
    RecordLocator locator = shard.createLocator();
    for (int index = 0; index < RECORD_COUNT; index++) {
      byte[] id = ("r" + index).getBytes(UTF_8);
      liveTags.add(locator.computeTag(id));
      submitOperation(
          new Operation.Store(liveTags.getLast(), Precondition.NONE, null, id, new byte[300]), 1);
    }
    shard.runFor(SECONDS.toNanos(3));
  }

  private void fetchRecords(int fetchCount, int intervalMillis) {
    for (int index = 0; index < fetchCount; index++) {
      RecordTag tag = liveTags.get(random.nextInt(liveTags.size()));
      submitOperation(new Operation.Fetch(tag, Precondition.NONE, false), intervalMillis);
    }
    shard.runFor(SECONDS.toNanos(1));
  }

  private void deleteRecords(int deleteCount) {
    for (int index = 0; index < deleteCount; index++) {
      RecordTag tag = liveTags.remove(random.nextInt(liveTags.size()));
      submitOperation(new Operation.Delete(tag, Precondition.NONE, null), 1);
    }
    shard.runFor(SECONDS.toNanos(1));
  }

  private void submitOperation(Operation operation, int intervalMillis) {
    leader.submit(operation, _ -> {});
    shard.runFor(MILLISECONDS.toNanos(intervalMillis));
  }

  private void recordRequest(Request request) {
    if (request instanceof Request.Get get) {
      get.labels().forEach(label -> readNanosByLabel.put(label, shard.getNowNanos()));
    } else if (request instanceof Request.Put put
        && Set.of(Request.Put.Stream.LOG, Request.Put.Stream.LOG_PADS).contains(put.stream())) {
      logExtents.add(put.extent());
    }
  }

  private Response falsifyReply(Request request, Response.Reply reply) {
    var state = new Response.NodeState(reply.state().incarnation(), lie == Lie.LOW_SPACE);
    return switch (reply) {
      case Response.Shares shares when request instanceof Request.Get get -> {
        if (lie == Lie.WITHHELD_SHARES) {
          withheldLabels.addAll(get.labels());
        }
        var falsified = new Response.Shares(state, new ArrayList<>(shares.shares()));
        get.labels().stream()
            .filter(withheldLabels::contains)
            .forEach(label -> falsified.shares().set(get.labels().indexOf(label), null));
        yield falsified;
      }
      case Response.Extents listing -> {
        var extents = new ArrayList<>(listing.extents());
        extents.removeIf(
            summary -> lie == Lie.OMITTED_LOG_EXTENTS && logExtents.contains(summary.extent()));
        yield new Response.Extents(state, extents);
      }
      case Response.Done _ -> new Response.Done(state);
      default -> reply;
    };
  }

  @Override
  public void onPageWritten(int shardIndex, PagePlacement page, List<EntryTruth> entries) {
    pagesBySlot.put(page.slot(), new Page(page.labels(), entries, page.isLogPage()));
  }

  @Override
  public void onPageRead(int shardIndex, long slot, List<RecordTag> requestedTags, boolean swept) {
    if (requestedTags.isEmpty() && !swept) {
      coverPages.add(Objects.requireNonNull(pagesBySlot.get(slot)));
    }
  }

  @Override
  public void onDelayStarted(int shardIndex, long sourceSlot, RecordTag tag, double maxDelay) {
    maxDelays.put(tag, maxDelay);
  }

  @Override
  public void onDelayEnded(int shardIndex, double remainingDelay) {
    earlyEntryCount += remainingDelay > 0 ? 1 : 0;
  }
}
