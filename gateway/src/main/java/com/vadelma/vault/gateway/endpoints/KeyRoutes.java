package com.vadelma.vault.gateway.endpoints;

import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.gateway.audit.AuditEntry.Action;
import com.vadelma.vault.gateway.documents.ClusterDocuments;
import com.vadelma.vault.gateway.http.Problem;
import com.vadelma.vault.gateway.http.ProblemException;
import com.vadelma.vault.gateway.http.Reply;
import com.vadelma.vault.gateway.http.Route;
import com.vadelma.vault.gateway.routing.PeerCaller;
import com.vadelma.vault.shard.ShardStatus;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** Shows, rotates and retires key generations. */
public record KeyRoutes(ClusterDocuments documents, PeerCaller caller, int shardCount) {
  /**
   * The state of the keys.
   *
   * @param generations oldest first; the last one seals new pages
   * @param oldestNeededGeneration no generation from this one on may be retired
   * @param obstacles why the older generations are still needed
   */
  public record KeyStatus(
      List<Integer> generations, int oldestNeededGeneration, List<String> obstacles) {}

  public List<Route> getRoutes() {
    return List.of(
        Route.ofAdmin("GET", "keys", Action.INSPECT, _ -> describeKeys()),
        Route.ofAdmin("POST", "keys/rotate", Action.ROTATE_KEYS, _ -> rotateKeys()),
        Route.ofAdmin("POST", "keys/retire", Action.RETIRE_KEYS, _ -> retireKeys()));
  }

  private Reply describeKeys() throws InterruptedException {
    return Reply.ofJson(200, collectKeyStatus());
  }

  private Reply rotateKeys() throws InterruptedException {
    documents.getKeyring().updateValue(keyring -> keyring.addGeneration(new SecureRandom()));
    return describeKeys();
  }

  private Reply retireKeys() throws InterruptedException {
    KeyStatus status = collectKeyStatus();
    int oldestNeeded = status.oldestNeededGeneration();
    if (oldestNeeded > status.generations().getFirst()) {
      documents.getKeyring().updateValue(keyring -> keyring.retireGenerationsBefore(oldestNeeded));
    } else if (status.generations().size() > 1) {
      throw new ProblemException(
          Problem.CONFLICT,
          "Key generation %d is still needed: %s. Retry later."
              .formatted(oldestNeeded, String.join("; ", status.obstacles())));
    }
    return describeKeys();
  }

  /**
   * Every gateway must answer. One that does not may lack the current generation, and could still
   * write pages under an old one.
   */
  private KeyStatus collectKeyStatus() throws InterruptedException {
    Keyring keyring = documents.getKeyring().get();
    List<Integer> generations = keyring.getGenerations().stream().sorted().toList();
    var needs = new GenerationNeeds(keyring.getCurrentGeneration());
    var ledShards = new HashSet<Integer>();
    for (GatewayMember member : documents.getMembership().get().gateways()) {
      try {
        GatewayStatus status = caller.callGateway(member.name(), GatewayStatus.FETCH, true).get();
        needs.addNeed(status.keyGenerations().getLast(), member.name() + " lacks the newest key");
        for (ShardStatus shard : status.shards()) {
          needs.addNeed(
              shard.oldestKeyGeneration(), "shard " + shard.shard() + " has pages left to sweep");
          if (shard.leader() != null && shard.leader().refusalCause() == null) {
            ledShards.add(shard.shard());
          }
        }
      } catch (ExecutionException e) {
        needs.addNeed(generations.getFirst(), member.name() + " is unreachable");
      }
    }
    if (ledShards.size() < shardCount) {
      needs.addNeed(generations.getFirst(), "a shard has no serving leader");
    }
    return new KeyStatus(generations, needs.oldest, needs.reasons.stream().distinct().toList());
  }

  private static final class GenerationNeeds {
    private final int current;
    private final List<String> reasons = new ArrayList<>();
    private int oldest;

    GenerationNeeds(int current) {
      this.current = current;
      oldest = current;
    }

    void addNeed(int generation, String reason) {
      if (generation < current) {
        oldest = Math.min(oldest, generation);
        reasons.add(reason);
      }
    }
  }
}
