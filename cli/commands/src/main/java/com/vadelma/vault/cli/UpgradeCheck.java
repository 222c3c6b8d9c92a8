package com.vadelma.vault.cli;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.common.Credentials.Right;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Release;
import com.vadelma.vault.deployment.Deployment;
import com.vadelma.vault.gateway.StorageSurvey;
import com.vadelma.vault.gateway.endpoints.CredentialRoutes;
import com.vadelma.vault.gateway.endpoints.CredentialRoutes.Listing;
import com.vadelma.vault.gateway.endpoints.KeyRoutes.KeyStatus;
import com.vadelma.vault.gateway.membership.ClusterReport;
import com.vadelma.vault.gateway.membership.ClusterReport.GatewayReport;
import com.vadelma.vault.gateway.membership.ClusterReport.NodeReport;
import com.vadelma.vault.gateway.membership.NodeProbe;
import com.vadelma.vault.postgresql.ServerCheck;
import com.vadelma.vault.protocol.Response.NodeState;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds what the upgrade of a running cluster to this release needs. Only reads. */
final class UpgradeCheck {
  /** While its peers restart, a node takes their new extents, and repair then copies to it. */
  private static final int MIN_HEADROOM_PERCENT = 5;

  private static final Duration MIN_CERTIFICATE_VALIDITY = Duration.ofDays(2);

  /** In the order of the output. */
  enum Kind {
    BEFORE("Before"),
    UPGRADE("Upgrade"),
    AFTER("After"),
    NOTE("Note");

    private final String heading;

    Kind(String heading) {
      this.heading = heading;
    }

    String getHeading() {
      return heading;
    }
  }

  record Finding(Kind kind, String text) {}

  private final Deployment deployment;
  private final ClusterReport report;
  private final VaultClient client;
  private final Set<Finding> findings = new LinkedHashSet<>();

  UpgradeCheck(Deployment deployment, ClusterReport report, VaultClient client) {
    this.deployment = deployment;
    this.report = report;
    this.client = client;
  }

  List<Finding> listFindings() {
    report
        .problems()
        .forEach(problem -> addFinding(Kind.BEFORE, "resolve this problem: %s".formatted(problem)));
    GatewayConfig config =
        GatewayConfig.load(deployment.getBundleDirectory(report.gateways().getFirst().name()));
    Map<String, NodeProbe.Result> probes =
        StorageSurvey.probeNodes(
            config,
            report.membership().nodes().stream()
                .filter(node -> node.kind() == StorageKind.NATIVE)
                .toList());
    checkStorageNodes(config, probes);
    checkGateways();
    checkSecrets();
    checkCredentials();
    return findings.stream().sorted(Comparator.comparing(Finding::kind)).toList();
  }

  private void checkStorageNodes(GatewayConfig config, Map<String, NodeProbe.Result> probes) {
    var namesByRelease = new TreeMap<String, List<String>>();
    var statesByProvider = new TreeMap<Integer, List<NodeState>>();
    var silentNames = new ArrayList<String>();
    for (StorageMember node : report.membership().nodes()) {
      if (node.kind() == StorageKind.POSTGRESQL) {
        checkPostgresql(node, config);
        continue;
      }
      NodeProbe.Result probe = Objects.requireNonNull(probes.get(node.name()));
      NodeReport reported = report.findNode(node.name()).orElseThrow();
      checkCertificate(node.name(), reported.certificateExpiry());
      NodeState state = probe.state();
      String release = state == null ? reported.version() : state.release();
      if (release != null) {
        namesByRelease.computeIfAbsent(release, _ -> new ArrayList<>()).add(node.name());
      }
      if (state == null) {
        silentNames.add(node.name());
        continue;
      }
      statesByProvider.computeIfAbsent(node.provider(), _ -> new ArrayList<>()).add(state);
      if (state.spareBytes() < state.usedBytes() / 100 * MIN_HEADROOM_PERCENT) {
        addFinding(
            Kind.BEFORE,
            "add space to node %s, whose %d MiB spare are under %d%% of its %d MiB of shares"
                .formatted(
                    node.name(),
                    state.spareBytes() >> 20,
                    MIN_HEADROOM_PERCENT,
                    state.usedBytes() >> 20));
      }
    }
    namesByRelease.remove(Release.VERSION);
    namesByRelease.forEach(
        (release, names) ->
            addFinding(
                Kind.UPGRADE,
                "provider nodes %s run %s; %s".formatted(names, release, describeSwitch())));
    statesByProvider.forEach(
        (provider, states) ->
            addFinding(
                Kind.NOTE,
                "provider %d uses %d MiB, and its fullest node has %d MiB spare"
                    .formatted(
                        provider,
                        states.stream().mapToLong(NodeState::usedBytes).sum() >> 20,
                        states.stream().mapToLong(NodeState::spareBytes).min().orElseThrow()
                            >> 20)));
    if (!silentNames.isEmpty()) {
      addFinding(
          Kind.BEFORE,
          "nodes %s do not answer this machine, so their disk headroom is unknown; run the check where they do"
              .formatted(silentNames));
    }
  }

  private void checkPostgresql(StorageMember node, GatewayConfig config) {
    String name = node.name();
    Optional<String> problem = ServerCheck.findProblem(config, node);
    if (problem.isPresent()) {
      addFinding(
          Kind.BEFORE,
          "this release cannot use the PostgreSQL server %s (%s)".formatted(name, problem.get()));
    } else if (config.readPostgresqlConnection(name).requiresStandby()) {
      addFinding(
          Kind.NOTE,
          "%s serves only while every standby in its synchronous_standby_names is connected; give its operator docs/operations/provider.md"
              .formatted(name));
    }
  }

  private void checkGateways() {
    var namesByRelease = new TreeMap<String, List<String>>();
    for (GatewayReport gateway : report.gateways()) {
      checkCertificate(gateway.name(), gateway.certificateExpiry());
      if (gateway.reachable()) {
        namesByRelease
            .computeIfAbsent(
                Objects.requireNonNullElse(gateway.version(), Release.FIRST_VERSION),
                _ -> new ArrayList<>())
            .add(gateway.name());
      }
      List<String> changes = deployment.listSettingChanges(gateway.name());
      if (!changes.isEmpty()) {
        addFinding(
            Kind.AFTER,
            "run 'vadelma membership prepare', and restart each gateway with its new gateway.json, which changes %s"
                .formatted(String.join(", ", changes)));
      }
    }
    namesByRelease.remove(Release.VERSION);
    namesByRelease.forEach(
        (release, names) ->
            addFinding(
                Kind.UPGRADE,
                "gateways %s run %s; %s".formatted(names, release, describeSwitch())));
    Integer cacheMib = deployment.readTopology().cacheMib();
    if (cacheMib != null) {
      addFinding(
          Kind.NOTE,
          "the topology sets cache_mib = %d; without the key, a gateway sizes its cache by its shards"
              .formatted(cacheMib));
    }
    deployment.describeRemovedSettings().ifPresent(text -> addFinding(Kind.AFTER, text));
  }

  private String describeSwitch() {
    return deployment.needsConversion()
        ? "switch them while all gateways are stopped"
        : "switch them one at a time, each after 'vadelma safe-to-stop'";
  }

  private void checkCertificate(String name, @Nullable String expiry) {
    if (expiry != null
        && Instant.parse(expiry).isBefore(Instant.now().plus(MIN_CERTIFICATE_VALIDITY))) {
      addFinding(
          Kind.BEFORE,
          "the certificate of %s expires at %s; run 'vadelma certificates renew'"
              .formatted(name, expiry));
    }
  }

  private void checkSecrets() {
    List<Path> misplaced = deployment.listMisplacedPassphrases();
    if (!misplaced.isEmpty()) {
      addFinding(
          Kind.AFTER,
          "the passphrase lies beside the keyring in %s; run 'vadelma membership prepare', give each gateway vadelma-secrets and its new gateway.json, and delete %s from its bundle and from saved copies"
              .formatted(misplaced, GatewayConfig.PASSPHRASE_FILE_NAME));
    }
    KeyStatus keys =
        Json.fromBytes(
            client.call(ApiRequest.of("GET", KeysCommand.PATH)).getBody(), KeyStatus.class);
    // Release 0.1.0 has no pending generations, and reports no current one.
    if (keys.currentGeneration() > 0 && KeysCommand.hasPendingGeneration(keys)) {
      addFinding(
          Kind.BEFORE,
          "key generation %d is pending; run 'vadelma keys activate'"
              .formatted(keys.generations().getLast()));
    }
  }

  private void checkCredentials() {
    Listing listing = new CredentialChanges(client).fetchListing();
    listing.credentials().stream()
        .flatMap(grant -> grant.describeUnsafePrefixes().stream())
        .forEach(warning -> addFinding(Kind.AFTER, warning));
    // Release 0.3.0 introduced the export right.
    if (report.gateways().stream()
        .filter(GatewayReport::reachable)
        .map(gateway -> Objects.requireNonNullElse(gateway.version(), Release.FIRST_VERSION))
        .noneMatch(Set.of(Release.FIRST_VERSION, "0.2.0")::contains)) {
      return;
    }
    List<String> names =
        listing.credentials().stream()
            .filter(
                grant ->
                    grant.rights().contains(Right.READ)
                        && Collections.disjoint(grant.rights(), Set.of(Right.ADMIN, Right.EXPORT)))
            .map(CredentialRoutes.ListedGrant::name)
            .toList();
    if (!names.isEmpty()) {
      addFinding(
          Kind.NOTE,
          "credentials %s cannot export under this release; once all gateways run it, issue those that must with the export right"
              .formatted(names));
    }
  }

  private void addFinding(Kind kind, String text) {
    findings.add(new Finding(kind, text));
  }
}
