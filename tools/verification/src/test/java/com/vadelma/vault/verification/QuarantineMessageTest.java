package com.vadelma.vault.verification;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.ShardReplica;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.simulation.VirtualShard;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** What a leader logs while nodes of one provider restart for 6 s, in virtual time. */
class QuarantineMessageTest {
  private static final String DESCRIPTION = "log of a restart that lost no record";
  private static final String RESTORE_ADVICE = "Restore the provider's nodes or disks";

  private final VirtualShard shard = new VirtualShard(1, new SplittableRandom(1));
  private long restartEndNanos;
  private boolean hasOldDisk;
  private int respondingNodeCount = 1;

  @Test
  void restartBesideAnOldDiskDoesNotAdviseARestore() {
    hasOldDisk = true;
    assertThat(captureLogOfRestart()).as(DESCRIPTION).doesNotContain(RESTORE_ADVICE);
  }

  @Test
  void restartBesideACurrentDiskDoesNotAdviseARestore() {
    assertThat(captureLogOfRestart()).as(DESCRIPTION).doesNotContain(RESTORE_ADVICE);
  }

  @Test
  void sharesThatAllNodesLackAdviseARestore() {
    hasOldDisk = true;
    respondingNodeCount = 3;

    assertThat(captureLogOfRestart()).contains(RESTORE_ADVICE);
  }

  private String captureLogOfRestart() {
    ShardReplica leader =
        shard.startLeader(
            new ShardSettings(512, 2, 6000, 86_400, 60, 64, 16),
            0,
            Set.of(),
            ShardMetrics.NONE,
            ShardObserver.NONE,
            transport ->
                (node, request, timeoutNanos, callback) ->
                    transport.send(
                        node,
                        request,
                        timeoutNanos,
                        reply -> callback.accept(injectFault(node.provider(), node.id(), reply))));
    RecordLocator locator = shard.createLocator();
    var stores = new ArrayList<Operation>();
    var fetches = new ArrayList<Operation>();
    for (int index = 0; index < 500; index++) {
      byte[] id = Integer.toString(index).getBytes(UTF_8);
      stores.add(
          new Operation.Store(locator.computeTag(id), Precondition.NONE, null, id, new byte[300]));
      fetches.add(new Operation.Fetch(locator.computeTag(id), Precondition.NONE, false));
    }
    runOperations(leader, stores);

    var log = new ByteArrayOutputStream();
    PrintStream standardError = System.err;
    System.setErr(new PrintStream(log, true, UTF_8));
    try {
      restartEndNanos = shard.getNowNanos() + SECONDS.toNanos(6);
      runOperations(leader, fetches);
    } finally {
      System.setErr(standardError);
    }
    assertThat(runOperations(leader, fetches))
        .hasSameSizeAs(stores)
        .hasOnlyElementsOfType(Outcome.Found.class);
    return log.toString(UTF_8);
  }

  private List<Outcome> runOperations(ShardReplica leader, List<Operation> operations) {
    var outcomes = new ArrayList<Outcome>();
    for (Operation operation : operations) {
      leader.submit(operation, outcomes::add);
      shard.runFor(MILLISECONDS.toNanos(2));
    }
    shard.runFor(SECONDS.toNanos(15));
    return outcomes;
  }

  /** Node 1 is the first of provider 0 to be up again. */
  private Response injectFault(int provider, int nodeId, Response response) {
    if (provider != 0
        || shard.getNowNanos() >= restartEndNanos
        || !(response instanceof Response.Shares reply)) {
      return response;
    }
    if (nodeId > respondingNodeCount) {
      return new Response.Rejected(reply.state(), "starting");
    }
    return hasOldDisk
        ? new Response.Shares(reply.state(), Collections.nCopies(reply.shares().size(), null))
        : reply;
  }
}
