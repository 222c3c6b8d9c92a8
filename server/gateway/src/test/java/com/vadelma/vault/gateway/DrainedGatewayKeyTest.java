package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.testing.ExpectedFailure;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The retirement of a key while g2 is stopped. */
class DrainedGatewayKeyTest extends FakeClusterTestBase {
  @Test
  @ExpectedFailure(issue = "N-drained-gateway-blocks-retirement", message = "after the drain")
  void stoppedGatewayBlocksARetirementOnlyWhileItVotes() throws Exception {
    cluster.send(createPost(0, "keys/rotate", ""));
    assertThat(cluster.activateKeys(0, cluster.readKeyringFile(0)).statusCode()).isEqualTo(200);
    cluster.store.oldestKeyGeneration = 2;
    cluster.stopGateway(2);
    HttpResponse<byte[]> refusal = cluster.send(createPost(0, "keys/retire", ""));
    assertProblem(refusal, 409, "conflict");
    assertThat(parseJson(refusal).get("detail").asText()).contains("g2 is unreachable");

    cluster.getFrontEnd(0).getDocuments().getMembership().updateValue(this::drainLastGateway);

    HttpResponse<byte[]> response = cluster.send(createPost(0, "keys/retire", ""));
    assertThat(response.statusCode()).as("the status after the drain").isEqualTo(200);
    assertThat(cluster.readKeyring(0).getGenerations()).containsExactly(2);
  }

  private Membership drainLastGateway(Membership current) {
    var gateways = new ArrayList<>(current.gateways());
    GatewayMember last = gateways.removeLast();
    gateways.add(
        new GatewayMember(
            last.name(), last.host(), last.httpPort(), last.forwardPort(), last.raftPort(), true));
    return new Membership(current.version() + 1, gateways, current.nodes(), List.of(last.name()));
  }
}
