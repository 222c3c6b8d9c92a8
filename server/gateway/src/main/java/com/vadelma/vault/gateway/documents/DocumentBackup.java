package com.vadelma.vault.gateway.documents;

import static java.util.stream.Collectors.groupingBy;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.gateway.documents.DocumentCopies.Copy;
import com.vadelma.vault.gateway.documents.DocumentCopies.VerifiedCopy;
import com.vadelma.vault.protocol.Response.ExtentSummary;
import com.vadelma.vault.protocol.StorageTransport;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The backup of a document at the providers, from which a recovery updates an old bundle.
 * Thread-safe.
 *
 * <p>Each provider gets whole sealed copies, not shares, so that a change can be backed up during
 * an outage of a provider, and no provider alone can hide it.
 *
 * <p>Copies are replaced within the erasure deadline even if nothing changes, because a PostgreSQL
 * provider erases the deleted shares of a partition only when it holds no extent.
 */
public final class DocumentBackup<T> {
  /** A change must reach this many providers, so that no single provider can hide it. */
  static final int MIN_PROVIDER_COUNT = 2;

  private static final Logger LOG = LoggerFactory.getLogger(DocumentBackup.class);
  private static final int NODES_PER_PROVIDER = 3;
  private static final int PERIODS_PER_DEADLINE = 8;
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

  private final DocumentType<T> type;
  private final Keyring keyring;
  private final Duration period;
  private final StorageTransport transport;

  /** The highest version for which {@link #writeValue} has returned, whatever its result. */
  private final AtomicLong attemptedVersion = new AtomicLong();

  /** Saves the read of a copy for as long as its node lists the extent. */
  private final Map<Integer, VerifiedCopy> verifiedCopiesByNodeId = new ConcurrentHashMap<>();

  public DocumentBackup(
      DocumentType<T> type, Keyring keyring, ShardSettings settings, StorageTransport transport) {
    this.type = type;
    this.keyring = keyring.retainIndexSecretOnly();
    period =
        Duration.ofMillis(
            TimeUnit.SECONDS.toMillis(settings.erasureDeadlineSeconds()) / PERIODS_PER_DEADLINE);
    this.transport = transport;
  }

  /** Returns the longest time that may pass between calls of {@link #writeValue}. */
  Duration getPeriod() {
    return period;
  }

  /** Returns the newest of {@code known} and the copies at the nodes that answer. */
  public T readNewestValue(T known, Membership membership) {
    return selectNewestValue(known, readAllNodes(membership));
  }

  /**
   * Like {@link #readNewestValue}, but throws if the silent nodes could hide an acknowledged
   * change, unless {@code acceptsDamage}.
   */
  public T readAcknowledgedValue(T known, Membership membership, boolean acceptsDamage)
      throws IOException {
    Map<StorageMember, List<T>> valuesByNode = readAllNodes(membership);
    long silentProviderCount =
        selectNodes(membership)
            .filter(
                nodes ->
                    2 * nodes.stream().filter(valuesByNode::containsKey).count() < nodes.size())
            .count();
    if (silentProviderCount >= MIN_PROVIDER_COUNT && !acceptsDamage) {
      throw new IOException(
          "cannot read the backup of the %s, because too few nodes of %d providers answer. Start all provider nodes, and use the current membership.json. As a last resort, repeat with --accept-damage, after which revoked tokens may work and shards may be missing"
              .formatted(type.name(), silentProviderCount));
    }
    return selectNewestValue(known, valuesByNode);
  }

  /** Returns the authentic copies at each node that answers. */
  private Map<StorageMember, List<T>> readAllNodes(Membership membership) {
    var valuesByNode = new ConcurrentHashMap<StorageMember, List<T>>();
    var reads = membership.nodes().stream().map(node -> startRead(node, valuesByNode)).toList();
    reads.forEach(CompletableFuture::join);
    return valuesByNode;
  }

  private T selectNewestValue(T known, Map<StorageMember, List<T>> valuesByNode) {
    return Stream.concat(Stream.of(known), valuesByNode.values().stream().flatMap(List::stream))
        .max(Comparator.comparingLong(type::getVersion))
        .orElseThrow();
  }

  /** Returns the number of providers at which most of the chosen nodes now hold a copy. */
  long writeValue(T value, Membership membership, long nowMillis) {
    var copy = new Copy<>(nowMillis - nowMillis % period.toMillis(), value);
    List<List<CompletableFuture<Boolean>>> writesByProvider =
        selectNodes(membership)
            .map(nodes -> nodes.stream().map(node -> startWrite(node, copy)).toList())
            .toList();
    long providerCount =
        writesByProvider.stream()
            .filter(
                writes ->
                    2 * writes.stream().filter(CompletableFuture::join).count() > writes.size())
            .count();
    attemptedVersion.accumulateAndGet(type.getVersion(value), Math::max);
    return providerCount;
  }

  /**
   * Returns the names of the chosen nodes that answer, and have no copy or only ones older than the
   * last {@link #writeValue}. Reads only the copies of nodes that list no verified current one.
   */
  List<String> listNodesWithoutCopy(Membership membership) {
    List<StorageMember> nodes = selectNodes(membership).flatMap(List::stream).toList();
    var checks = nodes.stream().map(this::startCopyCheck).toList();
    return IntStream.range(0, nodes.size())
        .filter(index -> checks.get(index).join())
        .mapToObj(index -> nodes.get(index).name())
        .toList();
  }

  /** Chooses each provider's oldest nodes, which an outdated membership is most likely to name. */
  private static Stream<List<StorageMember>> selectNodes(Membership membership) {
    return membership.nodes().stream()
        .sorted(Comparator.comparing(StorageMember::draining).thenComparingInt(StorageMember::id))
        .collect(groupingBy(StorageMember::provider))
        .values()
        .stream()
        .map(nodes -> nodes.stream().limit(NODES_PER_PROVIDER).toList());
  }

  private CompletableFuture<Boolean> startCopyCheck(StorageMember node) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return isCopyMissingOrOutdated(node);
          } catch (IOException e) {
            return false;
          }
        },
        Thread::startVirtualThread);
  }

  private boolean isCopyMissingOrOutdated(StorageMember node) throws IOException {
    long expectedVersion = attemptedVersion.get();
    VerifiedCopy verified = verifiedCopiesByNodeId.get(node.id());
    DocumentCopies<T> copies = openCopies(node, WRITE_TIMEOUT);
    List<ExtentSummary> listing = copies.listExtents();
    if (listing.isEmpty()) {
      return true;
    }
    if (expectedVersion == 0
        || (verified != null
            && verified.version() >= expectedVersion
            && listing.stream().anyMatch(summary -> summary.extent().equals(verified.extent())))) {
      return false;
    }
    // Another gateway may be writing or deleting an unreadable extent, so only an authentic older
    // copy counts as outdated.
    Optional<VerifiedCopy> newest = copies.findNewestCopy(listing);
    newest.ifPresent(copy -> verifiedCopiesByNodeId.put(node.id(), copy));
    return newest.filter(copy -> copy.version() < expectedVersion).isPresent();
  }

  private CompletableFuture<Void> startRead(
      StorageMember node, Map<StorageMember, List<T>> valuesByNode) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            valuesByNode.put(node, openCopies(node, READ_TIMEOUT).readValues());
          } catch (IOException e) {
            LOG.debug("Cannot read the backup of the {}: {}", type.name(), e.getMessage());
          }
        },
        Thread::startVirtualThread);
  }

  private CompletableFuture<Boolean> startWrite(StorageMember node, Copy<T> copy) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            // Accepts a copy of up to two periods' age, so that gateways whose clocks differ do not
            // delete each other's copy.
            verifiedCopiesByNodeId.put(
                node.id(), openCopies(node, WRITE_TIMEOUT).writeCopy(copy, period.multipliedBy(2)));
            return true;
          } catch (IOException e) {
            LOG.debug("Cannot back up the {}: {}", type.name(), e.getMessage());
            return false;
          }
        },
        Thread::startVirtualThread);
  }

  private DocumentCopies<T> openCopies(StorageMember node, Duration requestTimeout) {
    return new DocumentCopies<>(type, node, keyring, transport, requestTimeout);
  }
}
