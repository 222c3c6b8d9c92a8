package com.vadelma.vault.gateway.membership;

import static com.vadelma.vault.gateway.membership.TestCluster.createGateway;
import static com.vadelma.vault.gateway.membership.TestCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class MembershipChangeTest {
  private final TestCluster cluster = new TestCluster();

  @Test
  void nodeIsRemovedOnlyWhenEveryCurrentLeaderFindsItEmpty() {
    cluster.nodes.add(createNode(0, 3, true));
    Consumer<Membership> removal = next -> next.nodes().removeLast();
    assertRefused(removal, "p0-n3 is not drained");

    cluster.emptyNodeNames.add("p0-n3");
    assertThat(listObstacles(removal)).isEmpty();

    cluster.leaderMembershipVersion = 0;
    assertRefused(removal, "p0-n3 is not drained");
    cluster.leaderMembershipVersion = 1;
    cluster.stoppedNames.add("g0");
    assertRefused(removal, "p0-n3 is not drained");
  }

  @Test
  void gatewayIsRemovedOnlyAfterItsSuccessorHasCaughtUp() {
    cluster.gateways.set(2, createGateway(2, true));
    cluster.gateways.add(createGateway(3, false));
    Consumer<Membership> removal = next -> next.gateways().remove(2);
    assertRefused(removal, "g2 is not drained");

    cluster.raftMembers = List.of("g0", "g1", "g3");
    assertThat(listObstacles(removal)).isEmpty();

    cluster.followerCommitIndex = 0;
    assertRefused(removal, "g2 is not drained");
  }

  @Test
  void gatewaysAreDrainedOnlyAfterTheyHaveStoppedVotingOneAtATime() {
    cluster.gateways.addAll(List.of(createGateway(3, true), createGateway(4, true)));
    Membership working = cluster.getMembership();
    assertThat(
            new MembershipChange(
                    working,
                    new Membership(2, working.gateways(), working.nodes(), List.of("g3", "g4")))
                .listObstacles(cluster.createReport(), 3))
        .anyMatch(obstacle -> obstacle.contains("one gateway at a time"));
    cluster.stoppedNames.add("g4");

    for (String name : List.of("g4", "g3")) {
      ClusterReport report = cluster.createReport();
      assertThat(report.findGateway(name).orElseThrow().drained()).isFalse();
      MembershipChange step = MembershipChange.planDemotion(report).orElseThrow();
      assertThat(step.listObstacles(report, 3)).isEmpty();
      cluster.nonVotingGateways = step.next().nonVotingGateways();
      assertThat(cluster.createReport().findGateway(name).orElseThrow().drained()).isTrue();
    }

    assertThat(MembershipChange.planDemotion(cluster.createReport())).isEmpty();
    cluster.stoppedNames.add("g3");
    assertThat(StopCheck.listObstacles(cluster.createReport(), "g1")).isEmpty();
  }

  @Test
  void withdrawnDrainRestoresTheVoteFirst() {
    cluster.gateways.add(createGateway(3, true));
    cluster.nonVotingGateways = List.of("g3");
    Membership target =
        createChange(next -> next.gateways().set(3, createGateway(3, false))).next();
    List<MembershipChange> steps = MembershipChange.planSteps(cluster.getMembership(), target);
    assertThat(steps)
        .hasSize(2)
        .allMatch(
            step ->
                step.next().isVoter("g3")
                    && step.listObstacles(cluster.createReport(), 3).isEmpty());
  }

  @Test
  void drainNeedsEnoughOtherMembers() {
    assertRefused(next -> next.gateways().set(0, createGateway(0, true)), "at least 3 gateways");
    Consumer<Membership> drain = next -> next.nodes().set(0, createNode(0, 0, true));
    assertRefused(drain, "only 2 nodes in service");

    cluster.nodes.add(createNode(0, 3, false));
    assertThat(listObstacles(drain)).isEmpty();

    cluster.stoppedNames.add("p0-n3");
    assertRefused(drain, "only 2 nodes in service");
  }

  @Test
  void onlyARefusalForTheClusterStateIsRetryable() {
    Consumer<Membership> drain = next -> next.nodes().set(0, createNode(0, 0, true));
    Consumer<Membership> removal = next -> next.nodes().removeLast();
    assertThat(List.of(drain, removal)).noneMatch(this::canSucceedLater);

    cluster.nodes.addAll(List.of(createNode(0, 3, false), createNode(0, 4, true)));
    cluster.emptyNodeNames.add("p0-n4");
    assertThat(List.of(drain, removal)).allMatch(edit -> listObstacles(edit).isEmpty());

    cluster.stoppedNames.add("g0");
    assertRefused(drain, "only 0 nodes in service");
    assertRefused(removal, "p0-n4 is not drained");
    assertThat(List.of(drain, removal)).allMatch(this::canSucceedLater);
  }

  @Test
  void planIsRefusedIfAStepAfterTheFirstIsInvalid() {
    Consumer<Membership> addition = next -> next.nodes().add(createNode(0, 3, "other", false));
    assertThat(canSucceedLater(addition)).isTrue();
    assertThat(
            canSucceedLater(
                addition.andThen(next -> next.nodes().set(0, createNode(0, 0, "other", false)))))
        .isFalse();
  }

  @Test
  void drainDoesNotCountTheNodesOfAnotherOperator() {
    cluster.nodes.add(createNode(0, 3, "other", false));
    assertThat(cluster.createReport().warnings())
        .singleElement()
        .asString()
        .startsWith("node p0-n3 takes no extents");
    assertRefused(next -> next.nodes().set(0, createNode(0, 0, true)), "only 2 nodes in service");
  }

  @Test
  void successorsTakeNoExtentsUntilTheStepThatDrainsTheirPredecessors() {
    MembershipChange whole =
        createChange(
            next -> {
              for (int index = 0; index < 3; index++) {
                next.nodes().set(4 * index, createNode(0, index, true));
                next.nodes().add(createNode(0, 3 + index, "other", false));
              }
            });
    MembershipChange first = MembershipChange.planStep(whole.current(), whole.next()).orElseThrow();
    assertThat(first.listAddedNodes()).hasSize(3);
    assertThat(first.next().listActiveNodes(0)).isEqualTo(whole.current().listActiveNodes(0));
    assertThat(MembershipChange.planStep(first.next(), whole.next()).orElseThrow().next().nodes())
        .isEqualTo(whole.next().nodes());
  }

  @Test
  void additionThatWidensTheLayoutNeedsSpaceOnTheNewNodes() {
    List<Membership.StorageMember> added =
        List.of(createNode(0, 3, false), createNode(0, 4, false));
    MembershipChange change = createChange(next -> next.nodes().addAll(added));
    cluster.nodes.addAll(added);
    assertThat(change.listObstacles(cluster.createReport(), 3)).isEmpty();

    // Each node then has about a tenth of the space that its column needs.
    added.forEach(node -> cluster.spareBytesByNode.put(node.name(), 50 - TestCluster.USED_BYTES));
    assertThat(change.listObstacles(cluster.createReport(), 3))
        .singleElement()
        .asString()
        .contains("in the layout 2+2");
  }

  @Test
  void malformedChangeIsRefused() {
    assertRefused(next -> next.gateways().add(createGateway(0, false)), "names must be unique");
    assertRefused(next -> next.nodes().add(createNode(4, 9, false)), "from 0 to 3");
    assertRefused(
        next -> next.gateways().set(0, new GatewayMember("g0", "other", 1, 2, 3, false)),
        "cannot change");
    assertRefused(
        next -> next.gateways().addAll(List.of(createGateway(3, false), createGateway(4, false))),
        "one gateway at a time");
  }

  @Test
  void planReachesAnyTargetOneGatewayAtATime() {
    var random = new Random(1);
    for (int trial = 0; trial < 200; trial++) {
      Membership current = createRandomMembership(random);
      Membership target = createRandomMembership(random);
      Optional<MembershipChange> step = MembershipChange.planStep(current, target);
      for (; step.isPresent(); step = MembershipChange.planStep(current, target)) {
        Membership next = step.get().next();
        int addedCount = step.get().listAddedGateways().size();
        int removedCount = current.gateways().size() + addedCount - next.gateways().size();
        assertThat(addedCount + removedCount).isLessThanOrEqualTo(1);
        assertThat(next.version()).isEqualTo(current.version() + 1).isLessThan(20);
        current = next;
      }
      assertThat(current.gateways()).containsExactlyInAnyOrderElementsOf(target.gateways());
      assertThat(current.nodes()).containsExactlyInAnyOrderElementsOf(target.nodes());
    }
  }

  private static Membership createRandomMembership(Random random) {
    var membership = new Membership(1, new ArrayList<>(), new ArrayList<>());
    for (int index = 0; index < 8; index++) {
      if (random.nextBoolean()) {
        membership.gateways().add(createGateway(index, random.nextBoolean()));
      }
      if (random.nextBoolean()) {
        membership.nodes().add(createNode(0, index, random.nextBoolean()));
      }
    }
    return membership;
  }

  private void assertRefused(Consumer<Membership> edit, String expectedText) {
    assertThat(listObstacles(edit)).anyMatch(obstacle -> obstacle.contains(expectedText));
  }

  private List<String> listObstacles(Consumer<Membership> edit) {
    return createChange(edit).listObstacles(cluster.createReport(), 3);
  }

  private boolean canSucceedLater(Consumer<Membership> edit) {
    return MembershipChange.listPlanObstacles(cluster.getMembership(), createChange(edit).next(), 3)
        .isEmpty();
  }

  private MembershipChange createChange(Consumer<Membership> edit) {
    var next = new Membership(2, new ArrayList<>(cluster.gateways), new ArrayList<>(cluster.nodes));
    edit.accept(next);
    return new MembershipChange(cluster.getMembership(), next);
  }
}
