package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.postgresql.DatabaseRegistry;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The gateways agree on one database for each member. The registry ignores a member's kind. */
class DatabaseRegistryTest extends FakeClusterTestBase {
  @Test
  void concurrentProposalsRecordOneId() throws IOException {
    StorageMember member = getMember(0);
    waitUntilNew(member);
    List<CompletableFuture<Boolean>> proposals =
        IntStream.range(0, FakeCluster.GATEWAY_COUNT)
            .mapToObj(
                gateway ->
                    CompletableFuture.supplyAsync(
                        () -> getRegistry(gateway).proposeId(member, new UUID(0, gateway), false),
                        Thread::startVirtualThread))
            .toList();
    assertThat(proposals).noneMatch(CompletableFuture::join);

    FakeCluster.waitUntil(() -> getRegistry(0).findId(member) != null);
    UUID recordedId = getRegistry(0).findId(member);
    for (int gateway : List.of(1, 2)) {
      FakeCluster.waitUntil(() -> getRegistry(gateway).findId(member) != null);
      assertThat(getRegistry(gateway).findId(member)).isEqualTo(recordedId);
    }
  }

  @Test
  void gatewayWithAnEmptyDiskTakesNoMemberForNew() throws IOException {
    StorageMember member = getMember(1);
    var databaseId = new UUID(1, 1);
    waitUntilNew(member);
    getRegistry(0).proposeId(member, databaseId, false);
    IntStream.range(0, FakeCluster.GATEWAY_COUNT).forEach(cluster::stopGateway);
    DurableFiles.deleteRecursively(cluster.getConfig(2).dataDirectory());

    cluster.startGateway(2);
    assertThat(getRegistry(2).isNewMember(member)).isFalse();
    assertThat(getRegistry(2).proposeId(member, new UUID(2, 2), false)).isFalse();
    cluster.startGateway(0);
    cluster.startGateway(1);

    waitUntilNew(getMember(2));
    assertThat(getRegistry(2).isNewMember(member)).isFalse();
    assertThat(getRegistry(2).findId(member)).isEqualTo(databaseId);
  }

  private void waitUntilNew(StorageMember member) throws IOException {
    FakeCluster.waitUntil(
        () ->
            IntStream.range(0, FakeCluster.GATEWAY_COUNT)
                .allMatch(gateway -> getRegistry(gateway).isNewMember(member)));
  }

  private StorageMember getMember(int index) {
    return MembershipFile.read(cluster.getConfig(0).membershipFile()).nodes().get(index);
  }

  private DatabaseRegistry getRegistry(int gateway) {
    return cluster.getFrontEnd(gateway).getDocuments().getDatabaseRegistry();
  }
}
