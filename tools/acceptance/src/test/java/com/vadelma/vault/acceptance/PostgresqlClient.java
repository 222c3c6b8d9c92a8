package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.KeyWrapping;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.common.PostgresqlConnection;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.postgresql.PostgresqlStorageTransport;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/** One gateway's transport to one PostgreSQL member, without a running cluster. */
final class PostgresqlClient implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  final GatewayConfig config;
  final StorageMember member;
  final InMemoryDatabaseRegistry registry = new InMemoryDatabaseRegistry();
  private PostgresqlStorageTransport transport;

  PostgresqlClient(
      Path parentDirectory, String clusterId, String memberName, PostgresqlConnection connection)
      throws IOException {
    Path directory = Files.createTempDirectory(parentDirectory, "gateway");
    Path unusedFile = directory.resolve("unused");
    config =
        new GatewayConfig(
            GatewayConfig.FORMAT_VERSION,
            clusterId,
            "g0",
            "127.0.0.1",
            0,
            0,
            0,
            unusedFile,
            directory,
            unusedFile,
            1,
            3,
            null,
            ShardSettings.DEFAULT,
            directory.resolve("membership.json"),
            unusedFile,
            KeyWrapping.withPassphraseFile(unusedFile),
            unusedFile,
            directory,
            null);
    member =
        new StorageMember(
            1, memberName, 0, "operator", StorageKind.POSTGRESQL, "machine", "127.0.0.1", 0, false);
    MembershipFile.writeDurably(
        config.membershipFile(), new Membership(1, List.of(), List.of(member)));
    transport = new PostgresqlStorageTransport(config, registry);
    setConnection(connection);
  }

  void setConnection(PostgresqlConnection connection) throws IOException {
    Json.writeFileDurably(
        config.postgresqlDirectory().resolve(member.name() + ".json"), connection);
    restartTransport();
  }

  /** The next request opens a session, and the next listing maintains the tables. */
  void restartTransport() {
    transport.close();
    transport = new PostgresqlStorageTransport(config, registry);
  }

  Response sendRequest(Request request) {
    return sendRequest(member, request);
  }

  Response sendRequest(StorageMember target, Request request) {
    return transport.sendAsync(target, request, TIMEOUT.toNanos()).join();
  }

  Request.Put storeShare(long seed) {
    Request.Put put = StorageClient.createPut(new Random(seed), 1);
    assertThat(sendRequest(put)).isInstanceOf(Response.Done.class);
    return put;
  }

  void assertShare(Request.Put put) {
    assertThat(sendRequest(new Request.Get(put.labels())))
        .isInstanceOfSatisfying(
            Response.Shares.class,
            reply -> assertThat(reply.shares()).containsExactly(put.shares()));
  }

  void assertPutIsRefused(String expectedReason) {
    assertThat(sendRequest(StorageClient.createPut(new Random(0), 1)))
        .isInstanceOfSatisfying(
            Response.Unreachable.class,
            refusal -> assertThat(refusal.reason()).contains(expectedReason));
  }

  /** Waits until the text of a probe's response contains {@code expectedText}. */
  void waitForProbe(String expectedText) throws IOException {
    assertThat(
            Polling.waitUntil(
                TIMEOUT, () -> sendRequest(new Request.Probe()).toString().contains(expectedText)))
        .as(expectedText)
        .isTrue();
  }

  @Override
  public void close() {
    transport.close();
  }
}
