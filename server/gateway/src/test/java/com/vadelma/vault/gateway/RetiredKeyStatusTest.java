package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The key status while restarted followers replay log entries from before a retirement. */
class RetiredKeyStatusTest extends FakeClusterTestBase {
  private static final String DESCRIPTION = "oldest needed generation while followers lag";

  @Test
  void retiredGenerationIsNotReportedAsNeeded() throws IOException {
    cluster.send(createPost(0, "keys/rotate", ""));
    assertThat(cluster.activateKeys(0, cluster.readKeyringFile(0)).statusCode()).isEqualTo(200);
    cluster.store.oldestKeyGeneration = 2;
    FakeCluster.waitUntil(() -> cluster.send(createPost(0, "keys/retire", "")).statusCode() == 200);
    assertThat(cluster.readKeyring(0).getGenerations()).containsExactly(2);
    assertThat(fetchOldestNeededGeneration()).isEqualTo(2);

    cluster.store.followerKeyGenerationLag = 1;

    assertThat(fetchOldestNeededGeneration()).as(DESCRIPTION).isEqualTo(2);

    cluster.store.oldestKeyGeneration = 1;
    cluster.store.followerKeyGenerationLag = 0;

    assertThat(fetchOldestNeededGeneration()).as("if a leader needs a retired key").isOne();
  }

  private int fetchOldestNeededGeneration() throws IOException {
    return parseJson(cluster.send(cluster.createRequest(0, "/v1/admin/keys")))
        .required("oldest_needed_generation")
        .asInt();
  }
}
