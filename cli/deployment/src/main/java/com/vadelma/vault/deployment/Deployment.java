package com.vadelma.vault.deployment;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.ConfigFiles;
import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.KeyWrapping;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.common.Release;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.crypto.Keyring;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The directory that {@code init} writes. It holds every secret of a cluster.
 *
 * <pre>
 * VERSION         the last release that wrote the directory
 * topology.toml   the topology in use
 * cluster.json    for clients, with ca.pem and admin.token
 * authority/      the authorities' keys, the first keyring and credentials, deployment.json
 * bundles/NAME/   all that one node needs, except the keyring's passphrase
 * vadelma-secrets/  that passphrase, unless the topology sets [keyring]
 * </pre>
 */
public final class Deployment {
  static final String KEYRING_FILE = "keyring";
  static final String PASSPHRASE_FILE = GatewayConfig.PASSPHRASE_FILE_NAME;
  private static final String PASSPHRASE_DIRECTORY = "vadelma-secrets";
  static final String CREDENTIALS_FILE = "credentials.json";

  private final Path directory;

  private Deployment(Path directory) {
    this.directory = directory.toAbsolutePath().normalize();
  }

  /** Returns whether {@code directory} holds a complete deployment. */
  public static boolean exists(Path directory) {
    return Files.exists(directory.resolve(ClusterFile.FILE_NAME));
  }

  public static Deployment open(Path directory) {
    if (!exists(directory)) {
      throw new ConfigException(
          directory + " has no cluster.json; give the directory of 'init' or 'cluster start'");
    }
    Release.checkNoDowngrade(directory);
    return new Deployment(directory);
  }

  /** Creates the keys, certificates and bundles of a new cluster in an empty {@code directory}. */
  public static Deployment create(Path directory, Topology topology) throws IOException {
    var deployment = new Deployment(directory);
    new TopologyValidator(deployment.getTopologyFile(), topology).validateTopology();
    DurableFiles.createDirectories(directory);
    if (!listDirectory(directory).isEmpty()) {
      throw new ConfigException(
          directory + " is not empty, and keys are never overwritten; give a new directory");
    }
    // Fails in all but one of simultaneous commands, so that none deletes the keys of another.
    Files.createDirectory(deployment.getAuthorityFile(""));
    try {
      deployment.createAuthority(topology);
      DurableFiles.writeAtomically(deployment.getTopologyFile(), topology.toToml());
      deployment.writeBundles();
    } catch (IOException | RuntimeException e) {
      for (Path child : listDirectory(directory)) {
        DurableFiles.deleteRecursively(child);
      }
      throw e;
    }
    return deployment;
  }

  public Path getDirectory() {
    return directory;
  }

  public Path getTopologyFile() {
    return directory.resolve("topology.toml");
  }

  public Path getClusterFile() {
    return directory.resolve(ClusterFile.FILE_NAME);
  }

  public Path getBundleDirectory(String nodeName) {
    return directory.resolve("bundles").resolve(nodeName);
  }

  /** Returns the generated passphrase, which exists unless the topology sets {@code [keyring]}. */
  public Path getPassphraseFile() {
    return directory.resolve(PASSPHRASE_DIRECTORY).resolve(PASSPHRASE_FILE);
  }

  /** Returns the copies of the passphrase that release 0.1.0 put beside the keyrings. */
  public List<Path> listMisplacedPassphrases() {
    return Stream.concat(
            Stream.of(getAuthorityFile("")),
            ClusterFile.read(getClusterFile()).nodes().stream()
                .map(node -> getBundleDirectory(node.name())))
        .map(parent -> parent.resolve(PASSPHRASE_FILE))
        .filter(Files::exists)
        .toList();
  }

  public KeyWrapping readKeyWrapping() {
    return Objects.requireNonNullElse(
        readTopology().keyring(), KeyWrapping.withPassphraseFile(getPassphraseFile()));
  }

  public Topology readTopology() {
    return Topology.read(getTopologyFile());
  }

  /** Validates {@code topology}, makes it the one in use and calls {@link #writeBundles}. */
  public Membership replaceTopology(Topology topology) throws IOException {
    new TopologyValidator(getTopologyFile(), topology).validateTopology();
    checkFixedKeys(topology, readState());
    checkRemovals(topology, readState().membership());
    DurableFiles.writeAtomically(getTopologyFile(), topology.toToml());
    return writeBundles();
  }

  /**
   * Brings the bundles and cluster.json in line with the topology file and returns its membership.
   * New nodes get a bundle. Existing nodes keep their keys, certificates and credentials. Gateways
   * get the last membership that the cluster is known to have committed.
   */
  public Membership writeBundles() throws IOException {
    return DeploymentLock.runLocked(this, this::writeBundlesWhileLocked);
  }

  private Membership writeBundlesWhileLocked() throws IOException {
    Topology topology = readTopology();
    DeploymentState state = readState();
    checkFixedKeys(topology, state);
    checkRemovals(topology, state.membership());
    Membership target = assignNodeIds(topology);
    migratePassphrase();
    Json.writeFileDurably(
        getClusterFile(), new BundleWriter(this, topology, readState()).writeBundles());
    return target;
  }

  /**
   * Records {@code committed}, and returns the topology's membership with node ids that agree with
   * it. Those of {@link #writeBundles} may not, if this directory has missed a change.
   */
  public Membership planMembership(Membership committed) throws IOException {
    recordMembership(committed);
    return DeploymentLock.runLocked(this, () -> assignNodeIds(readTopology()));
  }

  /** Stores an id for each new node of {@code topology}, and returns its membership. */
  private Membership assignNodeIds(Topology topology) throws IOException {
    DeploymentState state = readState();
    var nodeNames = new LinkedHashSet<>(state.storageNodeNames());
    topology.nodes().forEach(node -> nodeNames.add(node.name()));
    writeStateDurably(state.withMembers(List.copyOf(nodeNames), state.membership()));
    return topology.toMembership(List.copyOf(nodeNames));
  }

  /**
   * Remembers a membership that the cluster has committed, and writes it into the gateways'
   * bundles. It first revokes the certificates of the members that have left, so that an
   * interruption skips none.
   */
  public void recordMembership(Membership committed) throws IOException {
    DeploymentLock.runLocked(this, () -> recordMembershipIfCurrent(committed));
  }

  private boolean recordMembershipIfCurrent(Membership committed) throws IOException {
    DeploymentState state = readState();
    if (committed.version() < state.membership().version()) {
      return false;
    }
    getRevocations().revokeRemovedMembers(state.membership(), committed);
    writeStateDurably(state.withCommittedMembership(committed));
    var names = new LinkedHashSet<>(committed.listGatewayNames());
    committed.workers().forEach(worker -> names.add(worker.name()));
    for (String name : names) {
      if (Files.isDirectory(getBundleDirectory(name))) {
        BundleWriter.updateMembership(getBundleDirectory(name), committed, readState().clusterId());
      }
    }
    return true;
  }

  /** Returns how {@link #writeBundles} would change the settings in a gateway's bundle. */
  public List<String> listSettingChanges(String gatewayName) {
    GatewayConfig config = GatewayConfig.load(getBundleDirectory(gatewayName));
    var actual = new TreeMap<String, Object>(SettingsOverrides.of(config.shardSettings()).values());
    Topology topology = readTopology();
    ShardSettings expected =
        readState().getFixedSettings().merge(topology.resolveSettings()).toSettings();
    var changes = new ArrayList<String>();
    SettingsOverrides.of(expected)
        .values()
        .forEach(
            (key, value) -> {
              if (!SettingsOverrides.isSameValue(value, actual.getOrDefault(key, value))) {
                changes.add("%s from %s to %s".formatted(key, actual.get(key), value));
              }
            });
    if (topology.cacheMib() == null && config.cacheMib() != null) {
      changes.add("cache_mib from " + config.cacheMib() + " to its default");
    }
    return changes;
  }

  /** Issues every node a new certificate for its existing key, and returns the files written. */
  public List<Path> renewCertificates() throws IOException {
    return DeploymentLock.runLocked(
        this, () -> new BundleWriter(this, readTopology(), readState()).renewCertificates());
  }

  /** Returns whether releases 0.1.0 to 0.4.0 created it, and no conversion is recorded. */
  public boolean needsConversion() {
    return readState().needsConversion();
  }

  /** Makes all later bundles have the format of {@code converted}, a gateway of this cluster. */
  public void recordConversion(GatewayConfig converted) throws IOException {
    ShardSettings settings = converted.shardSettings();
    if (!converted.clusterId().equals(readState().clusterId()) || converted.needsConversion()) {
      throw new ConfigException(
          "the gateway.json of %s is not that of a converted gateway of this cluster; copy the file from a gateway after 'vadelma upgrade convert'"
              .formatted(converted.name()));
    }
    DeploymentLock.runLocked(
        this,
        () -> {
          // Without these keys the topology is valid before and after the change of the state.
          Topology topology = readTopology();
          var values = new TreeMap<String, Object>(topology.resolveSettings().values());
          values.keySet().removeAll(ShardSettings.CONVERSION_KEYS);
          if (settings.dummyRatio() != ShardSettings.DEFAULT_DUMMY_RATIO) {
            values.put("dummy_ratio", settings.dummyRatio());
          }
          if (!new SettingsOverrides(values).equals(topology.resolveSettings())) {
            DurableFiles.writeAtomically(
                getTopologyFile(), topology.withSettings(new SettingsOverrides(values)).toToml());
          }
          writeStateDurably(readState().withConversion(settings.padFormat()));
          return writeBundlesWhileLocked();
        });
  }

  /** Returns a message if the topology has settings of earlier releases, which have no effect. */
  public Optional<String> describeRemovedSettings() {
    var keys = new ArrayList<>(readTopology().resolveSettings().listRemovedKeys());
    if (ConfigFiles.readText(getTopologyFile())
        .lines()
        .anyMatch(line -> line.matches("[^#]*" + Topology.Node.REMOVED_KEY + ".*"))) {
      keys.add(Topology.Node.REMOVED_KEY);
    }
    return keys.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the settings %s no longer apply; you can delete them from %s"
                .formatted(keys, getTopologyFile()));
  }

  public int readInitialShardCount() {
    return readState().shardCount();
  }

  public RevocationAuthority getRevocations() {
    return new RevocationAuthority(this);
  }

  Path getAuthorityFile(String name) {
    return directory.resolve("authority").resolve(name);
  }

  Path getTokenFile() {
    return directory.resolve("admin.token");
  }

  Path getCaFile() {
    return directory.resolve("ca.pem");
  }

  static void createPrivateDirectory(Path path) throws IOException {
    DurableFiles.createDirectories(path);
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
  }

  /** Moves the passphrase that release 0.1.0 kept beside the first keyring. */
  private void migratePassphrase() throws IOException {
    Path oldFile = getAuthorityFile(PASSPHRASE_FILE);
    if (Files.exists(oldFile) && readTopology().keyring() == null) {
      createPrivateDirectory(directory.resolve(PASSPHRASE_DIRECTORY));
      DurableFiles.writeAtomically(getPassphraseFile(), Files.readAllBytes(oldFile));
      DurableFiles.deleteRecursively(oldFile);
    }
  }

  private Path getStateFile() {
    return getAuthorityFile("deployment.json");
  }

  DeploymentState readState() {
    DeploymentState state = Json.readFile(getStateFile(), DeploymentState.class);
    ConfigFiles.checkFormatVersion(
        getStateFile(), state.formatVersion(), DeploymentState.FORMAT_VERSION);
    return state;
  }

  private void writeStateDurably(DeploymentState state) throws IOException {
    Json.writeFileDurably(getStateFile(), state);
    Release.recordVersionDurably(directory);
  }

  private void createAuthority(Topology topology) throws IOException {
    var random = new SecureRandom();
    String clusterId = UUID.randomUUID().toString();
    createPrivateDirectory(getAuthorityFile(""));
    Path gatewayAuthority = getAuthorityFile(NodeTls.GATEWAY_AUTHORITY_FILE);
    CertificateAuthority.createAuthority(gatewayAuthority, "Vadelma gateways " + clusterId);
    CertificateAuthority.createAuthority(
        getAuthorityFile(NodeTls.PROVIDER_AUTHORITY_FILE), "Vadelma providers " + clusterId);
    DurableFiles.writeAtomically(getCaFile(), Files.readAllBytes(gatewayAuthority));

    KeyWrapping wrapping = topology.keyring();
    if (wrapping == null) {
      Path passphraseFile = getPassphraseFile();
      createPrivateDirectory(directory.resolve(PASSPHRASE_DIRECTORY));
      DurableFiles.writeAtomically(passphraseFile, Credentials.generateToken(random) + "\n");
      wrapping = KeyWrapping.withPassphraseFile(passphraseFile);
    }
    Keyring keyring = Keyring.generate(random);
    wrapping.writeSecretDurably(getAuthorityFile(KEYRING_FILE), keyring.toBytes());
    DurableFiles.writeAtomically(
        getAuthorityFile(GatewayConfig.FINGERPRINT_FILE_NAME), keyring.computeFingerprint() + "\n");

    String token = Credentials.generateToken(random);
    DurableFiles.writeAtomically(getTokenFile(), token + "\n");
    var admin = Credentials.Credential.createAdmin("admin", Credentials.hashToken(token));
    new Credentials(1, List.of(admin)).writeDurably(getAuthorityFile(CREDENTIALS_FILE), clusterId);

    ShardSettings settings = topology.resolveSettings().toSettings();
    List<String> nodeNames = topology.nodes().stream().map(Topology.Node::name).toList();
    writeStateDurably(
        new DeploymentState(
            DeploymentState.FORMAT_VERSION,
            clusterId,
            null,
            null,
            null,
            settings.padFormat(),
            topology.resolveShardCount(),
            topology.resolveReplicaCount(),
            nodeNames,
            topology.toMembership(nodeNames)));
  }

  private void checkFixedKeys(Topology topology, DeploymentState state) {
    if (state.needsConversion()
        && topology.gateways().stream().anyMatch(Topology.Gateway::hasWorkerRole)) {
      throw new ConfigException(
          "a cluster of release 0.4.0 or earlier has no jobs for workers; add them after its"
              + " conversion");
    }
    int shardCount = Objects.requireNonNullElse(topology.shards(), state.shardCount());
    checkFixedKey("shards", shardCount, state.shardCount());
    checkAddresses(topology, state.membership());
    checkFixedKey("replicas", topology.resolveReplicaCount(), state.replicaCount());
    var requested = new TreeMap<String, Object>(topology.resolveSettings().values());
    state
        .getFixedSettings()
        .values()
        .forEach(
            (key, fixed) ->
                checkFixedKey("settings." + key, requested.getOrDefault(key, fixed), fixed));
  }

  private void checkAddresses(Topology topology, Membership committed) {
    Map<String, String> expectedAddresses = committed.listFixedAddresses();
    topology
        .toMembership(List.of())
        .listAddresses()
        .forEach(
            (name, address) -> {
              String expected = expectedAddresses.getOrDefault(name, address);
              if (!address.equals(expected)) {
                throw new ConfigException(
                    getTopologyFile(),
                    "host",
                    "the address of %s is %s, but was fixed when it joined; set it to %s, or add a member with a new name"
                        .formatted(name, address, expected));
              }
            });
  }

  private void checkFixedKey(String key, Object actual, Object expected) {
    if (!SettingsOverrides.isSameValue(actual, expected)) {
      throw new ConfigException(
          getTopologyFile(),
          key,
          "is %s, but was fixed when the cluster was created; set it to %s"
              .formatted(actual, expected));
    }
  }

  private void checkRemovals(Topology topology, Membership committed) {
    var activeNames = new LinkedHashSet<String>();
    committed.gateways().stream()
        .filter(gateway -> !gateway.draining())
        .forEach(gateway -> activeNames.add(gateway.name()));
    committed.nodes().stream()
        .filter(node -> !node.draining())
        .forEach(node -> activeNames.add(node.name()));
    topology.gateways().forEach(gateway -> activeNames.remove(gateway.name()));
    topology.nodes().forEach(node -> activeNames.remove(node.name()));
    if (!activeNames.isEmpty()) {
      throw new ConfigException(
          getTopologyFile(),
          "name",
          "%s must be drained before removal; restore each entry with draining = true, and run 'vadelma membership apply'"
              .formatted(activeNames));
    }
  }

  private static List<Path> listDirectory(Path path) throws IOException {
    try (var children = Files.list(path)) {
      return children.toList();
    }
  }
}
