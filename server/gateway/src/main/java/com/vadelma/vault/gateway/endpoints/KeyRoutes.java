package com.vadelma.vault.gateway.endpoints;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.gateway.audit.AuditEvent.Action;
import com.vadelma.vault.gateway.documents.ClusterDocuments;
import com.vadelma.vault.gateway.http.Problem;
import com.vadelma.vault.gateway.http.ProblemException;
import com.vadelma.vault.gateway.http.Reply;
import com.vadelma.vault.gateway.http.Route;
import com.vadelma.vault.gateway.routing.PeerCaller;
import com.vadelma.vault.shard.api.ShardStatus;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;

/** Shows, adds, activates and retires key generations. */
public record KeyRoutes(ClusterDocuments documents, PeerCaller caller) {
  /**
   * The state of the keys.
   *
   * @param generations oldest first
   * @param currentGeneration seals new data; a later generation is pending
   * @param oldestNeededGeneration no generation from this one on may be retired
   * @param obstacles why the older generations are still needed
   */
  public record KeyStatus(
      List<Integer> generations,
      int currentGeneration,
      int oldestNeededGeneration,
      List<String> obstacles) {}

  /**
   * A copy of the keyring, in a request or a response.
   *
   * @param savedKeyring the operator's copy of a gateway's keyring file, still wrapped
   */
  public record KeyringCopy(byte[] savedKeyring) {}

  public List<Route> getRoutes() {
    return List.of(
        Route.ofAdmin("GET", "keys", Action.INSPECT, _ -> describeKeys()),
        Route.ofAdmin("GET", "keys/copy", Action.INSPECT, _ -> copyKeyring()),
        Route.ofAdmin("POST", "keys/check", Action.INSPECT, this::checkCopy),
        Route.ofAdmin("POST", "keys/rotate", Action.ROTATE_KEYS, _ -> rotateKeys()),
        Route.ofAdmin("POST", "keys/activate", Action.ROTATE_KEYS, this::activateKeys),
        Route.ofAdmin("POST", "keys/retire", Action.RETIRE_KEYS, _ -> retireKeys()));
  }

  private Reply describeKeys() throws InterruptedException {
    return Reply.ofJson(200, collectKeyStatus());
  }

  /** Never refuses, because a refusal would say that the preceding change had no effect. */
  private Reply describeChangedKeys() throws InterruptedException {
    try {
      return describeKeys();
    } catch (ProblemException _) {
      throw new ProblemException(
          Problem.OUTCOME_UNKNOWN,
          "Too few gateways answered after the change to report its result. Run 'vadelma keys"
              + " status'.");
    }
  }

  private Reply copyKeyring() throws IOException {
    Keyring newest = documents.getKeyring().readCommittedValues().getLast();
    return Reply.ofJson(200, new KeyringCopy(documents.wrapKeyring(newest)));
  }

  private Reply checkCopy(Route.Request request) throws IOException {
    checkSavedKeys(
        openSavedKeyring(request), documents.getKeyring().readCommittedValues().getLast());
    return Reply.NO_CONTENT;
  }

  private static void checkSavedKeys(Keyring saved, Keyring current) {
    if (!saved.containsSecretsOf(current)) {
      throw new ProblemException(
          Problem.CONFLICT,
          "The saved keyring lacks a key of the generations %s. Save the keyring file of a running gateway again."
              .formatted(new TreeSet<>(current.getGenerations())));
    }
  }

  private Reply rotateKeys() throws IOException, InterruptedException {
    documents.checkKeyWrapping();
    documents.getKeyring().updateValue(keyring -> keyring.addPendingGeneration(new SecureRandom()));
    return describeChangedKeys();
  }

  /**
   * Activates the pending generation if the saved keyring holds every key, which proves that the
   * new key exists outside the gateways.
   */
  private Reply activateKeys(Route.Request request) throws IOException, InterruptedException {
    Keyring saved = openSavedKeyring(request);
    documents
        .getKeyring()
        .updateValue(
            keyring -> {
              checkSavedKeys(saved, keyring);
              return keyring.activateNewestGeneration();
            });
    return describeChangedKeys();
  }

  private Keyring openSavedKeyring(Route.Request request) throws IOException {
    byte[] wrapped = request.parseBody(KeyringCopy.class).savedKeyring();
    try {
      return documents.unwrapKeyring(wrapped);
    } catch (ConfigException | IllegalArgumentException e) {
      documents.checkKeyWrapping();
      throw new ProblemException(
          Problem.INVALID_ARGUMENT,
          "The gateway cannot unwrap saved_keyring. Give an unchanged copy of a gateway's keyring"
              + " file, and check the gateway's passphrase file or unwrap_command.");
    }
  }

  private Reply retireKeys() throws IOException, InterruptedException {
    KeyStatus status = collectKeyStatus();
    int oldestNeeded = status.oldestNeededGeneration();
    if (oldestNeeded > status.generations().getFirst()) {
      documents.checkKeyWrapping();
      documents.getKeyring().updateValue(keyring -> keyring.retireGenerationsBefore(oldestNeeded));
    } else if (status.generations().size() > 1) {
      throw new ProblemException(
          Problem.CONFLICT,
          "Key generation %d is still needed: %s. Retry later."
              .formatted(oldestNeeded, String.join("; ", status.obstacles())));
    }
    return describeChangedKeys();
  }

  /**
   * Finds the oldest generation that is still needed. All are needed while a gateway does not
   * answer, because it may lack the current one and write data under an old one.
   */
  private KeyStatus collectKeyStatus() throws InterruptedException {
    List<Keyring> keyrings = documents.getKeyring().readCommittedValues();
    Keyring keyring = keyrings.getLast();
    List<Integer> generations = keyring.getGenerations().stream().sorted().toList();
    var needs = new GenerationNeeds(keyring.getCurrentGeneration());
    Membership membership = documents.getMembership().get();
    needs.addNeed(keyrings.getFirst().getCurrentGeneration(), "a gateway lacks the current key");
    if (keyrings.size() < membership.listUndrainedNames().size()) {
      needs.addNeed(generations.getFirst(), "a gateway did not report its keys");
    }
    var ledShards = new HashSet<Integer>();
    int shardCount = documents.getShardMap().get().countShards();
    for (GatewayMember member : membership.gateways()) {
      try {
        GatewayStatus status = caller.callGateway(member.name(), GatewayStatus.FETCH, true).get();
        shardCount = Math.max(shardCount, status.shardCount());
        for (ShardStatus shard : status.shards()) {
          // A follower may be replaying log entries from before the last retirement.
          if (shard.leader() != null || shard.oldestKeyGeneration() >= generations.getFirst()) {
            needs.addNeed(
                shard.oldestKeyGeneration(),
                "shard " + shard.shard() + " has data left to rewrite");
          }
          if (shard.leader() != null && shard.leader().servesFetches()) {
            ledShards.add(shard.shard());
          }
        }
        for (int shard :
            caller.callGateway(member.name(), GatewayStatus.LIST_UNMAPPED_SHARDS, true).get()) {
          needs.addNeed(generations.getFirst(), "shards.json lacks shard " + shard);
        }
      } catch (ExecutionException e) {
        needs.addNeed(generations.getFirst(), member.name() + " is unreachable");
      }
    }
    if (ledShards.size() < shardCount) {
      needs.addNeed(generations.getFirst(), "a shard has no serving leader");
    }
    if (keyring.hasPendingGeneration()) {
      needs.reasons.add(
          "generation %d is pending until 'vadelma keys activate'"
              .formatted(keyring.getNewestGeneration()));
    }
    return new KeyStatus(
        generations,
        keyring.getCurrentGeneration(),
        needs.oldest,
        needs.reasons.stream().distinct().toList());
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
