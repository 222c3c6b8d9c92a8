package com.vadelma.vault.shard.store.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.HmacShareAuthenticator;
import com.vadelma.vault.directory.ExtentFormat;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StripedBatch;
import com.vadelma.vault.shard.ShardFixture;
import com.vadelma.vault.shard.core.LatencyThreshold;
import com.vadelma.vault.shard.core.LeaderContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads one share of a stripe from nodes that answer in random order. */
class StripeReadTest implements ShareRead.Listener {
  private static final int SHARE_BYTES = 64;
  private static final long HEDGE_DELAY_MILLIS = 10;

  private final Random random = new Random(1);
  private final ShardFixture fixture = new ShardFixture(1);
  private final Map<Integer, Fault> faults = new HashMap<>();
  private final List<Integer> askedColumns = new ArrayList<>();
  private final List<String> answers = new ArrayList<>();
  private byte[][] pieces;
  private StorageNodes nodes;

  private enum Fault {
    MISSING,
    FORGED,
    TRUNCATED,
    UNREACHABLE,
    LATE
  }

  StripeReadTest() throws Exception {}

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 8})
  void anyTwoFaultsAreMaskedAndOnlyForgersAreSuspected(int width) {
    for (int count = 0; count < 400; count++) {
      int shareCount = random.nextBoolean() ? width : random.nextInt(1, width);
      int column = random.nextInt(shareCount);
      faults.clear();
      faults.put(column, drawFault());
      faults.put(random.nextInt(width + 2), drawFault());

      readShares(width, shareCount, column);

      assertThat(answers).as("%s", faults).containsExactly("share " + column);
      assertThat(askedColumns).doesNotHaveDuplicates();
      assertThat(listSuspects())
          .allMatch(
              suspect -> EnumSet.of(Fault.FORGED, Fault.TRUNCATED).contains(faults.get(suspect)));
    }
  }

  @Test
  void readWithoutFaultsAsksOneNode() {
    readShares(8, 8, 3);

    assertThat(answers).containsExactly("share 3");
    assertThat(askedColumns).containsExactly(3);
  }

  @Test
  void readIsNotHedgedWhileMoreNodesAreLateThanParityCanReplace() {
    faults.putAll(Map.of(0, Fault.LATE, 1, Fault.LATE, 2, Fault.LATE));
    readShares(4, 4, 0, 1, 2);

    assertThat(askedColumns).containsExactly(0, 1, 2);
  }

  @Test
  void forgedParityIsAttributedToItsNode() {
    faults.putAll(Map.of(0, Fault.MISSING, 4, Fault.FORGED, 5, Fault.UNREACHABLE));
    readShares(4, 4, 0);

    assertThat(listSuspects()).containsExactly(4);
  }

  @ParameterizedTest
  @CsvSource({
    "UNREACHABLE, UNREACHABLE, UNREACHABLE, unanswered",
    "MISSING, UNREACHABLE, UNREACHABLE, unanswered",
    "MISSING, MISSING, MISSING, damaged",
    "MISSING, UNREACHABLE, FORGED, damaged",
    "FORGED, FORGED, FORGED, damaged"
  })
  void threeFaultsFailTheRead(
      Fault shareFault, Fault peerFault, Fault parityFault, String expected) {
    faults.putAll(Map.of(0, shareFault, 1, peerFault, 5, parityFault));
    readShares(4, 4, 0);

    assertThat(answers).containsExactly(expected);
  }

  private Fault drawFault() {
    return Fault.values()[random.nextInt(Fault.values().length)];
  }

  private List<Integer> listSuspects() {
    return nodes.getNodes().stream()
        .filter(StorageNode::isSuspect)
        .map(StorageNode::getId)
        .toList();
  }

  /** Reads {@code columns} for three hedge delays. A share's slot and node id equal its column. */
  private void readShares(int width, int shareCount, int... columns) {
    var authenticator =
        new HmacShareAuthenticator(
            fixture.keyring, fixture.keyring.getCurrentGeneration(), 0, 1, 0);
    List<byte[]> shares = List.of(new byte[shareCount][SHARE_BYTES]);
    for (int slot = 0; slot < shareCount; slot++) {
      random.nextBytes(shares.get(slot));
      authenticator.writeMac(slot, shares.get(slot), 0, SHARE_BYTES);
    }
    List<Label> labels =
        IntStream.range(0, shareCount + 2).mapToObj(index -> new Label(0, index)).toList();
    var batch =
        new StripedBatch(
            width, labels.subList(0, shareCount), labels.subList(shareCount, shareCount + 2));
    var stripe = new StripeRead.Stripe(batch, 0, LongStream.range(0, shareCount).toArray());
    pieces = batch.encodeColumns(shares);
    answers.clear();
    askedColumns.clear();

    LeaderContext context = fixture.createContext();
    var membership =
        new Membership(
            1,
            List.of(),
            ReplicaPlacementTest.createNodes(width + 2, 1).stream()
                .map(StorageNode::getMember)
                .toList());
    nodes =
        new StorageNodes(
            context,
            () -> 1,
            () -> membership,
            (node, _, _, callback) -> {
              askedColumns.add(node.id());
              if (faults.get(node.id()) != Fault.LATE) {
                context.schedule(
                    random.nextInt(1_000_000), () -> callback.accept(createResponse(node.id())));
              }
            });
    var layout =
        new Layout(width, IntStream.range(0, width + 2).toArray(), ExtentFormat.CURRENT_VERSION);
    var reads = new ArrayList<ShareRead>();
    for (int column : columns) {
      var position = new StripeRead.Position(column, labels.get(column), column, () -> stripe);
      reads.add(new StripeRead(nodes, layout, position, authenticator, SHARE_BYTES, this));
    }
    new HedgedRead(context, nodes, reads, Comparator.naturalOrder(), () -> {})
        .sendRequests(new LatencyThreshold(), TimeUnit.MILLISECONDS.toNanos(HEDGE_DELAY_MILLIS));
    fixture.runFor(Duration.ofMillis(3 * HEDGE_DELAY_MILLIS));
  }

  private Response createResponse(int column) {
    Fault fault = faults.get(column);
    byte[] piece = Arrays.copyOf(pieces[column], SHARE_BYTES - (fault == Fault.TRUNCATED ? 1 : 0));
    if (fault == Fault.FORGED) {
      piece[random.nextInt(SHARE_BYTES)] ^= 1;
    }
    return fault == Fault.UNREACHABLE
        ? new Response.Unreachable("connection refused")
        : new Response.Shares(
            new Response.NodeState(1, false),
            Collections.singletonList(fault == Fault.MISSING ? null : piece));
  }

  @Override
  public void onPieceMissing(ShareRead.MissingPiece piece) {
    assertThat(faults).containsEntry(piece.node().getId(), Fault.MISSING);
  }

  @Override
  public void onAnswer(byte @Nullable [] share, boolean damaged) {
    if (share == null) {
      answers.add(damaged ? "damaged" : "unanswered");
    } else {
      answers.add(
          "share "
              + IntStream.range(0, pieces.length)
                  .filter(column -> Arrays.equals(pieces[column], share))
                  .findFirst()
                  .orElse(-1));
    }
  }
}
