package com.vadelma.vault.verification.obliviousness.virtual;

import static com.vadelma.vault.directory.extents.StoredArray.ITEM_SLOTS;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Providers that delay, forge or withhold chosen slots of the leader's gets. */
final class FaultyProviders implements StorageTransport {

  private static final long DELAY_NANOS = 40_000_000;

  /** Outlasts the first retry of a damaged slot. */
  static final long FAULT_NANOS = 1_500_000_000;

  /** What a provider does with a slot. */
  enum Fault {
    /** Its node replies late, once. */
    DELAY,
    /** Its node forges it, and the rest of the stripe is honest. */
    FORGE_PIECE,
    /** All nodes forge their pieces of it. */
    FORGE_STRIPE,
    /** All nodes report the items of its stripe as missing. */
    WITHHOLD_STRIPE
  }

  /** The slots at one index of the items of one stripe, from which each other is rebuilt. */
  record StripeSlot(long counter, int stripe, int indexInItem) {
    static StripeSlot fromSlot(SlotLabels.Slot slot) {
      return new StripeSlot(slot.counter(), slot.stripe(), slot.indexInItem());
    }
  }

  private record ActiveFault(Fault fault, int column) {}

  private final VirtualCluster cluster;
  private final StorageTransport providers;
  private final Map<StripeSlot, ActiveFault> faults = new HashMap<>();

  /** Takes over the leader's transport of {@code cluster}. */
  FaultyProviders(VirtualCluster cluster) {
    this.cluster = cluster;
    providers = cluster.leaderTransport;
    cluster.leaderTransport = this;
  }

  /** Returns the slot with {@code address} in the directory. */
  SlotLabels.Slot locateSlot(int address) {
    StoredArray array = cluster.getDirectory().getArray(Addresses.getHandle(address));
    int position = cluster.labels.createPermutation(array).getPosition(Addresses.getRank(address));
    int item = position / ITEM_SLOTS;
    int width = array.layout().width();
    return new SlotLabels.Slot(
        array.name().epoch(),
        array.name().counter(),
        item / width,
        item % width,
        position % ITEM_SLOTS);
  }

  /** Affects the gets that have not been answered yet. */
  void startFault(SlotLabels.Slot slot, Fault fault) {
    StripeSlot key = StripeSlot.fromSlot(slot);
    faults.put(key, new ActiveFault(fault, slot.column()));
    cluster.scheduler.schedule(
        fault == Fault.DELAY ? DELAY_NANOS : FAULT_NANOS, () -> faults.remove(key));
  }

  @Override
  public void send(
      StorageMember node, Request request, long timeoutNanos, Consumer<Response> callback) {
    providers.send(
        node,
        request,
        timeoutNanos,
        response -> {
          if (request instanceof Request.GetSlots get
              && response instanceof Response.Slots reply
              && applyFaults(node, get, reply)) {
            cluster.scheduler.schedule(DELAY_NANOS, () -> callback.accept(response));
          } else {
            callback.accept(response);
          }
        });
  }

  /** Changes {@code reply}, and returns whether it is to be delayed. */
  private boolean applyFaults(StorageMember node, Request.GetSlots get, Response.Slots reply) {
    boolean isDelayed = false;
    List<SlotLabels.Slot> slots = cluster.labels.listSlots(node.provider(), get);
    int slotIndex = 0;
    for (int item = 0; item < get.getItemCount(); item++) {
      for (int count = Integer.bitCount(get.getMask(item)); count > 0; count--, slotIndex++) {
        SlotLabels.Slot slot = slots.get(slotIndex);
        ActiveFault active = faults.get(StripeSlot.fromSlot(slot));
        if (active == null) {
          continue;
        }
        boolean isOwnColumn = active.column == slot.column();
        isDelayed |= active.fault == Fault.DELAY && isOwnColumn;
        if (active.fault == Fault.WITHHOLD_STRIPE) {
          reply.missingItems().set(item);
        } else if (active.fault == Fault.FORGE_STRIPE
            || (active.fault == Fault.FORGE_PIECE && isOwnColumn)) {
          // Differs by label, so that two forgeries do not cancel in a reconstruction.
          reply.slots().setLong(slotIndex * get.slotBytes(), get.getLabel(item).low());
        }
      }
    }
    return isDelayed;
  }
}
