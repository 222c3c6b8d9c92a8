package com.vadelma.vault.bench;

import java.util.Locale;

/** The operations whose latencies are reported separately. */
enum OperationType {
  FETCH,
  STORE,
  DELETE;

  String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
