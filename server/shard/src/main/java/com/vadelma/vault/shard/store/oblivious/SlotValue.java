package com.vadelma.vault.shard.store.oblivious;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Bytes that a worker produces later. Read them only after the future of their producer. */
final class SlotValue {
  private byte @Nullable [] bytes;

  byte[] getBytes() {
    return Objects.requireNonNull(bytes, "a slot value was used before its producer completed");
  }

  void setBytes(byte[] newBytes) {
    bytes = newBytes;
  }
}
