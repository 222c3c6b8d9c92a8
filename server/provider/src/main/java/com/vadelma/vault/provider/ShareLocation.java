package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.Label;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One copy of a share on this node's disk. */
record ShareLocation(Chunk chunk, int index) {
  Label getLabel() {
    return chunk.getLabel(index);
  }

  /** Returns null if the share fails its checksum. */
  byte @Nullable [] readShare() throws IOException {
    return chunk.readShares(index, 1).getFirst();
  }

  /** Returns the share if it is intact and can be read without waiting for the disk. */
  byte @Nullable [] readShareIfCached() {
    ByteBuffer buffer = ReadBuffers.getBuffer(chunk.shareBytes);
    if (!chunk.segment.file.readIfCached(buffer, chunk.getSharePosition(index))
        || Chunk.computeChecksum(buffer) != chunk.getChecksum(index)) {
      return null;
    }
    byte[] share = new byte[chunk.shareBytes];
    buffer.get(0, share);
    return share;
  }

  /**
   * Like {@link #readShare} for each location, with one disk read for adjacent ones. All shares of
   * a read that fails are null, so the caller must read each of those alone.
   */
  static List<byte @Nullable []> readShares(List<ShareLocation> locations) {
    List<byte @Nullable []> shares = new ArrayList<>(locations.size());
    while (shares.size() < locations.size()) {
      int start = shares.size();
      ShareLocation first = locations.get(start);
      int count = 1;
      while (start + count < locations.size()
          && locations
              .get(start + count)
              .equals(new ShareLocation(first.chunk, first.index + count))) {
        count++;
      }
      try {
        shares.addAll(first.chunk.readShares(first.index, count));
      } catch (IOException e) {
        shares.addAll(Collections.nCopies(count, null));
      }
    }
    return shares;
  }
}
