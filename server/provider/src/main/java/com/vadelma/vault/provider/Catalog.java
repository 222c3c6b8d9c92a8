package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Response.ExtentSummary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable, live shares of a node, by label and by extent. Any thread may query it. Each
 * stream's thread adds shares, and only the writer thread removes them. The lock is never held
 * during I/O.
 */
final class Catalog {
  private static final Logger LOG = LoggerFactory.getLogger(Catalog.class);

  private final LongSupplier clock;
  private final Executor writer;
  private final LabelIndex index = new LabelIndex();
  private final Map<Label, StoredExtent> extents = new HashMap<>();

  /** The same extents, so that a listing does not scan those of other shards. */
  private final Map<Long, Map<Label, StoredExtent>> extentsByOwner = new HashMap<>();

  private static final class StoredExtent {
    final long owner;
    final List<Chunk> chunks = new ArrayList<>();
    int shareCount;
    long labelDigest;

    StoredExtent(long owner) {
      this.owner = owner;
    }
  }

  Catalog(LongSupplier clock, Executor writer) {
    this.writer = writer;
    this.clock = clock;
  }

  synchronized @Nullable ShareLocation findShare(Label label) {
    return index.find(label);
  }

  /** Returns the size of the share under {@code label}, or 0 if there is none. */
  int getShareBytes(Label label) {
    ShareLocation location = findShare(label);
    return location == null ? 0 : location.chunk().shareBytes;
  }

  synchronized @Nullable Chunk findChunkAfter(int chunkId) {
    return index.findChunkAfter(chunkId);
  }

  /**
   * Reads a share from disk, and has the writer thread drop it if it fails its checksum.
   *
   * @return null if the share is missing or corrupt
   */
  byte @Nullable [] readShare(Label label) {
    ShareLocation location = findShare(label);
    while (location != null) {
      byte[] share = location.readShare();
      if (share != null) {
        return share;
      }
      // Looks the label up again before it reports corruption. Compaction may have moved the share,
      // and its old segment may already be reused.
      ShareLocation current = findShare(label);
      if (location.equals(current)) {
        reportCorruptShare(location);
        return null;
      }
      location = current;
    }
    return null;
  }

  /** Like {@link #readShare} for each label, with one disk read for adjacent shares. */
  List<byte @Nullable []> readShares(List<Label> labels) {
    List<@Nullable ShareLocation> locations = new ArrayList<>(labels.size());
    labels.forEach(label -> locations.add(findShare(label)));
    Iterator<byte @Nullable []> foundShares =
        ShareLocation.readShares(locations.stream().filter(Objects::nonNull).toList()).iterator();
    List<byte @Nullable []> shares = new ArrayList<>(labels.size());
    for (ShareLocation location : locations) {
      byte[] share = location == null ? null : foundShares.next();
      shares.add(location != null && share == null ? readShare(location.getLabel()) : share);
    }
    return shares;
  }

  /** Returns the live shares of {@code chunk} in their order on disk, and drops corrupt ones. */
  SequencedMap<Label, byte[]> readLiveShares(Chunk chunk) {
    List<ShareLocation> locations = listLiveShares(chunk);
    List<byte @Nullable []> shares = ShareLocation.readShares(locations);
    var intactShares = new LinkedHashMap<Label, byte[]>();
    for (int position = 0; position < locations.size(); position++) {
      byte[] share = shares.get(position);
      if (share == null) {
        reportCorruptShare(locations.get(position));
      } else {
        intactShares.put(locations.get(position).getLabel(), share);
      }
    }
    return intactShares;
  }

  synchronized List<ShareLocation> listLiveShares(Chunk chunk) {
    var locations = new ArrayList<ShareLocation>(chunk.liveShareCount);
    for (int position = 0; position < chunk.getShareCount(); position++) {
      var location = new ShareLocation(chunk, position);
      if (chunk.liveShareCount == chunk.getShareCount() || isLive(location)) {
        locations.add(location);
      }
    }
    return locations;
  }

  synchronized List<Label> listLabels(Label extent) {
    StoredExtent stored = extents.get(extent);
    return stored == null
        ? List.of()
        : stored.chunks.stream()
            .flatMap(chunk -> listLiveShares(chunk).stream())
            .map(ShareLocation::getLabel)
            .toList();
  }

  synchronized List<ExtentSummary> listExtents(long owner) {
    return extentsByOwner.getOrDefault(owner, Map.of()).entrySet().stream()
        .map(
            entry ->
                new ExtentSummary(
                    entry.getKey(), entry.getValue().shareCount, entry.getValue().labelDigest))
        .toList();
  }

  /** Makes the shares of a durable chunk that pass {@code isAccepted} the copies that are read. */
  synchronized void addChunk(Chunk chunk, Predicate<ShareLocation> isAccepted) {
    StoredExtent extent = extents.computeIfAbsent(chunk.extent, _ -> new StoredExtent(chunk.owner));
    if (extent.chunks.isEmpty()) {
      extentsByOwner
          .computeIfAbsent(chunk.owner, _ -> new LinkedHashMap<>())
          .put(chunk.extent, extent);
    }
    extent.chunks.add(chunk);
    index.registerChunk(chunk);
    chunk.segment.addChunk(chunk);
    for (int position = 0; position < chunk.getShareCount(); position++) {
      var location = new ShareLocation(chunk, position);
      if (isAccepted.test(location)) {
        chunk.liveShareCount++;
        extent.shareCount++;
        extent.labelDigest = location.getLabel().toggleInDigest(extent.labelDigest);
        ShareLocation previous = index.find(location.getLabel());
        if (previous != null) {
          removeShare(previous);
        }
        index.add(location);
      }
    }
    if (chunk.liveShareCount == 0) {
      removeChunk(chunk, extent);
    }
  }

  /** Takes the lock once per chunk, so that reads go on while a large extent is deleted. */
  void deleteExtent(Label extent) {
    for (Chunk chunk : listChunks(extent)) {
      synchronized (this) {
        listLiveShares(chunk).forEach(this::removeShare);
      }
    }
  }

  private void reportCorruptShare(ShareLocation location) {
    writer.execute(() -> dropCorruptShare(location));
  }

  /** Forgets a share that failed its checksum, so that repair restores it. */
  private synchronized void dropCorruptShare(ShareLocation location) {
    if (isLive(location)) {
      Segment segment = location.chunk().segment;
      if (!segment.isDamaged) {
        LOG.warn(
            "Segment {} has a corrupt share at offset {}; repair will restore it. Check the disk.",
            segment.fileNumber,
            location.chunk().getSharePosition(location.index()));
      }
      segment.isDamaged = true;
      removeShare(location);
    }
  }

  private synchronized List<Chunk> listChunks(Label extent) {
    StoredExtent stored = extents.get(extent);
    return stored == null ? List.of() : List.copyOf(stored.chunks);
  }

  private boolean isLive(ShareLocation location) {
    return location.equals(index.find(location.getLabel()));
  }

  private void removeShare(ShareLocation location) {
    Chunk chunk = location.chunk();
    StoredExtent extent = Objects.requireNonNull(extents.get(chunk.extent));
    index.remove(location.getLabel());
    extent.shareCount--;
    extent.labelDigest = location.getLabel().toggleInDigest(extent.labelDigest);
    if (--chunk.liveShareCount == 0) {
      removeChunk(chunk, extent);
    }
  }

  private void removeChunk(Chunk chunk, StoredExtent extent) {
    index.unregisterChunk(chunk);
    extent.chunks.remove(chunk);
    if (extent.chunks.isEmpty()) {
      extents.remove(chunk.extent);
      Objects.requireNonNull(extentsByOwner.get(extent.owner)).remove(chunk.extent);
    }
    chunk.segment.markChunkDead(chunk, clock.getAsLong());
  }
}
