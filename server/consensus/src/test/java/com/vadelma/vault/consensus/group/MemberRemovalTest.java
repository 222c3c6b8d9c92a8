package com.vadelma.vault.consensus.group;

import static com.vadelma.vault.consensus.group.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.consensus.GroupStatus.Role;
import com.vadelma.vault.consensus.group.TestCluster.Node;
import com.vadelma.vault.consensus.ratis.MemberState;
import com.vadelma.vault.consensus.transport.PeerConnection.FrameType;
import com.vadelma.vault.consensus.transport.PeerNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The draining gateway g3 polls a stub of the leader g0, whose reports each test sets. */
class MemberRemovalTest {
  private static final long MEMBERSHIP_VERSION = 5;
  private static final List<String> MEMBERS_WITHOUT_G3 = List.of("g0", "g1", "g2");
  private static final List<String> MEMBERS_WITH_G3 = List.of("g0", "g1", "g3");

  private final AtomicInteger pollCount = new AtomicInteger();
  private final Semaphore replyPermits = new Semaphore(Integer.MAX_VALUE);
  private volatile PeerReport report;
  private TestCluster cluster;
  private PeerNetwork leaderStub;
  private Node draining;

  @BeforeEach
  void startLeaderStub(@TempDir Path root) throws Exception {
    cluster = new TestCluster(root, 4, 3, 1);
    draining = cluster.nodes.getLast();
    cluster.setOnlyDrainingNode(draining);
    var tls = cluster.issueCertificate(NodeIdentity.ofGateway("g0"));
    leaderStub = new PeerNetwork(cluster.nodes.getFirst().createConfig(tls));
    leaderStub.startListening(
        (requests, _) -> {
          if (requests.getFirst().type() != FrameType.STATUS) {
            throw new IOException("the stub answers only STATUS");
          }
          replyPermits.acquireUninterruptibly();
          pollCount.incrementAndGet();
          return Json.toBytes(report);
        });
  }

  @AfterEach
  void stopCluster() throws Exception {
    replyPermits.release();
    cluster.close();
    leaderStub.close();
  }

  @Test
  void replicaIsErasedOnlyWhenACurrentLeaderIsNotAddingIt() throws Exception {
    setReport(MEMBERSHIP_VERSION, MEMBERS_WITHOUT_G3, MEMBERS_WITH_G3);
    Path directory = startReplica();
    waitForPolls();
    assertThat(directory).as("while the leader adds g3").exists();

    setReport(MEMBERSHIP_VERSION - 1, MEMBERS_WITHOUT_G3, List.of());
    waitForPolls();
    assertThat(directory).as("while the leader has an older membership").exists();

    setReport(MEMBERSHIP_VERSION, MEMBERS_WITHOUT_G3, List.of());
    waitUntil("g3 erases its replica", () -> !Files.exists(directory));
  }

  @Test
  void replicaIsNotErasedWithoutAReportFromAfterItClosed() throws Exception {
    setReport(MEMBERSHIP_VERSION, MEMBERS_WITHOUT_G3, MEMBERS_WITH_G3);
    Path directory = startReplica();
    waitForPolls();
    replyPermits.drainPermits();
    waitUntil("a poll waits for its reply", replyPermits::hasQueuedThreads);
    setReport(MEMBERSHIP_VERSION, MEMBERS_WITHOUT_G3, List.of());
    replyPermits.release();

    Thread.sleep(2000);
    assertThat(directory).exists();
  }

  @Test
  void gatewayHostsAGroupThatCountsOnItsVote() throws Exception {
    setReport(MEMBERSHIP_VERSION, MEMBERS_WITHOUT_G3, List.of());
    draining.start();
    waitForPolls();
    assertThat(draining.replicas).isEmpty();

    setReport(MEMBERSHIP_VERSION, MEMBERS_WITH_G3, List.of());
    waitUntil("g3 hosts the shard", () -> draining.replicas.containsKey(0));
  }

  private Path startReplica() throws IOException {
    DurableFiles.createDirectories(draining.getStorage().root());
    draining.start();
    return draining.getStorage().root();
  }

  private void waitForPolls() throws Exception {
    int expectedCount = pollCount.get() + 15;
    waitUntil("g3 has polled " + expectedCount + " times", () -> pollCount.get() >= expectedCount);
  }

  private void setReport(long version, List<String> members, List<String> pendingMembers) {
    var state =
        new MemberState(
            true, Role.LEADER, 2, 2, 9, 9, 9, "g0", members, List.of(), true, false, 0, -1);
    var service = new ServiceReport(Map.of(), Map.of(0, pendingMembers), Map.of(), Set.of());
    report =
        new PeerReport(version, false, Set.of(), Map.of(0, state), Set.of(), false, service, null);
  }
}
