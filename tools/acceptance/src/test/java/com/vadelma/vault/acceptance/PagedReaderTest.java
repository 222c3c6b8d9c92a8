package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.migration.reader.PagedShard;
import com.vadelma.vault.migration.reader.ReaderEnvironment;
import com.vadelma.vault.migration.reader.RecordReader;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.api.Shard;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reader of paged shards, on the striped archive of release 0.2.0 behind faulty nodes. */
class PagedReaderTest {
  private static final int SAMPLE_COUNT = 24;
  private static final Label ABSENT_LABEL = new Label(0, 0);

  private static InProcessCluster cluster;

  private final Map<String, byte[]> records = new HashMap<>();
  private final Queue<Request> requests = new ConcurrentLinkedQueue<>();
  private int scanCount;
  private long lostCount;

  @BeforeAll
  static void startProviders() throws IOException {
    cluster = InProcessCluster.openFixture("0.2.0");
  }

  @AfterAll
  static void stopProviders() throws IOException {
    cluster.close();
  }

  @Test
  void readerOnlyReadsAndSortsEachGet() throws Exception {
    readRecords((_, response) -> response);

    assertAllRecordsAreRead();
    assertThat(scanCount).isOne();
    assertThat(requests)
        .isNotEmpty()
        .allSatisfy(request -> assertThat(((Request.Get) request).labels()).isSorted());
  }

  @ParameterizedTest
  @ValueSource(strings = {"n[01]", "n[23]", "n[45]", "n[05]"})
  void twoForgingNodesOfEachProviderAreMasked(String namePattern) throws Exception {
    readRecords(forgeShares("p.-" + namePattern));
    assertAllRecordsAreRead();
  }

  @Test
  void forgedProviderMakesEveryRecordLost() throws Exception {
    readRecords(forgeShares("p1-n."));

    assertThat(records).isEmpty();
    assertThat(lostCount).isEqualTo(StoredDataFixture.generateRecords().size());
  }

  @Test
  void silentNodesAreNotTakenForDamage() {
    assertThatThrownBy(
            () ->
                readRecords(
                    (node, response) ->
                        node.name().matches("p1-n[0-3]") ? new Response.Unreachable("") : response))
        .hasMessageContainingAll("p1-n0", "do not answer");
  }

  @Test
  void membershipThatLacksANodeWithExtentsIsRefused() throws IOException {
    ReaderEnvironment current = cluster.createReaderEnvironment(cluster.getTransport());
    List<StorageMember> nodes = current.membership().nodes();
    var outdated =
        new ReaderEnvironment(
            0,
            current.format(),
            current.keyring(),
            new Membership(1, List.of(), nodes.subList(0, nodes.size() - 1)),
            current.transport());

    assertThatThrownBy(() -> PagedShard.readShard(outdated, null, false))
        .hasMessageContaining("node of provider 3 that membership.json (version 1) lacks");
  }

  /** The samples include shares of the full backup, and of the log's first and last gets. */
  @Test
  void backupShareThatOneProviderLacksIsReportedOrChangesNoRecord() throws IOException {
    List<PagedShard.Entry> expectedEntries = listEntries(readBackupWithout(null));
    List<Label> labels =
        requests.stream()
            .flatMap(request -> ((Request.Get) request).labels().stream())
            .distinct()
            .toList();
    int reportedCount = 0;

    for (int sample = 0; sample <= SAMPLE_COUNT; sample++) {
      PagedShard shard = readBackupWithout(labels.get(sample * (labels.size() - 1) / SAMPLE_COUNT));
      if (shard == null || !shard.getDamage().isEmpty()) {
        reportedCount++;
      } else {
        assertThat(listEntries(shard)).as("sample %d", sample).isEqualTo(expectedEntries);
      }
    }

    assertThat(reportedCount).isPositive();
  }

  /**
   * Records the gets at provider 1. Returns null if no backup is readable without {@code label}.
   */
  private @Nullable PagedShard readBackupWithout(@Nullable Label label) throws IOException {
    StorageTransport honest = cluster.getTransport();
    StorageTransport faulty =
        (node, request, timeoutNanos, callback) -> {
          Request sentRequest = request;
          if (node.provider() == 1 && request instanceof Request.Get get) {
            requests.add(get);
            sentRequest =
                new Request.Get(
                    get.labels().stream()
                        .map(asked -> asked.equals(label) ? ABSENT_LABEL : asked)
                        .toList());
          }
          honest.send(node, sentRequest, timeoutNanos, callback);
        };
    ReaderEnvironment environment = cluster.createReaderEnvironment(faulty);
    try {
      return PagedShard.readShard(environment, null, false);
    } catch (IOException e) {
      assertThat(e).hasMessageContaining("has no current Raft log");
      return null;
    }
  }

  private static List<PagedShard.Entry> listEntries(@Nullable PagedShard shard) {
    return IntStream.range(0, Shard.PARTITION_COUNT)
        .mapToObj(Objects.requireNonNull(shard)::listEntries)
        .flatMap(List::stream)
        .toList();
  }

  private void assertAllRecordsAreRead() {
    assertThat(records).containsExactlyInAnyOrderEntriesOf(StoredDataFixture.generateRecords());
    assertThat(lostCount).isZero();
  }

  private static BiFunction<StorageMember, Response, Response> forgeShares(String namePattern) {
    return (node, response) -> {
      if (node.name().matches(namePattern) && response instanceof Response.Shares reply) {
        reply.shares().stream().filter(Objects::nonNull).forEach(share -> share[0] ^= 1);
      }
      return response;
    };
  }

  /** Reads the directory from honest nodes, and the pages through {@code fault}. */
  private void readRecords(BiFunction<StorageMember, Response, Response> fault) throws Exception {
    StorageTransport honest = cluster.getTransport();
    StorageTransport faulty =
        (node, request, timeoutNanos, callback) -> {
          requests.add(request);
          honest.send(node, request, timeoutNanos, r -> callback.accept(fault.apply(node, r)));
        };
    PagedShard shard = PagedShard.readShard(cluster.createReaderEnvironment(honest), null, false);
    var environment = cluster.createReaderEnvironment(faulty);
    var reader = new RecordReader(environment, shard, Long.MAX_VALUE);
    var tags = new HashSet<RecordTag>();
    scanCount =
        reader.readRecords(
            (tag, record) -> {
              assertThat(tags.add(tag)).as("the record is new").isTrue();
              records.put(new String(record.id(), StandardCharsets.UTF_8), record.body());
            });
    lostCount =
        IntStream.range(0, Shard.PARTITION_COUNT)
            .mapToObj(shard::listEntries)
            .flatMap(List::stream)
            .filter(entry -> reader.hasLostPage(entry.tag()))
            .count();
  }
}
