package com.vadelma.vault.acceptance;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.client.WriteOptions;
import com.vadelma.vault.common.ChecksummedFiles;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.deployment.Deployment;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.deployment.SettingsOverrides;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An archive of a stopped cluster: the data directories, audit logs, keyrings and cluster id. It
 * has no certificates, ports or paths, and its keys protect only the generated records below. The
 * options and records are shared by all archives, so they must not change.
 *
 * <p>All but the first archive also hold {@code etags.json}, the ETag of each live record, and
 * {@code fixed-settings.json}, the keys of deployment.json that differ from the first archive's.
 * Some also hold the credentials with the admin token.
 */
final class StoredDataFixture {
  static final Path DIRECTORY = Path.of("tools/acceptance/src/test/fixtures");
  static final String DELETED_ID = "Patient/3";

  /** A fallback batch made the delete of this record durable in the backup. */
  static final String FALLBACK_DELETE_ID = "Binary/1";

  /** The only node of provider 0 that has the log batch with that delete. */
  static final String UNPAUSED_NODE_NAME = "p0-n2";

  static final Set<String> DELETED_IDS = Set.of(DELETED_ID, FALLBACK_DELETE_ID);

  static final String INDEX_KEY = "ward=7";

  /** The last store of each record had these options, from the archive of release 0.5.0 on. */
  static final WriteOptions WRITE_OPTIONS =
      WriteOptions.UNCONDITIONAL.withMediaType("text/x-fixture").withIndexKeys(List.of(INDEX_KEY));

  /** The archives of releases 0.1.0 to 0.4.0 were written with 31 MiB. */
  private static final long PROVIDER_CAPACITY_MIB = 1024;

  /** Most of these no longer apply, and must stop no upgrade. */
  private static final Map<String, Integer> SETTINGS =
      Map.of(
          "page_bytes",
          512,
          "space_factor",
          3,
          "round_delay_micros",
          4000,
          "erasure_deadline_seconds",
          Integer.MAX_VALUE,
          "min_pad_pool_size",
          64,
          "relocation_floor",
          16);

  private static final String CLUSTER_ID_FILE = "cluster-id";
  private static final String ETAGS_FILE = "etags.json";
  private static final String FIXED_SETTINGS_FILE = "fixed-settings.json";
  private static final int FIRST_SHARD_COUNT = 2;
  private static final String CLUSTER_ID_KEY = "cluster_id";

  private StoredDataFixture() {}

  static LocalClusterOptions createOptions() {
    return TestCluster.createOptions()
        .setNodesPerProvider(null)
        .setProviderCapacityMib(PROVIDER_CAPACITY_MIB)
        .overrideSettings(Json.MAPPER.convertValue(SETTINGS, SettingsOverrides.class));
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
    Json.writeFileDurably(
        directory.resolve(FIXED_SETTINGS_FILE),
        readState(directory).retain("shard_count", "pad_format"));
    Files.createDirectories(archive.getParent());
    runTar(
        directory,
        // The dictionary covers a whole provider, so that the copies of an item take no space.
        "--create --use-compress-program='xz --lzma2=preset=1,dict=128MiB' --sort=name"
            + " --numeric-owner --owner=0 --group=0 cluster-id etags.json fixed-settings.json"
            + " admin.token data audit vadelma-secrets authority/keyring bundles/g*/keyring*"
            + " bundles/g*/credentials.json* bundles/g*/shards.json*",
        archive);
  }

  /** Returns the directory of a cluster with new certificates and ports, and the archive's data. */
  static Path extractCluster(Path archive, LocalClusterOptions options) throws IOException {
    Path directory = TestCluster.createDirectory();
    long nodeCount =
        runTar(directory, "--list --wildcards 'data/p0-*/lock'", archive).lines().count();
    LocalCluster.open(directory, options.setNodesPerProvider((int) nodeCount));
    // These files name the cluster that was just created. The next start writes them again.
    try (var files = Files.walk(directory)) {
      for (Path file : files.toList()) {
        if (file.endsWith("membership.json")
            || file.endsWith(GatewayConfig.FINGERPRINT_FILE_NAME)) {
          Files.delete(file);
        } else if (file.endsWith("credentials.json")) {
          ChecksummedFiles.writeFileDurably(file, ChecksummedFiles.readTree(file), null);
        }
      }
    }
    runTar(directory, "--extract --no-same-owner", archive);
    ObjectNode state = readState(directory);
    state.put(CLUSTER_ID_KEY, Files.readString(directory.resolve(CLUSTER_ID_FILE)));
    state.put("shard_count", FIRST_SHARD_COUNT);
    ObjectNode fixedSettings = readOptionalFile(directory.resolve(FIXED_SETTINGS_FILE));
    if (!fixedSettings.has("pad_format")) {
      restoreEarlierFormat(state);
    }
    Json.writeFileDurably(getStateFile(directory), state.setAll(fixedSettings));
    Deployment.open(directory).writeBundles();
    return directory;
  }

  /**
   * Makes the cluster in {@code directory} one that release 0.4.0 has created, and never started.
   */
  static void restoreEarlierFormat(Path directory) throws IOException {
    Json.writeFileDurably(getStateFile(directory), restoreEarlierFormat(readState(directory)));
    Deployment.open(directory).writeBundles();
  }

  private static ObjectNode restoreEarlierFormat(ObjectNode state) {
    return state
        .put("format_version", 2)
        .put("page_bytes", 512)
        .put("pad_seed_bytes", 0)
        .put("data_pieces", 1)
        .without("pad_format");
  }

  /** Returns the archived ETags by record id. */
  static ObjectNode readEtags(Path directory) {
    return readOptionalFile(directory.resolve(ETAGS_FILE));
  }

  static void writeEtags(Path directory, ObjectNode etags) throws IOException {
    Json.writeFileDurably(directory.resolve(ETAGS_FILE), etags);
  }

  private static ObjectNode readOptionalFile(Path file) {
    return Files.exists(file)
        ? Json.readFile(file, ObjectNode.class)
        : Json.MAPPER.createObjectNode();
  }

  private static ObjectNode readState(Path directory) {
    return Json.readFile(getStateFile(directory), ObjectNode.class);
  }

  private static Path getStateFile(Path directory) {
    return directory.resolve("authority/deployment.json");
  }

  private static String runTar(Path directory, String arguments, Path archive) throws IOException {
    var command =
        new ProcessBuilder(
            "bash", "-c", "tar --file \"$0\" " + arguments, archive.toAbsolutePath().toString());
    return CommandResult.run(command.directory(directory.toFile()), new byte[0])
        .assertSuccess()
        .getText();
  }
}
