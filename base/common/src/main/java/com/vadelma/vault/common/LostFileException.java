package com.vadelma.vault.common;

import java.nio.file.Path;

/**
 * Another program deleted, replaced or truncated a file of a running node. The node must stop: it
 * could go on using its open descriptors, but would not find that data at its next start.
 */
public final class LostFileException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public LostFileException(Path file) {
    super(
        file
            + " was deleted, replaced or truncated while this node was running; start the node"
            + " again, and it recopies the missing data from its peers");
  }
}
