package com.vadelma.vault.directory.damage;

import java.util.List;

/**
 * How a job has changed what its blocks lack. An element whose rank has lost its block is ignored.
 *
 * @param zeroedRanks empty if every input slot was read. Otherwise, for each output, a bitmap with
 *     a bit for each of its slots, which is set if the job carried zeros for that rank's source.
 * @param paddedCount the encoding is padded to this many references, since its size would otherwise
 *     show which damaged slots are live
 * @param added what each evicted block lacked
 * @param removed each carried reference whose correction the job XORed into the closing share
 */
public record JobDamage(
    List<long[]> zeroedRanks,
    int paddedCount,
    List<RankReference> added,
    List<RankReference> removed) {
  public static final JobDamage EMPTY = new JobDamage(List.of(), 0, List.of(), List.of());

  /** Keeps a finish below 1 MiB. */
  public static final int MAX_PADDED_COUNT = 32_768;

  public JobDamage {
    zeroedRanks = List.copyOf(zeroedRanks);
    added = List.copyOf(added);
    removed = List.copyOf(removed);
  }
}
