package com.vadelma.vault.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.common.DataDirectory;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Release;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EngineSettingsTest {
  @TempDir private Path directory;

  private static LocalClusterOptions createOptions(Map<String, ?> settings) {
    return new LocalClusterOptions()
        .setBasePort(17_000)
        .overrideSettings(new SettingsOverrides(settings));
  }

  private Deployment createDeployment(Map<String, ?> settings) throws IOException {
    // Replaces the settings that only a local cluster has.
    Topology topology =
        LocalTopology.createTopology(createOptions(settings))
            .withSettings(new SettingsOverrides(settings));
    return Deployment.create(directory.resolve("cluster"), topology);
  }

  /** Gives {@code deployment} the state file of release 0.4.0. */
  static void restoreEarlierFormat(Deployment deployment) throws IOException {
    Path stateFile = deployment.getAuthorityFile("deployment.json");
    ObjectNode state = Json.readFile(stateFile, ObjectNode.class);
    state
        .put("format_version", 2)
        .put("page_bytes", 4608)
        .put("pad_seed_bytes", 0)
        .put("data_pieces", 1);
    Json.writeFileDurably(stateFile, state.without("pad_format"));
    deployment.writeBundles();
  }

  @Test
  void bundlesKeepThePadFormatAfterTheTopologyOmitsIt() throws IOException {
    Deployment deployment = createDeployment(Map.of("pad_format", "seed"));
    Path file = deployment.getTopologyFile();
    Files.writeString(file, Files.readString(file).replaceAll("(?m)^settings.*$", ""));
    deployment.writeBundles();
    assertThat(GatewayConfig.load(deployment.getBundleDirectory("g0")).shardSettings())
        .isEqualTo(ShardSettings.DEFAULT.withPads(PadFormat.SEED));
  }

  @Test
  void bundleOfADevelopmentBuildIsRefusedByName() throws IOException {
    Path bundle = createDeployment(Map.of()).getBundleDirectory("g0");
    Path file = bundle.resolve(GatewayConfig.FILE_NAME);
    ObjectNode config = Json.readFile(file, ObjectNode.class);
    config.withObjectProperty("shard_settings").put("engine", "oblivious");
    Json.writeFileDurably(file, config);

    assertThatThrownBy(() -> GatewayConfig.load(bundle))
        .hasMessageContainingAll("'engine'", "do not edit it");
  }

  @Test
  void localClusterHasAShorterRoundDelayUnlessItIsSet() throws IOException {
    assertThat(readRoundDelayMicros(createOptions(Map.of()))).isEqualTo(5000);
    assertThat(readRoundDelayMicros(createOptions(Map.of("round_delay_micros", 7000))))
        .isEqualTo(7000);
  }

  private static int readRoundDelayMicros(LocalClusterOptions options) throws IOException {
    return LocalTopology.createTopology(options).resolveSettings().toSettings().roundDelayMicros();
  }

  @Test
  void removedSettingsAreNamedAndHaveNoEffect() throws IOException {
    Deployment deployment = createDeployment(Map.of("space_factor", 3, "data_pieces", 4));
    Path file = deployment.getTopologyFile();
    Files.writeString(
        file, Files.readString(file).replaceFirst("provider = 0", "$0\nrepair_mib_per_second = 9"));
    deployment.writeBundles();

    assertThat(deployment.describeRemovedSettings().orElseThrow())
        .contains("[data_pieces, space_factor, repair_mib_per_second] no longer apply");
    assertThat(GatewayConfig.load(deployment.getBundleDirectory("g0")).shardSettings())
        .isEqualTo(ShardSettings.DEFAULT);
  }

  @Test
  void bundlesOfAnUnconvertedClusterKeepTheKeysOfItsRelease() throws IOException {
    Deployment deployment = createDeployment(Map.of("space_factor", 3));
    restoreEarlierFormat(deployment);

    var config =
        Json.readFile(
            deployment.getBundleDirectory("g0").resolve(GatewayConfig.FILE_NAME), ObjectNode.class);
    assertThat(config.path("format_version").asInt()).isEqualTo(3);
    assertThat(config.path("shard_settings"))
        .isEqualTo(
            Json.MAPPER.readTree(
                """
                {"page_bytes": 4608, "space_factor": 3, "round_delay_micros": 6000,
                 "erasure_deadline_seconds": 86400, "node_replacement_seconds": 60,
                 "min_pad_pool_size": 1024, "relocation_floor": 1000, "pad_seed_bytes": 0,
                 "data_pieces": 1, "pad_pool_fraction": 0.25, "forward_writes": 0}
                """));
  }

  @Test
  void gatewayRefusesAnUnconvertedBundleOrDiskAndChangesNothing() throws IOException {
    Deployment deployment = createDeployment(Map.of());
    Path bundle = deployment.getBundleDirectory("g0");
    GatewayConfig converted = GatewayConfig.load(bundle);
    restoreEarlierFormat(deployment);
    GatewayConfig unconverted = GatewayConfig.load(bundle);

    assertThatThrownBy(() -> DataDirectory.open(unconverted))
        .hasMessageContainingAll("Stop all gateways", "vadelma upgrade convert");
    assertThat(unconverted.dataDirectory()).doesNotExist();

    DataDirectory.openForConversion(unconverted).close();
    assertThatThrownBy(() -> DataDirectory.open(converted))
        .hasMessageContaining("the state of release 0.4.0 or earlier");
    assertThat(converted.dataDirectory().resolve(Release.FILE_NAME)).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({"full, seed", "seed, full"})
  void topologyAndDataDirectoryRefuseAnotherFormat(String padFormat, String newPadFormat)
      throws IOException {
    Deployment deployment = createDeployment(Map.of("pad_format", padFormat));
    Topology changed =
        LocalTopology.updateTopology(
            deployment.readTopology(), createOptions(Map.of("pad_format", newPadFormat)));
    assertThatThrownBy(() -> deployment.replaceTopology(changed))
        .hasMessageContainingAll("'settings.pad_format", "fixed when the cluster was created");

    Path bundle = deployment.getBundleDirectory("g0");
    GatewayConfig original = GatewayConfig.load(bundle);
    DataDirectory.open(original).close();
    Path configFile = bundle.resolve(GatewayConfig.FILE_NAME);
    ObjectNode edited = Json.readFile(configFile, ObjectNode.class);
    edited.withObjectProperty("shard_settings").put("pad_format", newPadFormat);
    Json.writeFileDurably(configFile, edited);

    assertThatThrownBy(() -> DataDirectory.open(GatewayConfig.load(bundle)))
        .hasMessageContaining("created with pad_format = %s", padFormat);
    DataDirectory.open(original).close();
  }
}
