package com.vadelma.vault.provider;

import static com.vadelma.vault.provider.TestNode.createLabel;
import static com.vadelma.vault.provider.TestNode.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StorageServiceTest {
  private final Random random = new Random(1);
  private final Label extent = createLabel(random);
  private final TestNode node = new TestNode(TestNode.SETTINGS);

  @Test
  void putLargerThanSegmentIsServedBeforeAndAfterPowerLoss() {
    Request.Put put = createPut(random, extent, 1000);
    assertThat(node.call(put)).isInstanceOf(Response.Done.class);
    assertThat(node.countServedShares(put)).isEqualTo(1000);
    node.disk.losePower(random);
    node.restart();
    assertThat(node.countServedShares(put)).isEqualTo(1000);
    long digest =
        put.labels().stream().mapToLong(Label::low).reduce(0, (left, right) -> left ^ right);
    assertThat(node.listExtents())
        .containsExactly(new Response.ExtentSummary(extent, 1000, digest));
  }

  @Test
  void repeatedLabelKeepsItsFirstShareAndCostsNoWrite() {
    Request.Put put = createPut(random, extent, 8);
    node.call(put);
    long writtenBytes = node.disk.getWrittenBytes();
    var repeated =
        new Request.Put(put.owner(), extent, put.labels(), new byte[put.shares().length]);
    assertThat(node.call(repeated)).isInstanceOf(Response.Done.class);
    assertThat(node.countServedShares(put)).isEqualTo(8);
    assertThat(node.disk.getWrittenBytes()).isEqualTo(writtenBytes);
  }

  @Test
  void getIsAnsweredWhileWriterThreadIsBusy() {
    Request.Put put = createPut(random, extent, 8);
    var acknowledgement = node.submit(put);
    var reply = (Response.Shares) node.submit(new Request.Get(put.labels())).getNow(null);
    assertThat(reply.shares()).containsOnlyNulls();
    assertThat(acknowledgement).isNotDone();
  }

  @Test
  void listingIncludesEarlierPutsAndOnlyItsOwner() {
    node.submit(createPut(random, extent, 8));
    assertThat(node.countListedShares()).isEqualTo(8);
    var other = (Response.Extents) node.call(new Request.ListExtents(TestNode.OWNER + 1));
    assertThat(other.extents()).isEmpty();
  }

  @Test
  void malformedPutsAreRejected() {
    List<Label> labels = createPut(random, extent, 2).labels();
    for (Request.Put put :
        List.of(
            new Request.Put(0, extent, List.of(), new byte[8]),
            new Request.Put(0, extent, labels, new byte[0]),
            new Request.Put(0, extent, labels, new byte[9]),
            new Request.Put(0, extent, labels, new byte[2 * (WireFormat.MAX_SHARE_BYTES + 1)]))) {
      assertThat(node.call(put)).isInstanceOf(Response.Rejected.class);
    }
    assertThat(node.disk.getWrittenBytes()).isZero();
  }

  @Test
  void requestsBeyondPendingLimitAreRejectedAtOnce() {
    for (int count = 0; count < StorageService.MAX_PENDING_REQUESTS; count++) {
      assertThat(node.submit(createPut(random, extent, 1))).isNotDone();
    }
    assertThat(node.submit(new Request.Probe()).getNow(null)).isInstanceOf(Response.Rejected.class);
    node.advanceTime(Duration.ZERO);
    assertThat(node.call(new Request.Probe())).isInstanceOf(Response.Done.class);
  }

  @Test
  void failedSyncThrowsAndAcknowledgesNothing() {
    node.disk.setSyncFailure(true);
    var acknowledgement = node.submit(createPut(random, extent, 8));
    assertThatThrownBy(() -> node.advanceTime(Duration.ZERO))
        .isInstanceOf(UncheckedIOException.class);
    assertThat(acknowledgement).isNotDone();
  }

  @Test
  void unsyncedSharesFoundAfterProcessCrashAreDurableOnceListed() {
    Request.Put put = createPut(random, extent, 8);
    node.disk.setSyncFailure(true);
    assertThatThrownBy(() -> node.call(put)).isInstanceOf(UncheckedIOException.class);
    node.disk.setSyncFailure(false);
    node.restart();
    assertThat(node.countListedShares()).isEqualTo(8);
    node.disk.losePower(random);
    node.restart();
    assertThat(node.countServedShares(put)).isEqualTo(8);
  }

  @Test
  void erasureThatAProcessCrashLeftUnsyncedBecomesDurable() throws IOException {
    Request.Put deleted = createPut(random, TestNode.createLabel(random), 20);
    node.call(createPut(random, extent, 60));
    node.call(deleted);
    node.restart();
    node.call(createPut(random, extent, 1));
    node.deleteExtent(deleted.extent());
    node.disk.setSyncFailure(true);
    assertThatThrownBy(() -> node.advanceTime(Duration.ofHours(1)))
        .isInstanceOf(UncheckedIOException.class);
    node.disk.setSyncFailure(false);

    node.restart();
    node.disk.losePower(random);

    assertThat(node.hasBytesOnDisk(deleted)).isFalse();
  }

  @Test
  void scrubDropsCorruptShareAndRestartDoesNotListItAgain() throws IOException {
    Request.Put put = createPut(random, extent, 300);
    node.call(put);
    node.corruptByte(node.disk.listFiles().getFirst(), 10_000);
    assertThat(node.countListedShares()).isEqualTo(300);
    node.advanceTime(Duration.ofSeconds(10));
    assertThat(node.countListedShares()).isEqualTo(299);
    node.restart();
    assertThat(node.countListedShares()).isEqualTo(299);
    assertThat(node.countServedShares(put)).isEqualTo(299);
  }

  @Test
  void corruptHeaderLosesOnlyItsOwnChunk() throws IOException {
    Request.Put first = createPut(random, extent, 8);
    Request.Put second = createPut(random, extent, 8);
    node.call(first);
    node.call(second);
    node.corruptByte(node.disk.listFiles().getFirst(), 20);
    node.restart();
    assertThat(node.countServedShares(first)).isZero();
    assertThat(node.countServedShares(second)).isEqualTo(8);
  }
}
