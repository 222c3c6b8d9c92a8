package com.vadelma.vault.simulation;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.LogEntry;
import com.vadelma.vault.directory.PageTable;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.core.RequestSizes;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToIntBiFunction;
import java.util.stream.IntStream;

/** Checks who reads the write-ahead log and who closes it, and what precedes a client's write. */
final class WriteAheadLogChecker {
  /** The pages of the largest log extent and of one more batch. */
  private static final int MAX_EXCESS_PAGES =
      RequestSizes.MAX_FLUSH_SLOTS + RequestSizes.MAX_REQUEST_PAGES;

  /** The time to read a refill's last chunk with hedges, and to commit the deferred releases. */
  private static final long RELEASE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Supplier<Directory> committed;
  private final ItemNames names;
  private final TrafficChecker traffic;
  private final Map<Label, LogPage> pagesByLabel = new HashMap<>();
  private final Map<String, Long> epochsByGateway = new HashMap<>();
  private final Map<Long, String> gatewaysByEpoch = new HashMap<>();
  private final Map<Long, int[]> closedPageCountsByEpoch = new HashMap<>();
  private final Set<Label> closingLabels = new HashSet<>();

  /** The events in which the writes arrived that are neither proposed nor refused. */
  private final Map<WriteKey, Queue<Long>> arrivalEventNumbers = new HashMap<>();

  /** The log pages that the leader of {@link #refillEpoch} has yet to read. */
  private final Map<Long, Extent> refillSlots = new TreeMap<>();

  /** The nodes that left a request of that leader without a reply. */
  private final Set<Integer> silentNodeIds = new HashSet<>();

  private long refillEpoch;
  private long releaseDeadlineNanos = Long.MIN_VALUE;
  private ToIntBiFunction<String, long[]> refillLength = (_, window) -> window.length;

  private record LogPage(long slot, long epoch) {}

  private record WriteKey(String gateway, RecordTag tag) {}

  WriteAheadLogChecker(Supplier<Directory> committed, ItemNames names, TrafficChecker traffic) {
    this.committed = committed;
    this.names = names;
    this.traffic = traffic;
  }

  /** Sets how many of the newest pages of a window a gateway must read when it takes over. */
  void setRefillLength(ToIntBiFunction<String, long[]> pageCount) {
    refillLength = pageCount;
  }

  void onWriteArrived(String gateway, RecordTag tag, long eventNumber) {
    getArrivals(gateway, tag).add(eventNumber);
  }

  void onWriteRefused(String gateway, RecordTag tag, long arrivalEventNumber) {
    getArrivals(gateway, tag).remove(arrivalEventNumber);
  }

  private Queue<Long> getArrivals(String gateway, RecordTag tag) {
    return arrivalEventNumbers.computeIfAbsent(new WriteKey(gateway, tag), _ -> new ArrayDeque<>());
  }

  void onLogEntryProposed(String gateway, LogEntry logEntry) {
    epochsByGateway.put(gateway, logEntry.epoch());
    gatewaysByEpoch.put(logEntry.epoch(), gateway);
    for (Command command : logEntry.commands()) {
      switch (command) {
        case Command.Store store -> checkContact(gateway, store.tag());
        case Command.UnwrittenStore store -> checkContact(gateway, store.tag());
        // A parent's drop of a record that its child serves belongs to no request.
        case Command.Delete delete
            when committed.get().getOwnership().isRelinquished(delete.tag()) -> {}
        case Command.Delete delete -> checkContact(gateway, delete.tag());
        case Command.AddLogPages add -> addPages(add);
        default -> {}
      }
    }
  }

  /** A command does not name its request, so it counts as the record's oldest. */
  private void checkContact(String gateway, RecordTag tag) {
    Long arrivalEventNumber = getArrivals(gateway, tag).poll();
    Invariant.WRITE_FOLLOWS_CONTACT.check(
        arrivalEventNumber != null && traffic.hasContactedAllProviders(gateway, arrivalEventNumber),
        () -> gateway + " proposed a write that arrived in event " + arrivalEventNumber);
  }

  private void addPages(Command.AddLogPages add) {
    Extent extent = committed.get().getPages().findExtent(Slots.getExtentNumber(add.firstSlot()));
    for (int index = 0; extent != null && index < add.pageCount(); index++) {
      var page = new LogPage(add.firstSlot() + index, extent.getEpoch());
      for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
        pagesByLabel.put(names.computeShareLabel(provider, extent, page.slot()), page);
      }
    }
  }

  /** Call once the first log entry of {@code epoch} has taken effect. */
  void onEpochBegan(long epoch) {
    refillEpoch = epoch;
    refillSlots.clear();
    silentNodeIds.clear();
    PageTable pages = committed.get().getPages();
    long[] window = pages.freezeRetiredPages().toLongArray();
    int pageCount =
        refillLength.applyAsInt(Objects.requireNonNull(gatewaysByEpoch.get(epoch)), window);
    for (long slot :
        Arrays.copyOfRange(window, Math.max(0, window.length - pageCount), window.length)) {
      if (pages.isStoredPage(slot) && pages.getExtentOf(slot).getFormat().isLog()) {
        refillSlots.put(slot, pages.getExtentOf(slot));
      }
    }
  }

  void onRequestSent(String gateway, StorageMember node, Request request) {
    Long epoch = epochsByGateway.get(gateway);
    if (epoch == null) {
      return;
    }
    if (request instanceof Request.Get get) {
      get.labels().forEach(label -> checkRead(epoch, label));
    } else if (request instanceof Request.Put put
        && put.stream() == Request.Put.Stream.LOG
        && !isWriteProbe(node, put)
        && closingLabels.add(put.labels().getFirst())) {
      checkClosingShare(epoch, node.provider(), put.labels().size());
    }
  }

  /** A write probe has random bytes, and its extent label is the node's id and 0. */
  private static boolean isWriteProbe(StorageMember node, Request.Put put) {
    return put.extent().equals(new Label(node.id(), 0)) && put.labels().size() == 1;
  }

  private void checkRead(long epoch, Label label) {
    LogPage page = pagesByLabel.get(label);
    if (page != null) {
      Invariant.LOG_IS_NOT_READ_ON_DEMAND.check(page.epoch() != epoch, page::toString);
      if (epoch == refillEpoch) {
        refillSlots.remove(page.slot());
      }
    }
  }

  private void checkClosingShare(long epoch, int provider, int pageCount) {
    int[] counts =
        closedPageCountsByEpoch.computeIfAbsent(epoch, _ -> new int[Membership.PROVIDER_COUNT]);
    counts[provider] += pageCount;
    Invariant.NO_PROVIDER_CLOSES_MOST_OF_THE_LOG.check(
        2 * counts[provider] - Arrays.stream(counts).sum() <= MAX_EXCESS_PAGES,
        () -> "log pages by closing provider: " + Arrays.toString(counts));
  }

  void onResponseReceived(String gateway, StorageMember node, Response response) {
    if (response instanceof Response.Unreachable
        && epochsByGateway.getOrDefault(gateway, 0L) == refillEpoch) {
      silentNodeIds.add(node.id());
    }
  }

  long getCommittedEpoch() {
    return refillEpoch;
  }

  boolean isLogOfCurrentLeader(Extent extent) {
    return extent.getFormat().isLog() && extent.getEpoch() == refillEpoch;
  }

  void onRefillChunkStarted(long nowNanos) {
    releaseDeadlineNanos = nowNanos + RELEASE_TIMEOUT_NANOS;
  }

  /** Returns whether a refill has started a chunk within {@link #RELEASE_TIMEOUT_NANOS}. */
  boolean mayDeferReleases(long nowNanos) {
    return nowNanos < releaseDeadlineNanos;
  }

  boolean isRefillComplete() {
    return refillSlots.values().stream().allMatch(this::wasUnreachableUntilRelease);
  }

  /** No get is sent for a share of which three holders are unreachable. */
  private boolean wasUnreachableUntilRelease(Extent extent) {
    return extent.getState() == Extent.State.RELEASED
        && IntStream.range(0, Membership.PROVIDER_COUNT)
            .mapToObj(extent::getReplicas)
            .allMatch(ids -> Arrays.stream(ids).filter(silentNodeIds::contains).count() >= 3);
  }

  void checkRefill() {
    Invariant.REFILL_READS_THE_WHOLE_WINDOW.check(
        isRefillComplete(), () -> "the leader has not read the log pages " + refillSlots.keySet());
  }
}
