package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.directory.HashClass;
import com.vadelma.vault.network.ChildShard;
import com.vadelma.vault.shard.api.SplitEnvironment;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Carries a parent shard's requests to the leaders of its children, over the routers' TLS links.
 * Each child has a method name of its own, so the messages need no envelope. Thread-safe.
 */
public record SplitTransport(ShardTable shards, List<Router> routers, CallHandlers handlers)
    implements SplitEnvironment.Transport {
  /** Frees the links' state for a request that a deposed leader never answers. */
  private static final int REPLY_TIMEOUT_SECONDS = 120;

  /** Serves the requests for each child in {@code map}. */
  public void addHandlers(ShardMap map) {
    for (ChildShard child : map.children()) {
      handlers.addBinaryHandler(
          formatMethod(child.shard()), request -> handleRequest(child.shard(), request));
    }
  }

  /** Returns what the replica of {@code shard} needs in order to split. */
  public SplitEnvironment createEnvironment(int shard) {
    return new SplitEnvironment(
        () -> shard < shards.getShardMap().settledShardCount(), () -> listHandovers(shard), this);
  }

  private List<Handover> listHandovers(int parent) {
    return shards.getShardMap().listStartedChildren(parent).stream()
        .map(child -> new Handover(child.shard(), new HashClass(child.residue(), child.modulus())))
        .toList();
  }

  @Override
  public CompletableFuture<byte[]> sendRequest(int child, byte[] request) {
    return routers.get(child % routers.size()).callLeader(child, formatMethod(child), request);
  }

  private CompletableFuture<byte[]> handleRequest(int child, byte[] request) {
    try {
      return shards
          .requireShard(child)
          .handleSplitRequest(request)
          .orTimeout(REPLY_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static String formatMethod(int child) {
    return "split.request." + child;
  }
}
