package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response.Reply;
import java.io.Closeable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers the requests of one storage node. Thread-safe. */
interface StorageEngine extends Closeable {
  /** Calls {@code callback} once, on any thread. Does not block. */
  void handleRequest(Request request, Consumer<Reply> callback);

  Reply createReply(@Nullable String failure);

  int getShareBytes(Label label);
}
