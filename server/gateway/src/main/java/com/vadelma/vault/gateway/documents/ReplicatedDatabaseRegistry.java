package com.vadelma.vault.gateway.documents;

import com.vadelma.vault.common.ChecksummedFiles;
import com.vadelma.vault.common.DatabaseIds;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.gateway.http.ProblemException;
import com.vadelma.vault.postgresql.DatabaseRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records each PostgreSQL member's database in a replicated document, before its first share. The
 * first id that a gateway proposes wins. Thread-safe.
 *
 * <p>Gateways of release 0.3.0 do not vote on the document. So a database that already holds shares
 * is used while its id is unrecorded.
 */
final class ReplicatedDatabaseRegistry implements DatabaseRegistry {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicatedDatabaseRegistry.class);
  private static final int MAX_ATTEMPTS = 8;
  private static final int MAX_BACKOFF_MILLIS = 100;

  private final ReplicatedDocument<DatabaseIds> document;
  private final Supplier<Membership> membership;
  private final BooleanSupplier hasCaughtUp;
  private final Map<Integer, CompletableFuture<Void>> proposals = new ConcurrentHashMap<>();

  ReplicatedDatabaseRegistry(
      ReplicatedDocument<DatabaseIds> document,
      Supplier<Membership> membership,
      BooleanSupplier hasCaughtUp) {
    this.document = document;
    this.membership = membership;
    this.hasCaughtUp = hasCaughtUp;
  }

  /** Creates the document's file if it is absent. Call it before any Raft state is created. */
  static DocumentFormat<DatabaseIds> openFormat(GatewayConfig config) throws IOException {
    Path file = DatabaseIds.getFile(config);
    String clusterId = config.clusterId();
    if (!Files.exists(file)) {
      DatabaseIds initial =
          Files.exists(ConsensusConfig.getDirectory(config))
              ? DatabaseIds.createForExistingMembers(MembershipFile.read(config.membershipFile()))
              : DatabaseIds.EMPTY;
      DurableFiles.createDirectories(config.dataDirectory());
      initial.writeDurably(file, clusterId);
    }
    ChecksummedFiles.checkClusterId(file, clusterId);
    return new JsonFormat<>(
        "databases",
        DatabaseIds.class,
        DatabaseIds::version,
        file,
        clusterId,
        DatabaseIds::read,
        (value, path) -> value.writeDurably(path, clusterId));
  }

  @Override
  public @Nullable UUID findId(StorageMember member) {
    return document.get().findId(member);
  }

  @Override
  public boolean isNewMember(StorageMember member) {
    return isJoining(member) || (hasCaughtUp.getAsBoolean() && document.get().isNewMember(member));
  }

  @Override
  public boolean proposeId(StorageMember member, UUID databaseId, boolean holdsShares) {
    if (isJoining(member)) {
      // It gets only probes, and its URL may still change.
      return true;
    }
    if (hasCaughtUp.getAsBoolean()) {
      CompletableFuture<Void> running = startProposal(member, databaseId);
      if (!holdsShares) {
        running.join();
      }
    }
    return holdsShares;
  }

  private boolean isJoining(StorageMember member) {
    return membership.get().findNode(member.name()).isEmpty();
  }

  /** Returns the running proposal instead, if there is one. */
  private CompletableFuture<Void> startProposal(StorageMember member, UUID databaseId) {
    return proposals.compute(
        member.id(),
        (_, running) ->
            running != null && !running.isDone()
                ? running
                : CompletableFuture.runAsync(
                    () -> recordId(member, databaseId), Thread::startVirtualThread));
  }

  /** Retries, because all gateways propose at the same time. */
  private void recordId(StorageMember member, UUID databaseId) {
    try {
      for (int attempt = 0; attempt < MAX_ATTEMPTS && findId(member) == null; attempt++) {
        try {
          document.updateValue(ids -> ids.addId(member, databaseId));
        } catch (ProblemException e) {
          LOG.debug("Cannot record the database_id of {}: {}", member.name(), e.toString());
          Thread.sleep(ThreadLocalRandom.current().nextInt(MAX_BACKOFF_MILLIS));
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
