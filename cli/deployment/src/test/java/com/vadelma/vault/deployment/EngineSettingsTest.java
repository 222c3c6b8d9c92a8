package com.vadelma.vault.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.common.DataDirectory;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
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

  private static LocalClusterOptions createOptions(String engine, String padFormat) {
    return new LocalClusterOptions()
        .setBasePort(17_000)
        .overrideSettings(new SettingsOverrides(Map.of("engine", engine, "pad_format", padFormat)));
  }

  private Deployment createDeployment(String engine, String padFormat) throws IOException {
    return Deployment.create(
        directory.resolve("cluster"),
        LocalTopology.createTopology(createOptions(engine, padFormat)));
  }

  @Test
  void bundlesKeepTheEngineAfterTheTopologyOmitsIt() throws IOException {
    Deployment deployment = createDeployment("oblivious", "seed");
    Path file = deployment.getTopologyFile();
    Files.writeString(file, Files.readString(file).replaceAll("(?m)^settings.*$", ""));
    deployment.writeBundles();
    assertThat(GatewayConfig.load(deployment.getBundleDirectory("g0")).shardSettings())
        .isEqualTo(ShardSettings.DEFAULT.withObliviousEngine(PadFormat.SEED));
  }

  @Test
  void localClusterHasAShorterRoundDelayUnlessItIsSet() throws IOException {
    LocalClusterOptions options = createOptions("oblivious", "full");
    assertThat(readRoundDelayMicros(options)).isEqualTo(5000);
    options.overrideSettings(new SettingsOverrides(Map.of("round_delay_micros", 7000)));
    assertThat(readRoundDelayMicros(options)).isEqualTo(7000);
  }

  private static int readRoundDelayMicros(LocalClusterOptions options) throws IOException {
    return LocalTopology.createTopology(options).resolveSettings().toSettings().roundDelayMicros();
  }

  @Test
  void filesWithoutEngineKeysSelectThePagedEngine() throws IOException {
    Deployment deployment = createDeployment("paged", "full");
    Path stateFile = deployment.getAuthorityFile("deployment.json");
    Json.writeFileDurably(
        stateFile, Json.readFile(stateFile, ObjectNode.class).remove(ShardSettings.ENGINE_KEYS));
    deployment.writeBundles();
    Path bundle = deployment.getBundleDirectory("g0");
    assertThat(bundle.resolve(GatewayConfig.FILE_NAME))
        .content()
        .doesNotContain("\"engine\"", "pad_format", "dummy_ratio");
    assertThat(GatewayConfig.load(bundle).shardSettings()).isEqualTo(ShardSettings.DEFAULT);
  }

  @ParameterizedTest
  @CsvSource({
    "paged, full, oblivious, full, engine",
    "oblivious, full, paged, full, engine",
    "oblivious, full, oblivious, seed, pad_format",
    "oblivious, seed, oblivious, full, pad_format"
  })
  void topologyAndDataDirectoryRefuseAnotherFormat(
      String engine, String padFormat, String newEngine, String newPadFormat, String changedKey)
      throws IOException {
    Deployment deployment = createDeployment(engine, padFormat);
    Topology changed =
        LocalTopology.updateTopology(
            deployment.readTopology(), createOptions(newEngine, newPadFormat));
    assertThatThrownBy(() -> deployment.replaceTopology(changed))
        .hasMessageContainingAll("'settings." + changedKey, "fixed when the cluster was created");

    Path bundle = deployment.getBundleDirectory("g0");
    GatewayConfig original = GatewayConfig.load(bundle);
    DataDirectory.open(original).close();
    Path configFile = bundle.resolve(GatewayConfig.FILE_NAME);
    ObjectNode edited = Json.readFile(configFile, ObjectNode.class);
    edited
        .withObjectProperty("shard_settings")
        .put("engine", newEngine)
        .put("pad_format", newPadFormat);
    Json.writeFileDurably(configFile, edited);
    assertThatThrownBy(() -> DataDirectory.open(GatewayConfig.load(bundle)))
        .hasMessageContaining("created with engine = %s and pad_format = %s", engine, padFormat);
    DataDirectory.open(original).close();
  }
}
