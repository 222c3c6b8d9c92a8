package com.vadelma.vault.common;

/**
 * The operator's settings of a shard.
 *
 * @param pageBytes the size of a page and of each share; fixed when the cluster is created
 * @param spaceFactor the sweep keeps stored pages under this multiple of live pages
 * @param roundDelayMicros the longest wait for more requests before a round leaves
 * @param erasureDeadlineSeconds the time within which dead data leaves the providers
 * @param nodeReplacementSeconds how long a node is away before spare nodes take over its extents
 * @param minPadPoolSize the least number of unused pads per provider
 * @param relocationFloor the number of entries that the relocation pool retains
 */
public record ShardSettings(
    int pageBytes,
    double spaceFactor,
    int roundDelayMicros,
    long erasureDeadlineSeconds,
    long nodeReplacementSeconds,
    int minPadPoolSize,
    int relocationFloor) {
  public static final ShardSettings DEFAULT =
      new ShardSettings(4608, 3, 4000, 86_400, 60, 1024, 1000);
}
