package com.vadelma.vault.consensus.group;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.vadelma.vault.consensus.comparison.Delay;
import com.vadelma.vault.consensus.comparison.ProbeTimer;
import com.vadelma.vault.consensus.transport.Threads;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Times synced writes on the disk of the Raft logs, on a thread of its own. Thread-safe. */
final class SyncProbe implements AutoCloseable {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(200);
  private static final int PROBE_BYTES = 4096;

  private final Path file;
  private final ProbeTimer timer = new ProbeTimer();
  private final Thread thread;
  private volatile @Nullable IOException failure;

  SyncProbe(Path directory) {
    file = directory.resolve("sync-probe");
    thread = Threads.startDaemon("sync-probe", this::runLoop);
  }

  /** Returns the longest write since the last call. */
  Delay pollDelay() {
    long nanos = timer.pollMaxNanos(System.nanoTime());
    IOException current = failure;
    return current == null
        ? Delay.ofNanos("a synced write takes", nanos)
        : Delay.ofFault("a synced write fails: " + current.getMessage());
  }

  private void runLoop() throws InterruptedException {
    while (true) {
      try (FileChannel channel = FileChannel.open(file, CREATE, WRITE, DELETE_ON_CLOSE)) {
        while (true) {
          timer.startProbe(System.nanoTime());
          channel.write(ByteBuffer.allocate(PROBE_BYTES), 0);
          channel.force(false);
          timer.finishProbe(System.nanoTime());
          failure = null;
          Thread.sleep(PROBE_INTERVAL);
        }
      } catch (IOException e) {
        failure = e;
        timer.finishProbe(System.nanoTime());
        Thread.sleep(PROBE_INTERVAL);
      }
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
