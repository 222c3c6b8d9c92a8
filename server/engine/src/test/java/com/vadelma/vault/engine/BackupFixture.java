package com.vadelma.vault.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.crypto.ArrayLabels;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.engine.backup.ShardRecovery;
import com.vadelma.vault.engine.backup.ShardRecovery.RecoveredShard;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.ShardStatus;
import com.vadelma.vault.storage.backup.BackupName;
import com.vadelma.vault.storage.backup.BackupName.Kind;
import com.vadelma.vault.storage.memory.MemoryNode;
import com.vadelma.vault.storage.memory.MemoryProviders;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A shard, with the faults and observations that concern its backup. */
final class BackupFixture {
  /** A marker has only a header, and every other item has at least a cell. */
  private static final int MAX_MARKER_BYTES = 1024;

  final ShardFixture fixture;

  private final List<ArrayLabels> labels;

  BackupFixture() {
    this(createSettings(86_400, 60));
  }

  BackupFixture(ShardSettings settings) {
    fixture = new ShardFixture(settings, 7, 1);
    labels = IntStream.range(0, 4).mapToObj(p -> new ArrayLabels(fixture.keyring, 0, p)).toList();
  }

  static ShardSettings createSettings(long erasureDeadlineSeconds, long nodeReplacementSeconds) {
    ShardSettings defaults = ShardSettings.DEFAULT;
    return new ShardSettings(
            defaults.roundDelayMicros(), erasureDeadlineSeconds, nodeReplacementSeconds)
        .withPads(PadFormat.SEED);
  }

  static Operation.Delete createDelete(int id) {
    return new Operation.Delete(ShardFixture.computeTag(id), Precondition.NONE, null);
  }

  static boolean isBackupPut(Request request) {
    return request instanceof Request.Put put && put.stream() == Request.Put.Stream.BACKUP;
  }

  static boolean isMarker(Request request) {
    return isBackupPut(request) && ((Request.Put) request).shares().length < MAX_MARKER_BYTES;
  }

  void advanceMillis(long millis) {
    fixture.scheduler.advanceTime(Duration.ofMillis(millis));
  }

  /** Keeps the shard in use. */
  void fetchFor(long millis) {
    for (long elapsed = 0; elapsed < millis; elapsed += 1000) {
      fixture.submit(ShardFixture.createFetch(0));
      advanceMillis(1000);
    }
  }

  int countPutsWithin(long millis) {
    int[] count = {0};
    fixture.providers.setRequestListener((_, r) -> count[0] += r instanceof Request.Put ? 1 : 0);
    advanceMillis(millis);
    return count[0];
  }

  ShardStatus getStatus() {
    var status = fixture.shard.getStatus();
    fixture.runUntil(status::isDone);
    return status.join();
  }

  ShardStatus.LeaderStatus getLeaderStatus() {
    return getStatus().leader();
  }

  /** Delays the backup's puts, but not its write probes, so that the nodes stay writable. */
  void delayBackupPuts(long millis) {
    fixture.providers.setLatency(
        (node, request) ->
            MemoryProviders.getDefaultLatencyNanos(request)
                + (findKind(node.provider(), request) == null ? 0 : millis * 1_000_000));
  }

  /** Makes the puts of full backups time out at provider 0. */
  void delayFullBackups() {
    fixture.providers.setLatency(
        (node, request) ->
            node.provider() == 0 && findKind(0, request) == Kind.FULL_BACKUP
                ? 1_000_000_000_000_000L
                : MemoryProviders.getDefaultLatencyNanos(request));
  }

  /** Returns null unless {@code request} is a put to a backup extent. */
  Kind findKind(int provider, Request request) {
    BackupName name =
        request instanceof Request.Put put ? decodeName(provider, put.extent()) : null;
    return name == null ? null : name.kind();
  }

  private BackupName decodeName(int provider, Label extent) {
    long[] words = {extent.high(), extent.low()};
    labels.get(provider).decodeLabels(words);
    return BackupName.decodeId(words[0], words[1]);
  }

  List<MemoryNode> listNodes(int provider) {
    return fixture.membership.listActiveNodes(provider).stream()
        .map(member -> fixture.providers.getNode(member.id()))
        .toList();
  }

  List<MemoryNode> listHolders(int provider) {
    return listNodes(provider).stream()
        .filter(node -> node.listExtents().stream().anyMatch(l -> decodeName(provider, l) != null))
        .toList();
  }

  Set<Label> listExtents(int provider, Kind kind) {
    return listNodes(provider).stream()
        .flatMap(node -> node.listExtents().stream())
        .filter(label -> decodeName(provider, label) instanceof BackupName n && n.kind() == kind)
        .collect(Collectors.toSet());
  }

  /** Returns the backup extents that any node holds. */
  Set<BackupName> listNames() {
    var names = new TreeSet<BackupName>();
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      for (MemoryNode node : listNodes(provider)) {
        for (Label label : node.listExtents()) {
          if (decodeName(provider, label) instanceof BackupName name) {
            names.add(name);
          }
        }
      }
    }
    return names;
  }

  List<Response.ExtentSummary> removeBackups(int provider, Response.Extents listing) {
    return listing.extents().stream()
        .filter(summary -> decodeName(provider, summary.extent()) == null)
        .toList();
  }

  /** Restarts {@code node} without {@code extents}. */
  void loseExtents(MemoryNode node, Set<Label> extents) {
    extents.forEach(node::deleteExtent);
    node.restart(true);
  }

  /** Stops the leader, and reads the backup. */
  RecoveredShard recover() {
    fixture.shard.stopLeading();
    StorageTransport blockingTransport =
        (node, request, timeoutNanos, callback) -> {
          var response = fixture.providers.sendAsync(node, request, timeoutNanos);
          fixture.runUntil(response::isDone);
          callback.accept(response.join());
        };
    try {
      return ShardRecovery.recoverShard(0, fixture.keyring, fixture.membership, blockingTransport);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static byte[] serialize(RecoveredShard recovered) {
    var output = new ByteArrayOutputStream();
    try {
      recovered.state().captureCheckpoint().writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  /** Replaces the replica by one that starts from an undamaged backup. */
  void startRecoveredShard() {
    RecoveredShard recovered = recover();
    assertThat(recovered.backup().damage()).isEmpty();
    fixture.restoreCheckpoint(serialize(recovered));
  }
}
