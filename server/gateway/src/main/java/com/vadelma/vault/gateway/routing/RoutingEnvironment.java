package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.common.Membership;
import java.util.function.Supplier;

/** What the routers of one gateway share. */
public record RoutingEnvironment(
    ShardTable shards,
    Supplier<Membership> membership,
    PeerTls tls,
    MemoryBudget budget,
    CallHandlers callHandlers,
    ClusterClock clock) {}
