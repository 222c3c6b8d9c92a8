package com.vadelma.vault.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NonBlockingOutputStreamTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Test
  void blockedTargetBlocksNoWriterAndLearnsWhatWasDropped() throws Exception {
    var writeStarted = new CompletableFuture<Boolean>();
    var targetUnblocked = new CompletableFuture<Boolean>();
    var target =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            writeStarted.complete(true);
            targetUnblocked.join();
            super.write(bytes, offset, length);
          }
        };
    var stream = NonBlockingOutputStream.openStream(new PrintStream(target, true, UTF_8), 8);
    assertTimeoutPreemptively(
        TIMEOUT,
        () -> {
          stream.write("first ".getBytes(UTF_8));
          writeStarted.join();
          stream.write("second".getBytes(UTF_8));
          stream.write("third".getBytes(UTF_8));
          stream.write('!');
          stream.awaitCopy(Duration.ofMillis(10));
        });

    targetUnblocked.complete(true);
    stream.awaitCopy(TIMEOUT);
    stream.write("fourth".getBytes(UTF_8));
    stream.awaitCopy(TIMEOUT);
    assertThat(target.toString(UTF_8).lines())
        .containsExactly(
            "first second", "WARN 6 bytes of this log were dropped while it was blocked", "fourth");
  }
}
