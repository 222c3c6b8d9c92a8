package com.vadelma.vault.gateway.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.gateway.http.ProblemException;
import com.vadelma.vault.gateway.routing.CallHandlers;
import com.vadelma.vault.gateway.routing.InMemoryPeers;
import com.vadelma.vault.gateway.routing.PeerMethod;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One document on six gateways that do not pull from each other. */
class ReplicatedDocumentTest {
  record Text(long version, String content) {}

  private static final List<GatewayMember> GATEWAYS =
      IntStream.range(0, 6)
          .mapToObj(index -> new GatewayMember("g" + index, "host" + index, 1, 2, 3, false))
          .toList();
  private static final Membership FIRST_MEMBERSHIP = new Membership(1, GATEWAYS, List.of());
  private static final Membership WITH_LEARNERS =
      new Membership(1, GATEWAYS, List.of(), List.of(), List.of("g3", "g4", "g5"));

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
  void learnersAreReadButCompleteNoMajority() throws Exception {
    startGateways(WITH_LEARNERS, "g0", "g1", "g3");
    changeContent("g3", "changed");
    startGateways(WITH_LEARNERS, "g4", "g5");

    // The retirement of a key depends on the oldest of these.
    assertThat(documents.get("g0").readCommittedValues())
        .extracting(Text::version)
        .containsExactly(1L, 1L, 2L, 2L, 2L);

    reachableGateways.remove("g1");
    assertThatThrownBy(() -> changeContent("g0", "refused")).isInstanceOf(ProblemException.class);
  }

  @Test
  void learnerCatchesUpFromAMajorityOfTheVotersAndAVoterNeedsAllThree() throws Exception {
    startGateways(WITH_LEARNERS, "g0", "g1");
    changeContent("g0", "changed");
    startGateways(WITH_LEARNERS, "g3");
    var voterResult = new CompletableFuture<String>();
    var learnerResult = new CompletableFuture<String>();

    try (var _ = startCatchUp("g1", voterResult);
        var _ = startCatchUp("g3", learnerResult)) {
      assertThat(learnerResult).succeedsWithin(Duration.ofSeconds(30)).isEqualTo("changed");
      assertThat(voterResult).failsWithin(Duration.ofMillis(300));
    }
  }

  private AcceptorCatchUp startCatchUp(String gateway, CompletableFuture<String> result) {
    ReplicatedDocument<Text> document = documents.get(gateway);
    var catchUp =
        new AcceptorCatchUp(
            gateway,
            List.of(document),
            () -> new GatewayQuorum(new InMemoryPeers(reachableGateways), WITH_LEARNERS),
            reachableGateways::containsKey,
            () -> result.complete(document.get().content()));
    catchUp.start();
    return catchUp;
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

  /**
   * g4 drains g0 and then g1, and its commits reach no majority. Of five voters, g0 to g2 are a
   * majority. Of the last three, g3 and g4 are one.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void drainsWithUnknownOutcomesLeaveNoDisjointMajorities(boolean isFirstDrainCommitted)
      throws Exception {
    var first = new Membership(1, GATEWAYS.subList(0, 5), List.of());
    var memberships = new HashMap<String, ReplicatedDocument<Membership>>();
    var uncommittingGateways = new HashSet<>(first.listGatewayNames());
    for (String name : first.listGatewayNames()) {
      var handlers = new CallHandlers();
      Supplier<Membership> membership = () -> memberships.get(name).get();
      memberships.put(
          name,
          startDocument(name, handlers, membership, Membership.class, first, Membership::version));
      documents.put(
          name,
          startDocument(name, handlers, membership, Text.class, new Text(1, ""), Text::version));
      handlers.addHandler(
          new PeerMethod<>("Membership.commit", byte[].class, Boolean.class),
          encoded -> {
            if (uncommittingGateways.contains(name)) {
              throw new IOException("the commit is lost");
            }
            memberships.get(name).commitValue(encoded);
            return true;
          });
    }
    for (List<String> drained : List.of(List.of("g0"), List.of("g0", "g1"))) {
      if (isFirstDrainCommitted || drained.size() == 2) {
        uncommittingGateways.removeAll(List.of("g3", "g4"));
      }
      UnaryOperator<Membership> drain =
          current -> new Membership(current.version() + 1, current.gateways(), List.of(), drained);
      assertThatThrownBy(() -> memberships.get("g4").updateValue(drain))
          .isInstanceOf(ProblemException.class);
    }
    var newSide =
        Map.of("g3", reachableGateways.remove("g3"), "g4", reachableGateways.remove("g4"));
    changeContent("g2", "acknowledged");
    reachableGateways.clear();
    reachableGateways.putAll(newSide);

    assertThatThrownBy(() -> changeContent("g4", "conflicting"), "a change in the other partition")
        .isInstanceOf(ProblemException.class);
  }

  private void changeContent(String gateway, String content) throws InterruptedException {
    documents.get(gateway).updateValue(current -> new Text(current.version() + 1, content));
  }

  private void startGateways(Membership membership, String... names) throws IOException {
    for (String name : names) {
      documents.put(
          name,
          startDocument(
              name,
              new CallHandlers(),
              () -> membership,
              Text.class,
              new Text(1, ""),
              Text::version));
    }
  }

  private <T> ReplicatedDocument<T> startDocument(
      String gateway,
      CallHandlers handlers,
      Supplier<Membership> membership,
      Class<T> type,
      T initialValue,
      ToLongFunction<T> versionGetter)
      throws IOException {
    var format =
        new JsonFormat<>(
            type.getSimpleName(),
            type,
            versionGetter,
            root.resolve(gateway + type.getSimpleName()),
            "cluster",
            file -> Files.exists(file) ? Json.readFile(file, type) : initialValue,
            (value, file) -> Files.write(file, Json.toBytes(value)));
    var peers = new InMemoryPeers(reachableGateways);
    var document =
        new ReplicatedDocument<>(
            format, handlers, membership, () -> new GatewayQuorum(peers, membership.get()));
    document.startVoting();
    reachableGateways.put(gateway, handlers);
    return document;
  }
}
