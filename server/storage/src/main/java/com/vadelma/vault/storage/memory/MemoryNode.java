package com.vadelma.vault.storage.memory;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The items and the injected faults of one node of {@link MemoryProviders}. */
public final class MemoryNode {
  /** Smaller than any slot, so that a forged item has no authentic one. */
  private static final int FORGERY_STRIDE_BYTES = 16;

  /** How requests reach the node. */
  public enum Link {
    UP,
    /** Requests fail at once, as if the process had ended. */
    REFUSING,
    /** Requests time out, as if the machine had lost power. */
    SILENT
  }

  Link link = Link.UP;
  long pausedUntilNanos = Long.MIN_VALUE;

  private final Map<Label, byte[]> items = new LinkedHashMap<>();
  private final Map<Label, StoredExtent> extents = new LinkedHashMap<>();
  private long incarnation = 1;
  private long usedBytes;
  private long capacityBytes = 1L << 40;
  private boolean isLowOnSpace;
  private Predicate<Request> rejectedRequests = _ -> false;
  private Predicate<Label> missingItems = _ -> false;
  private Predicate<Label> forgedItems = _ -> false;
  private BiFunction<Request, Response, Response> responseFilter = (_, response) -> response;

  private record StoredExtent(long owner, List<Label> labels) {}

  MemoryNode() {}

  public void setLink(Link link) {
    this.link = link;
  }

  /** Delays all requests until the scheduler's clock reaches {@code nanos}. */
  public void pauseUntil(long nanos) {
    pausedUntilNanos = nanos;
  }

  /** Starts a new incarnation, and brings the link up. */
  public void restart(boolean keepsData) {
    incarnation++;
    link = Link.UP;
    if (!keepsData) {
      List.copyOf(extents.keySet()).forEach(this::deleteExtent);
    }
  }

  /** Sets the capacity that the node reports, and does not enforce. */
  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public void setLowOnSpace(boolean isLowOnSpace) {
    this.isLowOnSpace = isLowOnSpace;
  }

  public void setRejectedRequests(Predicate<Request> condition) {
    rejectedRequests = condition;
  }

  /** Makes gets report these items as missing. */
  public void setMissingItems(Predicate<Label> condition) {
    missingItems = condition;
  }

  /** Makes gets return other bytes for every slot of these items. */
  public void setForgedItems(Predicate<Label> condition) {
    forgedItems = condition;
  }

  /** Replaces each response after the request has taken effect. */
  public void setResponseFilter(BiFunction<Request, Response, Response> filter) {
    responseFilter = filter;
  }

  public List<Label> listExtents() {
    return List.copyOf(extents.keySet());
  }

  public List<Label> listItems() {
    return List.copyOf(items.keySet());
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  Response handleRequest(Request request) {
    Response response =
        rejectedRequests.test(request)
            ? new Response.Rejected(getState(), "injected rejection")
            : executeRequest(request);
    return responseFilter.apply(request, response);
  }

  private Response executeRequest(Request request) {
    return switch (request) {
      case Request.GetSlots get -> Response.Slots.selectSlots(getState(), get, this::readItem);
      case Request.Get get -> {
        var found = new ArrayList<byte @Nullable []>();
        get.labels().forEach(label -> found.add(readItem(label)));
        yield new Response.Shares(getState(), found);
      }
      case Request.Put put -> {
        putItems(put);
        yield new Response.Done(getState());
      }
      case Request.Delete delete -> {
        delete.extents().forEach(this::deleteExtent);
        yield new Response.Done(getState());
      }
      case Request.ListExtents list -> new Response.Extents(getState(), summarize(list.owner()));
      case Request.ListLabels list -> {
        StoredExtent extent = extents.get(list.extent());
        yield new Response.Labels(
            getState(), extent == null ? List.of() : List.copyOf(extent.labels));
      }
      case Request.ListErasureTokens _ -> new Response.Labels(getState(), List.of());
      default -> new Response.Done(getState());
    };
  }

  private Response.NodeState getState() {
    return new Response.NodeState(
        incarnation, isLowOnSpace, usedBytes, Math.max(0, capacityBytes - usedBytes));
  }

  private byte @Nullable [] readItem(Label label) {
    byte[] item = missingItems.test(label) ? null : items.get(label);
    if (item != null && forgedItems.test(label)) {
      item = item.clone();
      // Differs by label, so that two forgeries do not cancel in a reconstruction.
      for (int offset = 0; offset < item.length; offset += FORGERY_STRIDE_BYTES) {
        item[offset] ^= (byte) (label.low() | 1);
        item[offset + 1] ^= (byte) label.high();
      }
    }
    return item;
  }

  private void putItems(Request.Put put) {
    StoredExtent extent =
        extents.computeIfAbsent(
            put.extent(), _ -> new StoredExtent(put.owner(), new ArrayList<>()));
    int itemBytes = put.shares().length / put.labels().size();
    int offset = 0;
    for (Label label : put.labels()) {
      if (!items.containsKey(label)) {
        items.put(label, Arrays.copyOfRange(put.shares(), offset, offset + itemBytes));
        extent.labels.add(label);
        usedBytes += itemBytes;
      }
      offset += itemBytes;
    }
  }

  public void deleteExtent(Label name) {
    StoredExtent extent = extents.remove(name);
    for (Label label : extent == null ? List.<Label>of() : extent.labels) {
      byte[] item = items.remove(label);
      usedBytes -= item == null ? 0 : item.length;
    }
  }

  private List<Response.ExtentSummary> summarize(long owner) {
    var summaries = new ArrayList<Response.ExtentSummary>();
    extents.forEach(
        (name, extent) -> {
          if (extent.owner == owner) {
            long digest = 0;
            for (Label label : extent.labels) {
              digest = label.toggleInDigest(digest);
            }
            summaries.add(new Response.ExtentSummary(name, extent.labels.size(), digest));
          }
        });
    return summaries;
  }
}
