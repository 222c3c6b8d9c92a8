package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.common.ProviderConfig;
import com.vadelma.vault.common.Release;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.network.EventLoops;
import com.vadelma.vault.protocol.BufferPut;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.ReplyCodec;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.WireFormat;
import com.vadelma.vault.provider.ProviderNode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Single storage nodes, through their TLS port. */
class ProviderNodeTest {
  private static final String NODE = "p0-n0";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private static LocalCluster cluster;
  private static StorageClient gateway;

  private final Random random = new Random();

  @BeforeAll
  static void createBundles(@TempDir Path directory) throws IOException {
    cluster = LocalCluster.open(directory, new LocalClusterOptions().setRequestLog(true));
    gateway = new StorageClient(cluster, "g0");
  }

  @AfterAll
  static void stopNodes() throws IOException {
    gateway.close();
    cluster.close();
  }

  @Test
  void nodeMeetsTheStorageContract() throws IOException {
    try (var _ = startNode(NODE)) {
      StorageContract.checkMember(gateway, NODE);
      assertThat(((Response.Done) gateway.call(NODE, new Request.Probe())).state().release())
          .isEqualTo(Release.VERSION);
    }
  }

  @Test
  void otherProviderNodesMayNotConnect() throws IOException {
    Request.Put put = StorageClient.createPut(random, 2);
    try (var _ = startNode(NODE);
        var peer = new StorageClient(cluster, "p0-n1");
        var stranger = new StorageClient(cluster, "p1-n0")) {
      gateway.call(NODE, put);
      var get = new Request.Get(put.labels());
      assertThat(((Response.Shares) gateway.call(NODE, get)).shares()).doesNotContainNull();
      assertThat(peer.call(NODE, get)).isInstanceOf(Response.Unreachable.class);
      assertThat(stranger.call(NODE, get)).isInstanceOf(Response.Unreachable.class);
    }
  }

  @Test
  void gatewayRefusesNodeWithAnotherName() throws IOException {
    StorageMember node = gateway.getMember(NODE);
    var misaddressed =
        new StorageMember(9, "p0-n1", 0, "", node.kind(), "", node.host(), node.port(), false);
    try (var _ = startNode(NODE)) {
      assertThat(gateway.send(misaddressed, new Request.Probe(), TIMEOUT).join())
          .isInstanceOf(Response.Unreachable.class);
    }
  }

  @Test
  void restartedNodeHasItsSharesAndNewIncarnation() throws IOException {
    Request.Put put = StorageClient.createPut(random, 8);
    Response.NodeState before;
    try (var _ = startNode(NODE)) {
      before = ((Response.Done) gateway.call(NODE, put)).state();
    }
    assertThat(gateway.call(NODE, new Request.Probe())).isInstanceOf(Response.Unreachable.class);
    try (var _ = startNode(NODE)) {
      var reply = (Response.Shares) gateway.call(NODE, new Request.Get(put.labels()));
      assertThat(reply.shares()).doesNotContainNull();
      assertThat(reply.state().incarnation()).isNotEqualTo(before.incarnation());
    }
  }

  @Test
  void requestLogHasOneLinePerItemBeforeTheReply() throws IOException {
    String name = "p2-n0";
    Request.Put put = StorageClient.createPut(random, 2);
    try (var _ = startNode(name)) {
      gateway.call(name, put);
      gateway.call(name, new Request.Get(put.labels().subList(0, 1)));
      gateway.call(name, new Request.Delete(List.of(put.extent())));
      List<JsonNode> lines =
          Json.MAPPER
              .readerFor(JsonNode.class)
              .<JsonNode>readValues(Files.readAllBytes(cluster.getNode(name).requestLog()))
              .readAll();
      assertThat(lines)
          .map(
              line ->
                  String.join(
                      " ",
                      Stream.of("peer", "batch", "op", "label", "bytes")
                          .map(key -> line.get(key).asText())
                          .toList()))
          .containsExactly(
              "g0 1 put " + put.labels().get(0) + " 4608",
              "g0 1 put " + put.labels().get(1) + " 4608",
              "g0 2 get " + put.labels().get(0) + " 4608",
              "g0 3 delete " + put.extent() + " 0");
      assertThat(lines.getFirst().get("extent").asText()).isEqualTo(put.extent().toString());
      assertThat(lines.getFirst().get("stream").asText()).isEqualTo("data");
      assertThat(lines).map(line -> line.get("time_us").asLong()).isSorted().doesNotContain(0L);
    }
  }

  @Test
  void requestLogHasTheMaskOfEachItem() throws IOException {
    String name = "p2-n1";
    try (var _ = startNode(name)) {
      gateway.call(name, StorageClient.createSlotsGet(List.of(new Label(1, 2)), 0x8001, 48));
      JsonNode line = Json.MAPPER.readTree(Files.readAllBytes(cluster.getNode(name).requestLog()));
      assertThat(Stream.of("op", "label", "mask", "slot_bytes", "bytes", "traffic_class"))
          .map(key -> line.get(key).asText())
          .containsExactly("get", new Label(1, 2).toString(), "32769", "48", "96", "interactive");
    }
  }

  @Test
  void invalidMaskedGetIsRejectedAndTheConnectionStaysOpen() throws IOException {
    Request.GetSlots invalidGet = StorageClient.createSlotsGet(List.of(new Label(1, 2)), 1, 48);
    invalidGet.masks()[0] = 0;
    try (var _ = startNode(NODE)) {
      assertThat(((Response.Rejected) gateway.call(NODE, invalidGet)).reason())
          .isEqualTo("invalid request: the mask of item 0 is zero");
      assertThat(gateway.call(NODE, new Request.Probe())).isInstanceOf(Response.Done.class);
    }
  }

  @Test
  void putsToAStoppedNodeReleaseTheirBufferAndFailOnTheLoopAfterTheCall() {
    ByteBuf items = Unpooled.directBuffer().writeZero(1024);
    var put =
        new BufferPut(1, new Label(1, 1), List.of(new Label(1, 2)), items, Request.Put.Stream.LOG);
    // The first waits for the connection, and the second is refused within the reconnect delay.
    for (int count = 0; count < 2; count++) {
      var hasReturned = new AtomicBoolean();
      var isCallbackValid = new CompletableFuture<Boolean>();
      Consumer<Response> callback =
          response ->
              isCallbackValid.complete(
                  response instanceof Response.Unreachable
                      && hasReturned.get()
                      && gateway.getEventLoop().inEventLoop());
      gateway
          .getEventLoop()
          .execute(
              () -> {
                gateway
                    .getTransport()
                    .sendPut(gateway.getMember("p3-n2"), put, TIMEOUT.toNanos(), callback);
                hasReturned.set(true);
              });
      assertThat(isCallbackValid.join()).isTrue();
      assertThat(items.refCnt()).isOne();
    }
  }

  @Test
  void frozenNodeTimesOutThenFillsBoundedQueueThenRecovers() throws IOException {
    String name = "p3-n0";
    StorageMember node = gateway.getMember(name);
    cluster.startNode(name);
    waitUntilReachable(name);
    cluster.pauseNode(name);
    Request.Put put = StorageClient.createPut(random, 256);
    List<CompletableFuture<Response>> responses =
        Stream.generate(() -> gateway.send(node, put, TIMEOUT)).limit(60).toList();
    assertThat(responses.getLast().join()).isInstanceOf(Response.Unreachable.class);
    assertThat(responses.stream().filter(CompletableFuture::isDone).map(CompletableFuture::join))
        .contains(new Response.Unreachable("the send queue is full"));
    var logPut =
        new Request.Put(
            put.owner(), put.extent(), put.labels(), put.shares(), Request.Put.Stream.LOG);
    CompletableFuture<Response> logResponse = gateway.send(node, logPut, TIMEOUT);
    assertThat(gateway.send(node, new Request.Probe(), Duration.ofMillis(50)).join())
        .isInstanceOf(Response.Unreachable.class);
    cluster.resumeNode(name);
    assertThat(logResponse.join())
        .as("a log put beside a full bulk queue")
        .isInstanceOf(Response.Done.class);
    waitUntilReachable(name);
  }

  @Test
  void nodeOfTheFirstReleaseIsIdentifiedAndGetsNoPuts() throws IOException {
    String name = "p1-n1";
    StorageMember node = gateway.getMember(name);
    NodeTls tls = NodeTls.load(cluster.getNode(name).bundleDirectory().resolve("tls"));
    EventLoopGroup loops = EventLoops.createGroup("old-node", 1);
    try {
      EventLoops.createServerBootstrap(
              loops,
              channel -> {
                channel
                    .pipeline()
                    .addLast(tls.createHandler(tls.createServerContext(_ -> true), channel));
                WireFormat.addFraming(channel);
                channel.pipeline().addLast(new PlainDoneHandler());
              })
          .bind(node.host(), node.port())
          .syncUninterruptibly();

      var probeReply = (Response.Done) gateway.call(name, new Request.Probe());
      var putReply = (Response.Rejected) gateway.call(name, StorageClient.createPut(random, 1));

      assertThat(probeReply.state().release()).isEqualTo("0.1.0");
      assertThat(putReply.reason()).contains("release 0.1.0", "upgrade the node");
      assertThat(gateway.call(name, new Request.ListErasureTokens()))
          .isInstanceOf(Response.Rejected.class);
    } finally {
      loops.shutdownGracefully();
    }
  }

  /** Answers every request as release 0.1.0 answers a probe or a put. */
  private static final class PlainDoneHandler extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      var done = new Response.Done(new Response.NodeState(1, false));
      context.writeAndFlush(
          ReplyCodec.encode(context.alloc(), WireFormat.readRequestId(frame), done));
    }
  }

  private static ProviderNode startNode(String name) throws IOException {
    ProviderNode node =
        ProviderNode.start(ProviderConfig.load(cluster.getNode(name).bundleDirectory()));
    waitUntilReachable(name);
    // A restarted node takes deletes only after contact with a second gateway.
    try (var secondGateway = new StorageClient(cluster, "g1")) {
      secondGateway.call(name, new Request.Probe());
    }
    return node;
  }

  private static void waitUntilReachable(String name) throws IOException {
    assertThat(
            Polling.waitUntil(
                TIMEOUT, () -> gateway.call(name, new Request.Probe()) instanceof Response.Done))
        .isTrue();
  }
}
