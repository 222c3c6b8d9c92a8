package com.vadelma.vault.deployment;

import com.vadelma.vault.common.KeyWrapping;
import java.io.IOException;

/** Orders the commands that read and then replace a deployment's files. */
final class DeploymentLock {
  /** A file lock belongs to the process, so its threads need this lock too. */
  private static final Object PROCESS_LOCK = new Object();

  @FunctionalInterface
  interface Update<T> {
    T applyUpdate() throws IOException;
  }

  private DeploymentLock() {}

  /** Runs {@code update} while no other process or thread runs one. Calls may nest. */
  static <T> T runLocked(Deployment deployment, Update<T> update) throws IOException {
    if (Thread.holdsLock(PROCESS_LOCK)) {
      return update.applyUpdate();
    }
    synchronized (PROCESS_LOCK) {
      try (var _ = KeyWrapping.lockFile(deployment.getAuthorityFile("deployment"))) {
        return update.applyUpdate();
      }
    }
  }
}
