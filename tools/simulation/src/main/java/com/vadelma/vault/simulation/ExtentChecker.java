package com.vadelma.vault.simulation;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.crypto.ArrayLabels;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares each request to a storage node with what had committed when it was sent. */
final class ExtentChecker implements SimulatedNetwork.Listener {
  private final Supplier<ShardDirectory> committed;
  private final List<ArrayLabels> labels;
  private final Map<Key, ExtentState> states = new HashMap<>();

  private record Key(int provider, long epoch, long counter) {}

  /** What a label stands for. */
  record DecodedLabel(long epoch, long counter, int index) {}

  ExtentChecker(Keyring keyring, Supplier<ShardDirectory> committed) {
    this.committed = committed;
    labels =
        IntStream.range(0, Membership.PROVIDER_COUNT)
            .mapToObj(provider -> new ArrayLabels(keyring, SeedCluster.SHARD, provider))
            .toList();
  }

  ArrayLabels getLabels(int provider) {
    return labels.get(provider);
  }

  DecodedLabel decodeLabel(int provider, Label label) {
    long[] words = {label.high(), label.low()};
    getLabels(provider).decodeLabels(words);
    return new DecodedLabel(
        words[0], ArrayLabels.getCounter(words[1]), ArrayLabels.getIndex(words[1]));
  }

  void onNameCommitted(ExtentName name, int provider, int slotCount) {
    states.put(
        new Key(provider, name.epoch(), name.counter()),
        new ExtentState(name, provider, slotCount));
  }

  /** Returns the fingerprints of all items that have been put. */
  LongSet collectFingerprints() {
    var fingerprints = new LongOpenHashSet();
    states.values().forEach(state -> fingerprints.addAll(state.fingerprints.values()));
    return fingerprints;
  }

  ExtentState getState(ExtentName name, int provider) {
    return Objects.requireNonNull(states.get(new Key(provider, name.epoch(), name.counter())));
  }

  @Nullable ExtentState findState(int provider, DecodedLabel id) {
    return states.get(new Key(provider, id.epoch(), id.counter()));
  }

  @Override
  public void onRequestSent(StorageMember node, Request request) {
    switch (request) {
      case Request.Put put when holdsSlots(node, put) -> checkPut(node.provider(), put);
      case Request.GetSlots get -> checkGet(node.provider(), get);
      case Request.Delete delete ->
          delete.extents().forEach(label -> checkDeletion(node.provider(), label));
      default -> {}
    }
  }

  /** Write probes have other owners. */
  private boolean holdsSlots(StorageMember node, Request.Put put) {
    return put.owner() == getLabels(node.provider()).getOwner()
        && put.stream() != Request.Put.Stream.BACKUP;
  }

  private void checkPut(int provider, Request.Put put) {
    DecodedLabel extent = decodeLabel(provider, put.extent());
    ExtentState state = findState(provider, extent);
    Invariant.NAME_COMMITS_BEFORE_PUT.check(
        state != null, () -> "a put at provider " + provider + " names " + extent);
    Map<Integer, Long> fingerprints = Objects.requireNonNull(state).fingerprints;
    int itemBytes = put.shares().length / put.labels().size();
    for (int index = 0; index < put.labels().size(); index++) {
      DecodedLabel item = decodeLabel(provider, put.labels().get(index));
      long fingerprint = ByteBuffer.wrap(put.shares()).getLong(index * itemBytes);
      Long previous = fingerprints.putIfAbsent(item.index(), fingerprint);
      Invariant.LABEL_WRITTEN_ONCE.check(
          previous == null || previous == fingerprint,
          () -> "two puts at provider " + provider + " have different bytes for " + item);
    }
  }

  private void checkGet(int provider, Request.GetSlots get) {
    for (int index = 0; index < get.getItemCount(); index++) {
      DecodedLabel item = decodeLabel(provider, get.getLabel(index));
      ExtentState state = findState(provider, item);
      int mask = get.getMask(index);
      Invariant.SLOT_READ_FOLLOWS_COMMIT.check(
          state != null && state.mayRead(item.index(), mask),
          () -> "a get at provider %d has mask %04x for %s".formatted(provider, mask, item));
    }
  }

  private void checkDeletion(int provider, Label label) {
    DecodedLabel extent = decodeLabel(provider, label);
    ExtentState state = findState(provider, extent);
    if (state != null) {
      Invariant.NO_DELETE_WHILE_REFERENCED.check(
          !committed.get().isReferenced(extent.epoch(), extent.counter()),
          () -> "the committed directory refers to " + state);
      state.isDeleted = true;
    }
  }

  /** Call it when a listing is sent, and pass the reply that the gateway receives to the result. */
  Consumer<Response.Extents> prepareListingCheck(StorageMember node) {
    var arrays = new ArrayList<StoredArray>();
    committed.get().forEachArray(arrays::add);
    arrays.removeIf(array -> array.provider() != node.provider());
    return listing -> {
      var itemCounts = new HashMap<DecodedLabel, Integer>();
      for (Response.ExtentSummary summary : listing.extents()) {
        itemCounts.put(decodeLabel(node.provider(), summary.extent()), summary.shareCount());
      }
      for (StoredArray array : arrays) {
        ExtentName name = array.name();
        var id = new DecodedLabel(name.epoch(), name.counter(), ArrayLabels.EXTENT_INDEX);
        if (itemCounts.getOrDefault(id, 0)
            < array.slotCount() / (StoredArray.ITEM_SLOTS * array.layout().width())) {
          getState(name, node.provider()).lackingNodeIds.set(node.id());
        }
      }
    };
  }

  @Override
  public void onResponseSent(StorageMember node, Request request, Response response) {
    if (request instanceof Request.Put put
        && response instanceof Response.Done
        && holdsSlots(node, put)) {
      for (Label label : put.labels()) {
        DecodedLabel item = decodeLabel(node.provider(), label);
        Objects.requireNonNull(findState(node.provider(), item))
            .getAcknowledgedItems(node.id())
            .set(item.index());
      }
    }
  }
}
