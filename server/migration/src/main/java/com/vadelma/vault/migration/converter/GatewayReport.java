package com.vadelma.vault.migration.converter;

import com.vadelma.vault.consensus.ratis.StoredLog;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one stopped gateway tells the others.
 *
 * @param inputs the options and the versions of the documents, which must be equal at all gateways
 * @param logs its paged Raft logs by shard; empty once it has committed
 * @param committedPlan the conversion whose format it has committed, if any
 */
public record GatewayReport(
    String name,
    String inputs,
    Map<Integer, StoredLog.Summary> logs,
    @Nullable ConversionPlan committedPlan) {}
