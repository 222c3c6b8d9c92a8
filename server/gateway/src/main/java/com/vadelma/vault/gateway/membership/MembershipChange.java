package com.vadelma.vault.gateway.membership;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Membership.WorkerMember;
import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.common.PeerGroup;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.gateway.membership.ClusterReport.GatewayReport;
import com.vadelma.vault.gateway.membership.ClusterReport.NodeReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One step from a membership to the next.
 *
 * <p>A member's life is: added, draining, drained, removed. A gateway is drained once its replicas
 * have moved and a further step has ended its vote. A step adds or removes at most one voter, so
 * that the majorities of consecutive memberships overlap.
 *
 * <p>With zones, a gateway joins as a learner, and {@link VoterPlanner} moves the votes.
 */
public record MembershipChange(Membership current, Membership next) {
  private static final int MAX_PORT = 65_535;

  /**
   * Returns the next step towards {@code target}: additions, then attributes, then votes, then
   * removals. Nodes that replace others are added as draining, so they take no extents until the
   * step that drains their predecessors.
   */
  public static Optional<MembershipChange> planStep(Membership current, Membership target) {
    Optional<String> returning =
        current.nonVotingGateways().stream()
            .filter(name -> target.findGateway(name).filter(each -> !each.draining()).isPresent())
            .findFirst();
    if (returning.isPresent()) {
      return Optional.of(toggleDrained(current, returning.get()));
    }
    if (!current.workers().equals(target.workers())) {
      // No majority counts a worker, so one step changes all of them.
      return Optional.of(
          new MembershipChange(
              current,
              new Membership(
                  current.version() + 1,
                  current.gateways(),
                  current.nodes(),
                  current.nonVotingGateways(),
                  current.learnerGateways(),
                  target.workers())));
    }
    var whole = new MembershipChange(current, target);
    var gateways = new ArrayList<>(current.gateways());
    var nodes = new ArrayList<>(current.nodes());
    for (StorageMember node : whole.listAddedNodes()) {
      nodes.add(whole.startsDrain(node.provider()) ? markDraining(node) : node);
    }
    whole.listAddedGateways().stream().findFirst().ifPresent(gateways::add);
    if (gateways.equals(current.gateways()) && nodes.equals(current.nodes())) {
      gateways.replaceAll(old -> target.findGateway(old.name()).orElse(old));
      nodes.replaceAll(old -> target.findNode(old.name()).orElse(old));
    }
    if (gateways.equals(current.gateways()) && nodes.equals(current.nodes())) {
      Optional<Membership> voteStep = VoterPlanner.planStep(current);
      if (voteStep.isPresent()) {
        return Optional.of(new MembershipChange(current, voteStep.get()));
      }
      nodes.removeAll(whole.listRemovedNodes());
      whole.listRemovedGateways().stream().findFirst().ifPresent(gateways::remove);
    }
    if (gateways.equals(current.gateways()) && nodes.equals(current.nodes())) {
      return Optional.empty();
    }
    return Optional.of(createStep(current, gateways, nodes, current.nonVotingGateways()::contains));
  }

  /** Keeps the learners. With zones, a gateway that joins or is no longer drained becomes one. */
  private static MembershipChange createStep(
      Membership current,
      List<GatewayMember> gateways,
      List<StorageMember> nodes,
      Predicate<String> isDrained) {
    boolean hasZones = current.getZoneLayout().hasZones();
    List<String> names = gateways.stream().map(GatewayMember::name).toList();
    List<String> learners =
        names.stream()
            .filter(isDrained.negate())
            .filter(name -> current.isUndrained(name) ? !current.isVoter(name) : hasZones)
            .toList();
    return new MembershipChange(
        current,
        new Membership(
            current.version() + 1,
            gateways,
            nodes,
            names.stream().filter(isDrained).toList(),
            learners,
            current.workers()));
  }

  /**
   * Returns a step that ends the vote of a draining gateway, if {@code report} allows one. Silent
   * gateways come first.
   */
  public static Optional<MembershipChange> planDemotion(ClusterReport report) {
    return report.gateways().stream()
        .filter(
            gateway -> gateway.replicasMoved() && report.membership().isUndrained(gateway.name()))
        .sorted(Comparator.comparing(GatewayReport::reachable))
        .map(gateway -> toggleDrained(report.membership(), gateway.name()))
        .filter(step -> step.listVoteObstacles(report).isEmpty())
        .findFirst();
  }

  /** Returns the step that marks {@code gatewayName} as drained, or withdraws that. */
  private static MembershipChange toggleDrained(Membership current, String gatewayName) {
    return createStep(
        current,
        current.gateways(),
        current.nodes(),
        name -> current.isUndrained(name) == name.equals(gatewayName));
  }

  /** Returns the gateways that stay members, and gain or lose their vote. */
  private List<String> listVoteChanges() {
    return current.listGatewayNames().stream()
        .filter(name -> next.hasGateway(name) && current.isVoter(name) != next.isVoter(name))
        .toList();
  }

  private List<String> listVoteObstacles(ClusterReport report) {
    if (listVoteChanges().isEmpty()) {
      return List.of();
    }
    // A gateway that the report lacks is added by an earlier step, which requires that it answers.
    long reachableCount =
        next.listVoterNames().stream()
            .filter(name -> report.findGateway(name).map(GatewayReport::reachable).orElse(true))
            .count();
    int voterCount = next.listVoterNames().size();
    return 2 * reachableCount > voterCount
        ? List.of()
        : List.of(
            "only %d of %d voting gateways would answer; start the others"
                .formatted(reachableCount, voterCount));
  }

  /** Returns all steps from {@code current} to {@code target}. */
  static List<MembershipChange> planSteps(Membership current, Membership target) {
    return Stream.iterate(
            planStep(current, target),
            Optional::isPresent,
            step -> planStep(step.orElseThrow().next(), target))
        .map(Optional::orElseThrow)
        .toList();
  }

  private static StorageMember markDraining(StorageMember node) {
    return new StorageMember(
        node.id(),
        node.name(),
        node.provider(),
        node.operator(),
        node.kind(),
        node.machine(),
        node.host(),
        node.port(),
        true);
  }

  public List<GatewayMember> listAddedGateways() {
    return subtractByName(next.gateways(), current.gateways(), GatewayMember::name);
  }

  List<WorkerMember> listAddedWorkers() {
    return subtractByName(next.workers(), current.workers(), WorkerMember::name);
  }

  public List<StorageMember> listAddedNodes() {
    return subtractByName(next.nodes(), current.nodes(), StorageMember::name);
  }

  private List<GatewayMember> listRemovedGateways() {
    return subtractByName(current.gateways(), next.gateways(), GatewayMember::name);
  }

  public List<StorageMember> listRemovedNodes() {
    return subtractByName(current.nodes(), next.nodes(), StorageMember::name);
  }

  /** Returns both versions, and the names of the added and the removed members. */
  public String describeDifference() {
    List<String> currentNames = List.copyOf(current.listAddresses().keySet());
    List<String> nextNames = List.copyOf(next.listAddresses().keySet());
    return "from version %d to %d, which adds %s and removes %s"
        .formatted(
            current.version(),
            next.version(),
            subtractByName(nextNames, currentNames, name -> name),
            subtractByName(currentNames, nextNames, name -> name));
  }

  /**
   * Returns why some step from {@code current} to {@code target} would be refused even with all
   * members in service or drained.
   */
  public static List<String> listPlanObstacles(
      Membership current, Membership target, int replicaCount) {
    return listPlanObstacles(planSteps(current, target), replicaCount);
  }

  static List<String> listPlanObstacles(List<MembershipChange> steps, int replicaCount) {
    for (MembershipChange step : steps) {
      List<String> obstacles = step.listPermanentObstacles(replicaCount);
      if (!obstacles.isEmpty()) {
        return obstacles;
      }
    }
    return List.of();
  }

  private List<String> listPermanentObstacles(int replicaCount) {
    Predicate<String> isDraining =
        name ->
            current.findGateway(name).filter(GatewayMember::draining).isPresent()
                || current.findNode(name).filter(StorageMember::draining).isPresent();
    return listObstacles(isDraining, _ -> true, replicaCount);
  }

  /** Returns the message for a change that is refused because of {@code obstacles}. */
  public static String describeRefusal(List<String> obstacles) {
    return "The change is refused: " + String.join("; ", obstacles) + ".";
  }

  /** Returns why this step is malformed or unsafe in the state {@code report}. */
  List<String> listObstacles(ClusterReport report, int replicaCount) {
    List<String> obstacles =
        listObstacles(
            name ->
                report.findGateway(name).filter(GatewayReport::replicasMoved).isPresent()
                    || report.findNode(name).filter(NodeReport::drained).isPresent(),
            name -> report.findNode(name).filter(NodeReport::inService).isPresent(),
            replicaCount);
    obstacles.addAll(listVoteObstacles(report));
    if (!obstacles.isEmpty()) {
      return obstacles;
    }
    return IntStream.range(0, Membership.PROVIDER_COUNT)
        .filter(
            provider ->
                startsDrain(provider) || changesMachine(provider) || changesLayout(provider))
        .mapToObj(provider -> new SpaceCheck(report).findObstacle(next, provider, 1))
        .flatMap(Optional::stream)
        .toList();
  }

  private List<String> listObstacles(
      Predicate<String> isDrained, Predicate<String> isInService, int replicaCount) {
    var obstacles = new ArrayList<String>();
    checkForm(obstacles);
    if (obstacles.isEmpty()) {
      checkAddresses(obstacles);
      checkGateways(isDrained, replicaCount, obstacles);
      checkZones(replicaCount, obstacles);
      checkNodes(isDrained, obstacles);
      for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
        checkProvider(isInService, provider, obstacles);
      }
    }
    return obstacles;
  }

  private void checkForm(List<String> obstacles) {
    List<String> names =
        Stream.of(
                next.gateways().stream().map(GatewayMember::name),
                next.workers().stream().map(WorkerMember::name),
                next.nodes().stream().map(StorageMember::name))
            .flatMap(Function.identity())
            .toList();
    if (names.stream().distinct().filter(NodeIdentity.NAME_PATTERN.asMatchPredicate()).count()
        < names.size()) {
      obstacles.add("names must be unique, of lowercase letters, digits and hyphens");
    }
    if (!next.getZoneLayout().groupGatewaysByZone().keySet().stream()
        .allMatch(NodeIdentity.NAME_PATTERN.asMatchPredicate())) {
      obstacles.add("the names of zones must be of lowercase letters, digits and hyphens");
    }
    if (next.learnerGateways().stream().distinct().filter(next::isUndrained).count()
            < next.learnerGateways().size()
        || next.listVoterNames().isEmpty()) {
      obstacles.add("learners must be distinct gateways that are not drained, and leave a voter");
    }
    if (next.nodes().stream().mapToInt(StorageMember::id).filter(id -> id > 0).distinct().count()
        < next.nodes().size()) {
      obstacles.add("node ids must be positive and unique");
    }
    if (next.nodes().stream()
        .anyMatch(node -> node.provider() < 0 || node.provider() >= Membership.PROVIDER_COUNT)) {
      obstacles.add("a node's provider must be from 0 to 3");
    }
    if (Stream.concat(
            next.nodes().stream().map(StorageMember::port),
            Stream.concat(
                    next.gateways().stream(), next.workers().stream().map(WorkerMember::toPeer))
                .flatMap(each -> Stream.of(each.httpPort(), each.forwardPort(), each.raftPort())))
        .anyMatch(port -> port < 1 || port > MAX_PORT)) {
      obstacles.add("ports must be from 1 to " + MAX_PORT);
    }
  }

  private void checkAddresses(List<String> obstacles) {
    Map<String, String> nextAddresses = next.listAddresses();
    current
        .listFixedAddresses()
        .forEach(
            (name, address) -> {
              if (!nextAddresses.getOrDefault(name, address).equals(address)) {
                obstacles.add(describeFixed(name, "host and ports"));
              }
            });
  }

  private void checkGateways(
      Predicate<String> isDrained, int replicaCount, List<String> obstacles) {
    if (listAddedGateways().size() + listRemovedGateways().size() + listVoteChanges().size() > 1) {
      obstacles.add("add or remove one gateway at a time, or change the vote of one");
    }
    for (String name : next.nonVotingGateways()) {
      if (next.findGateway(name).filter(GatewayMember::draining).isEmpty()
          || !(current.nonVotingGateways().contains(name) || isDrained.test(name))) {
        obstacles.add("only a draining gateway whose replicas have moved can stop voting");
      }
    }
    if (next.gateways().stream().filter(gateway -> !gateway.draining()).count() < replicaCount) {
      obstacles.add("keep at least " + replicaCount + " gateways that are not draining");
    }
    for (GatewayMember removed : listRemovedGateways()) {
      if (!isDrained.test(removed.name())) {
        obstacles.add(describeUndrained(removed.name()));
      }
    }
  }

  private void checkZones(int replicaCount, List<String> obstacles) {
    next.getZoneLayout().findShortage(replicaCount).ifPresent(obstacles::add);
    // A new zone for an existing gateway states a fact, which later steps then correct.
    if (current.getZoneLayout().hasZones()
        && next.getZoneLayout().hasZones()
        && !next.listVoterNames().equals(current.listVoterNames())
        && VoterPlanner.computeLargestShare(next)
            > Math.max(0.5, VoterPlanner.computeLargestShare(current))) {
      obstacles.add("one zone would hold a majority of the voting gateways");
    }
  }

  private void checkNodes(Predicate<String> isDrained, List<String> obstacles) {
    for (StorageMember removed : listRemovedNodes()) {
      if (!isDrained.test(removed.name())) {
        obstacles.add(describeUndrained(removed.name()));
      }
    }
    for (StorageMember node : next.nodes()) {
      for (StorageMember old : current.nodes()) {
        boolean isSameNode = old.id() == node.id() || old.name().equals(node.name());
        if (isSameNode && !listFixedValues(old).equals(listFixedValues(node))) {
          obstacles.add(describeFixed(old.name(), "id, provider, operator and kind"));
        }
        if (old.provider() != node.provider() && old.operator().equals(node.operator())) {
          obstacles.add("the operator of " + node.name() + " also runs " + old.name());
        }
      }
    }
  }

  /**
   * Refuses a drain that leaves no operator with a replica set in service. Draining nodes take no
   * writes from the start of the drain.
   */
  private void checkProvider(Predicate<String> isInService, int provider, List<String> obstacles) {
    List<StorageMember> active = next.listActiveNodes(provider);
    List<StorageMember> serving =
        active.stream().filter(node -> isInService.test(node.name())).toList();
    if (startsDrain(provider) && PeerGroup.listEligibleGroups(serving).isEmpty()) {
      long servingCount =
          serving.stream()
              .mapToLong(node -> serving.stream().filter(node::isPeerOf).count())
              .max()
              .orElse(0);
      obstacles.add(
          "provider %d would keep only %d nodes in service with one operator; add or start nodes first"
              .formatted(provider, servingCount));
    }
  }

  private boolean startsDrain(int provider) {
    return !subtractByName(
            current.listActiveNodes(provider), next.listActiveNodes(provider), StorageMember::name)
        .isEmpty();
  }

  /** Returns whether new extents get another layout, or leave nodes that took them so far. */
  private boolean changesLayout(int provider) {
    List<StorageMember> currentNodes = current.listActiveNodes(provider);
    List<StorageMember> nextNodes = next.listActiveNodes(provider);
    return !Redundancy.forStripes(currentNodes).equals(Redundancy.forStripes(nextNodes))
        || Redundancy.sharesMachines(currentNodes) != Redundancy.sharesMachines(nextNodes)
        || !subtractByName(
                PeerGroup.listEligibleNodes(currentNodes),
                PeerGroup.listEligibleNodes(nextNodes),
                StorageMember::name)
            .isEmpty();
  }

  private boolean changesMachine(int provider) {
    return next.listActiveNodes(provider).stream()
        .anyMatch(
            node ->
                current
                    .findNode(node.name())
                    .filter(old -> !old.machine().equals(node.machine()))
                    .isPresent());
  }

  private static List<Object> listFixedValues(StorageMember node) {
    return List.of(node.id(), node.name(), node.provider(), node.operator(), node.kind());
  }

  private static String describeUndrained(String name) {
    return name + " is not drained yet; keep it in the topology with draining = true until it is";
  }

  private static String describeFixed(String name, String keys) {
    return "the " + keys + " of " + name + " cannot change; add a member with a new name instead";
  }

  private static <T> List<T> subtractByName(
      List<T> members, List<T> excluded, Function<T, String> getName) {
    List<String> excludedNames = excluded.stream().map(getName).toList();
    return members.stream().filter(each -> !excludedNames.contains(getName.apply(each))).toList();
  }
}
