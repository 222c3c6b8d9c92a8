package com.vadelma.vault.provider;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.protocol.BodyAuthenticator;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ForwardedPutTest {
  private static final Duration SYNC_TIME = Duration.ofMillis(10);
  private static final Duration TIMEOUT = Duration.ofNanos(PutAssembler.TIMEOUT_NANOS);

  private final Random random = new Random(1);
  private final TestNode node = new TestNode(TestNode.SETTINGS);
  private final Request.Put put = TestNode.createPut(random, TestNode.createLabel(random), 8);
  private final Request.PutHeader header =
      new Request.PutHeader(
          put.owner(),
          put.extent(),
          put.labels(),
          TestNode.SHARE_BYTES,
          BodyAuthenticator.createAuthenticator(put.shares(), random));
  private final Request.PutBody body = new Request.PutBody(put.labels().getFirst(), put.shares());

  @Test
  void relayStoresAndForwardsAlthoughOneTargetIsDown() {
    var relay = new TestNode(TestNode.SETTINGS);
    relay.peers.put("up", node);
    var targets = List.of(new Request.Source("down", "", 1), new Request.Source("up", "", 2));
    assertThat(
            relay.call(
                new Request.Put(put.owner(), put.extent(), put.labels(), put.shares(), targets)))
        .isInstanceOf(Response.Done.class);
    assertThat(node.call(header)).isInstanceOf(Response.Done.class);
    node.disk.losePower(random);
    node.restart();
    assertThat(relay.countServedShares(put)).isEqualTo(8);
    assertThat(node.countServedShares(put)).isEqualTo(8);
  }

  @Test
  void alteredBodyIsIgnoredBeforeAndAfterTheHeader() {
    var altered = new Request.PutBody(body.firstLabel(), put.shares().clone());
    altered.shares()[random.nextInt(put.shares().length)] ^= 1;
    node.call(altered);
    var reply = node.submit(header);
    node.call(altered);
    node.advanceTime(SYNC_TIME);
    assertThat(reply).isNotDone();
    node.call(body);
    node.advanceTime(SYNC_TIME);
    assertThat(reply.getNow(null)).isInstanceOf(Response.Done.class);
    assertThat(node.countServedShares(put)).isEqualTo(8);
  }

  @Test
  void bodyAndHeaderEachExpireWithoutTheOther() {
    node.call(body);
    node.advanceTime(TIMEOUT);
    assertThat(((Response.Rejected) node.call(header)).reason()).contains("timeout");
    assertThat(node.countListedShares()).isZero();
  }

  @Test
  void bodyIsDroppedOnlyWhileTheBufferIsFull() {
    node.call(
        new Request.PutBody(
            TestNode.createLabel(random), new byte[PutAssembler.MAX_BUFFERED_BYTES]));
    node.call(body);
    assertThat(node.call(header)).isInstanceOf(Response.Rejected.class);
    node.call(body);
    assertThat(node.call(header)).isInstanceOf(Response.Done.class);
  }
}
