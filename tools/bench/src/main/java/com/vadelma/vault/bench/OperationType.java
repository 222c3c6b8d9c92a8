package com.vadelma.vault.bench;

/** The operations whose latencies are reported separately. */
enum OperationType {
  FETCH,
  STORE,
  DELETE
}
