package com.vadelma.vault.verification.obliviousness;

import java.util.List;

/** A deliberate error in the engine. The suite fails unless the named checks detect it. */
public enum Defect {
  /** A block that was read returns to its closing partition. */
  KEEP_CLOSING_PARTITION(Check.RECORD_CONFIRMATION, Check.LABEL_NAMING),
  /** A block that was read gets new pads in its old pad partitions. */
  KEEP_PAD_PARTITIONS(Check.RECORD_CONFIRMATION, Check.PREVIOUS_ACCESS, Check.LABEL_NAMING),
  /** A block joins one of the closing partitions that are evicted next. */
  EVICT_TO_NEXT_PARTITION(Check.RECORD_CONFIRMATION, Check.CHART_CONFIRMATION),
  /** A block's pads are bound in the pad arrays that were written last. */
  BIND_NEWEST_PADS(Check.PAD_LABEL_AGE),
  /** A block's pads have the bucket of its closing share. */
  SHARED_BUCKET(Check.LABEL_PAIRING),
  /** A block is unpinned at its eviction, whose time depends on its bucket. */
  UNPIN_AT_EVICTION(Check.EQUAL_ROUNDS),
  /** A miss reads only the level that has its block. */
  NO_DUMMY_READS(Check.COMPLETE_READ, Check.CLOSING_LABEL_AGE),
  /** Only the steps of misses read slots. */
  NO_COVER_READS(Check.UNCACHED_CHART_VOLUMES, Check.CACHED_CHART_VOLUMES, Check.PUBLIC_SIZES),
  /** A slot's position is its rank. */
  NO_PERMUTATION(Check.UNIFORM_POSITIONS),
  /** An array's size follows its live slots. */
  SIZE_BY_OCCUPANCY(Check.EQUAL_REQUESTS),
  /** A job reads only the slots that it carries. */
  BULK_READ_LIVE_SLOTS(Check.COMPLETE_READ),
  /** A new leader reads only the steps of misses again. */
  REFILL_REAL_STEPS(Check.WHOLE_REFILL),
  /** Only real slots are retried after they were missing or forged. */
  RETRY_REAL_SLOTS(Check.EQUAL_REQUESTS, Check.FAULTED_SLOT);

  @SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
  final List<Check> detectingChecks;

  Defect(Check... detectingChecks) {
    this.detectingChecks = List.of(detectingChecks);
  }
}
