package com.vadelma.vault.storage;

import static com.vadelma.vault.storage.StorageFixture.listAllSlots;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.TrafficClass;
import com.vadelma.vault.storage.StorageFixture.SentRequest;
import com.vadelma.vault.storage.arrays.ArrayStore.Priority;
import com.vadelma.vault.storage.arrays.SlotList;
import com.vadelma.vault.storage.memory.MemoryNode;
import com.vadelma.vault.storage.memory.MemoryNode.Link;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SlotReadTest {
  private final StorageFixture fixture = new StorageFixture(7);
  private final StoredArray array = fixture.addArray(0, 256);

  private static List<String> describeGets(StorageFixture fixture) {
    return fixture.listRequests(Request.GetSlots.class).stream()
        .map(
            sent -> {
              var get = (Request.GetSlots) sent.request();
              return sent.nodeId() + " " + get.listLabels() + Arrays.toString(get.masks());
            })
        .toList();
  }

  private SlotList listSlots(int... positions) {
    var slots = new SlotList(positions.length);
    Arrays.stream(positions).forEach(position -> slots.addSlot(array, position));
    return slots;
  }

  @ParameterizedTest(name = "{0} nodes")
  @CsvSource({"3, 1", "5, 2", "7, 4", "48, 4"})
  void roundSendsOneGetPerDataNodeWhateverTheNumberOfArrays(int nodeCount, int expectedGetCount) {
    var shard = new StorageFixture(nodeCount);
    IntStream.range(0, 50).forEach(_ -> shard.addArray(0, 128));
    shard.requests.clear();

    shard.measureRound(shard.drawSlots(0, 300));

    assertThat(shard.listRequests(Request.GetSlots.class)).hasSize(expectedGetCount);
  }

  @ParameterizedTest(name = "with a silent node: {0}")
  @ValueSource(booleans = {false, true})
  void requestsDoNotDependOnTheOrderOfTheSlots(boolean hasSilentNode) {
    IntStream.range(0, 5).forEach(_ -> fixture.addArray(0, 128));
    SlotList slots = fixture.drawSlots(0, 100);
    var reversed = new SlotList(slots.size());
    for (int index = slots.size() - 1; index >= 0; index--) {
      reversed.addSlot(slots.getArray(index), slots.getPosition(index));
    }
    var logs = new ArrayList<List<String>>();
    for (SlotList order : List.of(slots, reversed)) {
      fixture.restartLeader();
      fixture.advanceMillis(10);
      fixture.getNode(array, 2).setLink(hasSilentNode ? Link.SILENT : Link.UP);
      fixture.requests.clear();
      fixture.measureRound(order);
      logs.add(describeGets(fixture));
    }
    assertThat(logs.getFirst()).hasSize(hasSilentNode ? 9 : 4).isEqualTo(logs.getLast());
  }

  @Test
  void lateGetIsRebuiltFromTheSameMasksAtTheOtherNodes() {
    // The hedge delay is longer until the store has measured the usual latency.
    fixture.measureRound(listAllSlots(array));
    fixture.getNode(array, 0).pauseUntil(fixture.scheduler.nanoTime() + 200_000_000);
    fixture.requests.clear();

    assertThat(fixture.measureRound(listSlots(1, 5))).isBetween(3.0, 4.0);

    List<SentRequest> gets = fixture.listRequests(Request.GetSlots.class);
    assertThat(gets).extracting(SentRequest::nodeId).isEqualTo(array.layout().nodeIds());
    assertThat(gets)
        .allSatisfy(
            sent ->
                assertThat(((Request.GetSlots) sent.request()).masks())
                    .containsExactly((short) 0b100010));
    assertThat(fixture.hedgeCount).isEqualTo(1);
  }

  @Test
  void roundsAreHedgedAtOnceOnlyWhileTheNodeIsLate() {
    fixture.getNode(array, 0).pauseUntil(fixture.scheduler.nanoTime() + 200_000_000);
    fixture.measureRound(listSlots(0));
    fixture.requests.clear();

    assertThat(fixture.measureRound(listSlots(2, 17, 34, 51))).isEqualTo(0.5);
    assertThat(fixture.listRequests(Request.GetSlots.class)).hasSize(6);

    fixture.advanceMillis(200);
    fixture.requests.clear();
    fixture.measureRound(listSlots(3));
    assertThat(fixture.listRequests(Request.GetSlots.class)).hasSize(1);
  }

  @Test
  void overloadOfAllNodesCausesNoHedge() {
    fixture
        .listNodes(0)
        .forEach(node -> node.pauseUntil(fixture.scheduler.nanoTime() + 100_000_000));
    fixture.requests.clear();
    for (int round = 0; round < 16; round++) {
      fixture.startRead(listSlots(round, 16 + round, 32 + round, 48 + round), Priority.INTERACTIVE);
      fixture.advanceMillis(5);
    }
    fixture.advanceMillis(100);
    assertThat(fixture.listRequests(Request.GetSlots.class)).hasSize(16 * 4);
  }

  @Test
  void postponedHedgeIsSentWhenTheOverloadEnds() {
    long nowNanos = fixture.scheduler.nanoTime();
    fixture.listNodes(0).forEach(node -> node.pauseUntil(nowNanos + 20_000_000));
    fixture.getNode(array, 0).pauseUntil(nowNanos + 200_000_000);
    assertThat(fixture.measureRound(listSlots(0, 16, 32, 48))).isBetween(20.0, 30.0);
  }

  @Test
  void hedgeDelayFollowsTheUsualLatency() {
    fixture.providers.setLatency((_, _) -> 10_000_000);
    IntStream.range(0, 100).forEach(_ -> fixture.measureRound(fixture.drawSlots(0, 40)));
    fixture.getNode(array, 0).setLink(Link.SILENT);
    assertThat(fixture.measureRound(listSlots(0))).isBetween(38.0, 42.0);
  }

  @Test
  void incompleteColumnIsRebuiltAtOnceAndOnlyForItsArray() {
    StoredArray planned = fixture.planArray(0, 64, StoredArray.SHARE_BYTES);
    fixture.getNode(planned, 1).setRejectedRequests(request -> request instanceof Request.Put);
    StoredArray incomplete = fixture.addArray(planned);
    assertThat(incomplete.layout().incompleteColumns()).isEqualTo(0b10);
    SlotList slots = listSlots(16, 80);
    slots.addSlot(incomplete, 16);
    fixture.requests.clear();

    assertThat(fixture.measureRound(slots)).isEqualTo(0.5);

    assertThat(fixture.listRequests(Request.GetSlots.class))
        .extracting(sent -> ((Request.GetSlots) sent.request()).getItemCount())
        .containsExactlyInAnyOrder(3, 1, 1, 1, 1, 1);
    assertThat(fixture.badShareNodes).isEmpty();
  }

  @Test
  void anyTwoForgedOrMissingColumnsAreReconstructed() {
    for (int first = 0; first < 6; first++) {
      for (int second = 0; second < 6; second++) {
        fixture.getNode(array, first).setForgedItems(_ -> true);
        fixture.getNode(array, second).setForgedItems(_ -> true);
        fixture.measureRound(listAllSlots(array));
        fixture.getNode(array, second).setMissingItems(_ -> true);
        fixture.measureRound(listAllSlots(array));
        for (MemoryNode node : fixture.listNodes(0)) {
          node.setForgedItems(_ -> false);
          node.setMissingItems(_ -> false);
        }
      }
    }
  }

  @Test
  void badShareIsChargedToItsNode() {
    fixture.getNode(array, 1).setForgedItems(_ -> true);
    fixture.getNode(array, 2).setMissingItems(_ -> true);
    fixture.measureRound(listSlots(0, 16));
    assertThat(fixture.badShareNodes).containsExactly("node-0-1", "node-0-2");
  }

  @Test
  void slotOfAnotherPositionOrArrayIsRejected() {
    var shard = new StorageFixture(3);
    StoredArray first = shard.addArray(0, 64);
    shard.addArray(0, 64);
    // Item 1 is at another position of the first array, and item 4 at the same one of the second.
    for (int itemIndex : new int[] {1, 4}) {
      var slots = new SlotList(1);
      slots.addSlot(first, 0);
      Label other = shard.getNode(first, 0).listItems().get(itemIndex);
      var get = new Request.Get(List.of(other));
      var member = shard.membership.nodes().getFirst();
      shard.listNodes(0).forEach(node -> node.setResponseFilter((_, response) -> response));
      var reply = shard.providers.sendAsync(member, get, 1_000_000_000);
      shard.runUntil(reply::isDone);
      byte[] item = ((Response.Shares) reply.join()).shares().getFirst();
      for (MemoryNode node : shard.listNodes(0)) {
        node.setResponseFilter(
            (request, response) ->
                request instanceof Request.GetSlots masked
                    ? Response.Slots.selectSlots(
                        ((Response.Reply) response).state(), masked, _ -> item)
                    : response);
      }
      assertThat(shard.readSlots(slots, Priority.INTERACTIVE)).containsExactly(0);
    }
  }

  @Test
  void slotBeyondReconstructionIsRetriedOnceAndThenBad() {
    for (int column : new int[] {0, 4, 5}) {
      fixture.getNode(array, column).setForgedItems(_ -> true);
    }
    fixture.requests.clear();

    assertThat(fixture.readSlots(listSlots(3, 16, 3), Priority.INTERACTIVE)).containsExactly(0, 2);

    int ownNodeId = array.layout().nodeIds().getFirst();
    assertThat(fixture.listRequests(Request.GetSlots.class))
        .filteredOn(sent -> sent.nodeId() == ownNodeId)
        .hasSize(2);
  }

  @Test
  void slotThatReturnsAtTheRetryIsNotBad() {
    fixture.listNodes(0).forEach(node -> node.setMissingItems(_ -> true));
    var read = fixture.startRead(listSlots(0), Priority.INTERACTIVE);
    fixture.advanceMillis(5);
    fixture.listNodes(0).forEach(node -> node.setMissingItems(_ -> false));
    fixture.runUntil(read::isComplete);
    assertThat(read.badIndexes).isEmpty();
  }

  @Test
  void slotThatNoSilentNodeCouldRestoreIsBad() {
    fixture.listNodes(0).forEach(node -> node.setMissingItems(_ -> true));
    fixture.getNode(array, 5).setLink(Link.SILENT);
    assertThat(fixture.readSlots(listSlots(0), Priority.INTERACTIVE)).containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SILENT", "REFUSING", "REJECTING"})
  void silenceIsNotDamageAndIsRetriedWithABackoff(String fault) {
    List<MemoryNode> nodes =
        IntStream.of(0, 1, 2).mapToObj(c -> fixture.getNode(array, c)).toList();
    for (MemoryNode node : nodes) {
      node.setRejectedRequests(_ -> fault.equals("REJECTING"));
      node.setLink(fault.equals("REJECTING") ? Link.UP : Link.valueOf(fault));
    }
    var read = fixture.startRead(listSlots(0), Priority.INTERACTIVE);
    fixture.advanceMillis(60_000);
    assertThat(read.isComplete()).isFalse();
    assertThat(fixture.listRequests(Request.GetSlots.class)).hasSizeLessThan(6 * 130);

    nodes.getLast().setLink(Link.UP);
    nodes.getLast().setRejectedRequests(_ -> false);
    assertThat(fixture.runUntil(read::isComplete)).isLessThan(2000);
    assertThat(read.badIndexes).isEmpty();
  }

  @Test
  void removedNodesCountAsMissing() {
    List<Integer> nodeIds = array.layout().nodeIds();
    fixture.changeMembers(member -> nodeIds.subList(0, 2).contains(member.id()) ? null : member);
    fixture.advanceMillis(100);
    fixture.measureRound(listAllSlots(array));

    fixture.changeMembers(member -> nodeIds.contains(member.id()) ? null : member);
    fixture.advanceMillis(100);
    assertThat(fixture.readSlots(listSlots(0, 20), Priority.INTERACTIVE)).containsExactly(0, 1);
  }

  @Test
  void bulkReadIsPacedAndHasABoundedWindow() {
    StoredArray large = fixture.addArray(0, 20_480);
    var paced = fixture.startRead(listAllSlots(large), Priority.BULK);
    paced.transfer.setBytesPerSecond(2048 * 1024 * 10);
    assertThat(fixture.runUntil(paced::isComplete)).isBetween(900.0, 910.0);

    fixture.listNodes(0).forEach(node -> node.setLink(Link.SILENT));
    fixture.requests.clear();
    fixture.startRead(listAllSlots(large), Priority.BULK);
    fixture.advanceMillis(1000);
    assertThat(fixture.listRequests(Request.GetSlots.class))
        .hasSize(4 * 4)
        .extracting(sent -> (Request.GetSlots) sent.request())
        .allMatch(get -> get.countSelectedBytes() == 512 << 10)
        .allMatch(get -> get.trafficClass() == TrafficClass.BULK);
  }

  @ParameterizedTest(name = "by stopping the storage: {0}")
  @ValueSource(booleans = {false, true})
  void cancelledReadSendsAndDeliversNothingAndReleasesItsBuffers(boolean stopsStorage) {
    var buffers = new ArrayList<ByteBuf>();
    for (MemoryNode node : fixture.listNodes(0)) {
      node.setResponseFilter(
          (_, response) -> {
            if (!(response instanceof Response.Slots reply)) {
              return response;
            }
            buffers.add(Unpooled.copiedBuffer(reply.slots()));
            return new Response.Slots(reply.state(), reply.missingItems(), buffers.getLast());
          });
    }
    fixture.getNode(array, 0).setLink(Link.SILENT);
    var read = fixture.startRead(listAllSlots(array), Priority.INTERACTIVE);
    fixture.runUntil(() -> buffers.size() == 2);
    (stopsStorage ? (Runnable) fixture.storage::stop : (Runnable) read.transfer::cancel).run();
    fixture.requests.clear();
    fixture.advanceMillis(5000);

    assertThat(read.deliveredIndexes.isEmpty() && !read.isComplete()).isTrue();
    assertThat(fixture.listRequests(stopsStorage ? Request.class : Request.GetSlots.class))
        .isEmpty();
    assertThat(buffers).hasSize(3).allMatch(buffer -> buffer.refCnt() == 1);
  }

  @Test
  void reconstructionDoesNotUseABufferAfterItsCallback() {
    for (int column = 1; column < 6; column++) {
      int delayMillis = column;
      fixture
          .getNode(array, column)
          .setResponseFilter(
              (_, response) -> {
                if (response instanceof Response.Slots reply) {
                  // The pool hands the buffer to another reply.
                  fixture.scheduler.schedule(
                      1, () -> reply.slots().setZero(0, reply.slots().writerIndex()));
                }
                return response;
              });
      fixture
          .getNode(array, column)
          .pauseUntil(fixture.scheduler.nanoTime() + delayMillis * 1_000_000);
    }
    fixture.getNode(array, 0).setLink(Link.REFUSING);
    assertThat(fixture.measureRound(listSlots(0))).isLessThan(5);
  }

  @Test
  void positionOutsideTheArrayIsRefused() {
    assertThatThrownBy(() -> fixture.startRead(listSlots(256), Priority.BULK))
        .hasMessageContaining("position 256 of 256 slots");
  }
}
