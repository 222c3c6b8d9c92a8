package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response.ExtentSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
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
 *
 * <p>A share that fails its checksum is dropped. One that cannot be read stays live, and so on the
 * disk, until repair has stored another copy or its extent is deleted. Listings omit it meanwhile.
 */
final class Catalog {
  private static final Logger LOG = LoggerFactory.getLogger(Catalog.class);

  private final LongSupplier clock;
  private final Executor writer;
  private final LabelIndex index = new LabelIndex();
  private final UnreadableShares unreadableShares = new UnreadableShares();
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

    /** Adds {@code location} to the listing if {@code delta} is 1, and removes it if that is -1. */
    void updateListing(ShareLocation location, int delta) {
      shareCount += delta;
      labelDigest = location.getLabel().toggleInDigest(labelDigest);
    }
  }

  Catalog(LongSupplier clock, Executor writer) {
    this.writer = writer;
    this.clock = clock;
  }

  synchronized @Nullable ShareLocation findShare(Label label) {
    return index.find(label);
  }

  /** Returns the location of each item of {@code get}; null if it is absent or too short. */
  synchronized @Nullable ShareLocation[] findItems(Request.GetSlots get) {
    @Nullable ShareLocation[] locations = new ShareLocation[get.getItemCount()];
    for (int position = 0; position < locations.length; position++) {
      ShareLocation location = index.find(get.getLabel(position));
      if (location != null && location.chunk().shareBytes >= get.getMinItemBytes(position)) {
        locations[position] = location;
      }
    }
    return locations;
  }

  /**
   * Clears each of {@code indexes} whose location is in a dead chunk. The bytes of the others have
   * not been overwritten so far, since a dead chunk never becomes live again.
   */
  synchronized void retainItemsOfLiveChunks(@Nullable ShareLocation[] locations, BitSet indexes) {
    for (int position = 0; position < locations.length; position++) {
      ShareLocation location = locations[position];
      if (location != null && location.chunk().liveShareCount == 0) {
        indexes.clear(position);
      }
    }
  }

  synchronized boolean isUnreadable(Label label) {
    ShareLocation location = index.find(label);
    return location != null && unreadableShares.containsShare(location);
  }

  /** Returns whether the node lacks a readable share under {@code label}. */
  synchronized boolean isMissing(Label label) {
    ShareLocation location = index.find(label);
    return location == null || unreadableShares.containsShare(location);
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
   * @return null if the share is missing, unreadable or corrupt
   */
  byte @Nullable [] readShare(Label label) {
    ShareLocation location = findShare(label);
    while (location != null) {
      byte[] share = readShareAt(location);
      if (share != null) {
        return share;
      }
      // Compaction may have moved the share, and its old segment may already be reused.
      ShareLocation current = findShare(label);
      location = location.equals(current) ? null : current;
    }
    return null;
  }

  /** Returns the share, or null after recording that it is corrupt or unreadable. */
  private byte @Nullable [] readShareAt(ShareLocation location) {
    try {
      byte[] share = location.readShare();
      if (share == null) {
        reportCorruptShare(location);
      }
      return share;
    } catch (IOException e) {
      markUnreadable(location, e);
      return null;
    }
  }

  /**
   * Reads the unreadable shares of one chunk again, up to the first failure, and lists those that
   * are intact.
   *
   * @return the bytes that were read, or 0 if there is no such chunk or a read failed
   */
  long retryUnreadableShares() {
    return retryShares(listSharesToRetry());
  }

  /** Like {@link #retryUnreadableShares}, for {@code locations}. */
  long retryShares(List<ShareLocation> locations) {
    long readBytes = 0;
    for (ShareLocation location : locations) {
      if (readShareAt(location) == null) {
        return 0;
      }
      markReadable(location);
      readBytes += location.chunk().shareBytes;
    }
    return readBytes;
  }

  synchronized List<ShareLocation> listUnreadableShares(Label extent) {
    StoredExtent stored = extents.get(extent);
    return stored == null
        ? List.of()
        : stored.chunks.stream()
            .flatMap(chunk -> unreadableShares.listShares(chunk).stream())
            .toList();
  }

  private synchronized List<ShareLocation> listSharesToRetry() {
    return unreadableShares.listSharesOfNextChunk();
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

  /**
   * Returns the readable, live shares of {@code chunk} in their order on disk, and drops corrupt
   * ones.
   */
  SequencedMap<Label, byte[]> readLiveShares(Chunk chunk) {
    List<ShareLocation> locations = listLiveShares(chunk);
    List<byte @Nullable []> shares = ShareLocation.readShares(locations);
    var intactShares = new LinkedHashMap<Label, byte[]>();
    for (int position = 0; position < locations.size(); position++) {
      byte[] share = shares.get(position);
      if (share == null) {
        share = readShareAt(locations.get(position));
      }
      if (share != null) {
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
            .filter(location -> !unreadableShares.containsShare(location))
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
        extent.updateListing(location, 1);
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
      markDamaged(location.chunk(), "a corrupt share");
      removeShare(location);
    }
  }

  private synchronized void markUnreadable(ShareLocation location, IOException cause) {
    if (isLive(location) && unreadableShares.addShare(location)) {
      getExtent(location).updateListing(location, -1);
      markDamaged(location.chunk(), "an unreadable share (" + cause.getMessage() + ")");
    }
  }

  private synchronized void markReadable(ShareLocation location) {
    if (unreadableShares.removeShare(location)) {
      getExtent(location).updateListing(location, 1);
    }
  }

  /**
   * Has the {@link Cleaner} move the shares out of the segment of {@code chunk}. Ignores a dead
   * chunk, whose bytes may have been overwritten.
   */
  synchronized void markDamaged(Chunk chunk, String damage) {
    if (chunk.liveShareCount > 0 && !chunk.segment.isDamaged) {
      chunk.segment.isDamaged = true;
      LOG.warn(
          "Segment {} has {} in the chunk at offset {}; repair will restore it. Check the disk.",
          chunk.segment.fileNumber,
          damage,
          chunk.offset);
    }
  }

  private StoredExtent getExtent(ShareLocation location) {
    return Objects.requireNonNull(extents.get(location.chunk().extent));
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
    StoredExtent extent = getExtent(location);
    index.remove(location.getLabel());
    if (!unreadableShares.removeShare(location)) {
      extent.updateListing(location, -1);
    }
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
