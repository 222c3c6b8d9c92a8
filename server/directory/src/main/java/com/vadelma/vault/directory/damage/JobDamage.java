package com.vadelma.vault.directory.damage;

import java.util.List;

/**
 * How a job has changed what its blocks lack. An element whose rank has lost its block is ignored.
 *
 * @param damagedSlotCount the shard's damaged slots. The encoding is padded to that many elements,
 *     since its size would otherwise show which of them are live.
 * @param added each source for which the job used zeros, and what each evicted block lacked
 * @param removed each carried reference whose correction the job XORed into the closing share
 */
public record JobDamage(
    int damagedSlotCount, List<RankReference> added, List<RankReference> removed) {
  public static final JobDamage EMPTY = new JobDamage(0, List.of(), List.of());

  public JobDamage {
    added = List.copyOf(added);
    removed = List.copyOf(removed);
  }
}
