package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.gateway.audit.AuditEvent;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Requests that get no regular answer have an audit event too. */
class UnansweredRequestAuditTest extends FakeClusterTestBase {
  @Test
  void storeThatIsUnansweredAtTheStopIsAuditedAsUnknown() throws IOException {
    long writeCount = cluster.store.countWrites();
    cluster.store.delayNanos = Duration.ofSeconds(3).toNanos();
    cluster.sendAsync(cluster.createPut(2, "last", BODY).header("Idempotency-Key", "last"));
    FakeCluster.waitUntil(() -> cluster.store.countWrites() > writeCount);
    cluster.stopGateway(2);
    assertThat(listAuditedStatuses("last")).containsExactly(504);
  }

  @Test
  void uploadThatEndsAfterTheDrainHasNoEffect() throws IOException {
    long writeCount = cluster.store.countWrites();
    try (Socket upload =
        startUpload(2, "PUT /v1/records/slow", cluster.clientConfig.getToken(), BODY.length)) {
      cluster.getFrontEnd(2).getHttpServer().stopAdmitting();
      upload.getOutputStream().write(BODY);
      assertThat(readHead(upload)).startsWith("HTTP/1.1 503");
    } finally {
      cluster.stopGateway(2);
    }
    assertThat(cluster.store.countWrites()).isEqualTo(writeCount);
    assertThat(listAuditedStatuses("slow")).containsExactly(503);
  }

  @Test
  void cutUploadIsAudited() throws IOException {
    startUpload(2, "PUT /v1/records/cut", cluster.clientConfig.getToken(), 9).close();
    cluster.checkNothingIsHeld();
    cluster.stopGateway(2);
    assertThat(listAuditedStatuses("cut")).containsExactly(408);
  }

  private List<Integer> listAuditedStatuses(String id) throws IOException {
    return readAuditLog(2).stream()
        .filter(event -> event.id().equals(id))
        .map(AuditEvent::status)
        .toList();
  }
}
