package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.simulation.LoadedCluster.Answer;
import java.util.Collections;
import java.util.HashSet;
import org.junit.jupiter.api.Test;

/** Which missing shares count against a node, in virtual time. */
class BadShareCountTest {
  private static final int NODE_ID = 1;

  private int missingShareCount;

  @Test
  void readThatOvertakesThePutOfItsShareIsNotCounted() {
    var recorder = new RequestRecorder();
    var load = new LoadedCluster(1, 7, recorder::attachTo);
    recorder.responseFilter = delayFlushes(load.cluster.events);

    load.runLoad(2000);

    assertThat(load.takeAnswers()).noneMatch(Answer::isFailure);
    assertThat(missingShareCount).isPositive();
    assertThat(load.cluster.metrics.getBadShareCount()).isZero();
  }

  @Test
  void acknowledgedShareThatANodeWithholdsIsCounted() {
    var recorder = new RequestRecorder();
    var load = new LoadedCluster(1, 7, recorder::attachTo);
    recorder.responseFilter =
        (entry, response, callback) ->
            callback.accept(
                entry.node().id() == NODE_ID && response instanceof Response.Shares reply
                    ? new Response.Shares(
                        reply.state(), Collections.nCopies(reply.shares().size(), null))
                    : response);

    load.runLoad(200);

    assertThat(load.cluster.metrics.getBadShareCount()).isPositive();
  }

  /** Batches commit without the stalled node, and the next leader reads before it has listed it. */
  @Test
  void putsThatACrashOfAllProcessesInterruptedAreNotCounted() {
    var recorder = new RequestRecorder();
    var load = new LoadedCluster(1, 6, recorder::attachTo);
    SimulatedCluster cluster = load.cluster;
    cluster.storageNodes.getFirst().stallWrites(MILLISECONDS.toNanos(400));
    load.runLoad(300);
    cluster.listAllNodes().forEach(SimulatedNode::crash);
    recorder.responseFilter =
        (entry, response, callback) -> {
          if (entry.node().id() == NODE_ID && response instanceof Response.Extents) {
            cluster.events.schedule(MILLISECONDS.toNanos(500), () -> callback.accept(response));
            return;
          }
          if (response instanceof Response.Shares reply) {
            missingShareCount += Collections.frequency(reply.shares(), null);
          }
          callback.accept(response);
        };

    cluster.listAllNodes().forEach(SimulatedNode::start);
    cluster.events.runFor(MILLISECONDS.toNanos(5000));

    assertThat(missingShareCount).isPositive();
    assertThat(cluster.metrics.getBadShareCount()).isZero();
  }

  /** Makes one node answer as if each flush reached it 50 ms late. */
  private RequestRecorder.ResponseFilter delayFlushes(EventQueue events) {
    var delayedLabels = new HashSet<Label>();
    return (entry, response, callback) -> {
      boolean isDelayedNode = entry.node().id() == NODE_ID;
      if (isDelayedNode
          && entry.request() instanceof Request.Put put
          && put.stream() == Request.Put.Stream.DATA) {
        delayedLabels.addAll(put.labels());
        events.schedule(
            MILLISECONDS.toNanos(50),
            () -> {
              put.labels().forEach(delayedLabels::remove);
              callback.accept(response);
            });
        return;
      }
      if (isDelayedNode
          && entry.request() instanceof Request.Get get
          && response instanceof Response.Shares reply) {
        for (int index = 0; index < get.labels().size(); index++) {
          if (delayedLabels.contains(get.labels().get(index))) {
            reply.shares().set(index, null);
            missingShareCount++;
          }
        }
      }
      callback.accept(response);
    };
  }
}
