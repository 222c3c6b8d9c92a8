package com.vadelma.vault.verification.leakage;

import static java.util.Objects.requireNonNull;

import com.vadelma.vault.verification.leakage.GroundTruth.Access;
import com.vadelma.vault.verification.leakage.ProviderView.Read;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A cache miss of one record or chart, as a provider sees it who knows its time and the time of the
 * previous store or miss. Rounds serve only as a clock: nothing here depends on whether a store's
 * page is written at once or later.
 */
final class KnownFetch {
  /** Misses of one chart's records that are at most this far apart belong to one fetch. */
  private static final int MAX_GAP_ROUNDS = 8;

  final int firstRound;
  private final int lastRound;

  /** The rounds since the previous store or miss. */
  final int interval;

  final boolean followsStore;

  /** For each label that was read during the fetch, the rounds from its put to the fetch. */
  final int[] ages;

  /** Ground truth: the indexes of the {@code ages} whose labels hold a fetched record. */
  final BitSet correctReads = new BitSet();

  /** Takes the {@code misses} in order of rounds. Each must have a previous access. */
  private KnownFetch(ProviderView view, List<Access> misses) {
    firstRound = misses.getFirst().round();
    lastRound = misses.getLast().round();
    Access previous =
        misses.stream()
            .map(miss -> requireNonNull(miss.previous()))
            .max(Comparator.comparingInt(Access::round))
            .orElseThrow();
    interval = firstRound - previous.round();
    followsStore = previous.isStore();
    List<Read> reads =
        IntStream.rangeClosed(firstRound, lastRound)
            .boxed()
            .flatMap(round -> view.getReads(round).stream())
            .toList();
    ages = reads.stream().mapToInt(read -> firstRound - read.item.putRound).toArray();
    for (int index = 0; index < ages.length; index++) {
      ProviderView.Item item = reads.get(index).item;
      correctReads.set(index, misses.stream().anyMatch(miss -> item.holdsRecord(miss.record())));
    }
  }

  /** Returns whether the two fetches have a round in common, and so some of their reads. */
  boolean overlapsFetch(KnownFetch other) {
    return firstRound <= other.lastRound && other.firstRound <= lastRound;
  }

  /** Returns the fetches of records outside charts, the shortest interval first. */
  static List<KnownFetch> listRecordFetches(Observation run) {
    return createFetches(run, listMisses(run, false).stream().map(List::of).toList());
  }

  /** Returns the fetches of charts, the shortest interval first. */
  static List<KnownFetch> listChartFetches(Observation run) {
    List<List<Access>> groups = new ArrayList<>();
    Map<Integer, List<Access>> lastGroups = new HashMap<>();
    for (Access miss : listMisses(run, true)) {
      int chart = requireNonNull(run.chartsByRecord().get(miss.record()));
      List<Access> group = lastGroups.get(chart);
      if (group == null || miss.round() - group.getLast().round() > MAX_GAP_ROUNDS) {
        group = new ArrayList<>();
        groups.add(group);
        lastGroups.put(chart, group);
      }
      group.add(miss);
    }
    return createFetches(run, groups);
  }

  private static List<Access> listMisses(Observation run, boolean isInChart) {
    return run.listAccesses(
        access ->
            !access.isStore()
                && access.previous() != null
                && run.chartsByRecord().containsKey(access.record()) == isInChart);
  }

  private static List<KnownFetch> createFetches(Observation run, List<List<Access>> groups) {
    return groups.stream()
        .map(misses -> new KnownFetch(run.view(), misses))
        .filter(fetch -> !fetch.correctReads.isEmpty())
        .sorted(Comparator.comparingInt(fetch -> fetch.interval))
        .toList();
  }
}
