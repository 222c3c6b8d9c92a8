package com.vadelma.vault.gateway.http;

import com.vadelma.vault.common.Credentials.Right;
import com.vadelma.vault.common.ShardMap;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.gateway.audit.AuditEvent;
import com.vadelma.vault.gateway.routing.CallHandlers;
import com.vadelma.vault.gateway.routing.LeaderClaim;
import com.vadelma.vault.gateway.routing.PeerMethod;
import com.vadelma.vault.gateway.routing.Router;
import com.vadelma.vault.gateway.routing.ShardTable;
import com.vadelma.vault.shard.api.Shard;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;

/**
 * Streams the records of one partition as NDJSON. A partition belongs to an initial shard and its
 * descendants, so a split changes no record's partition.
 */
public final class ExportRoutes {
  private static final int MAX_RUNNING_EXPORTS = 64;
  private static final int TAG_BYTES = Long.BYTES + Integer.BYTES;

  /** Takes a partition number and returns its tags, packed. */
  private static final PeerMethod<Integer, byte[]> LIST_TAGS =
      new PeerMethod<>("export.tags", Integer.class, byte[].class);

  /** {@code shardCount} is that of the caller's shard map. */
  private record TagsRequest(int shard, int partition, int shardCount) {}

  /** Replaces {@link #LIST_TAGS}, which release 0.2.0 knows, once the cluster has split a shard. */
  private static final PeerMethod<TagsRequest, byte[]> LIST_SHARD_TAGS =
      new PeerMethod<>("export.shard-tags", TagsRequest.class, byte[].class);

  private final int initialShardCount;
  private final ShardTable shards;
  private final List<Router> routers;
  private final ApiEnvironment environment;
  private final Semaphore permits = new Semaphore(MAX_RUNNING_EXPORTS);

  public ExportRoutes(
      ShardTable shards, List<Router> routers, CallHandlers handlers, ApiEnvironment environment) {
    this.shards = shards;
    this.routers = routers;
    this.environment = environment;
    initialShardCount = shards.getShardMap().initialShardCount();
    handlers.addHandler(
        LIST_TAGS,
        partition ->
            listLocalTags(new TagsRequest(selectShard(partition), partition, initialShardCount)));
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

  private byte[] listLocalTags(TagsRequest request)
      throws IOException, InterruptedException, ExecutionException {
    List<RecordTag> tags =
        shards
            .requireShard(request.shard())
            .listTags(request.partition() / initialShardCount)
            .get();
    // Checked after the listing, which lacks the records that a later split has moved.
    if (shards.getShardCount() != request.shardCount()) {
      throw new IOException(
          "the caller knows %d shards, but this gateway knows %d"
              .formatted(request.shardCount(), shards.getShardCount()));
    }
    var packed = ByteBuffer.allocate(tags.size() * TAG_BYTES);
    tags.forEach(tag -> packed.putLong(tag.high()).putInt(tag.low()));
    return packed.array();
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
            new ExportWriter(router, environment, request, output).writeRecords(tags);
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

  private List<RecordTag> listTags(Router router, int partition) throws InterruptedException {
    ShardMap map = shards.getShardMap();
    if (map.hasUnfinishedSplit()) {
      throw new ProblemException(
          Problem.NOT_READY,
          "Shards are being split. Repeat the export when 'vadelma status' shows no split.");
    }
    var tags = new ArrayList<RecordTag>();
    for (int shard : map.listSubtree(selectShard(partition))) {
      tags.addAll(listShardTags(router, new TagsRequest(shard, partition, map.countShards())));
    }
    return tags;
  }

  private List<RecordTag> listShardTags(Router router, TagsRequest request)
      throws InterruptedException {
    LeaderClaim leader = router.getLeaders().get(request.shard());
    if (leader == null) {
      throw new ProblemException(Problem.NO_LEADER);
    }
    CompletableFuture<byte[]> call =
        request.shardCount() == initialShardCount
            ? router.callGateway(leader.gateway(), LIST_TAGS, request.partition())
            : router.callGateway(leader.gateway(), LIST_SHARD_TAGS, request);
    ByteBuffer packed;
    try {
      packed = ByteBuffer.wrap(call.get());
    } catch (ExecutionException e) {
      throw new ProblemException(
          Problem.NOT_READY,
          "Shard "
              + leader.shard()
              + " cannot list its records now. Retry, or run 'vadelma status'.");
    }
    var tags = new ArrayList<RecordTag>();
    while (packed.hasRemaining()) {
      tags.add(new RecordTag(packed.getLong(), packed.getInt()));
    }
    return tags;
  }
}
