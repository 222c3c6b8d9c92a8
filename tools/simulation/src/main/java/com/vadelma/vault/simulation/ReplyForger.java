package com.vadelma.vault.simulation;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.Response.ExtentSummary;
import com.vadelma.vault.protocol.Response.NodeState;
import com.vadelma.vault.protocol.Response.Reply;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Falsifies one node's replies to gateways. It never acknowledges a put that failed, which equals
 * the loss of a disk.
 */
public final class ReplyForger {
  private static final int INVENTED_LABEL_COUNT = 8;
  private static final int INVENTED_SHARE_BYTES = 3072;
  private static final long[] EXTREME_SIZES = {Long.MIN_VALUE, -1, 0, Long.MAX_VALUE};

  /** What the node falsifies. */
  public enum Lie {
    /** Lists extents that no gateway wrote, and shares in them. */
    INVENTED_EXTENTS,
    /** Omits and repeats extents and labels, and alters share counts and digests. */
    WRONG_CONTENTS,
    /** Returns random bytes for shares, missing ones included, and some of the wrong length. */
    INVENTED_SHARES,
    /** Reports extreme used and spare bytes, and low space at random. */
    WRONG_SPACE,
    /** Reports a new incarnation in each reply. */
    FALSE_RESTARTS,

    /** Answers half of the requests with a reply of another type. */
    WRONG_REPLY_TYPES,
    /** Rejects every get. */
    REJECTED_GETS
  }

  private final ShardCluster<?> cluster;
  private final RandomGenerator random;
  private final int provider;
  private final Set<Lie> lies;

  ReplyForger(ShardCluster<?> cluster, int provider, Set<Lie> lies) {
    this.cluster = cluster;
    random = cluster.random.split();
    this.provider = provider;
    this.lies = lies;
  }

  static Set<Lie> drawLies(RandomGenerator random) {
    Set<Lie> lies = EnumSet.allOf(Lie.class);
    lies.removeIf(
        lie -> {
          if (lie == Lie.WRONG_REPLY_TYPES) {
            // This draw keeps the runs of the recorded seeds.
            random.nextBoolean();
          }
          return random.nextBoolean();
        });
    return lies;
  }

  Reply forgeReply(Request request, Reply reply) {
    NodeState state = forgeState(reply.state());
    if (lies.contains(Lie.WRONG_REPLY_TYPES) && random.nextBoolean()) {
      return reply instanceof Response.Labels
          ? new Response.Done(state)
          : new Response.Labels(state, List.of());
    } else if (lies.contains(Lie.REJECTED_GETS)
        && (request instanceof Request.Get || request instanceof Request.GetSlots)) {
      return new Response.Rejected(state, "overloaded");
    }
    return switch (reply) {
      case Response.Done _ -> new Response.Done(state);
      case Response.Rejected rejected -> new Response.Rejected(state, rejected.reason());
      case Response.Shares shares -> new Response.Shares(state, forgeShares(shares.shares()));
      case Response.Slots slots -> forgeSlots(state, slots);
      case Response.Extents listing -> new Response.Extents(state, forgeExtents(listing.extents()));
      case Response.Labels listing -> new Response.Labels(state, forgeLabels(listing.labels()));
    };
  }

  private Reply forgeSlots(NodeState state, Response.Slots slots) {
    if (!lies.contains(Lie.INVENTED_SHARES)) {
      return new Response.Slots(state, slots.missingItems(), slots.slots());
    }
    byte[] inventedSlots = new byte[slots.slots().writerIndex()];
    random.nextBytes(inventedSlots);
    return new Response.Slots(state, new BitSet(), inventedSlots);
  }

  private NodeState forgeState(NodeState state) {
    long incarnation = lies.contains(Lie.FALSE_RESTARTS) ? random.nextLong() : state.incarnation();
    return lies.contains(Lie.WRONG_SPACE)
        ? new NodeState(incarnation, random.nextBoolean(), drawExtremeSize(), drawExtremeSize())
        : new NodeState(incarnation, state.lowSpace(), state.usedBytes(), state.spareBytes());
  }

  private long drawExtremeSize() {
    return EXTREME_SIZES[random.nextInt(EXTREME_SIZES.length)];
  }

  private List<byte @Nullable []> forgeShares(List<byte @Nullable []> shares) {
    List<byte @Nullable []> forged = new ArrayList<>(shares);
    if (lies.contains(Lie.INVENTED_SHARES)) {

      forged.replaceAll(
          _ -> {
            byte[] share =
                new byte
                    [random.nextInt(4) > 0
                        ? INVENTED_SHARE_BYTES
                        : random.nextInt(1, 2 * INVENTED_SHARE_BYTES)];
            random.nextBytes(share);
            return share;
          });
    }
    return forged;
  }

  private List<ExtentSummary> forgeExtents(List<ExtentSummary> extents) {
    List<ExtentSummary> forged = omitAndRepeatElements(extents);
    if (lies.contains(Lie.WRONG_CONTENTS)) {
      forged.replaceAll(
          summary -> new ExtentSummary(summary.extent(), random.nextInt(), random.nextLong()));
    }
    for (int count = countInventedLabels(); count > 0; count--) {
      forged.add(
          new ExtentSummary(cluster.inventExtentLabel(provider, random), 1, random.nextLong()));
    }
    return forged;
  }

  private List<Label> forgeLabels(List<Label> labels) {
    List<Label> forged = omitAndRepeatElements(labels);
    for (int count = countInventedLabels(); count > 0; count--) {
      forged.add(new Label(random.nextLong(), random.nextLong()));
    }
    return forged;
  }

  private int countInventedLabels() {
    return lies.contains(Lie.INVENTED_EXTENTS) ? INVENTED_LABEL_COUNT : 0;
  }

  private <T> List<T> omitAndRepeatElements(List<T> elements) {
    var forged = new ArrayList<T>();
    for (T element : elements) {
      for (int count = lies.contains(Lie.WRONG_CONTENTS) ? random.nextInt(3) : 1;
          count > 0;
          count--) {
        forged.add(element);
      }
    }
    return forged;
  }
}
