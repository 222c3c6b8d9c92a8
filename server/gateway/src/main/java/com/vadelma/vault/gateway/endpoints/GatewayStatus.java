package com.vadelma.vault.gateway.endpoints;

import com.vadelma.vault.consensus.GroupStatus;
import com.vadelma.vault.gateway.routing.PeerMethod;
import com.vadelma.vault.shard.api.ShardStatus;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/status}: one gateway's view.
 *
 * @param version the release that the gateway runs
 * @param problems what {@code /readyz} reports as missing; empty when every shard is served
 * @param admissionProblems those for which it admits no request; null from release 0.3.0
 * @param networkFaults the broken links that clients do not notice
 * @param keyWarnings what its keys or passphrase need; null from release 0.2.0
 * @param certificateExpiry in ISO 8601
 * @param keyGenerations the generations in this gateway's keyring, oldest first
 * @param auditHead the number of audit blocks on disk and the last one's MAC
 */
public record GatewayStatus(
    String name,
    String version,
    List<String> problems,
    @Nullable List<String> admissionProblems,
    List<String> networkFaults,
    @Nullable List<String> keyWarnings,
    String certificateExpiry,
    int shardCount,
    long membershipVersion,
    long credentialsVersion,
    List<Integer> keyGenerations,
    String auditHead,
    List<ShardStatus> shards,
    List<GroupStatus> raft) {
  /** Asks another gateway for its status. The request is ignored. */
  public static final PeerMethod<Boolean, GatewayStatus> FETCH =
      new PeerMethod<>("status", Boolean.class, GatewayStatus.class);

  /** Returns the shards that a gateway stores or has split off, but that its shard map lacks. */
  public static final PeerMethod<Boolean, int[]> LIST_UNMAPPED_SHARDS =
      new PeerMethod<>("split.unmapped-shards", Boolean.class, int[].class);

  /** Returns what keeps this gateway from taking over the clients and shards of another. */
  public List<String> listFaults() {
    return Stream.concat(
            Stream.ofNullable(admissionProblems).flatMap(List::stream), networkFaults.stream())
        .toList();
  }
}
