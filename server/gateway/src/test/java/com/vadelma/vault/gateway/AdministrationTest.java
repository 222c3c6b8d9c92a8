package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Credentials;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdministrationTest extends FakeClusterTestBase {

  private HttpResponse<byte[]> revokeCredential(int gateway, String name) throws IOException {
    return cluster.send(cluster.createRequest(gateway, "/v1/admin/credentials/" + name).DELETE());
  }

  private int sendAs(String token, HttpRequest.Builder request) throws IOException {
    return cluster.send(request.setHeader("Authorization", "Bearer " + token)).statusCode();
  }

  @Test
  void rightsAndPrefixesAreEnforced() throws IOException {
    String token = issueToken("{'name':'lab','rights':['READ','WRITE'],'id_prefixes':['Lab/']}");

    assertThat(
            List.of(
                sendAs(token, cluster.createPut(2, "Lab%2F1", BODY)),
                sendAs(token, cluster.createRequest(0, "/v1/records/Lab/1")),
                sendAs(token, cluster.createRequest(0, "/v1/records/Lab/1").DELETE()),
                sendAs(token, cluster.createRequest(0, "/v1/records/Lab")),
                sendAs(token, cluster.createRequest(0, "/v1/admin/credentials"))))
        .containsExactly(201, 200, 403, 403, 403);
    assertThat(Files.readString(cluster.getConfig(0).credentialsFile())).doesNotContain(token);
  }

  @Test
  void rateLimitRefusesOnlyItsCredential() throws IOException {
    String token = issueToken("{'name':'limited','rights':['READ'],'requests_per_second':1}");

    FakeCluster.waitUntil(() -> sendAs(token, cluster.createRequest(0, "/v1/records/r")) == 429);
    assertThat(cluster.send(cluster.createRequest(0, "/v1/records/r")).statusCode()).isEqualTo(404);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{",
        "{'name':'x'}",
        "{'name':'X y','rights':['READ']}",
        "{'name':'x','rights':[]}",
        "{'name':'x','rights':['READ'],'expires_at':'tomorrow'}",
        "{'name':'x','rights':['READ'],'expires_at':'2001-01-01T00:00:00Z'}",
        "{'name':'x','rights':['READ'],'expires_at':'+999999999-01-01T00:00:00Z'}",
        "{'name':'x','rights':['ROOT']}",
        "{'name':'x','rights':['READ'],'id_prefixes':['']}",
        "{'name':'x','rights':['READ'],'id_prefix':['Lab/']}",
        "{'name':'x','rights':['ADMIN'],'id_prefixes':['a']}",
        "{'name':'x','rights':['READ'],'requests_per_second':-1}"
      })
  void invalidGrantIsRefused(String json) throws IOException {
    assertProblem(cluster.send(createPost(0, "credentials", json)), 400, "invalid_argument");
  }

  @Test
  void unknownKeyIsNamed() throws IOException {
    assertThat(
            cluster
                .send(createPost(0, "credentials", "{'name':'x','rights':['READ'],'expires':1}"))
                .body())
        .asString()
        .contains("unknown key 'expires'");
  }

  @Test
  void lastAdminCannotBeRevoked() throws IOException {
    assertProblem(revokeCredential(0, "admin"), 409, "conflict");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gatewayThatMissedARevocationNeverAdmitsTheToken(boolean usesOverride) throws IOException {
    String token = issueToken("{'name':'revoked','rights':['READ']}");
    cluster.stopGateway(2);
    assertThat(revokeCredential(1, "revoked").statusCode()).isEqualTo(204);
    cluster.stopGateway(1);
    assertProblem(revokeCredential(0, "any"), 503, "no_quorum");
    cluster.stopGateway(0);

    cluster.startGateway(2);
    cluster.electLeader(2);
    assertThat(sendAs(token, cluster.createRequest(2, "/v1/records/r"))).isEqualTo(503);
    assertThat(sendAs(token, cluster.createRequest(2, "/v1/routing"))).isEqualTo(503);
    cluster.startGateway(0);
    assertThat(sendAs(token, cluster.createRequest(2, "/v1/records/r"))).isEqualTo(503);
    if (usesOverride) {
      cluster.getFrontEnd(0).getDocuments().overrideVoteThreshold();
      cluster.getFrontEnd(2).getDocuments().overrideVoteThreshold();
    } else {
      cluster.startGateway(1);
    }
    cluster.waitUntilReady();
    assertThat(sendAs(token, cluster.createRequest(2, "/v1/records/r"))).isEqualTo(401);
  }

  @Test
  void concurrentChangesAtDifferentGatewaysAreAllKept() throws IOException {
    var responses =
        IntStream.range(0, 18)
            .mapToObj(
                index ->
                    cluster.sendAsync(
                        createPost(
                            index % 3,
                            "credentials",
                            "{'name':'n" + index + "','rights':['READ']}")))
            .toList();
    List<String> acknowledged =
        IntStream.range(0, responses.size())
            .filter(index -> responses.get(index).join().statusCode() == 201)
            .mapToObj(index -> "n" + index)
            .toList();

    assertThat(acknowledged).isNotEmpty();
    for (int gateway = 0; gateway < FakeCluster.GATEWAY_COUNT; gateway++) {
      assertThat(Credentials.read(cluster.getConfig(gateway).credentialsFile()).credentials())
          .extracting(Credentials.Credential::name)
          .containsAll(acknowledged);
    }
  }

  @Test
  void keyIsRetiredOnlyWhenNoShardAndNoAbsentGatewayMayNeedIt() throws IOException {
    cluster.stopGateway(2);
    assertThat(cluster.send(createPost(0, "keys/rotate", "")).statusCode()).isEqualTo(200);
    assertThat(cluster.activateKeys(0, cluster.readKeyringFile(0)).statusCode()).isEqualTo(200);
    cluster.store.oldestKeyGeneration = 2;
    assertProblem(cluster.send(createPost(0, "keys/retire", "")), 409, "conflict");

    cluster.store.oldestKeyGeneration = 1;
    cluster.startGateway(2);
    cluster.waitUntilReady();
    assertThat(cluster.readKeyring(2).getGenerations()).containsExactlyInAnyOrder(1, 2);
    assertProblem(cluster.send(createPost(0, "keys/retire", "")), 409, "conflict");

    cluster.store.oldestKeyGeneration = 2;
    FakeCluster.waitUntil(() -> cluster.send(createPost(0, "keys/retire", "")).statusCode() == 200);
    assertThat(cluster.readKeyring(1).getGenerations()).containsExactly(2);
  }

  @Test
  void requestsAreRefusedWhileTheAuditLogIsNotWritable() throws IOException {
    assertThat(cluster.send(cluster.createPut(1, "a", BODY)).statusCode()).isIn(200, 201);
    Path directory = cluster.getConfig(1).auditDirectory();
    Path moved = Files.move(directory, directory.resolveSibling("moved"));
    FakeCluster.waitUntil(() -> cluster.send(cluster.createPut(1, "a", BODY)).statusCode() == 503);
    long writeCount = cluster.store.countWrites();

    assertProblem(cluster.send(cluster.createPut(1, "a", BODY)), 503, "audit_unavailable");
    assertThat(cluster.store.countWrites()).isEqualTo(writeCount);
    Files.move(moved, directory);
    cluster.waitUntilReady();
    assertThat(cluster.send(cluster.createPut(1, "a", BODY)).statusCode()).isEqualTo(200);
  }
}
