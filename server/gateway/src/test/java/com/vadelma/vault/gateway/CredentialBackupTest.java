package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.gateway.documents.DocumentBackup;
import com.vadelma.vault.gateway.documents.DocumentBackupUpdater;
import com.vadelma.vault.gateway.documents.DocumentType;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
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
}
