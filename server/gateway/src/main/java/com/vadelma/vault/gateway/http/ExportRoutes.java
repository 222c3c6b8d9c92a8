package com.vadelma.vault.gateway.http;

import com.vadelma.vault.common.Credentials.Right;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.gateway.audit.AuditEvent;
import com.vadelma.vault.gateway.routing.CallHandlers;
import com.vadelma.vault.gateway.routing.PeerMethod;
import com.vadelma.vault.gateway.routing.Router;
import com.vadelma.vault.gateway.routing.ShardTable;
import com.vadelma.vault.shard.api.Shard;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;

/**
 * Streams the records of one partition as NDJSON. A partition belongs to an initial shard and its
 * descendants, so a split changes no record's partition.
 */
public final class ExportRoutes {
  private static final int MAX_RUNNING_EXPORTS = 64;
  private static final int TAG_BYTES = Long.BYTES + Integer.BYTES;

  private record TagsRequest(int shard, int partition) {}

  /** A {@link Shard.TagListing}, with its tags packed. */
  private record TagsResponse(byte[] packedTags, List<Integer> children) {}

  private static final PeerMethod<TagsRequest, TagsResponse> LIST_SHARD_TAGS =
      new PeerMethod<>("export.shard-tags", TagsRequest.class, TagsResponse.class);

  private final int initialShardCount;
  private final ShardTable shards;
  private final List<Router> routers;
  private final ApiEnvironment environment;
  private final ConnectionQuota quota;
  private final Semaphore permits = new Semaphore(MAX_RUNNING_EXPORTS);

  public ExportRoutes(
      ShardTable shards, List<Router> routers, CallHandlers handlers, ApiEnvironment environment) {
    this.shards = shards;
    this.routers = routers;
    this.environment = environment;
    quota = new ConnectionQuota(environment.budget());
    initialShardCount = shards.getShardMap().initialShardCount();
    handlers.addHandler(LIST_SHARD_TAGS, this::listLocalTags);
  }

  public List<Route> getRoutes() {
    Route.Handler countHandler =
        _ -> Reply.ofJson(200, Map.of("partition_count", getPartitionCount()));
    return List.of(
        new Route("GET", "/v1/export", true, Right.EXPORT, null, countHandler),
        new Route(
            "GET",
            "/v1/export/",
            true,
            Right.EXPORT,
            AuditEvent.Action.EXPORT,
            this::exportPartition));
  }

  private int getPartitionCount() {
    return initialShardCount * Shard.PARTITION_COUNT;
  }

  /** Consecutive partitions belong to different shards, which spreads a parallel export. */
  private int selectShard(int partition) {
    return partition % initialShardCount;
  }

  private TagsResponse listLocalTags(TagsRequest request)
      throws IOException, InterruptedException, ExecutionException {
    Shard.TagListing listing =
        shards
            .requireShard(request.shard())
            .listTags(request.partition() / initialShardCount)
            .get();
    var packed = ByteBuffer.allocate(listing.tags().size() * TAG_BYTES);
    listing.tags().forEach(tag -> packed.putLong(tag.high()).putInt(tag.low()));
    return new TagsResponse(packed.array(), listing.children());
  }

  private Reply exportPartition(Route.Request request) throws InterruptedException {
    request.requireCaller().awaitRateLimit();
    int partition = parsePartition(request.argument());
    Router router = routers.get(partition / initialShardCount % routers.size());
    List<RecordTag> tags = listTags(router, partition);
    if (!permits.tryAcquire()) {
      throw new ProblemException(Problem.OVERLOADED);
    }
    return Reply.ofStream(
        "application/x-ndjson",
        output -> {
          try {
            new ExportWriter(router, environment, quota, request, output).writeRecords(tags);
          } finally {
            permits.release();
          }
        });
  }

  private int parsePartition(String argument) {
    if (!argument.matches("[0-9]{1,9}") || Integer.parseInt(argument) >= getPartitionCount()) {
      throw new ProblemException(
          Problem.INVALID_ARGUMENT,
          "The partition must be 0 to " + (getPartitionCount() - 1) + ". Correct the path.");
    }
    return Integer.parseInt(argument);
  }

  /** Follows the children that each listing names, so each hash is listed by exactly one shard. */
  private List<RecordTag> listTags(Router router, int partition) throws InterruptedException {
    var tags = new ArrayList<RecordTag>();
    var unlistedShards = new ArrayDeque<>(List.of(selectShard(partition)));
    while (!unlistedShards.isEmpty()) {
      TagsResponse response =
          fetchTags(router, new TagsRequest(unlistedShards.remove(), partition));
      var packed = ByteBuffer.wrap(response.packedTags());
      while (packed.hasRemaining()) {
        tags.add(new RecordTag(packed.getLong(), packed.getInt()));
      }
      unlistedShards.addAll(response.children());
    }
    return tags;
  }

  private TagsResponse fetchTags(Router router, TagsRequest request) throws InterruptedException {
    try {
      return callLeader(router, request.shard(), LIST_SHARD_TAGS, request);
    } catch (ExecutionException e) {
      throw new ProblemException(
          Problem.NOT_READY,
          "Shard "
              + request.shard()
              + " cannot list its records now. Retry, or run 'vadelma status'.");
    }
  }

  private static <Q, R> R callLeader(Router router, int shard, PeerMethod<Q, R> method, Q request)
      throws InterruptedException, ExecutionException {
    R response = router.callLeaderWithRetries(shard, method, request);
    if (response == null) {
      throw new ProblemException(Problem.NO_LEADER);
    }
    return response;
  }
}
