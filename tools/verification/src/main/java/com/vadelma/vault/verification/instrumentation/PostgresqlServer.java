package com.vadelma.vault.verification.instrumentation;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.FreePorts;
import com.vadelma.vault.common.PostgresqlConnection;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.deployment.Processes;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A temporary server on loopback, from Debian's {@code postgresql} package. */
public final class PostgresqlServer implements AutoCloseable {
  private static final Path INSTALLATIONS = Path.of("/usr/lib/postgresql");
  private static final String HOST = "127.0.0.1";
  public static final String USER = "vadelma";

  // PostgreSQL refuses to run as root.
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");
  private static final String SYSTEM_USER = "postgres";

  private final Path programDirectory = findProgramDirectory();
  private final Path directory = Files.createTempDirectory("vadelma-postgresql");
  private final int port = FreePorts.findRange(1);
  private final Thread shutdownHook =
      new Thread(() -> listProcesses().forEach(ProcessHandle::destroyForcibly));
  private volatile @Nullable Process postmaster;

  private PostgresqlServer() throws IOException {
    if (IS_ROOT) {
      var users = directory.getFileSystem().getUserPrincipalLookupService();
      Files.setOwner(directory, users.lookupPrincipalByName(SYSTEM_USER));
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Creates and starts a server. Each of {@code settings} is a line of postgresql.conf. */
  public static PostgresqlServer startPrimary(String... settings) throws IOException {
    var server = new PostgresqlServer();
    server.runProgram("initdb", "--no-sync", "--auth=trust", "--locale=C", "-U", USER);
    Files.writeString(
        server.getDataDirectory().resolve("postgresql.conf"),
        """
        listen_addresses = '%s'
        unix_socket_directories = ''
        dynamic_shared_memory_type = mmap
        max_wal_size = 256MB
        %s
        """
            .formatted(HOST, String.join("\n", settings)),
        StandardOpenOption.APPEND);
    server.startProcess();
    server.waitUntilReady();
    return server;
  }

  /** Starts a standby, and makes this server's commits wait for it. */
  public PostgresqlServer startSynchronousStandby() throws IOException, SQLException {
    PostgresqlServer standby = startStandby("standby");
    setSetting("synchronous_standby_names", "standby");
    return standby;
  }

  /** Starts a standby whose application_name is {@code name}. */
  public PostgresqlServer startStandby(String name) throws IOException {
    var standby = new PostgresqlServer();
    standby.runProgram(
        "pg_basebackup",
        "-R",
        "--no-sync",
        "--checkpoint=fast",
        "--dbname=application_name=" + name,
        "--host=" + HOST,
        "--port=" + port,
        "--username=" + USER);
    standby.startProcess();
    standby.waitUntilReady();
    return standby;
  }

  /**
   * Returns settings for the server at {@code port}. They state replicated storage, so that it
   * needs no standby.
   */
  public static PostgresqlConnection describeConnection(int port) {
    return new PostgresqlConnection(formatUrl(port), USER, "unused", null, true);
  }

  /** Returns a URL that reaches whichever of the servers at {@code ports} is the primary. */
  public static String formatUrl(int... ports) {
    String hosts =
        Arrays.stream(ports).mapToObj(port -> HOST + ":" + port).collect(Collectors.joining(","));
    return "jdbc:postgresql://" + hosts + "/postgres?sslmode=disable&targetServerType=primary";
  }

  public int getPort() {
    return port;
  }

  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  public Path getLogFile() {
    return directory.resolve("server.log");
  }

  public Connection openConnection() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://" + HOST + ":" + port + "/postgres?sslmode=disable", USER, "");
  }

  /** Runs each of {@code statements} in a transaction of its own. */
  public void executeSql(String... statements) throws SQLException {
    try (Connection connection = openConnection();
        var statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  public void setSetting(String name, String value) throws SQLException {
    executeSql("ALTER SYSTEM SET " + name + " = '" + value + "'", "SELECT pg_reload_conf()");
  }

  public boolean isRunning() {
    Process process = postmaster;
    return process != null && process.isAlive();
  }

  /** Starts the server and returns at once. */
  public void startProcess() throws IOException {
    postmaster =
        buildProcess("postgres", "-p", Integer.toString(port))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(getLogFile().toFile()))
            .start();
  }

  /** Waits until crash recovery has ended and the server accepts connections. */
  public void waitUntilReady() throws IOException {
    if (!Polling.waitUntil(LocalCluster.START_TIMEOUT, this::isReady)) {
      throw new IOException("PostgreSQL accepts no connection; see " + getLogFile());
    }
  }

  /** Sends SIGKILL to all processes of the server and waits until they have exited. */
  public void killProcesses() throws IOException {
    pauseProcesses();
    List<ProcessHandle> processes = listProcesses();
    // The stopped postmaster dies last, so that it starts no replacements.
    processes.reversed().forEach(ProcessHandle::destroyForcibly);
    // A zombie counts as alive until it is reaped, but has no command.
    boolean haveExited =
        Polling.waitUntil(
            LocalCluster.START_TIMEOUT,
            () ->
                !isRunning()
                    && processes.stream()
                        .allMatch(process -> process.info().commandLine().isEmpty()));
    if (!haveExited) {
      throw new IOException("PostgreSQL still runs after SIGKILL; check its disk");
    }
  }

  /** Sends SIGSTOP to all processes of the server and waits until they have stopped. */
  public void pauseProcesses() throws IOException {
    applyToProcesses(process -> Processes.pauseProcess(process.pid()));
  }

  public void resumeProcesses() throws IOException {
    applyToProcesses(process -> Processes.sendSignal(process.pid(), "CONT"));
  }

  /** Makes every write to a file fail until the next start. */
  public void failFileWrites() throws IOException {
    applyToProcesses(PostgresqlServer::setZeroFileSizeLimit);
  }

  public void promoteStandby() throws IOException {
    runProgram("pg_ctl", "promote");
  }

  /** Stops the server with a checkpoint, so that its table files hold every row. */
  public void shutDownCleanly() throws IOException {
    runProgram("pg_ctl", "stop", "--mode=fast");
  }

  @Override
  public void close() throws IOException {
    if (isRunning()) {
      resumeProcesses();
      runProgram("pg_ctl", "stop", "--mode=immediate");
    }
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    DurableFiles.deleteRecursively(directory);
  }

  /** Returns the postmaster, then its children. */
  public List<ProcessHandle> listProcesses() {
    Process process = postmaster;
    return process == null || !process.isAlive()
        ? List.of()
        : Stream.concat(Stream.of(process.toHandle()), process.children()).toList();
  }

  private interface ProcessAction {
    void applyTo(ProcessHandle process) throws IOException;
  }

  /** The postmaster goes first and the children are listed afterwards, so no fork is missed. */
  private void applyToProcesses(ProcessAction action) throws IOException {
    Process process = postmaster;
    if (process != null && process.isAlive()) {
      action.applyTo(process.toHandle());
      for (ProcessHandle child : process.children().toList()) {
        action.applyTo(child);
      }
    }
  }

  private static void setZeroFileSizeLimit(ProcessHandle process) throws IOException {
    try {
      Commands.runCommand(buildCommand(List.of("prlimit", "--fsize=0:", "--pid=" + process.pid())));
    } catch (IOException e) {
      if (process.info().commandLine().isPresent()) {
        throw e;
      }
    }
  }

  private boolean isReady() throws IOException {
    if (!isRunning()) {
      throw new IOException("PostgreSQL has exited; see " + getLogFile());
    }
    try (Connection _ = openConnection()) {
      return true;
    } catch (SQLException _) {
      return false;
    }
  }

  private void runProgram(String name, String... arguments) throws IOException {
    Commands.runCommand(buildProcess(name, arguments));
  }

  private ProcessBuilder buildProcess(String name, String... arguments) {
    var command =
        new ArrayList<>(
            List.of(
                programDirectory.resolve(name).toString(), "-D", getDataDirectory().toString()));
    command.addAll(List.of(arguments));
    return buildCommand(command).directory(directory.toFile());
  }

  /** Prepares {@code arguments} to run as the server's user. */
  private static ProcessBuilder buildCommand(List<String> arguments) {
    var command = new ArrayList<String>();
    if (IS_ROOT) {
      command.addAll(
          List.of("setpriv", "--reuid=" + SYSTEM_USER, "--regid=" + SYSTEM_USER, "--init-groups"));
    }
    command.addAll(arguments);
    return new ProcessBuilder(command);
  }

  private static Path findProgramDirectory() throws IOException {
    try (Stream<Path> versions =
        Files.isDirectory(INSTALLATIONS) ? Files.list(INSTALLATIONS) : Stream.empty()) {
      return versions
          .map(version -> version.resolve("bin"))
          .filter(programs -> Files.exists(programs.resolve("initdb")))
          .max(Comparator.naturalOrder())
          .orElseThrow(
              () ->
                  new ConfigException(
                      "no PostgreSQL server is in "
                          + INSTALLATIONS
                          + "; run apt-get install postgresql"));
    }
  }
}
