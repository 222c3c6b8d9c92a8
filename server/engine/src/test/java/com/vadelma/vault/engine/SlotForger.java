package com.vadelma.vault.engine;

import static com.vadelma.vault.directory.extents.StoredArray.ITEM_SLOTS;

import com.vadelma.vault.crypto.ArrayLabels;
import com.vadelma.vault.crypto.Permutation;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.RetainedLog;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Makes the providers of a {@link ShardFixture} forge single slots, and their parity. */
final class SlotForger {
  private static final int INDEXES_PER_STRIPE = 8;
  private static final int SEALED_CELL_BYTES = 1024;

  /** The gets whose replies are forged. */
  Predicate<Request.GetSlots> affectedGets = _ -> true;

  private final ShardFixture fixture;

  /** The indexes of the forged slots in each item. */
  private final Map<Label, List<Integer>> forgedIndexes = new HashMap<>();

  SlotForger(ShardFixture fixture) {
    this.fixture = fixture;
    for (var member : fixture.membership.nodes()) {
      fixture.providers.getNode(member.id()).setResponseFilter(this::forgeResponse);
    }
  }

  void forgeSlot(SlotId slot) {
    ShardDirectory directory = fixture.shard.getDirectory();
    StoredArray array = directory.findArray(slot.counter());
    RetainedLog log = directory.findRetainedLog(slot.counter());
    if (array != null) {
      forgeSlot(array, slot.rank());
    } else if (slot.provider() != log.extent().closingProvider()) {
      forgeSlot(log.extent().getPadArray(slot.provider()), slot.rank());
    } else {
      int firstCell = 0;
      for (int batch = 0; firstCell + log.batchCellCounts()[batch] <= slot.rank(); batch++) {
        firstCell += log.batchCellCounts()[batch];
      }
      addIndex(
          computeLabel(slot.provider(), log.extent().name(), firstCell, 0),
          slot.rank() - firstCell);
    }
  }

  private void forgeSlot(StoredArray array, int rank) {
    int position = createPermutation(array).getPosition(rank);
    int width = array.layout().width();
    List<Label> labels = listStripeLabels(array, position);
    for (int column = 0; column < labels.size(); column++) {
      if (column == position / ITEM_SLOTS % width || column >= width) {
        addIndex(labels.get(column), position % ITEM_SLOTS);
      }
    }
  }

  private void addIndex(Label label, int index) {
    List<Integer> indexes = forgedIndexes.computeIfAbsent(label, _ -> new ArrayList<>());
    if (!indexes.contains(index)) {
      indexes.add(index);
    }
  }

  void returnAllSlots() {
    forgedIndexes.clear();
  }

  Permutation createPermutation(StoredArray array) {
    ExtentName name = array.name();
    return Permutation.forArray(
        fixture.keyring,
        0,
        array.provider(),
        name.epoch(),
        name.counter(),
        name.keyGeneration(),
        array.slotCount());
  }

  /** Returns the label of each column of the stripe that has {@code position}. */
  List<Label> listStripeLabels(StoredArray array, int position) {
    int stripe = position / ITEM_SLOTS / array.layout().width();
    var labels = new ArrayList<Label>();
    for (int column = 0; column < array.layout().nodeIds().size(); column++) {
      labels.add(computeLabel(array.provider(), array.name(), stripe, column));
    }
    return labels;
  }

  private Label computeLabel(int provider, ExtentName name, int stripe, int column) {
    long[] words = {
      name.epoch(), ArrayLabels.packIndex(name.counter(), stripe * INDEXES_PER_STRIPE + column)
    };
    new ArrayLabels(fixture.keyring, 0, provider).encodeIds(words);
    return new Label(words[0], words[1]);
  }

  private Response forgeResponse(Request request, Response response) {
    if (forgedIndexes.isEmpty()) {
      return response;
    }
    if (request instanceof Request.GetSlots get
        && response instanceof Response.Slots reply
        && affectedGets.test(get)) {
      forgeSlots(get, reply.slots());
    } else if (request instanceof Request.Get get && response instanceof Response.Shares reply) {
      return forgeBatches(get, reply);
    }
    return response;
  }

  private void forgeSlots(Request.GetSlots get, ByteBuf slots) {
    int offset = 0;
    for (int item = 0; item < get.getItemCount(); item++) {
      Label label = get.getLabel(item);
      List<Integer> indexes = forgedIndexes.getOrDefault(label, List.of());
      for (int mask = get.getMask(item); mask != 0; mask &= mask - 1) {
        if (indexes.contains(Integer.numberOfTrailingZeros(mask))) {
          // Differs by label, so that two forgeries do not cancel in a reconstruction.
          slots.setLong(offset, label.low());
        }
        offset += get.slotBytes();
      }
    }
  }

  private Response forgeBatches(Request.Get get, Response.Shares reply) {
    var batches = new ArrayList<byte[]>();
    for (int item = 0; item < get.labels().size(); item++) {
      byte[] batch = reply.shares().get(item);
      for (int cell : forgedIndexes.getOrDefault(get.labels().get(item), List.of())) {
        if (batch != null) {
          batch = batch.clone();
          batch[cell * SEALED_CELL_BYTES] ^= 1;
        }
      }
      batches.add(batch);
    }
    return new Response.Shares(reply.state(), batches);
  }
}
