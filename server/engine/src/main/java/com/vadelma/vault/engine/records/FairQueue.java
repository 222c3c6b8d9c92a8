package com.vadelma.vault.engine.records;

import com.vadelma.vault.shard.api.Requester;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A queue for each requester, served by deficit round robin, so that all that wait get equal bytes.
 * The order follows from arrivals and sizes alone, and so never from buckets.
 */
final class FairQueue<T> {
  private static final int QUANTUM_BYTES = 8 << 10;

  private static final class Flow<T> {
    final Requester requester;
    final ArrayDeque<T> elements = new ArrayDeque<>();
    long deficitBytes = QUANTUM_BYTES;

    Flow(Requester requester) {
      this.requester = requester;
    }
  }

  private final Function<T, Requester> getRequester;
  private final Map<Requester, Flow<T>> flows = new HashMap<>();

  /** The flows in the order of their turns. None is empty. */
  private final ArrayDeque<Flow<T>> turns = new ArrayDeque<>();

  /** {@code getRequester} must not change for an element while it is queued. */
  FairQueue(Function<T, Requester> getRequester) {
    this.getRequester = getRequester;
  }

  boolean isEmpty() {
    return turns.isEmpty();
  }

  void addLast(T element) {
    getOrAddFlow(element).elements.addLast(element);
  }

  void addFirst(T element) {
    getOrAddFlow(element).elements.addFirst(element);
  }

  private Flow<T> getOrAddFlow(T element) {
    Requester requester = getRequester.apply(element);
    Flow<T> flow = flows.get(requester);
    if (flow == null) {
      flow = new Flow<>(requester);
      flows.put(requester, flow);
      turns.add(flow);
    }
    return flow;
  }

  /** Returns the element whose turn it is, which the next three methods refer to. */
  @Nullable T findHead() {
    while (!turns.isEmpty() && turns.element().deficitBytes <= 0) {
      turns.element().deficitBytes += QUANTUM_BYTES;
      turns.add(turns.remove());
    }
    return turns.isEmpty() ? null : turns.element().elements.element();
  }

  void chargeHead(long byteCount) {
    turns.element().deficitBytes -= byteCount;
  }

  void removeHead() {
    turns.element().elements.remove();
    removeIfEmpty(turns.element());
  }

  /** Moves the head behind the other elements of its requester. */
  void requeueHead() {
    ArrayDeque<T> elements = turns.element().elements;
    elements.add(elements.remove());
  }

  void removeElement(T element) {
    Flow<T> flow = flows.get(getRequester.apply(element));
    if (flow != null) {
      flow.elements.remove(element);
      removeIfEmpty(flow);
    }
  }

  /** Removes the first elements of {@code requester}, up to one that fails {@code isFinished}. */
  void removeFinished(Requester requester, Predicate<T> isFinished) {
    Flow<T> flow = flows.get(requester);
    if (flow != null) {
      while (!flow.elements.isEmpty() && isFinished.test(flow.elements.element())) {
        flow.elements.remove();
      }
      removeIfEmpty(flow);
    }
  }

  private void removeIfEmpty(Flow<T> flow) {
    if (flow.elements.isEmpty()) {
      flows.remove(flow.requester);
      turns.remove(flow);
    }
  }
}
