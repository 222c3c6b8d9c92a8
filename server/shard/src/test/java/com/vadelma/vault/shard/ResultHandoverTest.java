package com.vadelma.vault.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.directory.HashClass;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.SplitEnvironment;
import com.vadelma.vault.shard.split.SplitCodec;
import com.vadelma.vault.shard.split.SplitReply;
import com.vadelma.vault.shard.split.SplitRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ResultHandoverTest {
  private final ShardFixture parent;
  private final List<IdempotencyKey> childKeys = new ArrayList<>();

  ResultHandoverTest() throws Exception {
    parent = new ShardFixture(1);
  }

  /**
   * A child that accepts results and no record, so that the handover stays in its copying phase.
   */
  private CompletableFuture<byte[]> handleChildRequest(int child, byte[] request) {
    SplitRequest.Body body = SplitCodec.decodeRequest(request).body();
    if (body instanceof SplitRequest.PutResults(var results)) {
      results.forEach(result -> childKeys.add(result.key()));
    }
    SplitReply.Status status =
        body instanceof SplitRequest.PutRecord ? SplitReply.Status.FAILED : SplitReply.Status.DONE;
    return CompletableFuture.completedFuture(SplitCodec.encodeReply(SplitReply.of(status)));
  }

  private void storeWithKey(long keyHash) {
    var key = new IdempotencyKey(keyHash, 0, 1);
    parent.runOperation(
        new Operation.Store(
            parent.toTag(0), Precondition.NONE, key, new byte[] {'i', 'd', '0'}, new byte[1]));
    parent.runFor(Duration.ofSeconds(2));
  }

  @Test
  void childReceivesOnlyResultsThatSurviveARecoveryOfTheParent() throws Exception {
    var handovers = new ArrayList<Handover>();
    parent.splitEnvironment =
        new SplitEnvironment(() -> true, () -> handovers, this::handleChildRequest);
    parent.startReplica(null);
    parent.runFor(Duration.ofSeconds(2));
    parent.storeRecord(0, "first");
    handovers.add(new Handover(1, new HashClass(0, 1)));
    parent.runFor(Duration.ofSeconds(5));
    storeWithKey(1);
    parent.isWriteDropped = _ -> true;
    storeWithKey(2);

    parent.startReplica(parent.restoreShard().checkpoint());

    assertThat(childKeys).isNotEmpty().allMatch(parent.replica.getDirectory()::hasResultFor);
  }

  @Test
  void childIsActivatedOnlyAfterTheFreezeIsProven() throws Exception {
    var handover = new Handover(1, new HashClass(0, 1));
    var bodies = new ArrayList<SplitRequest.Body>();
    parent.splitEnvironment =
        new SplitEnvironment(
            () -> true,
            () -> List.of(handover),
            (child, request) -> {
              bodies.add(SplitCodec.decodeRequest(request).body());
              return handleChildRequest(child, request);
            });
    parent.startReplica(null);
    parent.runUntil(() -> bodies.stream().anyMatch(SplitRequest.Activate.class::isInstance));

    parent.removeLastBackupBatch();

    assertThat(parent.restoreShard().children()).isEqualTo(List.of(1));
  }
}
