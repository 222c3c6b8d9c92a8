package com.vadelma.vault.consensus;

import org.slf4j.LoggerFactory;

/** Starts the background threads of this module. */
final class Threads {
  private Threads() {}

  /** A thread body that ends when it is interrupted. */
  @FunctionalInterface
  interface Task {
    void run() throws InterruptedException;
  }

  static Thread startDaemon(String name, Task task) {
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
