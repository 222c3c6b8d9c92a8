package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.PostgresqlConnection;
import com.vadelma.vault.deployment.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A throwaway server on loopback, from Debian's {@code postgresql} package. */
final class PostgresqlServer implements AutoCloseable {
  private static final Path INSTALLATIONS = Path.of("/usr/lib/postgresql");
  private static final String HOST = "127.0.0.1";
  private static final String USER = "vadelma";

  // PostgreSQL refuses to run as root.
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");
  private static final String SYSTEM_USER = "postgres";

  private final Path directory = Files.createTempDirectory("vadelma-postgresql");
  private final int port = FreePorts.findRange(1);

  private PostgresqlServer() throws IOException {
    if (IS_ROOT) {
      var users = directory.getFileSystem().getUserPrincipalLookupService();
      Files.setOwner(directory, users.lookupPrincipalByName(SYSTEM_USER));
    }
  }

  static PostgresqlServer startPrimary() throws IOException {
    var server = new PostgresqlServer();
    server.runProgram("initdb", "--no-sync", "--auth=trust", "--locale=C", "-U", USER);
    Files.writeString(
        server.directory.resolve("data/postgresql.conf"),
        "listen_addresses = '" + HOST + "'\nunix_socket_directories = ''\nmax_wal_size = 256MB\n",
        StandardOpenOption.APPEND);
    server.startProcess();
    return server;
  }

  /** Starts a standby, and makes this server's commits wait for it. */
  PostgresqlServer startSynchronousStandby() throws IOException, SQLException {
    var standby = new PostgresqlServer();
    standby.runProgram(
        "pg_basebackup",
        "-R",
        "--no-sync",
        "--checkpoint=fast",
        "-h",
        HOST,
        "-p",
        "" + port,
        "-U",
        USER);
    standby.startProcess();
    setSetting("synchronous_standby_names", "*");
    return standby;
  }

  /** Returns settings that reach whichever of {@code servers} is the primary. */
  static PostgresqlConnection describeConnection(PostgresqlServer... servers) {
    String hosts =
        Stream.of(servers).map(server -> HOST + ":" + server.port).collect(Collectors.joining(","));
    return new PostgresqlConnection(
        "jdbc:postgresql://" + hosts + "/postgres?sslmode=disable&targetServerType=primary",
        USER,
        "unused");
  }

  Connection openConnection() throws SQLException {
    return DriverManager.getConnection(describeConnection(this).url(), USER, "");
  }

  void setSetting(String name, String value) throws SQLException {
    try (Connection connection = openConnection();
        var statement = connection.createStatement()) {
      statement.execute("ALTER SYSTEM SET " + name + " = '" + value + "'");
      statement.execute("SELECT pg_reload_conf()");
    }
  }

  void startProcess() throws IOException {
    runProgram("pg_ctl", "start", "-l", directory.resolve("log").toString(), "-o", "-p " + port);
  }

  /** Stops without a checkpoint, so that the next start needs crash recovery. */
  void crashProcess() throws IOException {
    runProgram("pg_ctl", "stop", "--mode=immediate");
  }

  void promoteStandby() throws IOException {
    runProgram("pg_ctl", "promote");
  }

  @Override
  public void close() throws IOException {
    if (Files.exists(directory.resolve("data/postmaster.pid"))) {
      crashProcess();
    }
    DurableFiles.deleteRecursively(directory);
  }

  private void runProgram(String name, String... arguments) throws IOException {
    assertThat(INSTALLATIONS).as("run: apt-get install postgresql").isDirectory();
    var command = new ArrayList<String>();
    if (IS_ROOT) {
      command.addAll(
          List.of("setpriv", "--reuid=" + SYSTEM_USER, "--regid=" + SYSTEM_USER, "--init-groups"));
    }
    try (var versions = Files.list(INSTALLATIONS)) {
      command.add(
          versions
              .map(version -> version.resolve("bin").resolve(name))
              .filter(Files::exists)
              .max(Comparator.naturalOrder())
              .orElseThrow(() -> new IOException(name + " is missing; apt-get install postgresql"))
              .toString());
    }
    command.addAll(List.of("-D", directory.resolve("data").toString()));
    command.addAll(List.of(arguments));
    CommandResult result =
        CommandResult.run(new ProcessBuilder(command).directory(directory.toFile()), new byte[0]);
    assertThat(result.exitCode()).as(result.toString()).isZero();
  }
}
