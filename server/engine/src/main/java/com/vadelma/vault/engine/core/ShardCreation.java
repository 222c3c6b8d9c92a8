package com.vadelma.vault.engine.core;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.directory.blocks.BlockTable;
import com.vadelma.vault.directory.commands.Command;
import java.util.List;
import java.util.stream.IntStream;

/** Chooses the format of a new shard. */
public final class ShardCreation {
  /** Leaves the directory room for all stores that have been admitted. */
  public static final int MAX_ADMITTED_BLOCKS = BlockTable.MAX_BLOCK_COUNT - (4 << 20);

  private ShardCreation() {}

  public static Command.Create createFormat(
      int shard, ShardSettings settings, Membership membership, int reservedBlockCount) {
    return new Command.Create(
        listClosingProviders(shard + 1, membership)[shard],
        settings.padFormat().getPadBytes(),
        settings.dummyRatio(),
        reservedBlockCount);
  }

  /**
   * Returns the closing provider that each shard would get now. That provider has most of the
   * traffic, so the role rotates and avoids PostgreSQL.
   */
  public static int[] listClosingProviders(int shardCount, Membership membership) {
    List<Integer> nativeProviders =
        membership.nodes().stream()
            .map(Membership.StorageMember::provider)
            .distinct()
            .filter(
                provider ->
                    membership.listActiveNodes(provider).stream()
                        .allMatch(node -> node.kind() == Membership.StorageKind.NATIVE))
            .sorted()
            .toList();
    return IntStream.range(0, shardCount)
        .map(
            shard ->
                nativeProviders.isEmpty()
                    ? shard % Membership.PROVIDER_COUNT
                    : nativeProviders.get(shard % nativeProviders.size()))
        .toArray();
  }
}
