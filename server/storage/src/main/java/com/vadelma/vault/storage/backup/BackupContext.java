package com.vadelma.vault.storage.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.storage.nodes.NodeTable;
import com.vadelma.vault.storage.nodes.ProviderHealth;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/** What all parts of one leader's backup share. */
final class BackupContext {
  private static final long USE_NANOS = SECONDS.toNanos(10);

  final NodeTable table;
  final ProviderHealth health;
  final BackupHost host;
  final BackupTail tail;
  final BackupFormat format;
  final RandomGenerator random;

  /** This leader's extents that are being written, or that a recovery may need. */
  final Map<BackupName, BackupExtent> extents = new LinkedHashMap<>();

  /** How many full backups this leader has written completely. */
  int fullBackupCount;

  private long lastRequestNanos;

  BackupContext(NodeTable table, ProviderHealth health, BackupHost host) {
    this.table = table;
    this.health = health;
    this.host = host;
    tail = host.getTail();
    format = new BackupFormat(table.getEnvironment().shard(), table.getEnvironment().keyring());
    random = table.getEnvironment().random();
    lastRequestNanos = table.nanoTime() - USE_NANOS;
  }

  long nanoTime() {
    return table.nanoTime();
  }

  int getKeyGeneration() {
    return table.getEnvironment().keyring().get().getCurrentGeneration();
  }

  void recordRequest() {
    lastRequestNanos = nanoTime();
  }

  /** Returns whether a client has sent a request lately. Otherwise faults must cause no writes. */
  boolean isInUse() {
    return nanoTime() - lastRequestNanos < USE_NANOS;
  }

  /** Names a new extent, on the nodes that are healthy now. */
  BackupExtent openExtent(long position, BackupName.Kind kind) {
    var extent = new BackupExtent(this, BackupName.create(position, kind, random));
    extents.put(extent.name, extent);
    return extent;
  }
}
