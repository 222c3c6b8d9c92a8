package com.vadelma.vault.provider;

import static com.vadelma.vault.provider.TestNode.SEGMENT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SegmentSummaryTest {
  private static final int SHARES_PER_PUT = 10;

  private final Random random = new Random(1);
  private final TestNode node = new TestNode(TestNode.SETTINGS);

  @Test
  void restartReadsSummariesAlsoAfterErasureInPlace() throws IOException {
    List<Request.Put> puts = storePuts(800);
    Label erasedLabel = puts.getFirst().labels().getFirst();
    for (int index = puts.size() - 8; index >= 0; index -= 8) {
      node.deleteExtent(puts.remove(index).extent());
    }
    assertThat(firstFileContains(erasedLabel)).isTrue();
    node.advanceTime(TestNode.ERASURE_TIMEOUT);
    long readBytes = node.disk.getReadBytes();

    node.restart();

    assertThat(node.disk.getReadBytes() - readBytes).isLessThan(node.disk.getUsedBytes() / 10);
    assertThat(firstFileContains(erasedLabel)).isFalse();
    assertHoldsExactly(puts);
  }

  @Test
  void corruptSummariesLoseNothing() throws IOException {
    List<Request.Put> puts = storePuts(800);
    for (long number : node.disk.listFiles()) {
      if (node.disk.openFile(number).getSize() == SEGMENT_BYTES) {
        node.corruptByte(
            number,
            SEGMENT_BYTES
                - 1
                - random.nextInt(number % 2 == 0 ? SegmentSummary.FOOTER_BYTES : 1500));
      }
    }

    node.restart();

    assertHoldsExactly(puts);
  }

  @Test
  void recycledFileIsNotRecoveredFromItsOldSummary() {
    List<Request.Put> oldPuts = storePuts(9);
    // The new chunks will overwrite only erased ones, which the old summary does not list.
    oldPuts.subList(0, 3).forEach(put -> node.deleteExtent(put.extent()));
    node.advanceTime(TestNode.ERASURE_TIMEOUT);
    oldPuts.forEach(put -> node.deleteExtent(put.extent()));
    List<Request.Put> puts = storePuts(8);
    assertThat(node.disk.listFiles()).hasSize(2);

    node.disk.losePower(random);
    node.restart();

    puts.forEach(put -> assertThat(node.countServedShares(put)).isEqualTo(SHARES_PER_PUT));
  }

  @Test
  void truncatedFileIsDetectedAtStart() throws IOException {
    storePuts(20);
    ByteBuffer content = readFirstFile();
    long number = node.disk.listFiles().getFirst();
    node.disk.deleteFile(number);
    node.disk.createFileDurably(number).write(content.limit(SEGMENT_BYTES / 2), 0);

    node.restart();

    assertThat(node.countListedShares()).isLessThan(17 * SHARES_PER_PUT);
  }

  @Test
  void zeroedChunkUnderIntactSummaryIsDetectedAheadOfFullScrub() throws IOException {
    storePuts(800);
    node.disk.openFile(node.disk.listFiles().get(90)).write(ByteBuffer.allocate(8192), 8192);

    node.restart();
    node.advanceTime(Duration.ofMillis(3500));

    assertThat(node.countListedShares()).isEqualTo(799 * SHARES_PER_PUT);
  }

  private List<Request.Put> storePuts(int count) {
    var puts = new ArrayList<Request.Put>();
    while (puts.size() < count) {
      puts.add(TestNode.createPut(random, TestNode.createLabel(random), SHARES_PER_PUT));
      node.call(puts.getLast());
    }
    return puts;
  }

  private void assertHoldsExactly(List<Request.Put> puts) {
    assertThat(node.countListedShares()).isEqualTo(puts.size() * SHARES_PER_PUT);
    puts.forEach(put -> assertThat(node.countServedShares(put)).isEqualTo(SHARES_PER_PUT));
  }

  private ByteBuffer readFirstFile() throws IOException {
    var content = ByteBuffer.allocate(SEGMENT_BYTES);
    node.disk.openFile(node.disk.listFiles().getFirst()).read(content, 0);
    return content.flip();
  }

  private boolean firstFileContains(Label label) throws IOException {
    ByteBuffer content = readFirstFile();
    return IntStream.rangeClosed(0, content.limit() - Long.BYTES)
        .anyMatch(index -> content.getLong(index) == label.high());
  }
}
