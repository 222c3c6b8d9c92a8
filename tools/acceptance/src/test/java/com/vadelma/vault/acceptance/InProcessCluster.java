package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.StoredRecord;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.client.VaultException;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.common.ProviderConfig;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.crypto.ArrayLabels;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.deployment.ClusterFile;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.gateway.GatewayConversion;
import com.vadelma.vault.gateway.GatewayNode;
import com.vadelma.vault.gateway.Instrumentation;
import com.vadelma.vault.migration.converter.ConversionListener;
import com.vadelma.vault.migration.converter.ConversionListener.CommitStep;
import com.vadelma.vault.migration.converter.ConversionListener.ShardStep;
import com.vadelma.vault.migration.converter.ConversionOptions;
import com.vadelma.vault.migration.reader.PagedFormat;
import com.vadelma.vault.migration.reader.PagedKeys;
import com.vadelma.vault.migration.reader.ReaderEnvironment;
import com.vadelma.vault.network.EventLoops;
import com.vadelma.vault.postgresql.DatabaseRegistry;
import com.vadelma.vault.postgresql.PostgresqlStorageTransport;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.NettyStorageTransport;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.provider.ProviderNode;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The production nodes of a cluster directory, on threads of this process, which start quickly. */
final class InProcessCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  /** Seeded pads, which write a third of the bytes. */
  static final ConversionOptions OPTIONS =
      new ConversionOptions(PadFormat.SEED, ShardSettings.DEFAULT_DUMMY_RATIO, false, false, 0);

  static final ConversionOptions FROM_BACKUP =
      new ConversionOptions(PadFormat.SEED, ShardSettings.DEFAULT_DUMMY_RATIO, true, false, 0);

  private static final int MAX_SHARD_COUNT = 2;

  /** Describes the nodes. It starts no process. */
  final LocalCluster nodes;

  final Keyring keyring;

  private final Map<String, ProviderNode> providers = new HashMap<>();
  private final EventLoopGroup loops = EventLoops.createGroup("test-storage", 1);
  private final NettyStorageTransport connections;
  private final PostgresqlStorageTransport postgresql;
  private final List<GatewayNode> gateways = new ArrayList<>();
  private @Nullable VaultClient client;

  enum Format {
    PAGES,
    ARRAYS
  }

  /** Ignores all progress. */
  static class QuietListener implements ConversionListener {
    @Override
    public void onShardProgress(int shard, ShardStep step, long doneCount, long recordCount) {}

    @Override
    public void onCommitStep(String gatewayName, CommitStep step) {}

    @Override
    public void onNotice(String text) {}
  }

  /** Creates or reopens the cluster in {@code directory}, and starts its provider nodes. */
  InProcessCluster(Path directory, LocalClusterOptions options) throws IOException {
    nodes = LocalCluster.open(directory, options);
    GatewayConfig config = GatewayConfig.load(getBundle("g0"));
    keyring = Keyring.fromBytes(config.keyWrapping().readSecret(config.keyringFile()));
    connections = new NettyStorageTransport(loops.next(), NodeTls.load(config.tlsDirectory()));
    postgresql = new PostgresqlStorageTransport(config, DatabaseRegistry.readSnapshot(config), 1);
    for (ClusterFile.Node node : nodes.getNodes()) {
      if (!node.hasGatewayRole()) {
        startProvider(node.name());
      }
    }
  }

  static InProcessCluster openFixture(String release) throws IOException {
    return openFixture(StoredDataFixture.DIRECTORY.resolve(release + ".tar.xz"));
  }

  static InProcessCluster openFixture(Path archive) throws IOException {
    return new InProcessCluster(
        StoredDataFixture.extractCluster(archive, StoredDataFixture.createOptions()),
        new LocalClusterOptions());
  }

  Path getDirectory() {
    return nodes.getDeployment().getDirectory();
  }

  void startProvider(String name) throws IOException {
    providers.put(name, ProviderNode.start(ProviderConfig.load(getBundle(name))));
  }

  void stopProvider(String name) throws IOException {
    Objects.requireNonNull(providers.remove(name)).close();
  }

  Path getBundle(String name) {
    return nodes.getNode(name).bundleDirectory();
  }

  List<Path> listGatewayBundles() {
    return nodes.getGatewayNames().stream().map(this::getBundle).toList();
  }

  /** Returns a client once every shard is served. */
  VaultClient startGateways() throws IOException {

    for (Path bundle : listGatewayBundles()) {
      gateways.add(GatewayNode.start(GatewayConfig.load(bundle), Instrumentation.NONE));
    }
    var started =
        new VaultClient(
            ClientConfig.readClusterFile(nodes.getClusterFile())
                .setRetryTimeout(Duration.ofMinutes(1)));
    client = started;
    assertThat(Polling.waitUntil(TIMEOUT, () -> isReady(started))).as("all are ready").isTrue();
    return started;
  }

  private boolean isReady(VaultClient prober) {
    try {
      return IntStream.range(0, gateways.size())
          .mapToObj(index -> prober.send(index, ApiRequest.of("GET", "/readyz")))
          .allMatch(
              reply -> reply.getStatus() == 200 && reply.parseJson().path("problems").isEmpty());
    } catch (VaultException _) {
      return false;
    }
  }

  /** Stops the gateways without a handover of their leaderships. */
  void stopGateways() {
    if (client != null) {
      client.close();
      client = null;
    }
    gateways.parallelStream().forEach(GatewayNode::close);
    gateways.clear();
  }

  void deleteGatewayDisks() throws IOException {
    for (String name : nodes.getGatewayNames()) {
      DurableFiles.deleteRecursively(nodes.getDataDirectory(name));
    }
  }

  void convertCluster(ConversionOptions options) throws IOException, InterruptedException {
    convertCluster(options, new QuietListener());
  }

  void convertCluster(ConversionOptions options, ConversionListener listener)
      throws IOException, InterruptedException {
    try (var conversion = new GatewayConversion(listGatewayBundles(), listener)) {
      conversion.convertCluster(options);
    }
  }

  /** Returns the extents of {@code format} that each node lists, without the tombstones. */
  Map<StorageMember, List<Label>> listExtents(Format format) throws IOException {
    GatewayConfig config = GatewayConfig.load(listGatewayBundles().getFirst());
    Map<StorageMember, List<Label>> extents = new HashMap<>();
    for (StorageMember node : MembershipFile.read(config.membershipFile()).nodes()) {
      for (int shard = 0; shard < MAX_SHARD_COUNT; shard++) {
        long owner =
            format == Format.PAGES
                ? new PagedKeys(shard, keyring).getOwner(node.provider())
                : new ArrayLabels(keyring, shard, node.provider()).getOwner();
        Label tombstone = new PagedKeys(shard, keyring).getTombstone(node.provider());
        listLabels(node, owner).stream()
            .filter(label -> !label.equals(tombstone))
            .forEach(label -> extents.computeIfAbsent(node, _ -> new ArrayList<>()).add(label));
      }
    }
    return extents;
  }

  List<Label> listLabels(StorageMember node, long owner) {
    var listing = (Response.Extents) sendRequest(node, new Request.ListExtents(owner));
    return listing.extents().stream().map(Response.ExtentSummary::extent).sorted().toList();
  }

  /** Repeats {@code request} while the node is unreachable, as during its first handshake. */
  Response sendRequest(StorageMember node, Request request) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      Response response = getTransport().sendAsync(node, request, TIMEOUT.toNanos()).join();
      if (!(response instanceof Response.Unreachable) || System.nanoTime() - deadlineNanos > 0) {
        return response;
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
    }
  }

  ReaderEnvironment createReaderEnvironment(StorageTransport transport) {
    Path bundle = getBundle("g0");
    Membership membership = MembershipFile.read(GatewayConfig.load(bundle).membershipFile());
    return new ReaderEnvironment(0, PagedFormat.readBundle(bundle), keyring, membership, transport);
  }

  StorageTransport getTransport() {
    return postgresql.combineWith(connections);
  }

  void waitUntilPagedExtentsAreDeleted() throws IOException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!listExtents(Format.PAGES).isEmpty()) {
      assertThat(deadlineNanos - System.nanoTime()).as("the time for the deletion").isPositive();
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
    }
  }

  /** Checks the records, ETags and deletes of a released archive. */
  static void assertFixtureRecords(VaultClient reader, Path directory) {
    Map<String, byte[]> expected = StoredDataFixture.generateRecords();
    Map<String, StoredRecord> actual = new HashMap<>();
    expected.keySet().forEach(id -> actual.put(id, reader.get(id).orElseThrow()));
    expected.forEach((id, body) -> assertThat(actual.get(id).body()).as(id).isEqualTo(body));
    for (var entry : StoredDataFixture.readEtags(directory).properties()) {
      assertThat(actual.get(entry.getKey()).etag()).isEqualTo(entry.getValue().asText());
    }
    StoredDataFixture.DELETED_IDS.forEach(id -> assertThat(reader.get(id)).as(id).isEmpty());
  }

  @Override
  public void close() throws IOException {
    stopGateways();
    connections.close();
    postgresql.close();
    var _ = loops.shutdownGracefully(50, 2000, TimeUnit.MILLISECONDS);
    for (String name : List.copyOf(providers.keySet())) {
      stopProvider(name);
    }
    DurableFiles.deleteRecursively(getDirectory());
  }
}
