package com.vadelma.vault.directory.blocks;

import static com.vadelma.vault.directory.blocks.Addresses.NONE;

import com.vadelma.vault.directory.Snapshot;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The rounds since the oldest of the closing partitions' last finished evictions. */
public final class Window {
  private final BlockTable blocks;
  private @Nullable Node oldest;
  private @Nullable Node newest;
  private int roundCount;
  private long start;
  private long stepCount;

  /** The rounds are a linked list, so that a snapshot needs only its first node and its length. */
  private static final class Node {
    final TakenRound round;

    /** The log's minimum retained offset before the round. */
    final long minRetainedOffset;

    @Nullable Node next;

    Node(TakenRound round, long minRetainedOffset) {
      this.round = round;
      this.minRetainedOffset = minRetainedOffset;
    }
  }

  public Window(BlockTable blocks) {
    this.blocks = blocks;
  }

  public long getStart() {
    return start;
  }

  public long getStepCount() {
    return stepCount;
  }

  /** Returns the minimum retained offset that held at the window's start. */
  public long getRetainedOffset(long presentMinRetainedOffset) {
    return oldest == null ? presentMinRetainedOffset : oldest.minRetainedOffset;
  }

  public void addRound(TakenRound round, long minRetainedOffset) {
    var node = new Node(round, minRetainedOffset);
    if (newest == null) {
      oldest = node;
    } else {
      newest.next = node;
    }
    newest = node;
    roundCount++;
    stepCount += round.getStepCount();
  }

  public List<TakenRound> listRounds() {
    var rounds = new ArrayList<TakenRound>(roundCount);
    for (Node node = oldest; node != null; node = node.next) {
      rounds.add(node.round);
    }
    return rounds;
  }

  /** Drops the rounds before {@code newStart}, which is the first step of a round. */
  public void advanceStart(long newStart, IntConsumer onUnpinned) {
    start = newStart;
    for (; oldest != null && oldest.round.getFirstStep() < newStart; oldest = oldest.next) {
      TakenRound round = oldest.round;
      for (int stepIndex = 0; stepIndex < round.getStepCount(); stepIndex++) {
        int block = round.getBlock(stepIndex);
        if (block != NONE && blocks.isHeldByStep(block, round.getFirstStep() + stepIndex)) {
          blocks.unpinBlock(block);
          onUnpinned.accept(block);
        }
      }
      roundCount--;
    }
    if (oldest == null) {
      newest = null;
    }
  }

  public Snapshot createSnapshot() {
    Node first = oldest;
    int count = roundCount;
    long frozenStart = start;
    return output -> {
      output.writeLong(frozenStart);
      output.writeInt(count);
      Node node = first;
      for (int index = 0; index < count; index++) {
        output.writeLong(Objects.requireNonNull(node).minRetainedOffset);
        node.round.writeTo(output);
        node = node.next;
      }
    };
  }

  /** Reads a snapshot, and restores the steps of the blocks, whose table must have been read. */
  public void readSnapshot(DataInputStream input) throws IOException {
    start = input.readLong();
    stepCount = start;
    for (int count = input.readInt(); count > 0; count--) {
      long minRetainedOffset = input.readLong();
      TakenRound round = TakenRound.readFrom(input, stepCount);
      for (int stepIndex = 0; stepIndex < round.getStepCount(); stepIndex++) {
        if (round.getBlock(stepIndex) != NONE) {
          blocks.restoreStep(round.getBlock(stepIndex), stepCount + stepIndex);
        }
      }
      addRound(round, minRetainedOffset);
    }
  }
}
