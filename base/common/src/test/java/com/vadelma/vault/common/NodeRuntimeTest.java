package com.vadelma.vault.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs processes whose standard error is never read, with a hosts file in place of DNS. */
class NodeRuntimeTest {
  private static final String HOST = "node.vault.test";
  private static final String HOSTS_FILE_PROPERTY = "jdk.net.hosts.file";

  @TempDir Path directory;

  static final class LoggingMain {
    public static void main(String[] arguments) throws Exception {
      NodeRuntime.prepareProcess(HOST);
      for (int line = 0; line < 4096; line++) {
        System.err.println("x".repeat(1024));
      }
      EventLoopScheduler.haltProcess(new IllegalStateException("injected"));
    }
  }

  static final class LookupMain {
    public static void main(String[] arguments) throws Exception {
      NodeRuntime.prepareProcess(HOST);
      Files.writeString(Path.of(System.getProperty(HOSTS_FILE_PROPERTY)), "");
      Thread.sleep(1500);
      System.exit(InetAddress.getByName(HOST).isLoopbackAddress() ? 0 : 1);
    }
  }

  static final class UnresolvedHostMain {
    public static void main(String[] arguments) {
      try {
        NodeRuntime.prepareProcess("absent." + HOST);
      } catch (IOException e) {
        NodeExit.exitAfterFailedStart(e);
      }
    }
  }

  /** 192.0.2.77 is reserved for documentation. The process only binds it. */
  static final class UnassignedAddressMain {
    public static void main(String[] arguments) {
      try {
        NodeRuntime.prepareProcess("192.0.2.77");
      } catch (IOException e) {
        NodeExit.exitAfterFailedStart(e);
      }
    }
  }

  @Test
  void unassignedListenAddressGivesAnExitCodeThatSystemdRestarts() throws Exception {
    assertThat(runProcess(UnassignedAddressMain.class)).isEqualTo(75);
  }

  @Test
  void unresolvedListenHostGivesAnExitCodeThatSystemdRestarts() throws Exception {
    assertThat(runProcess(UnresolvedHostMain.class)).isEqualTo(75);
  }

  @Test
  void processLogsAndHaltsWhileItsStandardErrorIsBlocked() throws Exception {
    assertThat(runProcess(LoggingMain.class)).isEqualTo(70);
  }

  @Test
  void expiredAddressStaysInUseWhileItsLookupFails() throws Exception {
    assertThat(runProcess(LookupMain.class)).isZero();
  }

  private int runProcess(Class<?> mainClass) throws Exception {
    Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.1 " + HOST + "\n");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-D" + HOSTS_FILE_PROPERTY + "=" + hostsFile,
                "-Dsun.net.inetaddr.ttl=1",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName())
            .start();
    try {
      assertThat(process.waitFor(60, TimeUnit.SECONDS)).as("the process ends").isTrue();
      return process.exitValue();
    } finally {
      process.destroyForcibly();
    }
  }
}
