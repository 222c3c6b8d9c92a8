package com.vadelma.vault.storage.backup;

import java.io.DataOutputStream;
import java.io.IOException;

/** State that any thread may serialize while the original goes on changing. */
@FunctionalInterface
public interface FrozenState {
  void writeTo(DataOutputStream output) throws IOException;
}
