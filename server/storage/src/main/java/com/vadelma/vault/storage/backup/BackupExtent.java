package com.vadelma.vault.storage.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.protocol.BufferPut;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.storage.nodes.StorageNode;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A backup extent of this leader, and the health of its whole copies. Copies are never repaired: a
 * full backup replaces all extents.
 */
final class BackupExtent {
  final BackupName name;

  /** The last position of which a recovery may need this extent. */
  long lastPosition;

  /** The number of the last full backup that one of its markers follows, and so proves. */
  int provenBackupNumber;

  /** The oldest key generation of its bodies. */
  int keyGeneration = Integer.MAX_VALUE;

  /** Whether its writer may still add to it, or take pads from it. */
  boolean isOpen = true;

  /** The sealed bytes of its bodies. */
  long bodyBytes;

  private final BackupContext context;
  private final long creationNanos;

  /** By provider; null where no write quorum was available. */
  private final @Nullable Layout[] layouts = new Layout[Membership.PROVIDER_COUNT];

  private final List<Copy> copies = new ArrayList<>();
  private boolean hasDurableItem;

  /** The items of one node. */
  private static final class Copy {
    final int provider;
    final int nodeId;
    int sentCount;
    int acknowledgedCount;
    boolean isIncomplete;

    Copy(int provider, int nodeId) {
      this.provider = provider;
      this.nodeId = nodeId;
    }
  }

  BackupExtent(BackupContext context, BackupName name) {
    this.context = context;
    this.name = name;
    lastPosition = name.kind() == BackupName.Kind.FULL_BACKUP ? name.position() : 0;
    creationNanos = context.nanoTime();
    for (int provider = 0; provider < layouts.length; provider++) {
      Layout layout = context.health.selectBackupLayout(provider);
      layouts[provider] = layout;
      for (int nodeId : layout == null ? List.<Integer>of() : layout.nodeIds()) {
        copies.add(new Copy(provider, nodeId));
      }
    }
  }

  static boolean canWriteToAllProviders(BackupContext context) {
    return IntStream.range(0, Membership.PROVIDER_COUNT)
        .allMatch(provider -> context.health.selectBackupLayout(provider) != null);
  }

  long getAgeNanos() {
    return context.nanoTime() - creationNanos;
  }

  /**
   * Sends {@code items}, of equal sizes and consecutive indexes, to the copies at {@code provider}.
   *
   * @param onComplete runs once, in a later task, with whether a quorum of verified nodes has them
   */
  void putItems(
      int provider, int firstIndex, int itemCount, byte[] items, BooleanConsumer onComplete) {
    List<Label> labels =
        IntStream.range(firstIndex, firstIndex + itemCount)
            .mapToObj(index -> context.format.computeItemLabel(provider, name, index))
            .toList();
    var put =
        BufferPut.wrapPut(
            new Request.Put(
                context.format.getLabels(provider).getOwner(),
                context.format.computeExtentLabel(provider, name),
                labels,
                items,
                Request.Put.Stream.BACKUP));
    var write = new QuorumWrite(getQuorum(provider), onComplete);
    for (Copy copy : copies) {
      StorageNode node = findNode(copy);
      if (copy.provider == provider && node != null) {
        copy.sentCount += itemCount;
        write.unansweredCount++;
        context.table.sendPut(
            node,
            put,
            response -> {
              boolean isStored = response instanceof Response.Done;
              copy.acknowledgedCount += isStored ? itemCount : 0;
              write.recordAnswer(copy, isStored, node.isVerified());
            });
      }
    }
    if (write.unansweredCount == 0) {
      context.table.schedule(0, () -> onComplete.accept(false));
    }
  }

  /** Like {@link #putItems}, with {@code items} by provider, all of which must succeed. */
  void putAtAllProviders(
      int firstIndex, int itemCount, byte[][] items, BooleanConsumer onComplete) {
    int[] pendingCount = {items.length};
    for (int provider = 0; provider < items.length; provider++) {
      putItems(
          provider,
          firstIndex,
          itemCount,
          items[provider],
          isDurable -> {
            if (pendingCount[0] > 0 && (!isDurable || --pendingCount[0] == 0)) {
              pendingCount[0] = 0;
              onComplete.accept(isDurable);
            }
          });
    }
  }

  private final class QuorumWrite {
    int unansweredCount;

    private final int quorum;
    private final BooleanConsumer onComplete;
    private final List<Copy> failedCopies = new ArrayList<>();
    private int durableCount;
    private boolean isComplete;

    QuorumWrite(int quorum, BooleanConsumer onComplete) {
      this.quorum = quorum;
      this.onComplete = onComplete;
    }

    void recordAnswer(Copy copy, boolean isStored, boolean isVerified) {
      unansweredCount--;
      durableCount += isStored && isVerified ? 1 : 0;
      if (!isStored) {
        failedCopies.add(copy);
      }
      boolean isDurable = durableCount >= quorum;
      // Nothing relies on a write that has failed, so missing it damages no copy.
      if (isDurable) {
        hasDurableItem = true;
        failedCopies.forEach(failed -> failed.isIncomplete = true);
      }
      if (!isComplete && (isDurable || durableCount + unansweredCount < quorum)) {
        isComplete = true;
        onComplete.accept(isDurable);
      }
    }
  }

  private int getQuorum(int provider) {
    Layout layout = layouts[provider];
    return layout == null ? Integer.MAX_VALUE : context.table.getWriteQuorum(layout);
  }

  private @Nullable StorageNode findNode(Copy copy) {
    return context.table.findNode(copy.nodeId);
  }

  private boolean hasQuorum(int provider, Predicate<Copy> condition) {
    int count = 0;
    for (Copy copy : copies) {
      count += copy.provider == provider && condition.test(copy) ? 1 : 0;
    }
    return count >= getQuorum(provider);
  }

  private boolean acceptsWrites(Copy copy) {
    StorageNode node = findNode(copy);
    return node != null && node.acceptsWrites();
  }

  boolean hasWriteQuorum(int provider) {
    return hasQuorum(provider, this::acceptsWrites);
  }

  /**
   * Returns whether each provider has a quorum of verified copies with all items. They need not be
   * reachable, since pads are written ahead for the case that a provider falls silent.
   */
  boolean hasCompleteQuorums() {
    Predicate<Copy> isComplete =
        copy -> {
          StorageNode node = findNode(copy);
          return node != null
              && node.isVerified()
              && !copy.isIncomplete
              && copy.acknowledgedCount == copy.sentCount;
        };
    return IntStream.range(0, layouts.length).allMatch(provider -> hasQuorum(provider, isComplete));
  }

  /** Returns whether a new extent would avoid a node that is unwritable, leaving or late. */
  boolean hasBetterPlacement(int provider, boolean isLate) {
    boolean isHealthy =
        !isLate
            && layouts[provider] != null
            && copies.stream()
                .noneMatch(c -> c.provider == provider && (!acceptsWrites(c) || isLeaving(c)));
    if (isHealthy) {
      return false;
    }
    Layout selected = context.health.selectBackupLayout(provider);
    return selected != null && !selected.equals(layouts[provider]);
  }

  /** Returns the nodes of the copies, of which no node has two. */
  IntStream streamNodeIds() {
    return copies.stream().mapToInt(copy -> copy.nodeId);
  }

  /**
   * Returns what takes the item count from a listing of {@code nodeId} that is about to be sent.
   * Only the items that are acknowledged now must be in it.
   */
  @Nullable IntConsumer prepareComparison(int nodeId) {
    for (Copy copy : copies) {
      if (copy.nodeId == nodeId) {
        int expectedCount = copy.acknowledgedCount;
        return listedCount -> {
          if (listedCount < expectedCount) {
            copy.isIncomplete = true;
          } else if (listedCount >= copy.sentCount) {
            // Each put that timed out was stored after all.
            copy.isIncomplete = false;
          }
        };
      }
    }
    return null;
  }

  private boolean isLeaving(Copy copy) {
    StorageNode node = findNode(copy);
    return node == null || node.getMember().draining();
  }

  boolean lacksCopy() {
    return hasDurableItem
        && copies.stream()
            .anyMatch(
                copy -> {
                  StorageNode node = findNode(copy);
                  return node == null
                      || isLeaving(copy)
                      || copy.isIncomplete
                      || !node.isReachable()
                      || !node.isVerified();
                });
  }

  /** Returns whether a copy is incomplete or leaving, and a new extent would be stored better. */
  boolean needsRewrite() {
    return copies.stream()
        .anyMatch(
            copy -> isLeaving(copy) || (acceptsWrites(copy) ? copy.isIncomplete : isLost(copy)));
  }

  private boolean isLost(Copy copy) {
    StorageNode node = findNode(copy);
    long limitNanos = SECONDS.toNanos(context.host.getSettings().nodeReplacementSeconds());
    if (node == null || node.getUnavailableNanos(context.nanoTime()) <= limitNanos) {
      return false;
    }
    Layout selected = context.health.selectBackupLayout(copy.provider);
    return selected != null && !selected.nodeIds().contains(copy.nodeId);
  }
}
