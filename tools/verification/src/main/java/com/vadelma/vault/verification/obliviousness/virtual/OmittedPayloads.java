package com.vadelma.vault.verification.obliviousness.virtual;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.SlotCipher;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.jobs.JobRunner;
import com.vadelma.vault.engine.jobs.JobSpecification;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.storage.arrays.ArrayStore.WriteReceipt;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Providers and jobs that store no payload, so that a shard of any size fits in memory. A job only
 * takes time, and every slot reads as authentic zeros.
 *
 * <p>The directory, the cache, the log and the rounds are unchanged, and so are the gets of rounds.
 * A miss is answered with {@code PAGE_UNREADABLE}, after its blocks were read and cached as usual.
 */
final class OmittedPayloads implements StorageTransport, JobRunner {
  private static final long MIN_JOB_NANOS = 10_000_000;
  private static final long JOB_NANOS_PER_SLOT = 2000;
  private static final long INCARNATION = 1;

  private final Scheduler scheduler;
  private final Keyring keyring;
  private final SlotLabels labels;
  private final StorageTransport providers;
  private final Supplier<ShardDirectory> directory;
  private final Map<KeyId, SlotCipher> ciphers = new HashMap<>();
  private final byte[] zeroValue = new byte[StoredArray.SHARE_BYTES];

  private record KeyId(int provider, long keyGroup) {}

  OmittedPayloads(
      Scheduler scheduler,
      Keyring keyring,
      StorageTransport providers,
      Supplier<ShardDirectory> directory) {
    this.scheduler = scheduler;
    this.keyring = keyring;
    this.providers = providers;
    this.directory = directory;
    labels = new SlotLabels(keyring);
  }

  @Override
  public RunningJob startJob(
      JobSpecification specification,
      double bytesPerSecond,
      BadSlotHandler badSlotHandler,
      Consumer<@Nullable List<WriteReceipt>> onComplete) {
    var receipts = new ArrayList<WriteReceipt>();
    long durationNanos = MIN_JOB_NANOS;
    for (JobSpecification.Output output : specification.outputs()) {
      Layout layout = output.array().layout();
      long[] incarnations = new long[layout.nodeIds().size()];
      Arrays.fill(incarnations, INCARNATION);
      receipts.add(new WriteReceipt(specification.provider(), layout, incarnations, 0));
      durationNanos += JOB_NANOS_PER_SLOT * output.array().slotCount();
    }
    scheduler.schedule(durationNanos, () -> onComplete.accept(receipts));
    return new VirtualCluster.UnpacedJob(() -> {});
  }

  @Override
  public void send(
      StorageMember node, Request request, long timeoutNanos, Consumer<Response> callback) {
    Request forwarded =
        switch (request) {
          case Request.Put put -> put.withShares(put.labels(), new byte[put.labels().size()]);
          case Request.GetSlots _ -> new Request.Probe();
          default -> request;
        };
    providers.send(
        node,
        forwarded,
        timeoutNanos,
        response -> {
          if (request instanceof Request.GetSlots get && response instanceof Response.Reply reply) {
            callback.accept(new Response.Slots(reply.state(), new BitSet(), sealZeros(node, get)));
          } else if (response instanceof Response.Extents listing) {
            callback.accept(addArrays(node, listing));
          } else {
            callback.accept(response);
          }
        });
  }

  private byte[] sealZeros(StorageMember node, Request.GetSlots get) {
    byte[] sealedSlots = new byte[get.countSelectedBytes()];
    int offset = 0;
    for (SlotLabels.Slot slot : labels.listSlots(node.provider(), get)) {
      StoredArray array = Objects.requireNonNull(directory.get().findArray(slot.counter()));
      SlotCipher cipher =
          ciphers.computeIfAbsent(
              new KeyId(node.provider(), SlotCipher.getKeyGroup(slot.counter())),
              id ->
                  new SlotCipher(
                      keyring, array.name().keyGeneration(), 0, id.provider, id.keyGroup));
      cipher.setSlotId(
          0, slot.epoch(), slot.counter(), slot.computePosition(array.layout().width()));
      cipher.sealSlots(1, zeroValue, array.valueBytes(), sealedSlots, offset);
      offset += get.slotBytes();
    }
    return sealedSlots;
  }

  /** Without them, the leader would repair the arrays and the log's pads. */
  private Response addArrays(StorageMember node, Response.Extents listing) {
    var extents = new ArrayList<>(listing.extents());
    var arrays = new ArrayList<StoredArray>();
    directory.get().forEachArray(arrays::add);
    for (LogExtent log : directory.get().listLogExtents()) {
      if (log.closingProvider() != node.provider()) {
        arrays.add(log.getPadArray(node.provider()));
      }
    }
    for (StoredArray array : arrays) {
      if (array.layout().nodeIds().contains(node.id())) {
        int itemCount = array.slotCount() / StoredArray.ITEM_SLOTS / array.layout().width();
        extents.add(new Response.ExtentSummary(labels.computeExtentLabel(array), itemCount, 0));
      }
    }
    return new Response.Extents(listing.state(), extents);
  }
}
