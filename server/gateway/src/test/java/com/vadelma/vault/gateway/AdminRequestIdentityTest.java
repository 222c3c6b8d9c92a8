package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.gateway.documents.ProposerListeners;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Repeated and delayed copies of admin requests, and the truth of their refusals. */
class AdminRequestIdentityTest extends FakeClusterTestBase {
  private HttpRequest.Builder createListing() {
    return cluster.createRequest(1, "/v1/admin/credentials");
  }

  private HttpRequest.Builder createRevocation(String name) {
    return cluster.createRequest(1, "/v1/admin/credentials/" + name).DELETE();
  }

  @Test
  void seededIssueIsRepeatableUntilItsRevocation() throws IOException {
    long version = parseJson(cluster.send(createListing())).path("version").asLong();
    var issue =
        createPost(1, "credentials", "{'name':'seeded','rights':['READ']}")
            .header("Vadelma-Token-Seed", version + "-" + "5a".repeat(32));

    var first = cluster.send(issue);
    assertThat(first.statusCode()).isEqualTo(201);
    assertThat(cluster.send(issue).body()).isEqualTo(first.body());
    assertThat(cluster.send(createRevocation("seeded")).statusCode()).isEqualTo(204);
    assertProblem(cluster.send(issue), 412, "precondition_failed");
    assertThat(cluster.send(createListing()).body()).asString().doesNotContain("seeded");
  }

  @Test
  void shortSeedIsRefused() throws IOException {
    var issue =
        createPost(1, "credentials", "{'name':'short','rights':['READ']}")
            .header("Vadelma-Token-Seed", "1-5a");

    assertProblem(cluster.send(issue), 400, "invalid_argument");
  }

  @Test
  void delayedRevocationKeepsALaterCredential() throws IOException {
    issueToken("{'name':'twice','rights':['READ']}");
    String id =
        parseJson(cluster.send(createListing()))
            .path("credentials")
            .valueStream()
            .filter(credential -> credential.path("name").asText().equals("twice"))
            .findAny()
            .orElseThrow()
            .path("id")
            .asText();
    var revocation = createRevocation("twice").header("Vadelma-Credential-Id", id);
    assertThat(cluster.send(revocation).statusCode()).isEqualTo(204);
    issueToken("{'name':'twice','rights':['READ']}");

    assertProblem(cluster.send(revocation), 409, "conflict");
    assertThat(cluster.send(createListing()).body()).asString().contains("twice");
  }

  @Test
  void rotationThatLosesItsQuorumAfterTheChangeIsNotRefused() throws IOException {
    var keyring = cluster.getFrontEnd(0).getDocuments().getKeyring();
    var hasChanged = new AtomicBoolean();
    ProposerListeners.addListener(
        keyring,
        () -> {
          if (!hasChanged.getAndSet(true)) {
            cluster.stopGateway(1);
            cluster.stopGateway(2);
          }
        });

    var response = cluster.send(createPost(0, "keys/rotate", ""));

    assertThat(keyring.get().hasPendingGeneration()).isTrue();
    assertProblem(response, 504, "outcome_unknown");
  }
}
