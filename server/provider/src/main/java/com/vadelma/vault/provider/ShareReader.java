package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.Label;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Reads the shares in a node's data directory without changing it. Deleted shares are included
 * until their bytes have been erased. For a running node, the result is a best effort.
 */
public final class ShareReader implements Closeable {
  private final FileDisk disk;
  private final Catalog catalog = new Catalog(() -> 0, _ -> {});
  private final List<Segment> segments;

  /** A share, whose {@code length} bytes start at {@code position} in {@code file}. */
  public record StoredShare(
      Label label, Label extent, long owner, Path file, long position, int length) {}

  private ShareReader(FileDisk disk) throws IOException {
    this.disk = disk;
    segments = Recovery.recoverSegments(disk, catalog, Runnable::run, 0);
  }

  public static ShareReader open(Path dataDirectory) throws IOException {
    return new ShareReader(new FileDisk(dataDirectory));
  }

  /** Returns the shares of each stream in the order in which they were written. */
  public List<StoredShare> listShares() {
    return segments.stream()
        .flatMap(segment -> segment.listChunks().stream())
        .flatMap(chunk -> catalog.listLiveShares(chunk).stream())
        .map(this::describeShare)
        .toList();
  }

  public Optional<StoredShare> findShare(Label label) {
    return Optional.ofNullable(catalog.findShare(label)).map(this::describeShare);
  }

  /** Returns empty if the share is missing or corrupt. */
  public Optional<byte[]> readShare(Label label) {
    return Optional.ofNullable(catalog.readShare(label));
  }

  @Override
  public void close() throws IOException {
    for (Segment segment : segments) {
      segment.file.close();
    }
  }

  private StoredShare describeShare(ShareLocation location) {
    Chunk chunk = location.chunk();
    return new StoredShare(
        location.getLabel(),
        chunk.extent,
        chunk.owner,
        disk.getPath(chunk.segment.fileNumber),
        chunk.getSharePosition(location.index()),
        chunk.shareBytes);
  }
}
