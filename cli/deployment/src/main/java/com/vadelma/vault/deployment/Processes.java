package com.vadelma.vault.deployment;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Sends signals to local processes, and reads their state from /proc. */
public final class Processes {
  // Indexes into the fields of /proc/PID/stat that follow the command name.
  private static final int STATE_INDEX = 0;
  private static final int THREAD_COUNT_INDEX = 17;
  private static final int START_TIME_INDEX = 19;

  /** Stopped, stopped under a tracer, zombie and dead. */
  private static final Set<String> STOPPED_STATES = Set.of("T", "t", "Z", "X");

  private static final Duration PAUSE_TIMEOUT = Duration.ofSeconds(30);

  /** Fields of the stat file of a process or thread; see proc(5). */
  record Stat(String state, int threadCount, String startTime) {}

  private Processes() {}

  /**
   * Sends SIGSTOP and waits until every thread of {@code pid} has stopped or exited.
   *
   * <p>kill(2) only wakes one thread. The others run until that thread is scheduled, and one in an
   * uninterruptible system call, such as a file write, completes that call first.
   */
  public static void pauseProcess(long pid) throws IOException {
    sendSignal(pid, "STOP");
    if (!Polling.waitUntil(PAUSE_TIMEOUT, () -> areAllThreadsStopped(pid))) {
      throw new IOException(
          "process %d still runs %d s after SIGSTOP; check its disk"
              .formatted(pid, PAUSE_TIMEOUT.toSeconds()));
    }
  }

  /** Sends the signal {@code signalName}, such as "TERM", unless {@code pid} has exited. */
  public static void sendSignal(long pid, String signalName) throws IOException {
    new ProcessBuilder("sh", "-c", "kill -s \"$0\" \"$1\"", signalName, Long.toString(pid))
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start()
        .onExit()
        .join();
  }

  static Optional<Stat> readStat(long pid) {
    return readStat(Path.of("/proc/" + pid));
  }

  private static Optional<Stat> readStat(Path procDirectory) {
    try {
      String stat = Files.readString(procDirectory.resolve("stat"), StandardCharsets.ISO_8859_1);
      List<String> fields = List.of(stat.substring(stat.lastIndexOf(')') + 2).split(" "));
      return Optional.of(
          new Stat(
              fields.get(STATE_INDEX),
              Integer.parseInt(fields.get(THREAD_COUNT_INDEX)),
              fields.get(START_TIME_INDEX)));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  private static boolean areAllThreadsStopped(long pid) {
    File[] threadDirectories = new File("/proc/" + pid + "/task").listFiles();
    return threadDirectories == null
        || Stream.of(threadDirectories)
            .flatMap(directory -> readStat(directory.toPath()).stream())
            .allMatch(stat -> STOPPED_STATES.contains(stat.state()));
  }
}
