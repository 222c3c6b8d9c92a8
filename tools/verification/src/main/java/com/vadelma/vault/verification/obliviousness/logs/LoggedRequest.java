package com.vadelma.vault.verification.obliviousness.logs;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.TrafficClass;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One request, as a node records it.
 *
 * @param node numbers the nodes of all providers
 * @param labels of items, or for a delete of extents
 * @param masks for a masked get, the selected slots of each item
 * @param itemBytes for a put, the size of each item
 * @param extent for a put, the extent that receives the items
 * @param stream for a put, its stream
 * @param identifiers the owner value, which a put has first, and the request id
 */
public record LoggedRequest(
    int provider,
    int node,
    long timeMicros,
    Type type,
    List<Label> labels,
    int[] masks,
    int itemBytes,
    @Nullable Label extent,
    Request.Put.@Nullable Stream stream,
    List<Long> identifiers) {

  /** The type of a request. */
  public enum Type {
    PUT,
    /** A masked get that clients may wait for. */
    ROUND_GET,
    /** A masked get of a job, a refill or a retry. */
    BULK_GET,
    /** A get of whole items. */
    WHOLE_GET,
    DELETE
  }

  /** Returns what a node would record of {@code request}, or null if it has no labels. */
  public static @Nullable LoggedRequest fromRequest(
      StorageMember node, long timeMicros, Request request) {
    if (request instanceof Request.Put put) {
      return new LoggedRequest(
          node.provider(),
          node.id(),
          timeMicros,
          Type.PUT,
          put.labels(),
          new int[0],
          put.shares().length / put.labels().size(),
          put.extent(),
          put.stream(),
          List.of(put.owner()));
    }
    return switch (request) {
      case Request.GetSlots get ->
          createWithoutItems(
              node,
              timeMicros,
              get.trafficClass() == TrafficClass.INTERACTIVE ? Type.ROUND_GET : Type.BULK_GET,
              get.listLabels(),
              IntStream.range(0, get.getItemCount()).map(get::getMask).toArray());
      case Request.Get get ->
          createWithoutItems(node, timeMicros, Type.WHOLE_GET, get.labels(), new int[0]);
      case Request.Delete delete ->
          createWithoutItems(node, timeMicros, Type.DELETE, delete.extents(), new int[0]);
      default -> null;
    };
  }

  private static LoggedRequest createWithoutItems(
      StorageMember node, long timeMicros, Type type, List<Label> labels, int[] masks) {
    return new LoggedRequest(
        node.provider(), node.id(), timeMicros, type, labels, masks, 0, null, null, List.of());
  }

  String describeEvent(String description) {
    return "provider %d at %d us: %s".formatted(provider, timeMicros, description);
  }

  int countSlots() {
    return Arrays.stream(masks).map(Integer::bitCount).sum();
  }
}
