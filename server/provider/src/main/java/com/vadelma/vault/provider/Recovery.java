package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.Request.Put.Stream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/**
 * Rebuilds the catalog from the segment files, without changing them.
 *
 * <p>A stream syncs a segment before it uses the next, so only its newest can be torn, and only its
 * shares are verified. Deletions are not logged: an extent whose bytes had not been overwritten yet
 * is listed again, and its shard's leader deletes it again.
 *
 * <p>A read error fails the recovery. Whatever it hides would otherwise be erased as garbage.
 */
final class Recovery {
  private record Scan(Segment segment, List<Chunk> chunks) {}

  private Recovery() {}

  /** Fills {@code catalog} and returns the open, sealed segments, oldest first. */
  static List<Segment> recoverSegments(Disk disk, Catalog catalog, Executor readers, long nowNanos)
      throws IOException {
    var pendingScans = new ArrayList<CompletableFuture<Scan>>();
    for (long number : disk.listFiles()) {
      var segment = new Segment(number, disk.openFile(number));
      segment.sealedAtNanos = nowNanos;
      pendingScans.add(
          CompletableFuture.supplyAsync(() -> syncAndScan(segment, nowNanos), readers));
    }
    List<Scan> scans =
        pendingScans.stream()
            .map(Recovery::awaitScan)
            .sorted(Comparator.comparingLong(scan -> scan.segment().sequence))
            .toList();
    var newestSequences = new EnumMap<Stream, Long>(Stream.class);
    scans.forEach(scan -> newestSequences.put(scan.segment().stream, scan.segment().sequence));
    for (Scan scan : scans) {
      boolean isNewest = newestSequences.containsValue(scan.segment().sequence);
      for (Chunk chunk : scan.chunks()) {
        catalog.addChunk(chunk, location -> isUsable(location, isNewest, catalog));
      }
    }
    return scans.stream().map(Scan::segment).toList();
  }

  /** After a process crash, a commit or an erasure may be only in the page cache. */
  private static Scan syncAndScan(Segment segment, long nowNanos) {
    segment.file.sync();
    try {
      return new Scan(segment, SegmentScanner.scanSegment(segment, nowNanos));
    } catch (IOException e) {
      throw createReadException(segment, e);
    }
  }

  /** A copy that compaction or repair wrote replaces an older one only if it is intact. */
  private static boolean isUsable(ShareLocation location, boolean isNewest, Catalog catalog) {
    boolean needsCheck = isNewest || catalog.findShare(location.getLabel()) != null;
    try {
      if (needsCheck && location.readShare() == null) {
        location.chunk().segment.isDamaged = true;
        return false;
      }
    } catch (IOException e) {
      throw createReadException(location.chunk().segment, e);
    }
    return true;
  }

  private static UncheckedIOException createReadException(Segment segment, IOException cause) {
    return new UncheckedIOException(
        "cannot read segment %d; start the node again once its disk works, or replace the disk"
            .formatted(segment.fileNumber),
        cause);
  }

  private static Scan awaitScan(CompletableFuture<Scan> scan) {
    try {
      return scan.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
