package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.PageTable;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.directory.RecordTable;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.ShardMetrics;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The write-ahead log with lost, silent and dishonest nodes, in virtual time. */
class WriteAheadLogFaultTest {
  private final RequestRecorder recorder = new RequestRecorder();
  private LoadedCluster load;
  private SimulatedCluster cluster;
  private PageTable pages;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logExtentWithOneCopyLeftIsVacatedWithoutRequests(boolean restartsEmpty) {
    startCluster(7);
    Extent extent = findLiveLogExtent();
    List<SimulatedStorageNode> closingNodes = listClosingNodes(extent);
    closingNodes
        .subList(0, 2)
        .forEach(restartsEmpty ? WriteAheadLogFaultTest::replaceDisk : SimulatedStorageNode::crash);
    // Prevents repairs. One could restore the first copy before the leader sees the second loss.
    closingNodes
        .subList(0, 2)
        .forEach(
            node ->
                cluster.network.blockDirection(node.getName(), closingNodes.getLast().getName()));

    cluster.events.runFor(SECONDS.toNanos(4));

    assertThat(extent.isReferenced()).isFalse();
    replaceLeader();
    assertThat(fetchAllRecords()).noneMatch(LoadedCluster.Answer::isFailure);
  }

  @Test
  void unreadableLogExtentQuarantinesOnlyItsRecords() {
    startCluster(7);
    cluster.events.runFor(SECONDS.toNanos(1));
    Extent extent = findLiveLogExtent();
    int provider = extent.getFormat().logProvider();
    Set<Label> lostLabels =
        IntStream.range(0, extent.getCapacity())
            .mapToObj(
                offset ->
                    cluster.names.computeShareLabel(
                        provider, extent, Slots.of(extent.getNumber(), offset)))
            .collect(Collectors.toSet());
    List<RecordTag> lostTags =
        IntStream.range(0, LoadedCluster.RECORD_COUNT)
            .mapToObj(index -> load.createFetch(index).tag())
            .filter(tag -> hasEntryIn(tag, extent))
            .toList();
    recorder.responseFilter =
        (entry, response, callback) ->
            callback.accept(omitShares(lostLabels, entry.request(), response));
    replaceLeader();

    assertThat(fetchAllRecords())
        .filteredOn(LoadedCluster.Answer::isFailure)
        .isNotEmpty()
        .allMatch(
            answer ->
                answer.outcome().equals(new Outcome.Refused(Outcome.RefusalCause.PAGE_UNREADABLE)))
        .extracting(answer -> answer.operation().tag())
        .containsExactlyInAnyOrderElementsOf(lostTags);
    assertThat(extent.getWrappedSeed()).isNull();

    lostLabels.clear();
    cluster.events.runFor(SECONDS.toNanos(1));
    assertThat(fetchAllRecords()).noneMatch(LoadedCluster.Answer::isFailure);
    assertThat(extent.getState()).isEqualTo(Extent.State.RELEASED);
  }

  /** Only one of the emptied nodes replies before the store's batch is durable. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void storeAfterAProviderLostAllDisksUsesNoLostPad(int provider) {
    startCluster(3);
    cluster.events.runFor(SECONDS.toNanos(1));
    cluster.getProviderNodes(provider).forEach(WriteAheadLogFaultTest::replaceDisk);
    var promptNode = new AtomicReference<StorageMember>();
    recorder.responseFilter =
        (entry, response, callback) -> {
          boolean isLate =
              entry.node().provider() == provider
                  && !promptNode.compareAndSet(null, entry.node())
                  && !entry.node().equals(promptNode.get());
          cluster.events.schedule(
              isLate ? MILLISECONDS.toNanos(100) : 0, () -> callback.accept(response));
        };

    load.submitOperation(load.createStore(0, 100));
    assertThat(load.takeAnswers().getFirst().outcome()).isInstanceOf(Outcome.Stored.class);

    replaceLeader();
    load.submitOperation(load.createFetch(0));
    assertThat(load.takeAnswers().getFirst().outcome()).isInstanceOf(Outcome.Found.class);
  }

  /** Its own log extents have no pads there, so they become ready long before the others'. */
  @Test
  void providerThatDelaysLogPadsClosesAtMostHalfOfTheLog() {
    startCluster(3);
    recorder.clearEntries();
    recorder.responseFilter =
        (entry, response, callback) -> {
          boolean isLate =
              entry.node().provider() == 0
                  && entry.request() instanceof Request.Put put
                  && put.stream() == Request.Put.Stream.LOG_PADS;
          cluster.events.schedule(isLate ? SECONDS.toNanos(1) : 0, () -> callback.accept(response));
        };

    load.runLoad(5000);

    var pageCounts = new double[Membership.PROVIDER_COUNT];
    for (RequestRecorder.Entry entry : recorder.entries) {
      if (entry.request() instanceof Request.Put put && put.stream() == Request.Put.Stream.LOG) {
        pageCounts[entry.node().provider()] += put.labels().size();
      }
    }
    assertThat(pageCounts[0] / Arrays.stream(pageCounts).sum())
        .as("the late provider's share of the log")
        .isLessThan(0.52);
  }

  /** A write probe uses the stream of the rejected put, and holds no share of a page. */
  @Test
  void writeProbesDoNotCountAsClosedLogPages() {
    startCluster(3);
    recorder.responseFilter =
        (entry, response, callback) ->
            callback.accept(
                isLogPutToProviderZero(entry) && response instanceof Response.Reply reply
                    ? new Response.Rejected(reply.state(), "read-only disk")
                    : response);
    load.runLoad(500);
    recorder.clearEntries();

    cluster.events.runFor(SECONDS.toNanos(600));

    assertThat(recorder.entries.stream().filter(WriteAheadLogFaultTest::isLogPutToProviderZero))
        .hasSizeGreaterThan(2000);
    assertThat(recorder.firstLogProvider).isEqualTo(-1);
  }

  private static boolean isLogPutToProviderZero(RequestRecorder.Entry entry) {
    return entry.node().provider() == 0
        && entry.request() instanceof Request.Put put
        && put.stream() == Request.Put.Stream.LOG;
  }

  @Test
  void stalledBatchIsSentAgainToAnotherProvider() {
    startCluster(3);
    cluster.events.runFor(SECONDS.toNanos(1));
    recorder.clearEntries();
    load.submitOperation(load.createStore(0, 100));
    cluster.events.runUntil(SECONDS.toNanos(1), () -> recorder.firstLogProvider >= 0);

    cluster
        .getProviderNodes(recorder.firstLogProvider)
        .subList(0, 2)
        .forEach(node -> load.pauseNode(node, 1000));

    LoadedCluster.Answer answer = load.takeAnswers().getFirst();
    assertThat(answer.outcome()).isInstanceOf(Outcome.Stored.class);
    assertThat(answer.latencyNanos()).isLessThan(MILLISECONDS.toNanos(100));
    assertThat(cluster.metrics.getCount(ShardMetrics.Counter.RESENT_PAGES)).isOne();
  }

  private void startCluster(int nodeCount) {
    load = new LoadedCluster(1, nodeCount, recorder::attachTo);
    cluster = load.cluster;
    pages = cluster.getCommittedDirectory().getPages();
  }

  private Extent findLiveLogExtent() {
    return pages.getLogExtents().stream()
        .filter(extent -> extent.getState() == Extent.State.CLOSED && extent.isReferenced())
        .toList()
        .getLast();
  }

  private List<SimulatedStorageNode> listClosingNodes(Extent extent) {
    return Arrays.stream(extent.getReplicas(extent.getFormat().logProvider()))
        .mapToObj(id -> cluster.storageNodes.get(id - 1))
        .toList();
  }

  private boolean hasEntryIn(RecordTag tag, Extent extent) {
    RecordTable records = cluster.getCommittedDirectory().getRecords();
    RecordLocation location = records.findRecord(tag);
    return IntStream.range(RecordLocation.WHOLE_RECORD, location.getEntryCount())
        .mapToLong(index -> records.findEntrySlot(tag, location.version(), index))
        .anyMatch(slot -> Slots.getExtentNumber(slot) == extent.getNumber());
  }

  private static Response omitShares(Set<Label> labels, Request request, Response response) {
    if (!(request instanceof Request.Get get && response instanceof Response.Shares reply)) {
      return response;
    }
    return new Response.Shares(
        reply.state(),
        IntStream.range(0, get.labels().size())
            .mapToObj(
                index ->
                    labels.contains(get.labels().get(index)) ? null : reply.shares().get(index))
            .toList());
  }

  private static void replaceDisk(SimulatedStorageNode node) {
    node.crash();
    node.wipeDisk();
    node.start();
  }

  private void replaceLeader() {
    cluster.drawLeader().crash();
    cluster.events.runFor(SECONDS.toNanos(3));
  }

  private List<LoadedCluster.Answer> fetchAllRecords() {
    for (int index = 0; index < LoadedCluster.RECORD_COUNT; index++) {
      load.submitOperation(load.createFetch(index));
      cluster.events.runFor(MILLISECONDS.toNanos(1));
    }
    return load.takeAnswers();
  }
}
