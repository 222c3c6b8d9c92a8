package com.vadelma.vault.directory;

import java.io.DataOutputStream;
import java.io.IOException;

/** Frozen state that any thread may serialize while the directory goes on changing. */
@FunctionalInterface
public interface Snapshot {
  void writeTo(DataOutputStream output) throws IOException;
}
