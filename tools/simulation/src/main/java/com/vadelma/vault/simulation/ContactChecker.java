package com.vadelma.vault.simulation;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.RecordTag;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Tracks, for each gateway, the replies of providers and the writes that it may still propose. */
final class ContactChecker {
  /** By gateway and provider, the event that sent the latest request with a reply. */
  private final Map<String, long[]> contactEventNumbers = new HashMap<>();

  private final Map<Target, LongArrayList> arrivalEventNumbers = new HashMap<>();

  /** By record, the event in which the child of a split first allowed its parent to delete it. */
  private final Map<RecordTag, Long> dropEventNumbers = new HashMap<>();

  private record Target(String gateway, RecordTag tag) {}

  void onReplyReceived(String gateway, int provider, long sentEventNumber) {
    long[] numbers = getContactEventNumbers(gateway);
    numbers[provider] = Math.max(numbers[provider], sentEventNumber);
  }

  boolean hasContactedAllProviders(String gateway, long eventNumber) {
    return Arrays.stream(getContactEventNumbers(gateway)).allMatch(sent -> sent >= eventNumber);
  }

  void onWriteArrived(String gateway, RecordTag tag, long eventNumber) {
    getArrivals(gateway, tag).add(eventNumber);
  }

  void onWriteRefused(String gateway, RecordTag tag, long arrivalEventNumber) {
    getArrivals(gateway, tag).rem(arrivalEventNumber);
  }

  void onDropAllowed(RecordTag tag, long eventNumber) {
    dropEventNumbers.putIfAbsent(tag, eventNumber);
  }

  void checkProposedDelete(String gateway, RecordTag tag) {
    Long dropEventNumber = dropEventNumbers.get(tag);
    if (dropEventNumber == null) {
      checkProposedWrite(gateway, tag);
    } else {
      Invariant.WRITE_FOLLOWS_CONTACT.check(
          hasContactedAllProviders(gateway, dropEventNumber),
          () -> gateway + " proposed to drop a record before each provider replied");
    }
  }

  /** A command does not name its request, so it counts as the oldest write of its record. */
  void checkProposedWrite(String gateway, RecordTag tag) {
    LongArrayList arrivals = getArrivals(gateway, tag);
    Invariant.WRITE_FOLLOWS_CONTACT.check(
        !arrivals.isEmpty() && hasContactedAllProviders(gateway, arrivals.removeLong(0)),
        () -> gateway + " proposed a write that it has refused, or before each provider replied");
  }

  private long[] getContactEventNumbers(String gateway) {
    return contactEventNumbers.computeIfAbsent(gateway, _ -> new long[Membership.PROVIDER_COUNT]);
  }

  private LongArrayList getArrivals(String gateway, RecordTag tag) {
    return arrivalEventNumbers.computeIfAbsent(new Target(gateway, tag), _ -> new LongArrayList());
  }
}
