package com.vadelma.vault.provider;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Request.Put.Stream;
import com.vadelma.vault.protocol.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The size of the file that a stream takes, and the order in which free files are recycled. */
class SegmentReuseTest {
  private static final int SEGMENT_BYTES = 1 << 20;
  private static final int SMALL_FILE_BYTES = SEGMENT_BYTES / 4;
  private static final int SMALL_FILE_QUOTA = 8;
  private static final Duration ERASURE_TIMEOUT = Duration.ofMinutes(10);

  /** One such share fills a small file. */
  private static final int SHARE_BYTES = SMALL_FILE_BYTES - 2 * StreamWriter.BLOCK_BYTES;

  private final Random random = new Random(1);
  private final TestNode node =
      new TestNode(
          new StorageSettings(
              SEGMENT_BYTES,
              SMALL_FILE_QUOTA,
              Long.MAX_VALUE,
              0,
              ERASURE_TIMEOUT,
              1 << 20,
              CommitSchedule.IMMEDIATE));

  @Test
  void longLivedStreamTakesLargeFilesOnlyBeyondTheQuota() throws IOException {
    List<Request.Put> puts = writeShares(SMALL_FILE_QUOTA + 4);

    assertThat(listFileSizes()).hasSize(SMALL_FILE_QUOTA + 1).endsWith((long) SEGMENT_BYTES);
    assertThat(listFileSizes().subList(0, SMALL_FILE_QUOTA)).containsOnly((long) SMALL_FILE_BYTES);

    node.deleteExtent(puts.getFirst().extent());
    writeShares(1);

    assertThat(listFileSizes()).hasSize(SMALL_FILE_QUOTA + 1);
    assertThat(node.hasBytesOnDisk(puts.getFirst())).isFalse();
  }

  @Test
  void fileThatWasWrittenLastIsRecycledFirst() throws IOException {
    List<Request.Put> puts = writeAndDeleteShares(Duration.ZERO);

    writeShares(1);

    assertThat(node.hasBytesOnDisk(puts.getFirst())).isTrue();
    assertThat(node.hasBytesOnDisk(puts.getLast())).isFalse();
  }

  @Test
  void oldestGarbageIsRecycledFirstIfNoFileWasWrittenRecently() throws IOException {
    List<Request.Put> puts = writeAndDeleteShares(Duration.ofMinutes(1));

    writeShares(1);

    assertThat(node.hasBytesOnDisk(puts.getFirst())).isFalse();
    assertThat(node.hasBytesOnDisk(puts.getLast())).isTrue();
  }

  @Test
  void recyclingErasesEveryFreeFileBeforeHalfOfTheTimeout() throws IOException {
    Request.Put oldestPut = writeAndDeleteShares(Duration.ZERO).getFirst();
    List<Long> fileNumbers = node.disk.listFiles();

    for (int second = 0; second < ERASURE_TIMEOUT.toSeconds() / 2; second++) {
      node.deleteExtent(writeShares(1).getFirst().extent());
      node.advanceTime(Duration.ofSeconds(1));
    }

    assertThat(node.hasBytesOnDisk(oldestPut)).isFalse();
    assertThat(node.disk.listFiles()).isEqualTo(fileNumbers);
  }

  /** Frees three files in the order of their writing, while a fourth stays active. */
  private List<Request.Put> writeAndDeleteShares(Duration lifetime) {
    List<Request.Put> puts = writeShares(4).subList(0, 3);
    node.advanceTime(lifetime);
    puts.forEach(put -> node.deleteExtent(put.extent()));
    return puts;
  }

  private List<Request.Put> writeShares(int shareCount) {
    var puts = new ArrayList<Request.Put>();
    while (puts.size() < shareCount) {
      Request.Put put = TestNode.createPut(random, TestNode.createLabel(random), 1, SHARE_BYTES);
      assertThat(node.call(TestNode.assignStream(put, Stream.PADS)))
          .isInstanceOf(Response.Done.class);
      puts.add(put);
    }
    return puts;
  }

  private List<Long> listFileSizes() throws IOException {
    var sizes = new ArrayList<Long>();
    for (long number : node.disk.listFiles()) {
      sizes.add(node.disk.openFile(number).getSize());
    }
    return sizes;
  }
}
