package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.gateway.access.AdminReset;
import com.vadelma.vault.gateway.documents.DocumentBackup;
import com.vadelma.vault.gateway.documents.DocumentBackupUpdater;
import com.vadelma.vault.gateway.documents.DocumentType;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class CredentialBackupTest extends FakeClusterTestBase {
  @Test
  void emptiedNodeGetsItsCopyWithoutWaitingForThePeriodicCheck() throws Exception {
    issueToken("{'name': 'lab', 'rights': ['READ']}");
    var puts = new Semaphore(0);
    // Each node loses its copy right after the write.
    StorageTransport transport =
        (node, request, _, callback) -> {
          if (request instanceof Request.Put && node.name().equals("p0-n0")) {
            puts.release();
          }
          callback.accept(
              request instanceof Request.ListExtents
                  ? new Response.Extents(null, List.of())
                  : new Response.Done(null));
        };
    var backup =
        new DocumentBackup<>(
            DocumentType.CREDENTIALS,
            cluster.readKeyring(0),
            cluster.getConfig(0).shardSettings(),
            transport);

    try (var _ =
        DocumentBackupUpdater.startForCredentials(cluster.getFrontEnd(0).getDocuments(), backup)) {
      assertThat(puts.tryAcquire(2, 20, TimeUnit.SECONDS)).isTrue();
    }
  }

  @Test
  void repeatedRevocationIsUnknownUntilTheProvidersHoldIt() throws Exception {
    var isReachable = new AtomicBoolean();
    try (var _ = startBackup(isReachable)) {
      issueToken("{'name': 'repeated', 'rights': ['READ']}");
      var revocation = cluster.createRequest(1, "/v1/admin/credentials/repeated").DELETE();
      assertProblem(cluster.send(revocation), 504, "outcome_unknown");

      assertProblem(cluster.send(revocation), 504, "outcome_unknown");

      isReachable.set(true);
      assertThat(cluster.send(revocation).statusCode()).isEqualTo(404);
    }
  }

  @Test
  void adminResetIsUnconfirmedUntilTheProvidersHoldIt() throws Exception {
    var isReachable = new AtomicBoolean();
    FrontEnd frontEnd = cluster.getFrontEnd(1);
    var config = cluster.getConfig(1);
    Files.createDirectories(config.dataDirectory());
    issueToken("{'name': 'operator', 'rights': ['ADMIN']}");
    try (var _ = startBackup(isReachable);
        var _ =
            new AdminReset(
                config, frontEnd.getDocuments().getCredentials(), frontEnd.getAuditLog())) {
      assertThat(AdminReset.requestReset(config, "operator").isConfirmed()).isFalse();

      isReachable.set(true);
      assertThat(AdminReset.requestReset(config, "operator").isConfirmed()).isTrue();
    }
  }

  @Test
  void adminResetThatReplacesARunningOneIsApplied() throws Exception {
    var config = cluster.getConfig(0);
    Path file = Files.createDirectories(config.dataDirectory()).resolve("admin-reset.json");
    var document = cluster.getFrontEnd(0).getDocuments().getCredentials();
    var firstCommit = new CompletableFuture<Void>();
    var release = new CompletableFuture<Void>();
    document.addListener(
        value -> {
          if (value.credentials().stream().anyMatch(each -> each.name().equals("first"))) {
            firstCommit.complete(null);
            release.join();
          }
        });
    try (var executor = Executors.newVirtualThreadPerTaskExecutor();
        var _ = new AdminReset(config, document, cluster.getFrontEnd(0).getAuditLog())) {
      var _ = executor.submit(() -> AdminReset.requestReset(config, "first"));
      firstCommit.get(20, TimeUnit.SECONDS);
      var second = executor.submit(() -> AdminReset.requestReset(config, "second"));
      FakeCluster.waitUntil(() -> Files.readString(file).contains("second"));
      release.complete(null);

      assertThat(second.get().isConfirmed()).isTrue();
    } finally {
      release.complete(null);
    }
  }

  /** Backs up the changes that gateway 1 makes. A listing fails unless {@code isReachable}. */
  private DocumentBackupUpdater<?> startBackup(AtomicBoolean isReachable) throws Exception {
    StorageTransport transport =
        (_, request, _, callback) ->
            callback.accept(
                request instanceof Request.ListExtents && isReachable.get()
                    ? new Response.Extents(null, List.of())
                    : new Response.Done(null));
    return DocumentBackupUpdater.startForCredentials(
        cluster.getFrontEnd(1).getDocuments(),
        new DocumentBackup<>(
            DocumentType.CREDENTIALS,
            cluster.readKeyring(1),
            cluster.getConfig(1).shardSettings(),
            transport));
  }
}
