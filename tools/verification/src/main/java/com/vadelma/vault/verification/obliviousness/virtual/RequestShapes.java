package com.vadelma.vault.verification.obliviousness.virtual;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Records the times and sizes of requests that must follow from volumes alone. It omits what
 * follows from the buckets that rounds have shown: how many levels a step reads at the closing
 * provider, how a get divides among nodes, which slots are left to a job, and so when its puts
 * leave.
 */
final class RequestShapes implements VirtualCluster.Observer {
  /** The arrays that this provider keeps from deletion are its own choice. */
  int faultyProvider = -1;

  private record Event(long timeNanos, String description) {}

  private record NodeExtent(int node, Label extent) {}

  private final VirtualCluster cluster;
  private final Map<Event, Long> amountsByEvent =
      new TreeMap<>(Comparator.comparingLong(Event::timeNanos).thenComparing(Event::description));
  private final Map<NodeExtent, Long> bytesByExtent = new HashMap<>();

  RequestShapes(VirtualCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onJobStarted() {
    addEvent("jobs start", 1);
  }

  @Override
  public void onRequest(StorageMember node, Request request, boolean isFromJob) {
    if (request instanceof Request.Put put) {
      bytesByExtent.merge(
          new NodeExtent(node.id(), put.extent()), (long) put.shares().length, Long::sum);
    }
    if (isFromJob) {
      return;
    }
    switch (request) {
      case Request.GetSlots get -> {
        boolean hasPublicSize = node.provider() != cluster.getClosingProvider();
        addEvent(
            "provider " + node.provider() + ", bytes of " + get.trafficClass() + " gets",
            hasPublicSize ? get.countSelectedBytes() : 0);
      }
      case Request.Put put ->
          addEvent(node.name() + ", bytes of " + put.stream() + " puts", put.shares().length);
      case Request.Delete delete -> {
        for (Label extent : delete.extents()) {
          Long byteCount = bytesByExtent.remove(new NodeExtent(node.id(), extent));
          if (node.provider() != faultyProvider) {
            addEvent(node.name() + ", deletions of " + byteCount + " bytes", 1);
          }
        }
      }
      default -> addEvent(node.name() + ", " + request.getClass().getSimpleName(), 1);
    }
  }

  private void addEvent(String description, long amount) {
    amountsByEvent.merge(new Event(cluster.scheduler.nanoTime(), description), amount, Long::sum);
  }

  List<String> listEvents() {
    var events = new ArrayList<String>();
    amountsByEvent.forEach(
        (event, amount) ->
            events.add(event.timeNanos + " ns, " + event.description + ": " + amount));
    return events;
  }
}
