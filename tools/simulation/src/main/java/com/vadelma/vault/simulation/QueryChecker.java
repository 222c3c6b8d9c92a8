package com.vadelma.vault.simulation;

import com.vadelma.vault.crypto.IndexKeys;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Gives stores their index keys, and checks the results of queries. It uses only what clients send
 * and receive.
 *
 * <p>A record certainly had a key throughout a query if a client saw it with that key before the
 * query, and either it still has that version afterwards, or all its stores have the key and no
 * client has tried to delete it.
 */
final class QueryChecker {
  private static final int KEYS_PER_KIND = 6;

  private record Observation(long version, IndexKeys keys) {}

  private final String idPrefix;
  private final Map<String, Observation> observations = new TreeMap<>();
  private final Set<String> deletedIds = new HashSet<>();
  private int recoveryCount;

  QueryChecker(String idPrefix) {
    this.idPrefix = idPrefix;
  }

  /** A record may have one key that depends on its id, and one that depends on its body. */
  IndexKeys selectKeys(String id, byte[] body) {
    var keys = new ArrayList<String>();
    if (Math.floorMod(id.hashCode(), KEYS_PER_KIND + 1) < KEYS_PER_KIND) {
      keys.add(selectConstantKey(id));
    }
    if (body.length % 4 != 0) {
      keys.add(formatKey(KEYS_PER_KIND + body.length / 4 % KEYS_PER_KIND));
    }
    return IndexKeys.of(keys);
  }

  private String selectConstantKey(String id) {
    int number = Math.floorMod(id.hashCode(), KEYS_PER_KIND + 1);
    return number < KEYS_PER_KIND ? formatKey(number) : "";
  }

  String drawKey(RandomGenerator random) {
    return formatKey(random.nextInt(2 * KEYS_PER_KIND));
  }

  private String formatKey(int number) {
    return idPrefix + "=" + number;
  }

  void onDeleteSent(String id) {
    deletedIds.add(id);
  }

  void onAnswered(String id, Operation operation, Outcome outcome) {
    if (outcome instanceof Outcome.Found found) {
      observations.put(id, new Observation(found.version(), selectKeys(id, found.body())));
    } else if (operation instanceof Operation.Store store
        && outcome instanceof Outcome.Stored stored) {
      observations.put(id, new Observation(stored.version(), store.indexKeys()));
    }
  }

  /** A recovery may take records back to earlier versions. */
  void onRecovery() {
    observations.clear();
    recoveryCount++;
  }

  /** The check of one query, from before its first request. */
  final class Query {
    final String key;
    private final int initialRecoveryCount = recoveryCount;
    private final Map<String, Long> missingVersions = new TreeMap<>();
    private final Set<String> returnedIds = new HashSet<>();

    Query(String key) {
      this.key = key;
      observations.forEach(
          (id, observation) -> {
            if (observation.keys().containsKey(key)) {
              missingVersions.put(id, observation.version());
            }
          });
    }

    void checkRecord(Outcome.Found record) {
      String id = new String(record.id(), StandardCharsets.UTF_8);
      Invariant.QUERY_IS_EXACT.check(returnedIds.add(id), () -> key + " returned " + id + " twice");
      IndexKeys storedKeys = selectKeys(id, record.body());
      Invariant.QUERY_IS_EXACT.check(
          storedKeys.containsKey(key) && storedKeys.equals(record.indexKeys()),
          () -> key + " returned " + id + ", which was stored with " + storedKeys.getKeys());
      missingVersions.remove(id);
    }

    /** Follows the last page. Returns the ids to fetch for {@link #checkLaterVersion}. */
    List<String> checkCompleteness() {
      for (String id : missingVersions.keySet()) {
        Invariant.QUERY_IS_COMPLETE.check(
            recoveryCount > 0 || deletedIds.contains(id) || !selectConstantKey(id).equals(key),
            () -> key + " omitted " + id + ", which always has it");
      }
      return List.copyOf(missingVersions.keySet());
    }

    void checkLaterVersion(String id, long version) {
      Invariant.QUERY_IS_COMPLETE.check(
          recoveryCount != initialRecoveryCount
              || !Objects.equals(missingVersions.get(id), version),
          () -> key + " omitted " + id + ", which had version " + version + " throughout");
    }
  }
}
