package com.vadelma.vault.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.deployment.Topology.Gateway;
import com.vadelma.vault.deployment.Topology.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableRangesTest {
  private static final String TOPOLOGY =
      """
      [[gateways]]
      name = "g{0..2}"
      host = "10.0.0.{9..11}"
      port = 7000
      aliases = ["vault.example", "g{08..10}.example"]
      [[nodes]]
      name = "p0-n{0..31}"
      provider = 0
      host = "n{0..31}.provider0.example"
      port = 7100
      [[nodes]]
      name = "p1-n{0..2}"
      provider = 1
      host = "n{1..3}.rack{5..7}.example"
      port = 7101
      capacity_mib = 1000
      [[nodes]]
      name = "p2-n{0..2}"
      provider = 2
      host = "n{0..2}.provider2.example"
      port = 7102
      [[nodes]]
      name = "p3-n{4..4}"
      provider = 3
      host = "database.example"
      port = 5432
      postgresql = { url = "jdbc:postgresql://database.example/vault", user = "vault", password = "{1..9}" }
      """;

  @TempDir Path directory;

  @Test
  void rangesOfOneTableAdvanceTogether() throws IOException {
    Topology topology = readTopology(TOPOLOGY);

    assertThat(topology.gateways())
        .extracting(Gateway::name, Gateway::host, Gateway::aliases)
        .containsExactly(
            tuple("g0", "10.0.0.9", List.of("vault.example", "g08.example")),
            tuple("g1", "10.0.0.10", List.of("vault.example", "g09.example")),
            tuple("g2", "10.0.0.11", List.of("vault.example", "g10.example")));
    assertThat(topology.nodes())
        .hasSize(39)
        .extracting(Node::name, Node::host, Node::capacityMib)
        .containsSequence(
            tuple("p0-n31", "n31.provider0.example", null),
            tuple("p1-n0", "n1.rack5.example", 1000L),
            tuple("p1-n1", "n2.rack6.example", 1000L));
    assertThat(topology.toToml()).contains("{1..9}");
    assertThat(readTopology(topology.toToml())).isEqualTo(topology);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          rack{5..7}|rack{5..8}|nodes[1].host|has 4 numbers; give it 3
          p1-n{0..2}|p1-n{2..0}|nodes[1].name|ascending range
          p1-n{0..2}|p1-n{0..999999999}|nodes[1].name|at most 1000 numbers
          p1-n{0..2}|p1-n{0-2}|nodes[1].name|a range such as {0..31}
          p2-n{0..2}|p1-n{2..4}|nodes[2].name|p1-n2 is taken by nodes[1].name
          n{0..2}.provider2|n.provider2|nodes[2].port|taken by nodes[2].port
          p2-n{0..2}|p2-n0|nodes[2].host|a range needs one in name too
          7102|70000|nodes[2].port|from 1 to 65535
          """)
  void errorNamesTheTableInTheFile(String valid, String invalid, String key, String fix) {
    assertThatThrownBy(() -> readTopology(TOPOLOGY.replace(valid, invalid)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll("key '" + key, fix);
  }

  private Topology readTopology(String text) throws IOException {
    return Topology.read(Files.writeString(directory.resolve("topology.toml"), text));
  }
}
