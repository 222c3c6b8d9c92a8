package com.vadelma.vault.gateway.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.gateway.membership.ClusterReport.Health;
import java.util.List;
import org.junit.jupiter.api.Test;

class GatewayDiagnosisTest {
  private final TestCluster cluster = new TestCluster();

  @Test
  void clusterIsUnavailableIfNoGatewayAdmitsRequests() {
    List<String> problems = List.of("the audit log is not writable");
    cluster.admissionProblems.put("g0", problems);
    cluster.admissionProblems.put("g1", problems);
    assertThat(cluster.createReport().health()).isNotEqualTo(Health.UNAVAILABLE);
    cluster.stoppedNames.add("g2");
    assertThat(cluster.createReport().health()).isEqualTo(Health.UNAVAILABLE);
  }

  @Test
  void stoppedGatewaysCountAgainstTheMajorityUntilTheyAreDrained() {
    List<String> names = List.of("g3", "g4", "g5");
    for (int index = 3; index < 6; index++) {
      cluster.gateways.add(TestCluster.createGateway(index, true));
    }
    assertThat(cluster.createReport().warnings())
        .hasSize(3)
        .allMatch(text -> text.contains("still votes"));
    cluster.stoppedNames.addAll(names);
    assertThat(cluster.createReport().problems())
        .hasSize(4)
        .startsWith(
            "gateway g3 is unreachable", "gateway g4 is unreachable", "gateway g5 is unreachable")
        .last()
        .asString()
        .startsWith("only 3 of 6 gateways answer");

    cluster.nonVotingGateways = names;
    ClusterReport report = cluster.createReport();
    assertThat(report.health()).isEqualTo(Health.HEALTHY);
    assertThat(report.warnings()).hasSize(3).allMatch(text -> text.contains("is drained; stop it"));
  }
}
