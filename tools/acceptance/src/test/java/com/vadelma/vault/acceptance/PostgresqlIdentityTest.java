package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.common.PostgresqlConnection;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.verification.instrumentation.PostgresqlServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A session uses only its member's tables, and never destroys their shares. */
class PostgresqlIdentityTest {
  @AutoClose private static PostgresqlServer server;

  @TempDir private Path directory;
  @AutoClose private PostgresqlClient client;
  private Request.Put storedPut;

  @BeforeAll
  static void startServer() throws IOException {
    server = PostgresqlServer.startPrimary("search_path = 'added, public'");
  }

  @BeforeEach
  void createTables() throws IOException, SQLException {
    server.executeSql("DROP SCHEMA IF EXISTS public, added CASCADE", "CREATE SCHEMA public");
    client = createClient("cluster", "p0-pg");
    storedPut = client.storeShare(1);
  }

  @ParameterizedTest
  @CsvSource({"cluster, p0-pg2", "other-cluster, p0-pg"})
  void tablesOfAnotherMemberAreRefused(String clusterId, String memberName) throws IOException {
    try (var other = createClient(clusterId, memberName)) {
      other.assertPutIsRefused("belong to [member p0-pg of cluster cluster]");
      other.sendRequest(new Request.Delete(List.of(storedPut.extent())));
    }
    client.assertShare(storedPut);
  }

  @Test
  void memberThatTakesARemovedMembersNameUsesANewDatabase() throws SQLException {
    server.executeSql("DROP SCHEMA public CASCADE", "CREATE SCHEMA public");
    var successor =
        new Membership.StorageMember(
            2, "p0-pg", 0, "operator", client.member.kind(), "machine", "127.0.0.1", 0, false);

    assertThat(client.sendRequest(successor, new Request.Probe()))
        .isInstanceOf(Response.Done.class);
  }

  @Test
  void onlyAnExistingMemberClaimsTablesWithoutIdentity() throws IOException, SQLException {
    removeIdentity(client, "public");
    try (var joining = createClient("cluster", "p0-pg2")) {
      MembershipFile.writeDurably(
          joining.config.membershipFile(), new Membership(1, List.of(), List.of(client.member)));
      joining.assertPutIsRefused("already hold shares");
      client.assertShare(storedPut);
      joining.assertPutIsRefused("belong to");
    }
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void newSchemaInTheSearchPathChangesNothing(boolean hasIdentity)
      throws IOException, SQLException {
    if (!hasIdentity) {
      removeIdentity(client, "public");
    }
    server.executeSql("CREATE SCHEMA added");
    client.restartTransport();
    assertThat(listExtents(storedPut.owner())).hasSize(1);
    client.assertShare(storedPut);
  }

  @Test
  void tablesOutsideTheSearchPathNeedAnIdentity() throws IOException, SQLException {
    switchToNewSchema(client);
    client.assertShare(storedPut);
    removeIdentity(client, "public");
    client.assertPutIsRefused("outside the search_path");
  }

  @Test
  void twoSchemasWithoutIdentityAreRefused() throws IOException, SQLException {
    try (var other = createClient("other-cluster", "p0-pg")) {
      switchToNewSchema(other);
      other.assertShare(other.storeShare(2));
      client.restartTransport();
      client.assertShare(storedPut);
      removeIdentity(other, "added");
    }
    removeIdentity(client, "public");
    client.assertPutIsRefused("the schemas [added, public]");
  }

  @Test
  void anotherDatabaseIsRefused() throws IOException, SQLException {
    server.executeSql("CREATE DATABASE other");
    PostgresqlConnection connection = describeConnection("/other?");
    client.setConnection(connection);
    client.assertPutIsRefused("no tables with database_id");
    try (var newGateway = new PostgresqlClient(directory, "cluster", "p0-pg", connection)) {
      newGateway.storeShare(2);
    }
    client.assertPutIsRefused("no tables with database_id");
  }

  @Test
  void gatewayWithEmptyDataDirectoryRefusesAnEmptyDatabase() throws IOException, SQLException {
    server.executeSql("CREATE DATABASE wrong");
    try (var newGateway =
        new PostgresqlClient(directory, "cluster", "p0-pg", describeConnection("/wrong?"))) {
      newGateway.registry.hasCaughtUp = false;
      newGateway.assertPutIsRefused("has no tables, and p0-pg is not known to be new");
      newGateway.setConnection(describeConnection("/postgres?"));
      newGateway.assertShare(storedPut);

      newGateway.registry.idsByName.put("p0-pg", new UUID(1, 1));
      newGateway.assertPutIsRefused("no tables with database_id");
    }
  }

  @Test
  void emptyTablesAreRefusedUntilTheirIdIsRecorded() throws IOException {
    deleteExtents(storedPut);
    try (var newGateway = createClient("cluster", "p0-pg")) {
      newGateway.registry.hasCaughtUp = false;
      newGateway.assertPutIsRefused("have not yet recorded its database_id");
      newGateway.registry.hasCaughtUp = true;
      newGateway.storeShare(2);
    }
  }

  @Test
  void extentWithoutCountsIsListed() throws SQLException {
    server.executeSql("TRUNCATE vadelma_v1_extents");
    assertThat(listExtents(storedPut.owner()))
        .as("extents that a leader can find and erase")
        .containsExactly(new Response.ExtentSummary(storedPut.extent(), 1, 0));
    assertThat(listExtents(storedPut.owner() + 1)).isEmpty();
  }

  @Test
  void tablesOfAnEarlierReleaseGetTheOwnerColumn() throws IOException, SQLException {
    server.executeSql("ALTER TABLE vadelma_v1_shares DROP COLUMN owner");
    removeIdentity(client, "public");
    client.assertShare(client.storeShare(2));
    assertThat(listExtents(storedPut.owner())).hasSize(1);
    Request.Put laterPut = client.storeShare(3);

    server.executeSql("TRUNCATE vadelma_v1_extents");
    client.restartTransport();
    assertThat(listExtents(laterPut.owner())).hasSize(1);
    client.assertShare(storedPut);
  }

  /** These are the states in which the restore of a dump leaves the tables until its end. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE vadelma_v1_extents DROP CONSTRAINT vadelma_v1_extents_pkey",
        "ALTER TABLE vadelma_v1_shares DROP CONSTRAINT vadelma_v1_shares_pkey;"
            + " ALTER TABLE ONLY vadelma_v1_shares ADD PRIMARY KEY (label, partition_index)"
      })
  void unfinishedRestoreIsRefused(String sql) throws SQLException {
    server.executeSql(sql);
    for (Request request :
        List.of(new Request.ListErasureTokens(), new Request.Delete(List.of(storedPut.extent())))) {
      assertThat(client.sendRequest(request))
          .isInstanceOfSatisfying(
              Response.Unreachable.class,
              refusal -> assertThat(refusal.reason()).contains("let the restore"));
    }
  }

  @Test
  void identityIsCheckedOnAnOpenSession() throws SQLException {
    server.executeSql("UPDATE vadelma_v1_identity SET database_id = gen_random_uuid()");
    client.assertPutIsRefused("database_id changed");
  }

  @Test
  void sharesWithoutCountsAreNotTruncated() throws IOException, SQLException {
    server.executeSql("TRUNCATE vadelma_v1_extents", "UPDATE vadelma_v1_shares SET owner = NULL");
    assertThat(listExtents(storedPut.owner())).isEmpty();
    client.assertShare(storedPut);

    server.executeSql("DROP TABLE vadelma_v1_extents");
    removeIdentity(client, "public");
    assertThat(listExtents(storedPut.owner())).isEmpty();
    client.assertShare(storedPut);
  }

  @Test
  void corruptedBlockAffectsOnlyItsShares() throws IOException, SQLException {
    client.storeShare(2);
    Request.Put intactPut = client.storeShare(3);
    overwriteFirstBlock("reltoastrelid", 0);
    var labels = List.of(storedPut.labels().getFirst(), intactPut.labels().getFirst());
    assertThat(client.sendRequest(new Request.Get(labels)))
        .isInstanceOfSatisfying(
            Response.Shares.class,
            reply -> assertThat(reply.shares()).containsExactly(null, intactPut.shares()));
    Request.GetSlots get = StorageClient.createSlotsGet(labels, 0b101, 1024);
    var slots = (Response.Slots) client.sendRequest(get);
    var intactItems = Map.of(intactPut.labels().getFirst(), intactPut.shares());
    assertThat(slots).isEqualTo(Response.Slots.selectSlots(slots.state(), get, intactItems::get));
    assertThat(slots.missingItems().cardinality()).isOne();
  }

  @Test
  void extentInACorruptedToastBlockIsDeletedAndErased() throws IOException, SQLException {
    Request.Put deletedPut = client.storeShare(2);
    Request.Put intactPut = client.storeShare(3);
    overwriteFirstBlock("reltoastrelid", 0xff);
    assertThat(deleteExtents(storedPut, deletedPut)).isInstanceOf(Response.Done.class);
    assertThat(listErasureTokens()).isNotEmpty();
    client.assertShare(intactPut);

    assertThat(deleteExtents(intactPut)).isInstanceOf(Response.Done.class);
    assertThat(Polling.waitUntil(PostgresqlClient.TIMEOUT, () -> listErasureTokens().isEmpty()))
        .isTrue();
  }

  @Test
  void deleteInACorruptedHeapBlockIsRejected() throws IOException, SQLException {
    overwriteFirstBlock("oid", 0xff);
    assertThat(deleteExtents(storedPut)).isInstanceOf(Response.Rejected.class);
  }

  private Response deleteExtents(Request.Put... puts) {
    List<Label> extents = Arrays.stream(puts).map(Request.Put::extent).toList();
    return client.sendRequest(new Request.Delete(extents));
  }

  /** Corrupts the relation that {@code oidColumn} of pg_class names for storedPut's partition. */
  private void overwriteFirstBlock(String oidColumn, int fillByte)
      throws IOException, SQLException {
    Path file;
    try (var connection = server.openConnection();
        var rows =
            connection
                .createStatement()
                .executeQuery(
                    ("SELECT pg_relation_filepath(%s) FROM pg_class WHERE oid ="
                            + " (SELECT tableoid FROM vadelma_v1_shares WHERE extent = '%s')")
                        .formatted(oidColumn, storedPut.extent()))) {
      rows.next();
      file = server.getDataDirectory().resolve(rows.getString(1));
    }
    server.shutDownCleanly();
    byte[] block = new byte[8192];
    Arrays.fill(block, (byte) fillByte);
    Files.write(file, block, StandardOpenOption.WRITE);
    server.startProcess();
    server.waitUntilReady();
    client.restartTransport();
  }

  @Test
  void leftoverWriteProbeIsDeleted() {
    Request.Put put = StorageClient.createPut(new Random(2), 1);
    int owner = client.member.id();
    assertThat(
            client.sendRequest(
                new Request.Put(owner, new Label(owner, 0), put.labels(), put.shares())))
        .isInstanceOf(Response.Done.class);
    assertThat(listExtents(owner)).isEmpty();
    assertThat(((Response.Shares) client.sendRequest(new Request.Get(put.labels()))).shares())
        .containsOnlyNulls();
    client.assertShare(storedPut);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void firstRequestAfterARestartSucceeds(boolean isCrash) throws IOException {
    if (isCrash) {
      server.killProcesses();
    } else {
      server.shutDownCleanly();
    }
    server.startProcess();
    server.waitUntilReady();
    client.assertShare(storedPut);
  }

  @Test
  void erasureTokenStaysListedUntilItsPartitionIsTruncated() throws Exception {
    List<Label> tokens = listErasureTokens();
    server.executeSql("VACUUM FULL vadelma_v1_shares", "TRUNCATE vadelma_v1_extents");
    assertThat(listErasureTokens()).as("shares without counts").containsAnyElementsOf(tokens);

    try (var dump = server.openConnection()) {
      dump.setAutoCommit(false);
      dump.createStatement().execute("LOCK vadelma_v1_shares IN ACCESS SHARE MODE");
      client.sendRequest(new Request.Delete(List.of(storedPut.extent())));
      assertThat(listErasureTokens()).as("during a dump").containsAnyElementsOf(tokens);
      dump.rollback();
    }
    assertThat(Polling.waitUntil(Duration.ofSeconds(30), () -> listErasureTokens().isEmpty()))
        .isTrue();
    client.storeShare(2);
    assertThat(listErasureTokens()).isNotEmpty().doesNotContainAnyElementsOf(tokens);
  }

  /** First attempts a truncation, which a new transport does with its first listing. */
  private List<Label> listErasureTokens() throws IOException {
    client.restartTransport();
    listExtents(storedPut.owner());
    Response response = client.sendRequest(new Request.ListErasureTokens());
    assertThat(response).isInstanceOf(Response.Labels.class);
    return ((Response.Labels) response).labels();
  }

  private List<Response.ExtentSummary> listExtents(long owner) {
    Response response = client.sendRequest(new Request.ListExtents(owner));
    assertThat(response).isInstanceOf(Response.Extents.class);
    return ((Response.Extents) response).extents();
  }

  private PostgresqlClient createClient(String clusterId, String memberName) throws IOException {
    return new PostgresqlClient(
        directory, clusterId, memberName, PostgresqlServer.describeConnection(server.getPort()));
  }

  private static void switchToNewSchema(PostgresqlClient target) throws IOException, SQLException {
    server.executeSql("CREATE SCHEMA added");
    target.setConnection(describeConnection("/postgres?currentSchema=added&"));
  }

  private static PostgresqlConnection describeConnection(String pathAndQueryPrefix) {
    String url =
        PostgresqlServer.formatUrl(server.getPort()).replace("/postgres?", pathAndQueryPrefix);
    return new PostgresqlConnection(url, PostgresqlServer.USER, "unused", null, true);
  }

  /** Leaves {@code schema} and the registry as release 0.3.0 writes them. */
  private static void removeIdentity(PostgresqlClient target, String schema)
      throws IOException, SQLException {
    server.executeSql("DROP TABLE IF EXISTS " + schema + ".vadelma_v1_identity");
    target.registry.idsByName.clear();
    target.restartTransport();
  }
}
