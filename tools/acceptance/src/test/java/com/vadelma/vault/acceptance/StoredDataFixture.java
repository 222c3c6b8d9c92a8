package com.vadelma.vault.acceptance;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;

/**
 * An archive of a stopped cluster: the data directories, audit logs, keyrings and cluster id. It
 * has no certificates, ports or paths, and its keys protect only the generated records below. The
 * options and records are shared by all archives, so they must not change.
 */
final class StoredDataFixture {
  static final Path DIRECTORY = Path.of("tools/acceptance/src/test/fixtures");
  static final String DELETED_ID = "Patient/3";

  /** A fallback batch made the delete of this record durable in the backup. */
  static final String FALLBACK_DELETE_ID = "Binary/1";

  /** The only node of provider 0 that has the log batch with that delete. */
  static final String UNPAUSED_NODE_NAME = "p0-n2";

  static final Set<String> DELETED_IDS = Set.of(DELETED_ID, FALLBACK_DELETE_ID);

  /** Gives segment files of 256 KiB, so that some are full and end with a summary. */
  private static final long PROVIDER_CAPACITY_MIB = 31;

  private static final String CLUSTER_ID_FILE = "cluster-id";
  private static final String CLUSTER_ID_KEY = "cluster_id";

  private StoredDataFixture() {}

  static LocalClusterOptions createOptions() {
    return TestCluster.createOptions()
        .setShardCount(2)
        .setProviderCapacityMib(PROVIDER_CAPACITY_MIB)
        .setShardSettings(new ShardSettings(512, 3, 4000, Integer.MAX_VALUE, 60, 64, 16));
  }

  /** Returns the live records: small, empty and multi-page ones. */
  static Map<String, byte[]> generateRecords() {
    Map<String, byte[]> records = TestCluster.generateRecords("Patient", 24, 150, 1);
    records.putAll(TestCluster.generateRecords("Binary", 2, 3000, 2));
    records.put("empty/ä", new byte[0]);
    records.keySet().removeAll(DELETED_IDS);
    return records;
  }

  /** Archives the stopped cluster in {@code directory}. */
  static void writeArchive(Path directory, Path archive) throws IOException {
    Files.writeString(
        directory.resolve(CLUSTER_ID_FILE), readState(directory).get(CLUSTER_ID_KEY).asText());
    Files.createDirectories(archive.getParent());
    runTar(
        directory,
        "--create --xz --sort=name --numeric-owner --owner=0 --group=0 cluster-id data audit"
            + " vadelma-secrets authority/keyring bundles/g*/keyring*",
        archive);
  }

  /** Returns the directory of a cluster with new certificates and ports, and the archive's data. */
  static Path extractCluster(Path archive) throws IOException {
    Path directory = TestCluster.createDirectory();
    LocalCluster.open(directory, createOptions());
    runTar(directory, "--extract --no-same-owner", archive);
    ObjectNode state = readState(directory);
    state.put(CLUSTER_ID_KEY, Files.readString(directory.resolve(CLUSTER_ID_FILE)));
    Json.writeFileDurably(getStateFile(directory), state);
    return directory;
  }

  private static ObjectNode readState(Path directory) {
    return Json.readFile(getStateFile(directory), ObjectNode.class);
  }

  private static Path getStateFile(Path directory) {
    return directory.resolve("authority/deployment.json");
  }

  private static void runTar(Path directory, String arguments, Path archive) throws IOException {
    var command =
        new ProcessBuilder(
            "bash", "-c", "tar --file \"$0\" " + arguments, archive.toAbsolutePath().toString());
    CommandResult.run(command.directory(directory.toFile()), new byte[0]).assertSuccess();
  }
}
