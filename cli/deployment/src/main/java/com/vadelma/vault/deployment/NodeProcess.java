package com.vadelma.vault.deployment;

import com.vadelma.vault.common.ConfigFiles;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.Release;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * One local node's process, found through its pid file. The process's start time is stored beside
 * the pid, so that a reused pid is never signalled. So is the release that started it.
 */
final class NodeProcess {
  private static final int LOG_TAIL_BYTES = 3000;

  private final Path pidFile;
  private final Path startTimeFile;
  private final Path releaseFile;
  private final Path inputFile;
  private final Path logFile;

  NodeProcess(Path pidFile, Path logFile) {
    this.pidFile = pidFile;
    this.startTimeFile = pidFile.resolveSibling(pidFile.getFileName() + ".start");
    this.releaseFile = pidFile.resolveSibling(pidFile.getFileName() + ".release");
    this.inputFile = pidFile.resolveSibling(pidFile.getFileName() + ".stdin");
    this.logFile = logFile;
  }

  Process startProcess(List<String> command, Map<String, String> environment) throws IOException {
    DurableFiles.createDirectories(pidFile.resolveSibling(""));
    DurableFiles.createDirectories(logFile.resolveSibling(""));
    var builder =
        new ProcessBuilder(command)
            .directory(logFile.resolveSibling("").toFile())
            .redirectInput(Files.write(inputFile, new byte[0]).toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    builder.environment().putAll(environment);
    Process process = builder.start();
    String startTime = Processes.readStat(process.pid()).map(Processes.Stat::startTime).orElse("");
    Files.writeString(startTimeFile, startTime);
    Files.writeString(releaseFile, Release.VERSION);
    Files.writeString(pidFile, process.pid() + "\n");
    return process;
  }

  /** Returns the pid while any thread of the process remains, and so may hold its files. */
  OptionalLong findPid() {
    try {
      long pid = Long.parseLong(Files.readString(pidFile).strip());
      String startTime = Files.readString(startTimeFile);
      return Processes.readStat(pid)
          .filter(stat -> stat.startTime().equals(startTime))
          .filter(stat -> !stat.state().equals("Z") || stat.threadCount() > 1)
          .filter(_ -> !runsInAnotherDirectory(pid))
          .map(_ -> OptionalLong.of(pid))
          .orElse(OptionalLong.empty());
    } catch (IOException | NumberFormatException e) {
      return OptionalLong.empty();
    }
  }

  /**
   * Returns whether the pid file was copied from another cluster directory. A node's standard input
   * is an empty file beside its pid file, and it runs in its log directory, which is the only
   * evidence if a release before 0.4.0 started it. The kernel follows a rename of either.
   */
  private boolean runsInAnotherDirectory(long pid) {
    Path procDirectory = Path.of("/proc/" + pid);
    Path relativePidFile =
        logFile.toAbsolutePath().resolveSibling("").relativize(pidFile.toAbsolutePath());
    return isAnotherPidFile(
            () -> procDirectory.resolve("fd/0").toRealPath().resolveSibling(pidFile.getFileName()))
        || isAnotherPidFile(() -> procDirectory.resolve("cwd").resolve(relativePidFile));
  }

  private interface PathSupplier {
    Path getPath() throws IOException;
  }

  private boolean isAnotherPidFile(PathSupplier candidate) {
    try {
      // Compares the directories, since a copy's pid file may be a hard link.
      Path otherFile = candidate.getPath().toRealPath();
      return !Files.isSameFile(
          otherFile.resolveSibling(""), pidFile.toAbsolutePath().resolveSibling(""));
    } catch (IOException e) {
      // No other pid file exists, or the process is exiting and may still hold its files.
      return false;
    }
  }

  boolean isRunningAnotherRelease() {
    return findPid().isPresent()
        && !(Files.exists(releaseFile)
            && ConfigFiles.readText(releaseFile).equals(Release.VERSION));
  }

  /** Sends the signal {@code signalName}, such as "TERM", if the process runs. */
  void sendSignal(String signalName) throws IOException {
    OptionalLong pid = findPid();
    if (pid.isPresent()) {
      Processes.sendSignal(pid.getAsLong(), signalName);
    }
  }

  /** Sends SIGSTOP, if the process runs, and waits until all its threads have stopped. */
  void pauseProcess() throws IOException {
    OptionalLong pid = findPid();
    if (pid.isPresent()) {
      Processes.pauseProcess(pid.getAsLong());
    }
  }

  void killProcess() {
    findPid().ifPresent(pid -> ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly));
  }

  boolean waitForExit(Duration timeout) throws IOException {
    return Polling.waitUntil(timeout, () -> findPid().isEmpty());
  }

  String readLogTail() throws IOException {
    try (var input = Files.newInputStream(logFile)) {
      input.skipNBytes(Math.max(0, Files.size(logFile) - LOG_TAIL_BYTES));
      return new String(input.readAllBytes(), StandardCharsets.UTF_8).strip();
    }
  }
}
