package com.vadelma.vault.provider;

import static com.vadelma.vault.provider.TestNode.createLabel;
import static com.vadelma.vault.provider.TestNode.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskDamageTest {
  private static final int SHARE_COUNT = 300;
  private static final Duration SCRUB_TIME = Duration.ofSeconds(10);

  private final Random random = new Random(1);
  private final TestNode node = new TestNode(TestNode.SETTINGS);
  private final Request.Put put = createPut(random, createLabel(random), SHARE_COUNT);

  @Test
  void sharesAreUnlistedWhileReadsFailAndReturnAfterwards() {
    node.call(put);
    node.disk.setReadFailure(true);
    node.advanceTime(TestNode.ERASURE_TIMEOUT.multipliedBy(2));
    assertThat(node.countListedShares()).isZero();
    Response.Reply replyDuringFault = node.call(new Request.Get(put.labels()));

    node.disk.setReadFailure(false);
    node.advanceTime(SCRUB_TIME);
    assertThat(node.countListedShares()).isEqualTo(SHARE_COUNT);
    assertThat(replyDuringFault).isInstanceOf(Response.Rejected.class);
    assertAllSharesSurviveARestart();
  }

  /** The file's first block keeps the header of its earlier use, with a lower sequence. */
  @Test
  void lostFirstWriteOfARecycledFileCostsOnlyItsChunk() throws IOException {
    Request.Put deletedPut = createPut(random, createLabel(random), 1);
    node.call(deletedPut);
    var staleBlock = ByteBuffer.allocate(StreamWriter.BLOCK_BYTES);
    node.disk.openFile(1).read(staleBlock, 0);
    node.restart();
    node.call(createPut(random, createLabel(random), 1));
    Request.Put laterPut = createPut(random, createLabel(random), 10);
    node.call(laterPut);

    node.disk.openFile(2).write(staleBlock.flip(), 0);
    node.restart();

    assertThat(node.countServedShares(laterPut)).isEqualTo(10);
  }

  /** The stale header's chunk of 40 shares covers the later chunk, or only its start. */
  @ParameterizedTest
  @ValueSource(ints = {10, 60})
  void staleHeaderHidesNoChunkWithinItsLength(int laterShareCount) throws IOException {
    node.call(createPut(random, createLabel(random), 40));
    var staleBlock = ByteBuffer.allocate(StreamWriter.BLOCK_BYTES);
    node.disk.openFile(1).read(staleBlock, 0);
    node.restart();
    node.call(createPut(random, createLabel(random), 1));
    Request.Put laterPut = createPut(random, createLabel(random), laterShareCount);
    node.call(laterPut);

    node.disk.openFile(2).write(staleBlock.flip(), 0);
    node.restart();

    assertThat(node.countServedShares(laterPut)).isEqualTo(laterShareCount);
    node.advanceTime(TestNode.ERASURE_TIMEOUT.multipliedBy(2));
    node.restart();
    assertThat(node.countServedShares(laterPut)).as("after erasure").isEqualTo(laterShareCount);
  }

  @Test
  void readErrorFailsTheStartAndChangesNoFile() {
    node.call(put);
    long writtenBytes = node.disk.getWrittenBytes();
    node.disk.setReadFailure(true);
    assertThatThrownBy(node::restart).hasMessageStartingWith("cannot read segment 1;");
    assertThat(node.disk.getWrittenBytes()).isEqualTo(writtenBytes);
    node.disk.setReadFailure(false);
    assertAllSharesSurviveARestart();
  }

  @Test
  void listingOfLabelsHasSharesAtOnceWhenTheirReadErrorsEnd() {
    node.call(put);
    node.disk.setReadFailure(true);
    node.call(new Request.Get(put.labels()));
    var listLabels = new Request.ListLabels(put.extent());
    assertThat(((Response.Labels) node.call(listLabels)).labels()).isEmpty();

    node.disk.setReadFailure(false);

    assertThat(((Response.Labels) node.call(listLabels)).labels()).isEqualTo(put.labels());
  }

  @Test
  void fileWithABadSectorIsKeptUntilAPutHasReplacedItsShare() {
    var peer = new TestNode(TestNode.SETTINGS);

    List.of(node, peer).forEach(each -> each.call(put));
    long fileNumber = addBadSector();
    assertThat(node.countListedShares()).isEqualTo(SHARE_COUNT - 1);
    assertThat(node.countServedShares(put)).isEqualTo(SHARE_COUNT - 1);
    assertThat(node.disk.listFiles()).contains(fileNumber);

    node.call(put);
    node.advanceTime(SCRUB_TIME);
    assertThat(node.listExtents()).isEqualTo(peer.listExtents());
    assertThat(node.disk.listFiles()).doesNotContain(fileNumber);
    assertAllSharesSurviveARestart();
  }

  @Test
  void unreadableShareDoesNotDelayTheErasureOfOtherExtents() throws IOException {
    node.call(createPut(random, createLabel(random), 10));
    node.call(put);
    long fileNumber = addBadSector();
    node.deleteExtent(put.extent());
    node.advanceTime(TestNode.ERASURE_TIMEOUT);

    assertThat(node.disk.listFiles()).containsExactly(fileNumber);
    int offset = 2 * StreamWriter.BLOCK_BYTES;
    var content = ByteBuffer.allocate(TestNode.SEGMENT_BYTES - offset - StreamWriter.BLOCK_BYTES);
    node.disk.openFile(fileNumber).read(content, offset);
    assertThat(content.array()).containsOnly(0);
  }

  @Test
  void headerThatIsDamagedAfterTheFirstScrubIsRewritten() throws IOException {
    node.call(put);
    node.advanceTime(SCRUB_TIME);
    for (long fileNumber : node.disk.listFiles()) {
      node.corruptByte(fileNumber, 20);
    }
    node.advanceTime(SCRUB_TIME);
    assertAllSharesSurviveARestart();
  }

  /** Damages a sector within one share of the first file, and returns that file's number. */
  private long addBadSector() {
    long fileNumber = node.disk.listFiles().getFirst();
    node.disk.addBadSector(fileNumber, 4608);
    node.advanceTime(SCRUB_TIME);
    return fileNumber;
  }

  private void assertAllSharesSurviveARestart() {
    node.restart();
    assertThat(node.countServedShares(put)).isEqualTo(SHARE_COUNT);
  }
}
