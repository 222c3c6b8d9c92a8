package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.Credentials.Credential;
import com.vadelma.vault.common.Credentials.Right;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.endpoints.CredentialRoutes.Grant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CredentialSizeTest extends FakeClusterTestBase {
  /** 49 kB of JSON, since each character takes an escape of 6 bytes. */
  private static final List<String> PREFIXES = Collections.nCopies(32, "\1".repeat(256));

  /** Exceeds the timeout of a small call, as a slow link or a busy gateway does at this size. */
  private static final int COMMIT_DELAY_SECONDS = 11;

  @Test
  void largestDocumentRefusesAnIssueAndAllowsARevocation() throws Exception {
    var document = cluster.getFrontEnd(0).getDocuments().getCredentials();
    var credentials = new ArrayList<>(document.get().credentials());
    for (int index = 0; index < 182; index++) {
      String name = "clinic-" + index;
      credentials.add(
          new Credential(name, Credentials.hashToken(name), Set.of(Right.READ), PREFIXES, 0));
    }
    document.updateValue(current -> new Credentials(current.version() + 1, credentials));
    String grant = Json.toText(new Grant("excess", Set.of(Right.READ), PREFIXES, 0, null, null));

    assertProblem(cluster.send(createPost(0, "credentials", grant)), 409, "conflict");
    for (int gateway = 0; gateway < FakeCluster.GATEWAY_COUNT; gateway++) {
      cluster
          .getFrontEnd(gateway)
          .getDocuments()
          .getCredentials()
          .addListener(this::delayRevocation);
    }
    assertThat(
            cluster
                .send(cluster.createRequest(0, "/v1/admin/credentials/clinic-0").DELETE())
                .statusCode())
        .isEqualTo(204);
  }

  private void delayRevocation(Credentials committed) {
    if (committed.credentials().stream().noneMatch(each -> each.name().equals("clinic-0"))) {
      CompletableFuture.runAsync(
              () -> {},
              CompletableFuture.delayedExecutor(
                  COMMIT_DELAY_SECONDS, TimeUnit.SECONDS, Thread::startVirtualThread))
          .join();
    }
  }
}
