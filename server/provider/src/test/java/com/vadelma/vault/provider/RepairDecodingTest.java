package com.vadelma.vault.provider;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.ShareCode;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepairDecodingTest {
  private static final int TARGET_ID = 9;

  private final Random random = new Random(1);
  private final TestNode target = new TestNode(TestNode.SETTINGS);
  private final Request.Put put = TestNode.createPut(random, TestNode.createLabel(random), 150);

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 1", "2, 0", "2, 2", "4, 3"})
  void shareWithAForgedSourceIsSkippedAndReported(int dataPieceCount, int forgedRow) {
    ShareCode code = ShareCode.of(dataPieceCount);
    for (int row = 0; row <= dataPieceCount; row++) {
      Request.Put pieces = encodePut(code, put, row);
      if (row == forgedRow) {
        pieces.shares()[5] ^= 1;
      }
      getPeer(row).call(pieces);
    }
    assertThat(((Response.Rejected) repairTarget(code)).reason())
        .isEqualTo(Request.Repair.SOURCES_DISAGREE);
    assertThat(target.countServedShares(encodePut(code, put, code.getRepairRow(TARGET_ID))))
        .isEqualTo(149);
  }

  @Test
  void repairNeedsAsManySourcesAsDataPiecesAndIgnoresSharesWithFewer() {
    ShareCode code = ShareCode.of(2);
    getPeer(0).call(encodePut(code, put, 0));
    getPeer(0).call(encodePut(code, TestNode.createPut(random, put.extent(), 8), 0));
    assertThat(repairTarget(code)).isInstanceOf(Response.Rejected.class);

    getPeer(2).call(encodePut(code, put, 2));
    assertThat(repairTarget(code)).isInstanceOf(Response.Done.class);
    assertThat(target.countListedShares()).isEqualTo(150);
  }

  @ParameterizedTest
  @CsvSource({"1", "2"})
  void sourceThatListsButCannotReadDoesNotBlockRepair(int dataPieceCount) {
    ShareCode code = ShareCode.of(dataPieceCount);
    for (int row = 0; row <= dataPieceCount; row++) {
      getPeer(row).call(encodePut(code, put, row));
    }
    getPeer(0).failsPeerReads = true;
    assertThat(repairTarget(code)).isInstanceOf(Response.Done.class);
    assertThat(target.countServedShares(encodePut(code, put, code.getRepairRow(TARGET_ID))))
        .isEqualTo(150);
  }

  private Response repairTarget(ShareCode code) {
    List<Request.Source> sources =
        IntStream.rangeClosed(0, code.getDataPieceCount())
            .mapToObj(row -> new Request.Source("n" + row, "", 0))
            .toList();
    return target.call(
        new Request.Repair(
            put.owner(),
            put.extent(),
            sources,
            code.getDataPieceCount(),
            code.getRepairRow(TARGET_ID)));
  }

  private TestNode getPeer(int row) {
    return target.peers.computeIfAbsent("n" + row, _ -> new TestNode(TestNode.SETTINGS));
  }

  private static Request.Put encodePut(ShareCode code, Request.Put put, int row) {
    byte[] pieces = code.encodePieces(put.shares().clone(), put.labels().size(), row);
    return new Request.Put(put.owner(), put.extent(), put.labels(), pieces);
  }
}
