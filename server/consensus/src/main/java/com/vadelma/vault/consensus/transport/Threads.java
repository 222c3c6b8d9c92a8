package com.vadelma.vault.consensus.transport;

import org.slf4j.LoggerFactory;

/** Starts the background threads of this module. */
public final class Threads {
  private Threads() {}

  /** A thread body that ends when it is interrupted. */
  @FunctionalInterface
  public interface Task {
    void run() throws InterruptedException;
  }

  public static Thread startDaemon(String name, Task task) {
    return Thread.ofPlatform()
        .daemon()
        .name(name)
        .start(
            () -> {
              try {
                task.run();
              } catch (InterruptedException e) {
                LoggerFactory.getLogger(Threads.class).debug("thread {} was interrupted", name);
              }
            });
  }
}
