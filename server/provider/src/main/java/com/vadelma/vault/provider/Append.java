package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.BufferPut;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Shares on their way to disk. Belongs to the thread of its stream once it is submitted. */
final class Append {
  /** The queue of the stream holds a reference to its buffer until the shares are staged. */
  final BufferPut put;

  /** The chunk that compaction read the shares from, or null for new shares. */
  final @Nullable Chunk movedFrom;

  /** Called on that thread, with null once all shares are durable, or with the failure. */
  final Consumer<@Nullable String> callback;

  @Nullable String failure;

  Append(Request.Put put, @Nullable Chunk movedFrom, Consumer<@Nullable String> callback) {
    this(BufferPut.wrapPut(put), movedFrom, callback);
  }

  Append(BufferPut put, @Nullable Chunk movedFrom, Consumer<@Nullable String> callback) {
    this.put = put;
    this.movedFrom = movedFrom;
    this.callback = callback;
  }

  /** Concatenates {@code shares}, which all have one size. */
  static Request.Put createPut(long owner, Label extent, SequencedMap<Label, byte[]> shares) {
    var bytes = ByteBuffer.allocate(shares.values().stream().mapToInt(share -> share.length).sum());
    shares.values().forEach(bytes::put);
    return new Request.Put(owner, extent, List.copyOf(shares.keySet()), bytes.array());
  }

  int getByteCount() {
    return put.items().readableBytes();
  }

  int getShareBytes() {
    return getByteCount() / put.labels().size();
  }
}
