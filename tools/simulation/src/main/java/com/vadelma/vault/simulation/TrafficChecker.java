package com.vadelma.vault.simulation;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Watches the traffic between gateways and storage nodes and checks the invariants that concern it.
 */
final class TrafficChecker implements SimulatedNetwork.Listener {
  /** The time in which the entries of a failed flush are flushed again and committed. */
  private static final long FLUSH_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Supplier<Directory> committed;
  private final ItemNames names;
  private final Scenario scenario;
  private final int itemBytes;
  private long sentShareBytes;
  private long sentShareCount;
  private final EventQueue events;

  /** The labels of stripes that the event {@link #readEventNumber} has requested. */
  private final List<Label> stripedReads = new ArrayList<>();

  private long readEventNumber;
  private final Map<Label, Share> shares = new HashMap<>();
  private final Long2IntMap providersByIdentifier = new Long2IntOpenHashMap();
  private final LongSet shareFingerprints = new LongOpenHashSet();

  /** A fingerprint is the last 8 bytes of a share or parity piece. */
  private final Long2ObjectOpenHashMap<ItemId> extentsByFingerprint =
      new Long2ObjectOpenHashMap<>();

  /** Per gateway and provider, the event that sent the latest request to have been answered. */
  private final Map<String, long[]> contactEventNumbers = new HashMap<>();

  private final List<LostPut> lostFlushPuts = new ArrayList<>();
  private final NavigableMap<Long, Integer> retiredPageCountsByNanos = new TreeMap<>();
  private final NavigableMap<Long, Integer> windowPagesByNanos = new TreeMap<>();

  private record LostPut(long epoch, Label firstLabel, long sentNanos, long timeoutNanos) {}

  /** A share that was sent. The two node sets are bit masks of node ids. */
  private static final class Share {
    final Request.Put put;
    final long sentNanos;
    long acknowledgingNodes;
    long readNodes;

    /** The labels of its stripe by column, once that is proposed; null for whole copies. */
    @Nullable List<@Nullable Label> stripe;

    int readCount;
    boolean isProposed;

    Share(Request.Put put, long sentNanos) {
      this.sentNanos = sentNanos;
      this.put = put;
    }
  }

  TrafficChecker(
      Supplier<Directory> committed, ItemNames names, Scenario scenario, EventQueue events) {
    this.events = events;
    this.committed = committed;
    this.names = names;
    this.scenario = scenario;
    itemBytes = scenario.settings().pageBytes();
  }

  /** Returns how many pieces of a share must be durable for it to survive the loss of one node. */
  static int getQuorum(Extent extent, int provider) {
    return extent.getFormat().stripeWidths().get(provider) + 1;
  }

  void addStripe(List<@Nullable Label> stripe) {
    stripe.stream().filter(Objects::nonNull).forEach(label -> getShare(label).stripe = stripe);
  }

  /** Returns the label in {@code column} of the stripe of a share, or null if it has none there. */
  @Nullable Label findPieceLabel(Label shareLabel, int column) {
    Share share = shares.get(shareLabel);
    return share == null || share.stripe == null ? shareLabel : share.stripe.get(column);
  }

  /** Returns the bytes that gateways sent for each byte of a distinct share of a data extent. */
  double getEgressRatio() {
    return (double) sentShareBytes / sentShareCount / scenario.settings().pageBytes();
  }

  /** Returns the extent of each piece that has been sent so far, by the piece's last 8 bytes. */
  Long2ObjectMap<ItemId> copyExtentsByFingerprint() {
    return extentsByFingerprint.clone();
  }

  boolean isFingerprint(long value) {
    return extentsByFingerprint.containsKey(value);
  }

  long getFingerprint(Label label) {
    Request.Put put = getShare(label).put;
    return getFingerprint(put, put.labels().indexOf(label));
  }

  private long getFingerprint(Request.Put put, int index) {
    return ByteBuffer.wrap(put.shares()).getLong((index + 1) * itemBytes - Long.BYTES);
  }

  long getSentNanos(Label label) {
    return getShare(label).sentNanos;
  }

  @Override
  public void onRequestSent(StorageMember node, Request request) {
    if (readEventNumber != events.getEventNumber()) {
      checkStripedReads();
      readEventNumber = events.getEventNumber();
    }
    switch (request) {
      case Request.Put put -> checkPut(node, put);
      case Request.Get get when !scenario.hasFaults() ->
          get.labels().forEach(label -> checkRead(node, label));
      case Request.Delete delete -> delete.extents().forEach(label -> checkDelete(node, label));
      default -> {}
    }
  }

  @Override
  public void onResponseSent(StorageMember node, Request request, Response response) {
    List<Label> durableLabels = List.of();
    if (request instanceof Request.Put put && response instanceof Response.Done) {
      durableLabels = put.labels();
    } else if (response instanceof Response.Labels listing) {
      durableLabels = listing.labels();
    }
    durableLabels.forEach(label -> getShare(label).acknowledgingNodes |= 1L << node.id());
  }

  void onRequestEnded(StorageMember node, Request request, long sentNanos, Response response) {
    if (response instanceof Response.Unreachable
        && request instanceof Request.Put put
        && put.stream() == Request.Put.Stream.DATA) {
      long epoch = names.decodeExtentLabel(node.provider(), put.extent()).epoch();
      lostFlushPuts.add(
          new LostPut(epoch, put.labels().getFirst(), sentNanos, events.getNowNanos()));
    }
  }

  void onShareProposed(Label label) {
    List<@Nullable Label> stripe = getShare(label).stripe;
    (stripe == null ? Stream.of(label) : stripe.stream().filter(Objects::nonNull))
        .forEach(pieceLabel -> getShare(pieceLabel).isProposed = true);
  }

  void onPagesRetired(int pageCount) {
    retiredPageCountsByNanos.merge(events.getNowNanos(), pageCount, Integer::sum);
    windowPagesByNanos.put(
        events.getNowNanos(), committed.get().getPages().getRecentlyRetiredCount());
  }

  /** Returns the longest window of any retirement from {@code startNanos} on. */
  int findMaxWindowPages(long startNanos) {
    return windowPagesByNanos.tailMap(startNanos).values().stream().reduce(0, Math::max);
  }

  /**
   * Returns how many pages were retired up to {@code endNanos} while the leader of {@code epoch}
   * continuously waited for flushes that lost a put and were never proposed.
   */
  int countPagesBehindLostFlushes(long epoch, long endNanos) {
    long startNanos = endNanos;
    lostFlushPuts.sort(Comparator.comparingLong(LostPut::sentNanos));
    for (LostPut put : lostFlushPuts.reversed()) {
      if (put.epoch() == epoch
          && startNanos <= put.timeoutNanos() + FLUSH_RETRY_NANOS
          && !getShare(put.firstLabel()).isProposed) {
        startNanos = Math.min(startNanos, put.sentNanos());
      }
    }
    return retiredPageCountsByNanos.subMap(startNanos, false, endNanos, true).values().stream()
        .mapToInt(Integer::intValue)
        .sum();
  }

  @Override
  public void onReplyReceived(String receiver, StorageMember node, long sentEventNumber) {
    long[] numbers = getContactEventNumbers(receiver);
    numbers[node.provider()] = Math.max(numbers[node.provider()], sentEventNumber);
  }

  /** Returns whether each provider answered a request that was sent since {@code eventNumber}. */
  boolean hasContactedAllProviders(String gateway, long eventNumber) {
    return Arrays.stream(getContactEventNumbers(gateway)).allMatch(sent -> sent >= eventNumber);
  }

  /**
   * Returns how many of {@code nodeIds} have ever reported their copy of the share, or their piece
   * of its stripe, as durable. The absent shares of a short stripe count as durable.
   */
  int countPieces(Label label, int[] nodeIds) {
    int count = 0;
    for (int column = 0; column < nodeIds.length; column++) {
      Label pieceLabel = findPieceLabel(label, column);
      Share piece = shares.get(pieceLabel);
      if (pieceLabel == null
          || (piece != null && (piece.acknowledgingNodes >> nodeIds[column] & 1) != 0)) {
        count++;
      }
    }
    return count;
  }

  private long[] getContactEventNumbers(String name) {
    return contactEventNumbers.computeIfAbsent(name, _ -> new long[Membership.PROVIDER_COUNT]);
  }

  private Share getShare(Label label) {
    return Objects.requireNonNull(shares.get(label), "label that was never written");
  }

  /**
   * Returns whether two puts are of one round, which sends all replicas the same list of labels and
   * the same array of shares.
   */
  @SuppressWarnings("ReferenceEquality")
  private boolean isSameRound(Request.Put first, Request.Put second) {
    return first.labels() == second.labels() && first.shares() == second.shares();
  }

  private void checkPut(StorageMember node, Request.Put put) {
    Invariant.ONE_ITEM_SIZE.check(
        put.shares().length == put.labels().size() * itemBytes,
        () -> put.shares().length + " bytes for " + put.labels().size() + " labels");
    checkIdentifier(node, put.owner());
    checkIdentifier(node, put.extent().high());
    ItemId id = names.decodeExtentLabel(node.provider(), put.extent());
    Extent extent =
        id.kind() == ItemId.KIND_DATA ? committed.get().getPages().findExtent(id.sequence()) : null;
    boolean isDataExtent = extent != null && !extent.getFormat().isLog();
    sentShareBytes += isDataExtent ? put.shares().length : 0;
    for (int index = 0; index < put.labels().size(); index++) {
      Label label = put.labels().get(index);
      checkIdentifier(node, label.high());
      Share earlier = shares.putIfAbsent(label, new Share(put, events.getNowNanos()));
      Invariant.LABEL_WRITTEN_ONCE.check(
          earlier == null || isSameRound(earlier.put, put), label::toString);
      // The parity of a stripe with a single share equals that share.
      boolean isNewShare = earlier == null && !names.isParityLabel(node.provider(), id, label);
      sentShareCount += isDataExtent && isNewShare ? 1 : 0;
      long fingerprint = getFingerprint(put, index);
      // Leaves out the random bytes with which a leader probes a node's writes.
      if (id.isExtentOf(SimulatedGateway.SHARD)) {
        extentsByFingerprint.put(fingerprint, id);
      }
      Invariant.SHARES_ARE_DISTINCT.check(
          !isNewShare || shareFingerprints.add(fingerprint), label::toString);
    }
  }

  private void checkIdentifier(StorageMember node, long identifier) {
    int provider = providersByIdentifier.computeIfAbsent(identifier, _ -> node.provider());
    Invariant.NO_IDENTIFIER_AT_TWO_PROVIDERS.check(
        provider == node.provider(), () -> Long.toHexString(identifier));
  }

  /**
   * Checks that no node is asked twice for {@code label}. A hedge asks other nodes, so only a
   * second round does that.
   */
  private void checkRead(StorageMember node, Label label) {
    Share share = getShare(label);
    if (share.stripe != null) {
      stripedReads.add(label);
      return;
    }
    Invariant.LABEL_READ_ONCE.check((share.readNodes & 1L << node.id()) == 0, label::toString);
    share.readNodes |= 1L << node.id();
  }

  /**
   * Checks the reads of one event. A reconstruction reads a whole stripe with its parity, at most
   * once for each of its shares. Apart from that, a share is read once.
   */
  private void checkStripedReads() {
    for (Label label : stripedReads) {
      Share share = getShare(label);
      List<@Nullable Label> stripe = Objects.requireNonNull(share.stripe);
      int width = stripe.size() - 2;
      if (stripe.indexOf(label) >= width) {
        Invariant.LABEL_READ_ONCE.check(++share.readCount <= width, label::toString);
      } else if (!stripedReads.contains(stripe.getLast())) {
        Invariant.LABEL_READ_ONCE.check(++share.readCount == 1, label::toString);
      }
    }
    stripedReads.clear();
  }

  private void checkDelete(StorageMember node, Label label) {
    ItemId id = names.decodeExtentLabel(node.provider(), label);
    Extent extent = committed.get().getPages().findExtent(id.sequence());
    Invariant.NO_DELETE_WHILE_REFERENCED.check(
        id.kind() != ItemId.KIND_DATA
            || extent == null
            || Arrays.stream(extent.getReplicas(node.provider())).noneMatch(n -> n == node.id()),
        () -> "extent " + id.sequence() + " is deleted at its replica " + node.name());
  }
}
