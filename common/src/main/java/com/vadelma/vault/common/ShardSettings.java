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
 * @param padSeedBytes 0 for full-length shares, or 32 to store each pad as its seed, which cuts
 *     provider bytes almost fourfold. Off by default: shares are then not of one size, so a
 *     provider knows which are closing shares. Turn it on only where bytes matter more than
 *     unlinkability; see journal/seeded-shares.md. Fixed when the cluster is created.
 * @param forwardWrites 0 for the gateway to send each copy, or 1 to send one copy to a node that
 *     forwards it, which cuts the gateway's share traffic threefold. Off by default: it adds a
 *     network hop to each store and saves no bytes overall. Turn it on where the gateways' network
 *     or CPU is the limit; see journal/write-forwarding.md.
 */
public record ShardSettings(
    int pageBytes,
    double spaceFactor,
    int roundDelayMicros,
    long erasureDeadlineSeconds,
    long nodeReplacementSeconds,
    int minPadPoolSize,
    int relocationFloor,
    int padSeedBytes,
    int forwardWrites) {
  public static final int PAD_SEED_BYTES = 32;

  public static final ShardSettings DEFAULT =
      new ShardSettings(4608, 3, 6000, 86_400, 60, 1024, 1000);

  public ShardSettings {
    if (padSeedBytes != 0 && padSeedBytes != PAD_SEED_BYTES) {
      throw new IllegalArgumentException(
          "the setting 'pad_seed_bytes' is " + padSeedBytes + "; set it to 0 or " + PAD_SEED_BYTES);
    }
    if (forwardWrites != 0 && forwardWrites != 1) {
      throw new IllegalArgumentException(
          "the setting 'forward_writes' is " + forwardWrites + "; set it to 0 or 1");
    }
  }

  /** Creates settings with full-length shares. */
  public ShardSettings(
      int pageBytes,
      double spaceFactor,
      int roundDelayMicros,
      long erasureDeadlineSeconds,
      long nodeReplacementSeconds,
      int minPadPoolSize,
      int relocationFloor) {
    this(
        pageBytes,
        spaceFactor,
        roundDelayMicros,
        erasureDeadlineSeconds,
        nodeReplacementSeconds,
        minPadPoolSize,
        relocationFloor,
        0,
        0);
  }
}
