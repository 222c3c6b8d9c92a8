package com.vadelma.vault.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeProcessTest {
  /**
   * Delays the main thread's signal handling, as a busy scheduler does. posix_spawn suspends that
   * thread until its child has created "blocked" and opened a FIFO, which takes one second.
   */
  private static final String DELAYED_STOP_SCRIPT =
      """
      import os, subprocess, threading, time
      os.mkfifo("fifo")
      subprocess.Popen(["timeout", "60", "sh", "-c",
          "until [ -e blocked ]; do sleep 0.1; done; sleep 1; : > fifo"])
      threading.Thread(target=time.sleep, args=[600]).start()
      os.posix_spawnp("true", ["true"], os.environ, file_actions=[
          (os.POSIX_SPAWN_OPEN, 10, "blocked", os.O_CREAT, 0o600),
          (os.POSIX_SPAWN_OPEN, 11, "fifo", os.O_RDONLY, 0)])
      """;

  @Test
  void processIsFoundIfItsLogDirectoryIsASymbolicLink(@TempDir Path directory) throws IOException {
    Path clusterDirectory = Files.createDirectory(directory.resolve("vault"));
    Path logDirectory =
        Files.createSymbolicLink(
            clusterDirectory.resolve("logs"), Files.createDirectory(directory.resolve("volume")));
    var node =
        new NodeProcess(clusterDirectory.resolve("run/node.pid"), logDirectory.resolve("node.log"));
    Process process = node.startProcess(List.of("sleep", "600"), Map.of());
    try {
      assertThat(node.findPid()).hasValue(process.pid());

      Path moved = Files.move(clusterDirectory, directory.resolve("moved"));
      Path copy = directory.resolve("copy");
      assertThat(
              new ProcessBuilder("cp", "-a", moved.toString(), copy.toString())
                  .start()
                  .onExit()
                  .join()
                  .exitValue())
          .isZero();
      assertThat(
              new NodeProcess(moved.resolve("run/node.pid"), moved.resolve("logs/node.log"))
                  .findPid())
          .hasValue(process.pid());
      assertThat(
              new NodeProcess(copy.resolve("run/node.pid"), copy.resolve("logs/node.log"))
                  .findPid())
          .as("the process of a copy")
          .isEmpty();
    } finally {
      process.destroyForcibly().onExit().join();
    }
  }

  @Test
  void pauseReturnsOnlyAfterEveryThreadHasStopped(@TempDir Path directory) throws IOException {
    var node = new NodeProcess(directory.resolve("node.pid"), directory.resolve("node.log"));
    Process process = node.startProcess(List.of("python3", "-c", DELAYED_STOP_SCRIPT), Map.of());
    try {
      Path blockedFile = directory.resolve("blocked");
      Polling.waitUntil(
          LocalCluster.START_TIMEOUT, () -> Files.exists(blockedFile) || !process.isAlive());
      assertThat(blockedFile).as(node.readLogTail()).exists();

      node.pauseProcess();

      try (var threads = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
        assertThat(threads)
            .hasSize(2)
            .allSatisfy(thread -> assertThat(thread.resolve("stat")).content().contains(") T "));
      }
    } finally {
      process.destroyForcibly().onExit().join();
    }
  }
}
