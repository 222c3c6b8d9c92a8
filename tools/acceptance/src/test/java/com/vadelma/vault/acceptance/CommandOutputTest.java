package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that commands report output that they cannot write, and keep their files private. */
@ExtendWith(SharedCluster.class)
class CommandOutputTest {
  private static final String ID = "output/1";
  private static final byte[] BODY = "diagnosis".getBytes(UTF_8);

  @TempDir Path directory;
  private final TestCluster cluster;

  CommandOutputTest(TestCluster cluster) {
    this.cluster = cluster;
    cluster.client.put(ID, BODY);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"audit list", "credentials list", "status", "put output/2", "get " + ID, "get -h"})
  void writeErrorOnStandardOutputFailsTheCommand(String arguments) throws IOException {
    assertThat(runInShell(arguments + " >/dev/full").assertExitCode(1).errorText())
        .containsOnlyOnce("cannot write to standard output");
  }

  @ParameterizedTest
  @ValueSource(strings = {">/dev/full", ">&-"})
  void credentialIsRevokedIfItsTokenCannotBeWritten(String redirection) throws IOException {
    CommandResult result = runInShell("credentials issue unwritten --rights read " + redirection);

    assertThat(result.assertExitCode(1).errorText()).contains("is revoked").doesNotContain("vdl_");
    assertThat(cluster.runCli("credentials", "list").assertSuccess().getText())
        .doesNotContain("unwritten");
  }

  @Test
  void fetchedRecordIsPrivateInANewFileAndBehindALinkToAPublicOne() throws IOException {
    Path publicFile = Files.writeString(directory.resolve("public"), "an older, longer version");
    Files.setPosixFilePermissions(publicFile, PosixFilePermissions.fromString("rw-r--r--"));
    Path link = Files.createSymbolicLink(directory.resolve("link"), publicFile);

    for (Path file : List.of(directory.resolve("new"), link)) {
      runInShell("get " + ID + " -o " + file.getFileName()).assertSuccess();
      assertThat(file).hasBinaryContent(BODY);
      assertThat(getMode(file)).isEqualTo("rw-------");
    }
    assertThat(link).isSymbolicLink();
  }

  @Test
  void fetchedRecordCanGoToAPipe() throws IOException {
    assertThat(runInShell("get " + ID + " -o /dev/stdout | cat").output()).isEqualTo(BODY);
  }

  @Test
  void directoriesOfNodesArePrivate() throws IOException {
    for (var node : cluster.nodes.getNodes()) {
      assertThat(getMode(node.dataDirectory())).isEqualTo("rwx------");
    }
    assertThat(getMode(cluster.nodes.getClusterFile().resolveSibling("audit/g0")))
        .isEqualTo("rwx------");
  }

  @Test
  void outputToADescriptorAppends() throws IOException {
    cluster.client.put("descriptor", new byte[] {'b'});
    Path file = Files.writeString(directory.resolve("appended"), "a");

    runInShell("get descriptor --output /dev/stdout >> appended").assertSuccess();
    runInShell("get descriptor --output /dev/fd/7 7>> appended").assertSuccess();

    assertThat(file).hasContent("abb");
  }

  /** Runs {@code vadelma} with umask 022; {@code shellWords} may contain redirections. */
  private CommandResult runInShell(String shellWords) throws IOException {
    ProcessBuilder builder = TestCluster.buildCommand(List.of()).directory(directory.toFile());
    var command = new ArrayList<>(List.of("sh", "-c", "umask 022; \"$@\" " + shellWords, "sh"));
    command.addAll(builder.command());
    builder.environment().put("VADELMA_CLUSTER", cluster.nodes.getClusterFile().toString());
    return CommandResult.run(builder.command(command), new byte[0]);
  }

  private static String getMode(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }
}
