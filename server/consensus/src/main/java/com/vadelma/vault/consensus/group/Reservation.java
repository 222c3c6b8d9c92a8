package com.vadelma.vault.consensus.group;

/** What a leader asks of the gateway onto which it moves a shard. Sent by ordinal. */
enum Reservation {
  /** An urgent transfer, or one that the placement prescribes. */
  IMMEDIATE,
  /** A transfer that counts on the gateway's spare capacity. */
  OPTIONAL,
  /** A replica that the placement does not prescribe. */
  REPLICA
}
