package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.Label;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One copy of a share on this node's disk. */
record ShareLocation(Chunk chunk, int index) {
  Label getLabel() {
    return chunk.getLabel(index);
  }

  byte @Nullable [] readShare() {
    return chunk.readShares(index, 1).getFirst();
  }

  /** Returns the share if it is intact and can be read without waiting for the disk. */
  byte @Nullable [] readShareIfCached() {
    byte[] share = new byte[chunk.shareBytes];
    boolean isIntact =
        chunk.segment.file.readIfCached(share, chunk.getSharePosition(index))
            && Chunk.computeChecksum(ByteBuffer.wrap(share)) == chunk.getChecksum(index);
    return isIntact ? share : null;
  }

  /** Like {@link #readShare} for each location, with one disk read for adjacent ones. */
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
      shares.addAll(first.chunk.readShares(first.index, count));
    }
    return shares;
  }
}
