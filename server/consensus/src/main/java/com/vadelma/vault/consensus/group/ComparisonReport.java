package com.vadelma.vault.consensus.group;

import com.vadelma.vault.consensus.ProviderDelays.PutReport;
import com.vadelma.vault.consensus.comparison.DelayReport;
import java.util.List;
import java.util.Map;

/**
 * The part of a {@link PeerReport} that comes from a {@link GatewayMonitor}.
 *
 * @param selectedMembersByShard for the shards that it leads and that have or get a substitute, the
 *     members that replace those of the placement
 */
record ComparisonReport(
    DelayReport delays, PutReport puts, Map<Integer, List<String>> selectedMembersByShard) {}
