package com.vadelma.vault.simulation;

import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.directory.HashClass;
import com.vadelma.vault.directory.Ownership;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.engine.split.SplitCodec;
import com.vadelma.vault.engine.split.SplitRequest;
import com.vadelma.vault.shard.api.Shard;
import com.vadelma.vault.shard.api.SplitEnvironment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Four simulated shards on one clock. Shard 0 splits into three, and its first child then splits
 * into two. Each shard has its own nodes, so all checkers of a single shard apply to it.
 */
final class SplitCluster {
  private static final long CHECK_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Longer than a parent's timeout, so that a request can arrive after its retry. */
  private static final long MAX_MESSAGE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final List<Edge> EDGES =
      List.of(
          new Edge(0, new Handover(1, new HashClass(1, 3))),
          new Edge(0, new Handover(2, new HashClass(2, 3))),
          new Edge(1, new Handover(3, new HashClass(4, 6))));

  final List<SeedCluster> shards = new ArrayList<>();
  final SeedCluster root;
  private boolean isSplitPlanned;
  private double messageFaultProbability;

  private record Edge(int parent, Handover handover) {}

  SplitCluster(SeedCluster root, UnaryOperator<SplitEnvironment.Transport> decorator) {
    this.root = root;
    for (int index = 0; index <= EDGES.size(); index++) {
      int shardIndex = index;
      SeedCluster shard = index == 0 ? root : root.createSiblingShard();
      shard.splitEnvironment =
          new SplitEnvironment(
              () -> shardIndex == 0,
              () -> listHandovers(shardIndex),
              decorator.apply(this::sendRequest));
      shards.add(shard);
    }
    startShard(root);
  }

  private static void startShard(SeedCluster shard) {
    shard.startNodes();
    new SuccessorStreams(shard).updateStreams();
  }

  void startSplit() {
    shards.stream().skip(1).forEach(SplitCluster::startShard);
    isSplitPlanned = true;
    checkOwnershipPeriodically();
  }

  /** Makes each message between shards, with {@code probability}, late or lost. */
  void setMessageFaultProbability(double probability) {
    messageFaultProbability = probability;
  }

  /** Returns the shards that own {@code tag} at some time, in random order. */
  List<SeedCluster> listShards(RecordTag tag) {
    List<SeedCluster> owners = listOwners(tag);
    Collections.shuffle(owners, root.random);
    return owners;
  }

  /** Returns the shards that own {@code tag} at some time, each parent before its child. */
  List<SeedCluster> listOwners(RecordTag tag) {
    var owners = new ArrayList<>(List.of(root));
    for (Edge edge : EDGES) {
      if (isSplitPlanned && edge.handover().hashClass().containsTag(tag)) {
        owners.add(shards.get(edge.handover().child()));
      }
    }
    return owners;
  }

  /** Returns a number that changes with each committed step of any handover. */
  int countCommittedSteps() {
    int stepCount = 0;
    for (Edge edge : EDGES) {
      stepCount += getState(edge).ordinal() + (isChildActive(edge) ? 1 : 0);
    }
    return stepCount;
  }

  boolean isSplitFinished() {
    return EDGES.stream().allMatch(edge -> getState(edge) == Handover.State.FINISHED);
  }

  /** Returns the parent or the child of a handover that is cutting over, or else any shard. */
  SeedCluster drawBusyShard() {
    for (Edge edge : EDGES) {
      if (getState(edge) == Handover.State.FROZEN || getState(edge) == Handover.State.DROPPING) {
        return shards.get(root.random.nextBoolean() ? edge.parent() : edge.handover().child());
      }
    }
    return root.drawElement(shards);
  }

  void checkRecordPlacement() {
    for (SeedCluster shard : shards) {
      Invariant.SHARD_HOLDS_ONLY_ITS_RECORDS.check(
          IntStream.range(0, Shard.PARTITION_COUNT)
              .mapToObj(shard.getCommittedDirectory()::listTags)
              .flatMap(List::stream)
              .allMatch(tag -> listOwners(tag).getLast().equals(shard)),
          () -> "shard " + shards.indexOf(shard) + " holds a record of another shard");
    }
  }

  private void checkOwnershipPeriodically() {
    for (Edge edge : EDGES) {
      Handover.State state = getState(edge);
      Invariant.ONE_SHARD_SERVES_A_HASH.check(
          state != Handover.State.COPYING || !isChildActive(edge), edge::toString);
      Invariant.DROP_FOLLOWS_ACTIVATION.check(
          state.compareTo(Handover.State.DROPPING) < 0 || isChildActive(edge), edge::toString);
    }
    root.events.schedule(CHECK_PERIOD_NANOS, this::checkOwnershipPeriodically);
  }

  private Handover.State getState(Edge edge) {
    return getOwnership(edge.parent()).getState(edge.handover());
  }

  private boolean isChildActive(Edge edge) {
    return getOwnership(edge.handover().child()).isActivated();
  }

  private Ownership getOwnership(int shard) {
    return shards.get(shard).getCommittedDirectory().getOwnership();
  }

  private List<Handover> listHandovers(int parent) {
    return EDGES.stream()
        .filter(edge -> isSplitPlanned && edge.parent() == parent)
        .map(Edge::handover)
        .toList();
  }

  private CompletableFuture<byte[]> sendRequest(int child, byte[] request) {
    var result = new CompletableFuture<byte[]>();
    SplitRequest.Body body = SplitCodec.decodeRequest(request).body();
    sendMessage(
        () -> {
          SeedCluster shard = shards.get(child);
          SimulatedGateway gateway = shard.drawLeader();
          for (RecordTag tag : listWrittenTags(body)) {
            shard.contacts.onWriteArrived(gateway.getName(), tag, root.events.getEventNumber());
          }
          var _ =
              gateway
                  .getShard()
                  .handleSplitRequest(request)
                  .thenAccept(
                      reply ->
                          sendMessage(
                              () -> {
                                recordAllowedDrops(child, body);
                                result.complete(reply);
                              }));
        });
    return result;
  }

  private static List<RecordTag> listWrittenTags(SplitRequest.Body body) {
    return switch (body) {
      case SplitRequest.PutRecord put -> List.of(put.tag());
      case SplitRequest.PutCover cover -> List.of(cover.put().tag());
      case SplitRequest.FillPlaceholder fill -> List.of(fill.put().tag());
      case SplitRequest.RemoveRecord removal -> List.of(removal.tag());
      default -> List.of();
    };
  }

  /** A parent deletes a moved record only after it has asked the child about it. */
  private void recordAllowedDrops(int child, SplitRequest.Body body) {
    for (Edge edge : EDGES) {
      if (edge.handover().child() == child && body instanceof SplitRequest.ListPlaceholders list) {
        ContactChecker contacts = shards.get(edge.parent()).contacts;
        list.tags().forEach(tag -> contacts.onDropAllowed(tag, root.events.getEventNumber()));
      }
    }
  }

  private void sendMessage(Runnable delivery) {
    if (root.random.nextDouble() >= messageFaultProbability) {
      root.events.schedule(root.network.drawLatency(), delivery);
    } else if (root.random.nextBoolean()) {
      root.events.schedule(root.random.nextLong(MAX_MESSAGE_DELAY_NANOS), delivery);
    }
  }
}
