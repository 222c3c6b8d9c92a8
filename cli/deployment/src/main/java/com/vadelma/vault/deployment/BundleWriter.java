package com.vadelma.vault.deployment;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.KeyWrapping;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.common.NodeCertificate;
import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.common.PemFiles;
import com.vadelma.vault.common.ProviderConfig;
import com.vadelma.vault.common.RevocationList;
import com.vadelma.vault.common.ShardSettings;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes one bundle for each node. A provider's bundle holds its configuration, its own TLS key and
 * public certificates, and nothing else. Paths inside a bundle are relative, so it can be moved.
 */
final class BundleWriter {
  static final Path TLS_DIRECTORY = Path.of("tls");
  private static final Path MEMBERSHIP_FILE = Path.of("membership.json");
  private static final Path POSTGRESQL_DIRECTORY = Path.of("postgresql");
  private static final String STATE_DIRECTORY = "/var/lib/vadelma/";
  private static final long DEFAULT_RESERVE_MIB = 256;

  private static final int MIB_SHIFT = 20;

  /** That of the gateway.json of release 0.4.0. */
  private static final int UNCONVERTED_FORMAT_VERSION = 3;

  private static final SettingsOverrides EARLIER_DEFAULTS =
      new SettingsOverrides(
          Map.of(
              "space_factor",
              2,
              "min_pad_pool_size",
              1024,
              "relocation_floor",
              1000,
              "pad_pool_fraction",
              0.25,
              "forward_writes",
              0));

  private final Deployment deployment;
  private final Topology topology;
  private final DeploymentState state;
  private final ShardSettings settings;
  private final RevocationList revocations;

  BundleWriter(Deployment deployment, Topology topology, DeploymentState state) {
    this.deployment = deployment;
    this.topology = topology;
    this.state = state;
    settings = state.getFixedSettings().merge(topology.resolveSettings()).toSettings();
    revocations = deployment.getRevocations().readList();
  }

  /** Writes the bundles and returns their description. */
  ClusterFile writeBundles() throws IOException {
    for (var entry : listCertificateHosts().entrySet()) {
      writeTlsFiles(entry.getKey(), entry.getValue());
    }
    var nodes = new ArrayList<ClusterFile.Node>();
    for (Topology.Node node : listNativeNodes()) {
      nodes.add(writeProviderBundle(node));
    }
    for (Topology.Gateway gateway : topology.gateways()) {
      nodes.add(writeGatewayBundle(gateway));
    }
    if (!revocations.isEmpty()) {
      // Clients look for the list beside their CA file.
      revocations.writeDurably(deployment.getCaFile().resolveSibling(RevocationList.FILE_NAME));
    }
    return new ClusterFile(
        topology.listServingGateways().stream().map(Topology.Gateway::formatUrl).toList(),
        deployment.getCaFile(),
        deployment.getTokenFile(),
        nodes);
  }

  List<Path> renewCertificates() throws IOException {
    var files = new ArrayList<Path>();
    for (var entry : listCertificateHosts().entrySet()) {
      // Replaces a revoked key first, because a new certificate would make it valid again.
      writeTlsFiles(entry.getKey(), entry.getValue());
      Path file = getTlsFile(entry.getKey(), NodeTls.CERTIFICATE_FILE);
      PublicKey publicKey = PemFiles.readCertificate(file).getPublicKey();
      issueCertificate(entry.getKey(), publicKey, entry.getValue());
      files.add(file);
    }
    return files;
  }

  private List<Topology.Node> listNativeNodes() {
    return topology.nodes().stream().filter(node -> node.postgresql() == null).toList();
  }

  private Map<NodeIdentity, List<String>> listCertificateHosts() {
    var hostsByNode = new LinkedHashMap<NodeIdentity, List<String>>();
    for (Topology.Gateway gateway : topology.gateways()) {
      var hosts = new ArrayList<>(List.of(gateway.host()));
      hosts.addAll(requireNonNullElse(gateway.aliases(), List.of()));
      hostsByNode.put(NodeIdentity.ofGateway(gateway.name()), hosts);
    }
    for (Topology.Node node : listNativeNodes()) {
      hostsByNode.put(
          NodeIdentity.ofProviderNode(node.provider(), node.name()), List.of(node.host()));
    }
    return hostsByNode;
  }

  /** Writes a new key and certificate unless the bundle has a certificate that is not revoked. */
  private void writeTlsFiles(NodeIdentity node, List<String> hosts) throws IOException {
    if (deployment.getRevocations().findValidSerialNumber(node.name(), revocations).isEmpty()) {
      Deployment.createPrivateDirectory(deployment.getBundleDirectory(node.name()));
      DurableFiles.createDirectories(getTlsFile(node, ""));
      copyIfAbsent(NodeTls.GATEWAY_AUTHORITY_FILE, getTlsFile(node, ""));
      copyIfAbsent(NodeTls.PROVIDER_AUTHORITY_FILE, getTlsFile(node, ""));
      PublicKey publicKey = CertificateAuthority.writeNewKey(getTlsFile(node, NodeTls.KEY_FILE));
      issueCertificate(node, publicKey, hosts);
    }
    if (!revocations.isEmpty()) {
      revocations.writeDurably(getTlsFile(node, RevocationList.FILE_NAME));
    }
  }

  private void issueCertificate(NodeIdentity node, PublicKey publicKey, List<String> hosts)
      throws IOException {
    String authorityFile =
        node.isGateway() ? NodeTls.GATEWAY_AUTHORITY_FILE : NodeTls.PROVIDER_AUTHORITY_FILE;
    new CertificateAuthority(deployment.getAuthorityFile(authorityFile))
        .issueCertificate(
            getTlsFile(node, NodeTls.CERTIFICATE_FILE),
            new NodeCertificate(node, revocations.getValidGeneration(node.name())),
            publicKey,
            hosts,
            Duration.ofDays(topology.resolveCertificateDays()));
  }

  private ClusterFile.Node writeProviderBundle(Topology.Node node) throws IOException {
    Path bundle = deployment.getBundleDirectory(node.name());
    long capacityMib = requireNonNullElse(node.capacityMib(), 0L);

    long defaultReserveMib =
        capacityMib == 0 ? DEFAULT_RESERVE_MIB : Math.min(DEFAULT_RESERVE_MIB, capacityMib / 32);
    Json.writeFileDurably(
        bundle.resolve(ProviderConfig.FILE_NAME),
        new ProviderConfig(
            ProviderConfig.FORMAT_VERSION,
            state.clusterId(),
            node.name(),
            node.provider(),
            requireNonNullElse(node.listen(), node.host()),
            node.port(),
            TLS_DIRECTORY,
            resolveDirectory(node.dataDirectory(), node.name(), "data"),
            node.requestLog() == null ? null : Path.of(node.requestLog()),
            capacityMib << MIB_SHIFT,
            requireNonNullElse(node.reserveMib(), defaultReserveMib) << MIB_SHIFT,
            ProviderConfig.computeErasureTimeoutSeconds(settings.erasureDeadlineSeconds())));
    ProviderConfig config = ProviderConfig.load(bundle);
    return new ClusterFile.Node(
        node.name(),
        "provider",
        node.provider(),
        getPidFile(node.name()),
        config.dataDirectory(),
        config.requestLog(),
        bundle,
        node.host(),
        node.port(),
        null);
  }

  private ClusterFile.Node writeGatewayBundle(Topology.Gateway gateway) throws IOException {
    Path bundle = deployment.getBundleDirectory(gateway.name());
    KeyWrapping wrapping = topology.keyring();
    if (wrapping == null) {
      wrapping = KeyWrapping.withPassphraseFile(bundle.relativize(deployment.getPassphraseFile()));
    }
    copyIfAbsent(Deployment.KEYRING_FILE, bundle);
    // The directories of releases before 0.4.0 have no fingerprint.
    if (Files.exists(deployment.getAuthorityFile(GatewayConfig.FINGERPRINT_FILE_NAME))) {
      copyIfAbsent(GatewayConfig.FINGERPRINT_FILE_NAME, bundle);
    }
    copyIfAbsent(Deployment.CREDENTIALS_FILE, bundle);
    updateMembership(bundle, state.membership(), state.clusterId());
    for (Topology.Node node : topology.nodes()) {
      if (node.postgresql() != null) {
        Path directory = bundle.resolve(POSTGRESQL_DIRECTORY);
        DurableFiles.createDirectories(directory);
        Json.writeFileDurably(directory.resolve(node.name() + ".json"), node.postgresql());
      }
    }
    ObjectNode config = Json.MAPPER.valueToTree(createGatewayConfig(gateway, wrapping));
    if (state.needsConversion()) {
      restoreEarlierFormat(config);
    }
    Json.writeFileDurably(bundle.resolve(GatewayConfig.FILE_NAME), config);
    if (topology.keyring() == null) {
      // Deletes the copy of the passphrase that release 0.1.0 put into the bundle.
      DurableFiles.deleteRecursively(bundle.resolve(Deployment.PASSPHRASE_FILE));
    }
    return new ClusterFile.Node(
        gateway.name(),
        gateway.hasWorkerRole() ? "worker" : "gateway",
        null,
        getPidFile(gateway.name()),
        GatewayConfig.load(bundle).dataDirectory(),
        null,
        bundle,
        gateway.host(),
        gateway.port(),
        gateway.zone());
  }

  /** The conversion needs these keys, and until it has run the earlier release does. */
  private void restoreEarlierFormat(ObjectNode config) {
    var values = EARLIER_DEFAULTS.merge(topology.resolveSettings()).merge(state.getFixedSettings());
    ObjectNode tree =
        config
            .put("format_version", UNCONVERTED_FORMAT_VERSION)
            .withObjectProperty("shard_settings");
    tree.remove(ShardSettings.CONVERSION_KEYS);
    for (String key : values.listRemovedKeys()) {
      // Those releases refuse 1E+3 as an integer.
      var value = (BigDecimal) requireNonNull(values.values().get(key));
      tree.putRawValue(key, new RawValue(value.stripTrailingZeros().toPlainString()));
    }
  }

  /** Writes {@code committed} into {@code bundle}, unless that has the same or a later version. */
  static void updateMembership(Path bundle, Membership committed, String clusterId)
      throws IOException {
    Path file = bundle.resolve(MEMBERSHIP_FILE);
    if (!Files.exists(file) || MembershipFile.read(file).version() < committed.version()) {
      MembershipFile.writeDurably(file, committed, clusterId);
    }
  }

  private GatewayConfig createGatewayConfig(Topology.Gateway gateway, KeyWrapping wrapping) {
    return new GatewayConfig(
        GatewayConfig.FORMAT_VERSION,
        state.clusterId(),
        gateway.name(),
        requireNonNullElse(gateway.listen(), gateway.host()),
        gateway.port(),
        gateway.resolveForwardPort(),
        gateway.resolveRaftPort(),
        TLS_DIRECTORY,
        resolveDirectory(gateway.dataDirectory(), gateway.name(), "data"),
        resolveDirectory(gateway.auditDirectory(), gateway.name(), "audit"),
        state.shardCount(),
        state.replicaCount(),
        topology.cacheMib(),
        settings,
        MEMBERSHIP_FILE,
        Path.of(Deployment.KEYRING_FILE),
        wrapping,
        Path.of(Deployment.CREDENTIALS_FILE),
        POSTGRESQL_DIRECTORY,
        gateway.hasWorkerRole() ? GatewayConfig.Role.WORKER : null);
  }

  private static Path resolveDirectory(@Nullable String configured, String nodeName, String kind) {
    return Path.of(requireNonNullElse(configured, STATE_DIRECTORY + nodeName + "/" + kind));
  }

  private void copyIfAbsent(String authorityFile, Path directory) throws IOException {
    Path target = directory.resolve(authorityFile);
    if (!Files.exists(target)) {
      DurableFiles.writeAtomically(
          target, Files.readAllBytes(deployment.getAuthorityFile(authorityFile)));
    }
  }

  private Path getTlsFile(NodeIdentity node, String fileName) {
    return deployment.getBundleDirectory(node.name()).resolve(TLS_DIRECTORY).resolve(fileName);
  }

  private Path getPidFile(String nodeName) {
    return deployment.getDirectory().resolve("run").resolve(nodeName + ".pid");
  }
}
