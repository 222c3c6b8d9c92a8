package com.vadelma.vault.shard.store.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.ShardFixture;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class StorageNodesTest {
  @Test
  void hungStreamSuspendsWritesAlthoughAnotherStreamIsAnswered() throws Exception {
    var fixture = new ShardFixture(1);
    var nodes =
        fixture.createNodes(
            fixture.createContext(),
            (_, request, _, callback) ->
                callback.accept(
                    request instanceof Request.Put put && put.stream() == Request.Put.Stream.DATA
                        ? new Response.Unreachable("timeout")
                        : new Response.Done(new Response.NodeState(1, false))));
    StorageNode node = nodes.getNodes(0).getFirst();

    // Each put is answered, or lost, when the fixture next runs.
    for (int second = 0; second < 5; second++) {
      for (var stream : List.of(Request.Put.Stream.DATA, Request.Put.Stream.LOG)) {
        nodes.sendRequest(
            node, new Request.Put(1, new Label(1, 1), List.of(), new byte[0], stream), _ -> {});
      }
      fixture.runFor(Duration.ofSeconds(1));
    }

    assertThat(node.isReachable()).isTrue();
    assertThat(node.acceptsWrites()).isFalse();
  }

  @Test
  void nodeWithSuspendedWritesServesNoExtentFromALostPutUntilItsNextReply() throws Exception {
    var fixture = new ShardFixture(1);
    var rejection = new Response.Rejected(new Response.NodeState(1, false), "full");
    var response = new AtomicReference<Response>(rejection);
    var nodes =
        fixture.createNodes(
            fixture.createContext(), (_, _, _, callback) -> callback.accept(response.get()));
    StorageNode node = nodes.getNodes(0).getFirst();
    var put = new Request.Put(1, new Label(1, 1), List.of(), new byte[0]);
    nodes.sendRequest(node, put, _ -> {});
    fixture.runFor(Duration.ofMillis(10));
    node.markVerified();

    for (Response next : List.of(new Response.Unreachable("closed"), rejection)) {
      response.set(next);
      nodes.sendRequest(node, put, _ -> {});
      fixture.runFor(Duration.ofMillis(10));

      assertThat(node.isReachable()).isTrue();
      assertThat(node.canServeExtent(0)).isEqualTo(next.equals(rejection));
    }
  }

  @Test
  void longSuspensionEndsWhenTheProviderStoresALargeProbeButOnlyFourTimesInARow() throws Exception {
    var fixture = new ShardFixture(1);
    var state = new Response.NodeState(1, false);
    var largePutResponse = new AtomicReference<Response>(new Response.Rejected(state, "too large"));
    var context = fixture.createContext();
    var nodes =
        fixture.createNodes(
            context,
            (_, request, _, callback) ->
                callback.accept(
                    request instanceof Request.Put put && put.labels().size() > 1
                        ? largePutResponse.get()
                        : new Response.Done(state)));
    context.runPeriodically(Duration.ofSeconds(1).toNanos(), nodes::probeSilentNodes);
    // Each failure spends the budget and its reserve. The last suspension lasts until 511 s or
    // later.
    for (int second = 0; second < 300; second++) {
      if (nodes.isWritable()) {
        nodes.recordBatch(0, 1L << 40, false);
      }
      fixture.runFor(Duration.ofSeconds(1));
    }
    assertThat(nodes.isWritable()).isFalse();

    largePutResponse.set(new Response.Done(state));

    for (int count = 0; count < 5; count++) {
      fixture.runFor(Duration.ofSeconds(10));
      assertThat(nodes.isWritable()).as("after %d early ends", count).isEqualTo(count < 4);
      nodes.recordBatch(0, 1L << 40, false);
    }
  }

  /** The provider stores every probe, and fails every batch for 400 s. */
  @Test
  void writesResumeSoonAfterAFaultThatProbesDoNotShow() throws Exception {
    var fixture = new ShardFixture(1);
    var context = fixture.createContext();
    var nodes =
        fixture.createNodes(
            context,
            (_, _, _, callback) ->
                callback.accept(new Response.Done(new Response.NodeState(1, false))));
    context.runPeriodically(Duration.ofSeconds(1).toNanos(), nodes::probeSilentNodes);
    for (int second = 0; second < 400; second++) {
      if (nodes.isWritable()) {
        nodes.recordBatch(0, 1L << 40, false);
      }
      fixture.runFor(Duration.ofSeconds(1));
    }

    fixture.runFor(Duration.ofMinutes(1));

    assertThat(nodes.isWritable()).as("writes a minute after the fault").isTrue();
  }

  /** The provider stores every probe and fails every batch, also those of the backup. */
  @Test
  void retriesOfFailedBatchesDoNotFillTheOtherProviders() throws Exception {
    var fixture = new ShardFixture(1);
    fixture.storeRecord(0, "body");
    fixture.isReplyDropped =
        (node, put) ->
            node.provider() == 3 && !put.extent().equals(Label.getWriteProbeExtent(node.id()));
    int[] shareCounts = new int[8];
    for (int period = 0; period < shareCounts.length; period++) {
      for (int count = 0; count < 60; count++) {
        fixture.storeRecord(count, "body");
        fixture.runFor(Duration.ofSeconds(5));
      }
      shareCounts[period] =
          fixture.disks.get(fixture.members.getFirst()).values().stream().mapToInt(Map::size).sum();
    }

    assertThat(Arrays.stream(shareCounts, 4, 8).max().orElseThrow())
        .as("most shares on a healthy node in the last 20 minutes, against the first 20")
        .isLessThanOrEqualTo(Arrays.stream(shareCounts, 0, 4).max().orElseThrow());
  }

  @Test
  void rejectedPutSuspendsWritesUntilTheNodeStoresAProbe() throws Exception {
    var fixture = new ShardFixture(1);
    var state = new Response.NodeState(1, false);
    var response = new AtomicReference<Response>(new Response.Rejected(state, "full"));
    var nodes =
        fixture.createNodes(
            fixture.createContext(), (_, _, _, callback) -> callback.accept(response.get()));
    StorageNode node = nodes.getNodes(0).getFirst();

    nodes.sendRequest(node, new Request.Put(1, new Label(1, 1), List.of(), new byte[0]), _ -> {});
    fixture.runFor(Duration.ofMillis(100));
    assertThat(node.acceptsWrites()).isFalse();

    fixture.runFor(Duration.ofSeconds(10));
    assertThat(node.acceptsWrites()).isFalse();
    assertThat(Duration.ofNanos(node.getUnavailableNanos(fixture.nanoTime())))
        .isGreaterThan(Duration.ofSeconds(10));

    response.set(new Response.Done(state));
    fixture.runFor(Duration.ofMillis(500));
    assertThat(node.acceptsWrites()).isTrue();
  }
}
