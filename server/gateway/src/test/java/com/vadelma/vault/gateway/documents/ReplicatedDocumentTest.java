package com.vadelma.vault.gateway.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.gateway.http.ProblemException;
import com.vadelma.vault.gateway.routing.CallHandlers;
import com.vadelma.vault.gateway.routing.InMemoryPeers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One document on six gateways that do not pull from each other. */
class ReplicatedDocumentTest {
  record Text(long version, String content) {}

  private static final List<GatewayMember> GATEWAYS =
      IntStream.range(0, 6)
          .mapToObj(index -> new GatewayMember("g" + index, "host" + index, 1, 2, 3, false))
          .toList();
  private static final Membership FIRST_MEMBERSHIP = new Membership(1, GATEWAYS, List.of());

  private final Map<String, CallHandlers> reachableGateways = new HashMap<>();
  private final Map<String, ReplicatedDocument<Text>> documents = new HashMap<>();
  @TempDir Path root;

  @Test
  void gatewayThatMissedThreeDrainsNeitherChangesNorReadsTheDocument() throws Exception {
    var drained = new Membership(4, GATEWAYS, List.of(), List.of("g0", "g1", "g2"));
    startGateways(drained, "g4", "g5");
    changeContent("g4", "current");
    reachableGateways.clear();
    startGateways(drained, "g0", "g1", "g2");
    startGateways(FIRST_MEMBERSHIP, "g3");

    assertThatThrownBy(() -> changeContent("g3", "conflicting"))
        .isInstanceOf(ProblemException.class);
    assertThatThrownBy(documents.get("g3")::readCommittedValues)
        .isInstanceOf(ProblemException.class);
    assertThat(documents.get("g0").get().content()).isEmpty();
  }

  @Test
  void newerMembershipWithTheSameVotersRefusesNoChange() throws Exception {
    startGateways(new Membership(4, GATEWAYS, List.of()), "g0", "g1", "g2");
    startGateways(FIRST_MEMBERSHIP, "g3");

    changeContent("g3", "changed");

    assertThat(documents.get("g0").get().content()).isEqualTo("changed");
  }

  @Test
  void changeAfterAnOverrideAndARestartOfAllOutlivesLostChanges() throws Exception {
    startGateways(FIRST_MEMBERSHIP, "g0", "g1", "g2", "g3", "g4");
    documents.get("g0").recordOverrideDurably();
    startGateways(FIRST_MEMBERSHIP, "g0", "g1", "g2", "g3", "g4");
    changeContent("g1", "revoked");

    documents.get("g1").commitValue(Json.toBytes(new Text(5, "from the missing g5")));

    assertThat(documents.get("g1").get().content()).isEqualTo("revoked");
  }

  private void changeContent(String gateway, String content) throws InterruptedException {
    documents.get(gateway).updateValue(current -> new Text(current.version() + 1, content));
  }

  private void startGateways(Membership membership, String... names) throws IOException {
    for (String name : names) {
      var format =
          new JsonFormat<>(
              "text",
              Text.class,
              Text::version,
              root.resolve(name),
              "cluster",
              file -> Files.exists(file) ? Json.readFile(file, Text.class) : new Text(1, ""),
              (value, file) -> Files.write(file, Json.toBytes(value)));
      var handlers = new CallHandlers();
      var quorum = new GatewayQuorum(new InMemoryPeers(reachableGateways), membership);
      var document = new ReplicatedDocument<>(format, handlers, () -> membership, () -> quorum);
      document.startVoting();
      documents.put(name, document);
      reachableGateways.put(name, handlers);
    }
  }
}
