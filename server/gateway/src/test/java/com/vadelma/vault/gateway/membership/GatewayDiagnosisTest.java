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
  void stoppedDrainedGatewaysCountAgainstTheMajority() {
    for (int index = 3; index < 6; index++) {
      cluster.gateways.add(TestCluster.createGateway(index, true));
    }
    cluster.stoppedNames.addAll(List.of("g3", "g4"));
    ClusterReport report = cluster.createReport();
    assertThat(report.health()).isEqualTo(Health.HEALTHY);
    assertThat(report.warnings()).hasSize(3).allMatch(text -> text.endsWith("and then stop it"));

    cluster.stoppedNames.add("g5");
    assertThat(cluster.createReport().problems())
        .singleElement()
        .asString()
        .startsWith("only 3 of 6 gateways answer");
  }
}
