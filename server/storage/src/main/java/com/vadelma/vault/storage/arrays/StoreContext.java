package com.vadelma.vault.storage.arrays;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.SlotCipher;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.protocol.BufferPut;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.TrafficClass;
import com.vadelma.vault.storage.StorageMetrics;
import com.vadelma.vault.storage.nodes.HedgeDelay;
import com.vadelma.vault.storage.nodes.NodeTable;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;

/** What the transfers of one thread share. A buffer's contents last for one task. */
final class StoreContext {
  private static final TrafficClass[] TRAFFIC_CLASSES = TrafficClass.values();

  final NodeTable table;
  final ExtentKeys keys;
  final StorageMetrics metrics;
  final SlotOpener opener;

  /** One batch of values that are about to be sealed. */
  final byte[] sourceValues = new byte[SlotCipher.MAX_BATCH_SIZE * StoredArray.SHARE_BYTES];

  final byte[] sealedCells = new byte[SlotCipher.MAX_BATCH_SIZE * LogBatchWrite.CELL_BYTES];

  private final HedgeDelay[] hedgeDelays =
      new HedgeDelay[Membership.PROVIDER_COUNT * TRAFFIC_CLASSES.length];
  private byte[][] columnBuffers = new byte[0][];

  StoreContext(NodeTable table, ExtentKeys keys) {
    this.table = table;
    this.keys = keys;
    metrics = table.getEnvironment().metrics();
    opener = new SlotOpener(metrics);
    Arrays.setAll(
        hedgeDelays, index -> HedgeDelay.forGets(TRAFFIC_CLASSES[index % TRAFFIC_CLASSES.length]));
  }

  HedgeDelay getHedgeDelay(int provider, TrafficClass trafficClass) {
    return hedgeDelays[provider * TRAFFIC_CLASSES.length + trafficClass.ordinal()];
  }

  /** Allocates them at the first use, since a leader's own thread writes no array. */
  byte[][] getColumnBuffers() {
    if (columnBuffers.length == 0) {
      int columnCount = Layout.MAX_WIDTH + StripeParity.PARITY_COUNT;
      columnBuffers = new byte[columnCount][ArrayWrite.MAX_PUT_BYTES];
    }
    return columnBuffers;
  }

  BufferPut createPut(
      int provider, ExtentName name, List<Label> labels, ByteBuf items, Request.Put.Stream stream) {
    Label extent = keys.computeExtentLabel(provider, name.epoch(), name.counter());
    return new BufferPut(keys.getLabels(provider).getOwner(), extent, labels, items, stream);
  }
}
