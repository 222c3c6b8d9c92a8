package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.Label;
import org.jspecify.annotations.Nullable;

/** One copy of a share on this node's disk. */
record ShareLocation(Chunk chunk, int index) {
  Label getLabel() {
    return chunk.getLabel(index);
  }

  byte @Nullable [] readShare() {
    return chunk.readShare(index);
  }
}
