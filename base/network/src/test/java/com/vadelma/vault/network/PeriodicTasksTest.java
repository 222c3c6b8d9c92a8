package com.vadelma.vault.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PeriodicTasksTest {
  @Test
  void taskThatThrowsIsReportedAndRunsAgain() throws InterruptedException {
    var failures = new LinkedBlockingQueue<Throwable>();
    try (var executor = Executors.newSingleThreadScheduledExecutor()) {
      Runnable task =
          () -> {
            throw new IllegalStateException("injected");
          };
      PeriodicTasks.scheduleRepeating(executor, 1, task, failures::add);

      assertThat(failures.poll(1, TimeUnit.MINUTES)).hasMessage("injected");
      assertThat(failures.poll(1, TimeUnit.MINUTES)).hasMessage("injected");
    }
  }
}
