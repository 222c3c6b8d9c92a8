package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.vadelma.vault.client.StoredRecord;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.deployment.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Builds the tarball from a clone of the working tree, and uses it after the clone is gone. */
@ExtendWith(SharedCluster.class)
class PackageTest {
  /** A node's default heap takes a quarter of the machine's memory at its start. */
  private static final String SMALL_HEAPS =
      "export VADELMA_GATEWAY_OPTS='-Xms1g -Xmx1g' VADELMA_PROVIDER_OPTS='-Xms256m -Xmx256m'; ";

  private static final Map<String, List<String>> MODULES_BY_ROLE =
      Map.of(
          "provider",
          List.of("network", "common", "protocol", "provider"),
          "gateway",
          List.of(
              "network",
              "common",
              "protocol",
              "postgresql",
              "crypto",
              "consensus",
              "directory",
              "shard",
              "storage",
              "engine",
              "fhir",
              "migration",
              "gateway"));

  @TempDir static Path directory;
  private static Path release;

  @BeforeAll
  static void buildAndUnpackRelease() throws IOException {
    release = directory.resolve("unpacked release");
    runScript(
            """
            git init -q --bare origin.git
            export GIT_DIR=$PWD/origin.git GIT_WORK_TREE=$2
            (cd "$2" && git add -A && git -c user.name=test -c user.email=test@example.org commit -qm test)
            unset GIT_DIR GIT_WORK_TREE
            git clone -q "file://$PWD/origin.git" clone
            tarball=$(clone/vadelma package .)
            rm -rf clone origin.git
            mkdir 'unpacked release'
            tar -xzf "$tarball" -C 'unpacked release' --strip-components=1
            """,
            Path.of("").toAbsolutePath())
        .assertSuccess();
  }

  @Test
  void releaseHasNoDeadLink() throws IOException {
    assertThat(MarkdownLinks.findDeadLinks(release)).isEmpty();
  }

  @Test
  void reportedVersionIsThatOfTheBuild() throws IOException {
    String version = runScript("\"$1\" --version", directory).assertSuccess().getText().strip();
    assertThat(directory.resolve(version.replace(' ', '-') + ".tar.gz")).isRegularFile();
  }

  @Test
  void demoPassesAndLeavesNothingBehind() throws IOException {
    Path temporaryDirectory = Files.createDirectory(directory.resolve("tmp"));
    CommandResult demo =
        runScript("VADELMA_OPTS=-Djava.io.tmpdir=$2 \"$1\" demo", temporaryDirectory);
    assertThat(demo.assertSuccess().getText()).contains("Mäkinen", "status 503", "The demo passed");
    assertThat(temporaryDirectory).isEmptyDirectory();
  }

  @Test
  void initWritesBundlesOnceAndNamesAMistake() throws IOException {
    Path topology = release.resolve("conf/topology.toml");
    String init = "\"$1\" init --topology \"$2\" --dir deployment";
    Path misspelled =
        Files.writeString(
            directory.resolve("bad.toml"), "shard = 6\n" + Files.readString(topology));
    assertThat(runScript(init, misspelled).assertExitCode(2).errorText())
        .contains("bad.toml: key 'shard': is unknown", "shards");

    runScript(init, topology).assertSuccess();
    assertThat(directory.resolve("deployment/bundles/p3-n2/provider.json")).isRegularFile();
    assertThat(runScript(init, topology).assertExitCode(2).errorText()).contains("is not empty");
  }

  @Test
  void newMavenProjectRunsTheClientPagesSnippetsOnJava17(TestCluster cluster) throws IOException {
    Path project = directory.resolve("application");
    Path sources = Files.createDirectories(project.resolve("src/main/java"));
    writeFromTemplate(project.resolve("pom.xml"), readClientSnippet("xml"));
    writeFromTemplate(
        sources.resolve("Main.java"), readClientSnippet("java").replace("Patient/", "java-17/"));
    writeFromTemplate(project.resolve("settings.xml"), getLocalRepositoryUrl());

    CommandResult result =
        runScript(
            """
            cd application
            cp -r "${1%/bin/vadelma}/maven/." repository
            cp "$2" cluster.json
            export JAVA_HOME=$(compgen -G '/usr/lib/jvm/*-17-*' | head -n 1) MAVEN_OPTS=
            mvn -B -q -s settings.xml -Dmdep.outputFile=class-path \\
              org.apache.maven.plugins:maven-compiler-plugin:3.14.1:compile \\
              org.apache.maven.plugins:maven-dependency-plugin:3.8.1:build-classpath >&2
            "$JAVA_HOME/bin/java" -cp "target/classes:$(<class-path)" Main
            """,
            cluster.nodes.getClusterFile());

    assertThat(result.assertSuccess().getText()).isEqualTo("ran on Java 17\n");
  }

  /** Returns the URL of the Maven repository that supplied JUnit. */
  private static String getLocalRepositoryUrl() {
    String jarUrl = Test.class.getProtectionDomain().getCodeSource().getLocation().toString();
    return jarUrl.substring(0, jarUrl.lastIndexOf("org/junit/"));
  }

  private static String readClientSnippet(String language) throws IOException {
    return Files.readString(Path.of("docs/reference/client.md"))
        .split("```" + language)[1]
        .split("```")[0];
  }

  private static void writeFromTemplate(Path file, String value) throws IOException {
    Path template =
        Path.of("tools/acceptance/src/test/new-project", file.getFileName() + ".template");
    Files.writeString(file, Files.readString(template).formatted(value));
  }

  @Test
  void idSurvivesTheCLocale(TestCluster cluster) throws IOException {
    Path clusterFile = cluster.nodes.getClusterFile();
    runScript("printf body | \"$1\" put --cluster \"$2\" '@launcher/ä *'", clusterFile)
        .assertSuccess();
    assertThat(cluster.client.get("@launcher/ä *").map(StoredRecord::body))
        .contains("body".getBytes(UTF_8));

    CommandResult invalid = runScript("\"$1\" get --cluster \"$2\" $'\\xe4'", clusterFile);
    assertThat(invalid.assertExitCode(2).errorText()).contains("not valid UTF-8");
  }

  @Test
  void closedStandardInputStoresNothing(TestCluster cluster) throws IOException {
    CommandResult result =
        runScript("\"$1\" put closed-input --cluster \"$2\" <&-", cluster.nodes.getClusterFile());

    assertThat(result.assertExitCode(1).errorText()).contains("Bad file descriptor");
    assertThat(cluster.client.get("closed-input")).isEmpty();
  }

  @Test
  void outOfMemoryErrorHasItsOwnExitCode(TestCluster cluster) throws IOException {
    CommandResult result =
        runScript(
            "VADELMA_OPTS=-Xmx16m \"$1\" put small-heap --cluster \"$2\" </dev/zero",
            cluster.nodes.getClusterFile());

    assertThat(result.assertExitCode(137).errorText()).contains("OutOfMemoryError");
    assertThat(result.output()).isEmpty();
  }

  @Test
  void systemdCommandsRunNodesUntilSigterm(TestCluster cluster) throws Exception {
    for (String name : List.of("g1", "p1-n1")) {
      var node = cluster.nodes.getNode(name);
      cluster.runCli("safe-to-stop", name, "--wait", "240").assertSuccess();
      cluster.nodes.stopNode(name);
      String unit =
          Files.readString(release.resolve("systemd/vadelma-" + node.role() + "@.service"));
      String command =
          unit.replaceAll("(?s).*\nExecStart=([^\n]*).*", "exec $1")
              .replace("/opt/vadelma/bin/vadelma", "\"$1\"")
              .replace("/etc/vadelma/%i", "\"$2\"");
      Process process =
          createScript(SMALL_HEAPS + command, node.bundleDirectory())
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve(name + ".log").toFile())
              .start();
      try {
        cluster.runCli("status", "--wait", "240").assertSuccess();
        assertModules(process.pid(), node.role());
        process.destroy();
        assertThat(process.waitFor(Duration.ofMinutes(1))).isTrue();
        assertThat(unit).contains("SuccessExitStatus=" + process.exitValue());
      } finally {
        process.destroyForcibly().waitFor();
      }
      cluster.restoreNodes();
    }
  }

  @Test
  void localNodesLoadOnlyTheirOwnModulesAndServeBench() throws IOException {
    Path clusterDirectory = directory.resolve("local cluster");
    try {
      runScript(
              """
              export VADELMA_GATEWAY_OPTS=-Xmx1g
              "$1" cluster start --dir "$2" --cache-mib 1
              "$1" cluster stop-node --dir "$2" p0-n0
              "$1" cluster start-node --dir "$2" p0-n0
              """,
              clusterDirectory)
          .assertSuccess();
      for (var node : ClusterFile.read(clusterDirectory.resolve("cluster.json")).nodes()) {
        assertModules(Long.parseLong(Files.readString(node.pidFile()).strip()), node.role());
      }

      CommandResult bench =
          runScript(
              """
              VADELMA_OPTS=-Xms256m "$1" bench --cluster "$2/cluster.json" --records 20 --load-only --retry --read-back
              """,
              clusterDirectory);
      JsonNode report =
          Json.MAPPER.readTree(bench.assertSuccess().getText().lines().toList().getLast());
      assertThat(report.at("/read_back/records").asInt()).isEqualTo(20);
    } finally {
      runScript("\"$1\" cluster stop --dir \"$2\"", clusterDirectory);
    }
  }

  @Test
  void verifyRunsItsOwnCluster() throws IOException {
    String verify =
        "\"$1\" verify faults --scenario no-faults --records 50 --clients 4 --seed 1"
            + " --nodes-per-provider 3 --output-directory \"$2\"";
    assertThat(runScript(verify, directory).assertSuccess().getText()).contains("PASSED");
  }

  @Test
  void helpCoversTheCommandsOfEveryProgram() throws IOException {
    String help = runScript("\"$1\" --help", directory).assertSuccess().getText();
    for (String command : List.of("gateway", "provider", "bench", "verify")) {
      assertThat(help).contains("\n  " + command + " ");
      assertThat(runScript("\"$1\" " + command + " --help", directory).assertSuccess().getText())
          .startsWith("Usage: vadelma " + command);
    }
    assertThat(runScript("\"$1\" provider", directory).assertExitCode(2).errorText())
        .contains("BUNDLE");
    String missingBundle = "VADELMA_PROVIDER_OPTS=-Xmx64m \"$1\" provider -- absent";
    assertThat(runScript(missingBundle, directory).assertExitCode(2).errorText())
        .contains("absent");
  }

  /**
   * Checks the jars that the node has open. These are all on its class path, manifests included,
   * because SLF4J searches each for its service file.
   */
  private static void assertModules(long pid, String role) throws IOException {
    var modules = new ArrayList<String>();
    try (var descriptors = Files.newDirectoryStream(Path.of("/proc/" + pid + "/fd"))) {
      for (Path descriptor : descriptors) {
        // A socket may close meanwhile, and getCanonicalFile does not throw for it.
        String name = descriptor.toFile().getCanonicalFile().getName();
        if (name.matches("vadelma.*\\.jar")) {
          modules.add(name.replaceAll("^vadelma-|-\\d.*", ""));
        }
      }
    }
    assertThat(modules)
        .as("the modules of a %s", role)
        .hasSameElementsAs(MODULES_BY_ROLE.get(role));
  }

  private static CommandResult runScript(String script, Path argument) throws IOException {
    return CommandResult.run(createScript(script, argument), new byte[0]);
  }

  /** The script runs in the C locale, with the launcher as $1 and {@code argument} as $2. */
  private static ProcessBuilder createScript(String script, Path argument) {
    String launcher = release.resolve("bin/vadelma").toString();
    var builder = new ProcessBuilder("bash", "-ec", script, "bash", launcher, argument.toString());
    builder.environment().put("LC_ALL", "C");
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return builder.directory(directory.toFile());
  }
}
