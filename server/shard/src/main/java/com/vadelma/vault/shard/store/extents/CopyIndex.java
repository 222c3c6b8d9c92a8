package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.LogEntry;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.store.extents.ExtentPart.Copy;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMaps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The directory's copies by extent and by node. It is loaded once, in slices, and then follows the
 * applied log entries.
 */
final class CopyIndex {
  /** A delay, unlike an immediate task, lets the event loop run timers between two slices. */
  static final long SLICE_DELAY_NANOS = 1000;

  private static final int EXTENTS_PER_SLICE = 32;

  private final LeaderContext context;
  private final Long2ObjectMap<List<ExtentPart>> partsByExtent = new Long2ObjectOpenHashMap<>();
  private final Int2ObjectMap<Long2ObjectSortedMap<ExtentPart>> partsByNodeId =
      new Int2ObjectOpenHashMap<>();
  private final Set<Extent> openExtents = new LinkedHashSet<>();
  private Consumer<ExtentPart> changeListener = _ -> {};
  private long version;
  private boolean hasStartedLoading;
  private boolean isLoaded;

  CopyIndex(LeaderContext context) {
    this.context = context;
  }

  /** Sets who is told when a part is added, or its state or nodes change. */
  void setChangeListener(Consumer<ExtentPart> listener) {
    changeListener = listener;
  }

  /** Call it once the epoch's first log entry is applied. Further calls have no effect. */
  void startLoading() {
    if (!hasStartedLoading) {
      hasStartedLoading = true;
      visitExtents(this::updateExtent, () -> isLoaded = true);
    }
  }

  boolean isLoaded() {
    return isLoaded;
  }

  /** Visits the first slice of the directory's extents now, and each further one in a new task. */
  void visitExtents(Consumer<Extent> visitor, Runnable onFinished) {
    visitSlice(0, visitor, onFinished);
  }

  private void visitSlice(long firstNumber, Consumer<Extent> visitor, Runnable onFinished) {
    Extent extent = context.pages.findExtentFrom(firstNumber);
    for (int count = 0; extent != null && count < EXTENTS_PER_SLICE; count++) {
      visitor.accept(extent);
      extent = context.pages.findExtentFrom(extent.getNumber() + 1);
    }
    if (extent == null) {
      onFinished.run();
    } else {
      long nextNumber = extent.getNumber();
      context.schedule(SLICE_DELAY_NANOS, () -> visitSlice(nextNumber, visitor, onFinished));
    }
  }

  void onLogEntryApplied(LogEntry logEntry) {
    for (Command command : logEntry.commands()) {
      if (command instanceof Command.OpenExtent open) {
        onExtentChanged(open.number());
      } else if (command instanceof Command.AdvanceExtent advance) {
        onExtentChanged(advance.number());
      } else if (command instanceof Command.SetReplicas replacement) {
        onExtentChanged(replacement.number());
      }
    }
  }

  private void onExtentChanged(long number) {
    List<ExtentPart> parts = getParts(number);
    Extent extent = parts.isEmpty() ? context.pages.findExtent(number) : parts.getFirst().extent;
    if (extent != null) {
      updateExtent(extent);
    }
  }

  private void updateExtent(Extent extent) {
    version++;
    List<ExtentPart> parts =
        partsByExtent.computeIfAbsent(
            extent.getNumber(),
            _ ->
                IntStream.range(0, Membership.PROVIDER_COUNT)
                    .mapToObj(provider -> new ExtentPart(extent, provider))
                    .toList());
    if (extent.getState() == Extent.State.OPEN) {
      openExtents.add(extent);
    } else {
      openExtents.remove(extent);
    }
    if (extent.getState() == Extent.State.RELEASED) {
      partsByExtent.remove(extent.getNumber());
      parts.forEach(part -> setNodes(part, new int[0]));
    } else {
      parts.forEach(part -> setNodes(part, extent.getReplicas(part.provider)));
    }
    parts.forEach(changeListener);
  }

  private void setNodes(ExtentPart part, int[] nodeIds) {
    long number = part.extent.getNumber();
    var copies = new ArrayList<Copy>(nodeIds.length);
    for (int nodeId : nodeIds) {
      Copy copy = part.findCopy(nodeId);
      if (copy == null) {
        copy = new Copy(nodeId);
        partsByNodeId.computeIfAbsent(nodeId, _ -> new Long2ObjectRBTreeMap<>()).put(number, part);
      }
      if (part.extent.getState() != Extent.State.OPEN) {
        copy.closedVersion = Math.min(copy.closedVersion, version);
      }
      copies.add(copy);
    }
    for (Copy copy : part.copies) {
      if (!copies.contains(copy)) {
        getPartsOn(copy.nodeId).remove(number);
      }
    }
    part.copies = copies;
  }

  /** Returns a number that increases with each change of an extent's state or nodes. */
  long getVersion() {
    return version;
  }

  int getExtentCount() {
    return partsByExtent.size();
  }

  /** Returns the parts by provider, or an empty list if the extent is released or not loaded. */
  List<ExtentPart> getParts(long extentNumber) {
    return partsByExtent.getOrDefault(extentNumber, List.of());
  }

  @Nullable ExtentPart findPart(long extentNumber, int provider) {
    List<ExtentPart> parts = getParts(extentNumber);
    return parts.isEmpty() ? null : parts.get(provider);
  }

  /** Returns, by extent number, the parts that have a copy on a node. Do not modify the map. */
  Long2ObjectSortedMap<ExtentPart> getPartsOn(int nodeId) {
    return partsByNodeId.getOrDefault(nodeId, Long2ObjectSortedMaps.emptyMap());
  }

  /** Returns the open extents, whose number does not depend on the size of the shard. */
  Collection<Extent> getOpenExtents() {
    return openExtents;
  }
}
