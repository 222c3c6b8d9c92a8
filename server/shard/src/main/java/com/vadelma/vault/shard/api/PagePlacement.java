package com.vadelma.vault.shard.api;

import com.vadelma.vault.protocol.Label;
import java.util.List;

/**
 * Where the shares of a page are stored, for a {@link ShardObserver}.
 *
 * @param slot the directory's address of the page
 * @param labels one for each provider
 */
public record PagePlacement(
    long slot, int closingProvider, List<Label> labels, boolean isLogPage) {}
