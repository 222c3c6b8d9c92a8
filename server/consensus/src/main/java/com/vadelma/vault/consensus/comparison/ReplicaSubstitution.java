package com.vadelma.vault.consensus.comparison;

import com.vadelma.vault.common.ZoneLayout;
import com.vadelma.vault.consensus.comparison.DelayReport.Difference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for one shard's leader, which gateways host the shard instead of slow ones. A
 * <em>substitute</em> is a member that the placement does not name. It stays until the member that
 * it replaces has been about as fast for a minute. No disk stores that: a leader that lacks it
 * derives it from the reports again, or returns to the placement. Not thread-safe.
 */
public final class ReplicaSubstitution {
  /** A new replica costs a copy of the directory, and the median slow episode ends sooner. */
  private static final Duration MIN_SLOW_TIME = Duration.ofSeconds(20);

  private static final Duration MIN_RECOVERED_TIME = Duration.ofSeconds(60);

  /**
   * What the leader knows of its group.
   *
   * @param desired the members by the placement
   * @param reports by name, for the gateways that answer and are not draining, the leader included
   */
  public record Group(
      String leader,
      List<String> members,
      List<String> desired,
      Map<String, DelayReport> reports,
      ZoneLayout zones) {
    private boolean isSlower(String name, String otherName) {
      DelayReport report = reports.get(name);
      DelayReport other = reports.get(otherName);
      return report != null && other != null && report.isLastinglySlowerThan(other);
    }

    private boolean hasRecovered(String name, String substitute) {
      DelayReport report = reports.get(name);
      DelayReport other = reports.get(substitute);
      return report != null && other != null && report.hasSimilarMedian(other);
    }

    private boolean keepsZoneLimit(List<String> names) {
      return zones.countLargestZone(names) <= zones.countLargestZone(desired);
    }
  }

  /** A change of one member. */
  public record Swap(String removed, String added) {
    /** Returns {@code names} with {@code added} last, so that it is not the preferred leader. */
    public List<String> applyTo(List<String> names) {
      var result = new ArrayList<>(names);
      if (!result.contains(added) && result.remove(removed)) {
        result.add(added);
      }
      return List.copyOf(result);
    }
  }

  private final LongSupplier clock;
  private final Map<String, Long> lastSlowNanos = new HashMap<>();
  private @Nullable Long slowSinceNanos;

  /** {@code clock} returns monotonic nanoseconds. */
  public ReplicaSubstitution(LongSupplier clock) {
    this.clock = clock;
  }

  /** Notes that a leader has replaced those of {@code desired} that {@code selected} lacks. */
  public void recordSelection(List<String> desired, List<String> selected) {
    desired.stream()
        .filter(name -> !selected.contains(name))
        .forEach(name -> lastSlowNanos.put(name, clock.getAsLong()));
  }

  /** Returns the desired members, with the substitutes that should stay. Call it often. */
  public List<String> selectMembers(Group group) {
    long now = clock.getAsLong();
    lastSlowNanos.values().removeIf(nanos -> now - nanos > MIN_RECOVERED_TIME.toNanos());
    List<String> selected = group.desired();
    for (String substitute : group.members()) {
      for (String absent : group.desired()) {
        if (selected.contains(substitute)
            || group.members().contains(absent)
            || !group.reports().containsKey(substitute)) {
          continue;
        }
        if (lastSlowNanos.containsKey(absent)
            ? !group.hasRecovered(absent, substitute)
            : group.isSlower(absent, substitute)) {
          lastSlowNanos.put(absent, now);
        }
        List<String> swapped = new Swap(absent, substitute).applyTo(selected);
        if (lastSlowNanos.containsKey(absent) && group.keepsZoneLimit(swapped)) {
          selected = swapped;
        }
      }
    }
    return selected;
  }

  /**
   * Returns a swap if all members have long been slower than one of {@code candidates}. After one
   * swap a slow majority suffices, since each commit waits for it. Call it often.
   */
  public Optional<Swap> findSwap(Group group, List<String> candidates) {
    Optional<Swap> swap =
        candidates.stream()
            .filter(name -> !group.members().contains(name) && !group.desired().contains(name))
            .filter(name -> isBetterHost(group, name))
            .sorted(Comparator.comparingInt(name -> getMedianMillis(group, name)))
            .flatMap(name -> selectRemovedMember(group, name).stream())
            .findFirst();
    long now = clock.getAsLong();
    long sinceNanos = Objects.requireNonNullElse(slowSinceNanos, now);
    slowSinceNanos = swap.isPresent() ? sinceNanos : null;
    return swap.filter(_ -> now - sinceNanos >= MIN_SLOW_TIME.toNanos());
  }

  private static boolean isBetterHost(Group group, String name) {
    DelayReport report = group.reports().get(name);
    DelayReport leader = group.reports().get(group.leader());
    if (report == null || leader == null || !report.capacity().hasSpareHeap()) {
      return false;
    }
    long slowCount =
        group.members().stream().filter(member -> group.isSlower(member, name)).count();
    return group.desired().containsAll(group.members())
        ? slowCount == group.members().size() && leader.predictGain(report) != Difference.NONE
        : 2 * slowCount > group.members().size();
  }

  private static Optional<Swap> selectRemovedMember(Group group, String added) {
    return group.members().stream()
        .filter(member -> !member.equals(group.leader()) && group.isSlower(member, added))
        .sorted(Comparator.comparingInt(member -> -getMedianMillis(group, member)))
        .map(member -> new Swap(member, added))
        .filter(swap -> group.keepsZoneLimit(swap.applyTo(group.members())))
        .findFirst();
  }

  private static int getMedianMillis(Group group, String name) {
    return Objects.requireNonNull(group.reports().get(name)).getMedianMillis();
  }
}
