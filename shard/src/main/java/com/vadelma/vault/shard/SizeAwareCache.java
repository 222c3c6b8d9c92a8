package com.vadelma.vault.shard;

import com.vadelma.vault.directory.RecordTag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Evicts the sampled record that saves the fewest page reads per byte. It keeps an exact frequency
 * of every record outside its capacity, so it overstates what a real cache gains. Not thread-safe.
 */
public final class SizeAwareCache implements RecordCache {
  private static final int SAMPLE_COUNT = 32;
  private static final double DECAY_ACCESS_COUNT = 300_000;

  private static final class Node {
    Outcome.@Nullable Found record;
    int index;
    int weight;
    double frequency;
    long lastAccess;
  }

  private final Map<RecordTag, Node> nodes = new HashMap<>();
  private final List<Node> cachedNodes = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final long capacityBytes;
  private final int pageBytes;
  private long usedBytes;
  private long accessCount;

  public SizeAwareCache(long capacityBytes, int pageBytes) {
    this.capacityBytes = capacityBytes;
    this.pageBytes = pageBytes;
  }

  @Override
  public Outcome.@Nullable Found get(RecordTag tag) {
    return countAccess(tag).record;
  }

  @Override
  public void put(RecordTag tag, Outcome.Found record) {
    Node node = nodes.get(tag);
    node = node == null ? countAccess(tag) : node;
    evictNode(node);
    node.weight = Math.max(128, record.id().length + record.body().length);
    if (node.weight > capacityBytes / 16) {
      return;
    }
    node.record = record;
    node.index = cachedNodes.size();
    cachedNodes.add(node);
    usedBytes += node.weight;
    while (usedBytes > capacityBytes) {
      Node victim = node.record == null ? cachedNodes.getLast() : node;
      for (int count = 0; count < SAMPLE_COUNT; count++) {
        Node sample = cachedNodes.get(random.nextInt(cachedNodes.size()));
        victim = computeValue(sample) < computeValue(victim) ? sample : victim;
      }
      evictNode(victim);
    }
  }

  @Override
  public void remove(RecordTag tag) {
    evictNode(nodes.get(tag));
  }

  private Node countAccess(RecordTag tag) {
    Node node = nodes.computeIfAbsent(tag, _ -> new Node());
    accessCount++;
    node.frequency = computeFrequency(node) + 1;
    node.lastAccess = accessCount;
    return node;
  }

  private double computeFrequency(Node node) {
    return node.frequency * Math.exp((node.lastAccess - accessCount) / DECAY_ACCESS_COUNT);
  }

  private double computeValue(Node node) {
    return computeFrequency(node) * Math.ceilDiv(node.weight, pageBytes) / node.weight;
  }

  private void evictNode(@Nullable Node node) {
    if (node != null && node.record != null) {
      Node last = cachedNodes.getLast();
      cachedNodes.set(node.index, last);
      last.index = node.index;
      cachedNodes.removeLast();
      node.record = null;
      usedBytes -= node.weight;
    }
  }
}
