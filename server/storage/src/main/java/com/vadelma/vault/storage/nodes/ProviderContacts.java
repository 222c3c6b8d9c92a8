package com.vadelma.vault.storage.nodes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.protocol.Request;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes the replies that count as contact with a provider to the barrier.
 *
 * <p>A log batch awaits only one reply from each provider of its pads. If that node has restarted,
 * its peers may have lost their disks unnoticed. So the provider's contacts are then held until the
 * peers have answered a probe, which shows their incarnations.
 */
public final class ProviderContacts {
  /** Outlasts a new connection's handshake, and bounds the wait for a silent peer. */
  private static final long MAX_HOLD_NANOS = MILLISECONDS.toNanos(100);

  /** Keeps a node that claims a restart in each reply from slowing the shard. */
  private static final long HOLD_PERIOD_NANOS = MILLISECONDS.toNanos(10_000);

  /** Receives the contacts. */
  public interface Barrier {
    void onProviderReplied(int provider, long ticket);
  }

  private final NodeTable table;
  private final Barrier barrier;
  private final @Nullable Hold[] holds = new Hold[Membership.PROVIDER_COUNT];
  private final Int2LongMap nextHoldNanosByNodeId = new Int2LongOpenHashMap();

  private static final class Hold {
    long ticket = Long.MIN_VALUE;
    int unansweredCount;
  }

  public ProviderContacts(NodeTable table, Barrier barrier) {
    this.table = table;
    this.barrier = barrier;
  }

  public void onNodeReplied(StorageNode node, long ticket) {
    if (!node.isInUse()) {
      return;
    }
    Hold hold = holds[node.getProvider()];
    if (hold == null) {
      barrier.onProviderReplied(node.getProvider(), ticket);
    } else {
      hold.ticket = Math.max(hold.ticket, ticket);
    }
  }

  /** Call it before {@link #onNodeReplied} for the reply that has shown the restart. */
  public void onNodeRestarted(StorageNode node) {
    int provider = node.getProvider();
    long nowNanos = table.nanoTime();
    List<StorageNode> peers =
        table.getNodes(provider).stream()
            .filter(peer -> peer.isInUse() && peer.isReachable && !peer.equals(node))
            .toList();
    if (holds[provider] != null
        || peers.isEmpty()
        || nextHoldNanosByNodeId.getOrDefault(node.getId(), nowNanos) - nowNanos > 0) {
      return;
    }
    nextHoldNanosByNodeId.put(node.getId(), nowNanos + HOLD_PERIOD_NANOS);
    var hold = new Hold();
    holds[provider] = hold;
    hold.unansweredCount = peers.size();
    for (StorageNode peer : peers) {
      table.sendRequest(
          peer,
          new Request.Probe(),
          0,
          _ -> {
            if (--hold.unansweredCount == 0) {
              endHold(provider, hold);
            }
          });
    }
    table.schedule(MAX_HOLD_NANOS, () -> endHold(provider, hold));
  }

  private void endHold(int provider, Hold hold) {
    if (hold.equals(holds[provider])) {
      holds[provider] = null;
      if (hold.ticket != Long.MIN_VALUE) {
        barrier.onProviderReplied(provider, hold.ticket);
      }
    }
  }
}
