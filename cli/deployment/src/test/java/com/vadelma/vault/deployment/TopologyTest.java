package com.vadelma.vault.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.ShardSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopologyTest {
  static final Path EXAMPLE_FILE = Path.of("../../packaging/topology.toml");

  @TempDir Path directory;

  @Test
  void commentedSettingsOfTheExampleAreTheDefaults() throws IOException {
    String text =
        Files.readString(EXAMPLE_FILE).replaceAll("(?m)^#(\\w+ = [0-9]|pad_format =)", "$1");
    Topology explicit = readTopology(text);
    Topology implicit = Topology.read(EXAMPLE_FILE);

    assertThat(explicit.resolveSettings().toSettings()).isEqualTo(ShardSettings.DEFAULT);
    assertThat(explicit.resolveSettings().values())
        .containsOnlyKeys(SettingsOverrides.of(ShardSettings.DEFAULT).values().keySet());
    assertThat(explicit.shards()).isEqualTo(implicit.resolveShardCount());
    assertThat(implicit.cacheMib()).isNull();
    assertThat(explicit.certificateDays()).isEqualTo(implicit.resolveCertificateDays());
  }

  @Test
  void bomAndCrlfChangeNothing() throws IOException {
    String text = "\uFEFF\r\n" + Files.readString(EXAMPLE_FILE).replace("\n", "\r\n");
    assertThat(readTopology(text)).isEqualTo(Topology.read(EXAMPLE_FILE));
  }

  @Test
  void removedSettingInATopologyOrABundleHasNoEffect(@TempDir Path bundle) throws IOException {
    String text =
        Files.readString(EXAMPLE_FILE).replace("#pad_format = \"full\"", "forward_writes = 1");
    assertThat(text).contains("forward_writes");
    assertThat(readTopology(text).resolveSettings().toSettings()).isEqualTo(ShardSettings.DEFAULT);

    Path file = bundle.resolve("settings.json");
    Files.writeString(
        file, Json.toText(ShardSettings.DEFAULT).replace("{", "{\"forward_writes\":1,"));
    assertThat(Json.readFile(file, ShardSettings.class)).isEqualTo(ShardSettings.DEFAULT);
  }

  @Test
  void writtenTopologyReadsBack() throws IOException {
    String text =
        Files.readString(EXAMPLE_FILE)
            .replaceAll("(?m)^#(\\[keyring]|(?!postgresql|passphrase)\\w+ = )", "$1")
            .replace("kms-encrypt", "it's \\\"ä\\\"\\n");
    Topology topology = readTopology(text);
    assertThat(readTopology(topology.toToml())).isEqualTo(topology);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          port = 7000|prot = 7000|gateways[0].p|port
          port = 7000|port = "high"|gateways[0].port|set it to an integer
          port = 7000|port = 70000|gateways[0].port|from 1 to 65535
          port = 7000|port = 70.5|gateways[0].port|set it to an integer
          host = "g1.vault.example"|#|gateways[1].host|is missing; add it
          host = "g1.vault.example"|host = "g0.vault.example"|gateways[1].port|taken by gateways[0].port
          host = "g1.vault.example"|host = "https://g1"|gateways[1].host|without a scheme
          name = "g1"|name = "../g1"|gateways[1].name|lowercase letters
          name = "g1"|name = "g0"|gateways[1].name|taken by gateways[0].name
          '#zone = "north"'|zone = "north"|gateways[1].zone|give every gateway a zone, or none
          '#zone = "north"'|zone = "North"|gateways[0].zone|lowercase letters
          provider = 3|provider = 4|nodes[21].provider|from 0 to 3
          '#replicas = 3'|replicas = 5|gateways|list at least 5
          '#cache_mib = 1024'|cache_mb = 1|cache_mb|use one of [cache_mib,
          '#pad_format = "full"'|dummy_ratio = "2,5"|settings|set it to a number
          '#pad_format = "full"'|dummy_ratio = true|settings|set it to a number
          '#pad_format = "full"'|dummy_ratio = ""|settings|set it to a number
          '#pad_format = "full"'|dummy_ratio = "two"|settings|is two; set it to a number
          '#pad_format = "full"'|dummy_ratio = 0|settings|from 0.25 to 4
          '#pad_format = "full"'|pad_format = "half"|settings|one of [full, seed]
          '#pad_format = "full"'|space = 2|settings|is unknown; use one of
          '#operator = "provider-0"'|operator = "provider-1"|nodes[7].operator|also runs provider 0
          '#[keyring]'|[keyring]|keyring|set either passphrase_file
          """)
  void mistakeNamesFileKeyAndFix(String original, String replacement, String key, String fix)
      throws IOException {
    String text =
        Files.readString(EXAMPLE_FILE)
            .replaceFirst(Pattern.quote(original), Matcher.quoteReplacement(replacement));
    assertThatThrownBy(() -> readTopology(text))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("topology.toml: key '" + key)
        .hasMessageContaining(fix);
  }

  @Test
  void providerNeedsThreeNodes() throws IOException {
    String text =
        Files.readString(EXAMPLE_FILE).replaceAll("name = .p3-n[2-6].", "$0\ndraining = true");
    assertThatThrownBy(() -> readTopology(text))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll("topology.toml: key 'nodes", "provider 3 has 2 nodes");
  }

  @Test
  void zonesThatWouldGiveOneAMajorityAreRefused() throws IOException {
    String text =
        Files.readString(EXAMPLE_FILE).replaceAll("name = .(g[0-2]).", "$0\nzone = 'of-$1'");
    Topology topology = readTopology(text);
    assertThat(topology.gateways().getLast().zone()).isEqualTo("of-g2");
    assertThat(readTopology(topology.toToml())).isEqualTo(topology);

    assertThatThrownBy(() -> readTopology(text.replace("of-g2", "of-g1")))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll("key 'gateways'", "[of-g0, of-g1] have room for only 2");
  }

  @Test
  void syntaxErrorNamesItsLine() {
    assertThatThrownBy(() -> readTopology("shards = 6\nreplicas 3\n"))
        .hasMessageContaining("topology.toml:2: fix the syntax");
  }

  @Test
  void randomEditGivesATopologyOrAConfigException() throws IOException {
    String original = Files.readString(EXAMPLE_FILE).replaceAll("(?m)^#.*\n", "");
    var random = new Random(1);
    int refusalCount = 0;
    for (int trial = 0; trial < 300; trial++) {
      var text = new StringBuilder(original);
      int offset = random.nextInt(text.length());
      char inserted = "[]\"=.#\n9-{".charAt(random.nextInt(10));
      text.replace(offset, offset + random.nextInt(20), String.valueOf(inserted));
      try {
        readTopology(text.toString());
      } catch (ConfigException e) {
        assertThat(e).hasMessageContaining("topology.toml");
        refusalCount++;
      }
    }
    assertThat(refusalCount).isGreaterThan(200);
  }

  private Topology readTopology(String text) throws IOException {
    return Topology.read(Files.writeString(directory.resolve("topology.toml"), text));
  }
}
