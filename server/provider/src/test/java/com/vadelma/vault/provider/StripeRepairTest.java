package com.vadelma.vault.provider;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StripedBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StripeRepairTest {
  private final Random random = new Random(1);
  private final Label extent = TestNode.createLabel(random);
  private final List<Request.DigestedBatch> batches = new ArrayList<>();
  private TestNode target = new TestNode(TestNode.SETTINGS);

  private enum Fault {
    EMPTY_DISK,
    FORGED_BYTE,
    FORGED_LENGTH,
    UNREACHABLE
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 8})
  void anyColumnIsRebuiltBesideAnyTwoFaultySources(int width) {
    for (int count = 0; count < 150; count++) {
      target = new TestNode(TestNode.SETTINGS);
      batches.clear();
      var faults = new HashMap<Integer, Fault>();
      while (faults.size() < 2) {
        faults.put(
            random.nextInt(width + 2), Fault.values()[random.nextInt(Fault.values().length)]);
      }
      List<Request.Put> puts = writeBatch(width, random.nextInt(width, 5 * width), faults);
      int column = random.nextInt(width + 2);

      assertThat(repairColumn(column)).as("%s", faults).isInstanceOf(Response.Done.class);
      assertThat(target.countServedShares(puts.get(column)))
          .isEqualTo(puts.get(column).labels().size());
    }
  }

  @Test
  void forgedParityIsNotCopiedWhenNoOtherPieceCanRefuteIt() {
    writeBatch(4, 16, Map.of(0, Fault.EMPTY_DISK, 1, Fault.EMPTY_DISK, 5, Fault.FORGED_BYTE));
    List<Request.Put> intact = writeBatch(4, 8, Map.of(0, Fault.EMPTY_DISK, 1, Fault.EMPTY_DISK));

    assertThat(((Response.Rejected) repairColumn(0)).reason())
        .isEqualTo(Request.Repair.SOURCES_DISAGREE);
    assertThat(target.countListedShares()).isEqualTo(2);
    assertThat(target.countServedShares(intact.getFirst())).isEqualTo(2);
  }

  @Test
  void unreachableSourcesAreNotReportedAsForgery() {
    writeBatch(4, 16, Map.of(0, Fault.EMPTY_DISK, 1, Fault.EMPTY_DISK, 5, Fault.UNREACHABLE));

    assertThat(((Response.Rejected) repairColumn(0)).reason()).contains("too few pieces");
  }

  @Test
  void repairReadsWidthColumnsOfIncompleteBatchesOnly() {
    writeBatch(4, 400, Map.of());
    target.call(writeBatch(4, 80, Map.of()).get(5));

    assertThat(repairColumn(5)).isInstanceOf(Response.Done.class);
    assertThat(target.countListedShares()).isEqualTo(120);
    assertThat(target.peers.values().stream().mapToLong(peer -> peer.bytesSentToPeers).sum())
        .isEqualTo(400L * TestNode.SHARE_BYTES);
  }

  /** Writes a batch to the peers, with {@code faults} by column; returns its authentic puts. */
  private List<Request.Put> writeBatch(int width, int shareCount, Map<Integer, Fault> faults) {
    Request.Put data = TestNode.createPut(random, extent, shareCount);
    List<byte[]> shares =
        IntStream.range(0, shareCount).mapToObj(index -> TestNode.getShare(data, index)).toList();
    var batch =
        new StripedBatch(
            width,
            data.labels(),
            TestNode.createPut(random, extent, 2 * Math.ceilDiv(shareCount, width)).labels());
    batches.add(new Request.DigestedBatch(batch, StripedBatch.computeDigest(shares)));
    var puts = new ArrayList<Request.Put>();
    for (byte[] pieces : batch.encodeColumns(shares)) {
      int column = puts.size();
      List<Label> labels = batch.listLabels(column);
      puts.add(new Request.Put(TestNode.OWNER, extent, labels, pieces));
      Fault fault = faults.get(column);
      byte[] stored =
          Arrays.copyOf(pieces, pieces.length - (fault == Fault.FORGED_LENGTH ? labels.size() : 0));
      if (fault == Fault.FORGED_BYTE) {
        stored[random.nextInt(stored.length)] ^= 1;
      }
      TestNode peer =
          target.peers.computeIfAbsent("n" + column, _ -> new TestNode(TestNode.SETTINGS));
      peer.failsPeerReads = fault == Fault.UNREACHABLE;
      if (fault != Fault.EMPTY_DISK) {
        peer.call(new Request.Put(TestNode.OWNER, extent, labels, stored));
      }
    }
    return puts;
  }

  private Response repairColumn(int column) {
    List<Request.ColumnSource> sources =
        IntStream.range(0, target.peers.size())
            .mapToObj(
                index -> new Request.ColumnSource(index, new Request.Source("n" + index, "", 0)))
            .toList();
    return target.call(new Request.RepairStripes(TestNode.OWNER, extent, column, sources, batches));
  }
}
