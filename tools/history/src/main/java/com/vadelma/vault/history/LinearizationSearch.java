package com.vadelma.vault.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides whether the steps of one record have a linearization.
 *
 * <p>The search visits deadlines in order and keeps every configuration that the steps so far
 * allow. Four reductions keep that set small, and none loses a linearization:
 *
 * <ul>
 *   <li>A write is linearized only when a deadline forces it or a later step.
 *   <li>A read is linearized as soon as it is legal.
 *   <li>An optional write is used only to make an illegal step legal; among optional writes with
 *       the same method and conditions, the earliest unused one stands for all.
 *   <li>A configuration is dropped if another differs only by having used fewer optional writes.
 * </ul>
 */
final class LinearizationSearch {
  private static final int MAX_CONFIGURATIONS = 500_000;
  private static final int REPORTED_CALL_COUNT = 12;

  /** Optional writes lead to two states only, so a longer chain repeats a state. */
  private static final int MAX_OPTIONAL_CHAIN = 2;

  private final List<Step> steps;
  private final Set<String> storedEtags = new HashSet<>();

  /** The started steps whose deadline has not passed, by slot. */
  private final Map<Integer, Step> openSteps = new LinkedHashMap<>();

  private final List<Step> optionalSteps = new ArrayList<>();
  private final Map<List<?>, List<Integer>> optionalIndexesByKind = new LinkedHashMap<>();

  /**
   * One possible past. The sets are never modified.
   *
   * @param linearized the slots of the open steps that took effect
   * @param usedOptional the indexes of the optional steps that took effect
   */
  private record Configuration(String state, BitSet linearized, BitSet usedOptional) {}

  LinearizationSearch(List<Step> steps) {
    this.steps = steps.stream().sorted(Comparator.comparingLong(Step::deadlineNanos)).toList();
    for (Step step : steps) {
      if (step.storedEtag() != null) {
        storedEtags.add(step.storedEtag());
      }
    }
  }

  Optional<Violation> findViolation() {
    var unstarted = new ArrayList<Integer>();
    for (int index = 0; index < steps.size(); index++) {
      unstarted.add(index);
    }
    unstarted.sort(Comparator.comparingLong(index -> -steps.get(index).call().startNanos()));
    int[] slots = new int[steps.size()];
    Arrays.fill(slots, -1);
    List<Configuration> frontier =
        List.of(new Configuration(Step.ABSENT, new BitSet(), new BitSet()));
    for (int index = 0; index < steps.size(); index++) {
      long deadlineNanos = steps.get(index).deadlineNanos();
      if (deadlineNanos == Step.OPTIONAL) {
        break;
      }
      while (!unstarted.isEmpty()
          && steps.get(unstarted.getLast()).call().startNanos() <= deadlineNanos) {
        int started = unstarted.removeLast();
        slots[started] = startStep(steps.get(started));
      }
      Optional<List<Configuration>> next =
          slots[index] < 0 ? Optional.of(List.of()) : finishStep(frontier, slots[index]);
      if (next.isEmpty() || next.get().isEmpty()) {
        Rule rule = next.isEmpty() ? Rule.SEARCH_COMPLETED : Rule.LINEARIZABLE;
        List<Step> lastSteps = steps.subList(Math.max(0, index - REPORTED_CALL_COUNT), index + 1);
        return Optional.of(rule.createViolation(lastSteps.stream().map(Step::call).toList()));
      }
      frontier = next.get();
    }
    return Optional.empty();
  }

  /** Returns the step's slot, or -1 for an optional step. */
  private int startStep(Step step) {
    if (step.deadlineNanos() == Step.OPTIONAL) {
      Invocation invocation = step.call().invocation();
      List<?> kind =
          Arrays.asList(invocation.method(), invocation.ifMatch(), invocation.ifNoneMatch());
      optionalIndexesByKind.computeIfAbsent(kind, _ -> new ArrayList<>()).add(optionalSteps.size());
      optionalSteps.add(step);
      return -1;
    }
    int slot = 0;
    while (openSteps.containsKey(slot)) {
      slot++;
    }
    openSteps.put(slot, step);
    return slot;
  }

  /** Returns the configurations in which {@code slot} took effect; empty if there are too many. */
  private Optional<List<Configuration>> finishStep(List<Configuration> frontier, int slot) {
    Set<Configuration> visited = new HashSet<>();
    List<Configuration> finished = new ArrayList<>();
    var queue = new ArrayDeque<>(frontier);
    while (!queue.isEmpty()) {
      Configuration current = linearizeReads(queue.remove());
      if (!visited.add(current)) {
        continue;
      }
      if (visited.size() > MAX_CONFIGURATIONS) {
        return Optional.empty();
      }
      if (current.linearized().get(slot)) {
        BitSet linearized = copyWithFlippedBit(current.linearized(), slot);
        finished.add(new Configuration(current.state(), linearized, current.usedOptional()));
        continue;
      }
      openSteps.forEach(
          (openSlot, step) -> {
            if (!current.linearized().get(openSlot)) {
              addSuccessors(current, openSlot, step, MAX_OPTIONAL_CHAIN, queue);
            }
          });
    }
    openSteps.remove(slot);
    return Optional.of(removeDominated(finished));
  }

  private Configuration linearizeReads(Configuration configuration) {
    var linearized = (BitSet) configuration.linearized().clone();
    openSteps.forEach(
        (slot, step) -> {
          if (!step.changesState() && step.isLegal(configuration.state(), storedEtags)) {
            linearized.set(slot);
          }
        });
    return new Configuration(configuration.state(), linearized, configuration.usedOptional());
  }

  private void addSuccessors(
      Configuration current, int slot, Step step, int chainLimit, Collection<Configuration> out) {
    String state = current.state();
    if (step.isLegal(state, storedEtags)) {
      BitSet linearized = copyWithFlippedBit(current.linearized(), slot);
      out.add(new Configuration(step.computeNextState(state), linearized, current.usedOptional()));
      return;
    }
    if (chainLimit == 0) {
      return;
    }
    for (List<Integer> indexes : optionalIndexesByKind.values()) {
      Step optional = optionalSteps.get(indexes.getFirst());
      String nextState = optional.computeNextState(state);
      if (nextState.equals(state) || !optional.isLegal(state, storedEtags)) {
        continue;
      }
      for (int index : indexes) {
        if (!current.usedOptional().get(index)) {
          BitSet used = copyWithFlippedBit(current.usedOptional(), index);
          var next = new Configuration(nextState, current.linearized(), used);
          addSuccessors(next, slot, step, chainLimit - 1, out);
          break;
        }
      }
    }
  }

  private static List<Configuration> removeDominated(List<Configuration> configurations) {
    configurations.sort(Comparator.comparingInt(each -> each.usedOptional().cardinality()));
    Map<List<?>, List<Configuration>> groups = new LinkedHashMap<>();
    for (Configuration candidate : configurations) {
      List<Configuration> group =
          groups.computeIfAbsent(
              List.of(candidate.state(), candidate.linearized()), _ -> new ArrayList<>());
      if (group.stream()
          .noneMatch(kept -> isSubset(kept.usedOptional(), candidate.usedOptional()))) {
        group.add(candidate);
      }
    }
    return groups.values().stream().flatMap(List::stream).toList();
  }

  private static boolean isSubset(BitSet subset, BitSet superset) {
    return subset.stream().allMatch(superset::get);
  }

  private static BitSet copyWithFlippedBit(BitSet bits, int index) {
    var copy = (BitSet) bits.clone();
    copy.flip(index);
    return copy;
  }
}
