package com.vadelma.vault.postgresql;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.protocol.BufferPut;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stores shares in PostgreSQL servers. One instance serves all shards of a gateway. */
public final class PostgresqlStorageTransport implements StorageTransport, AutoCloseable {
  /** With one session for status probes and one for backups of documents, a gateway has 16. */
  private static final int MAX_SHARD_SESSIONS = 14;

  private final GatewayConfig config;
  private final DatabaseRegistry registry;
  private final int maxSessions;
  private final Map<String, ServerClient> clients = new ConcurrentHashMap<>();

  /** The connection settings are read again while running, so a password or capacity can change. */
  public PostgresqlStorageTransport(GatewayConfig config, DatabaseRegistry registry) {
    this(config, registry, MAX_SHARD_SESSIONS);
  }

  /** Opens at most {@code maxSessions} connections to each server. */
  public PostgresqlStorageTransport(
      GatewayConfig config, DatabaseRegistry registry, int maxSessions) {
    this.registry = registry;
    this.config = config;
    this.maxSessions = maxSessions;
  }

  /** Returns a transport that uses this one for PostgreSQL members, and the argument for others. */
  public StorageTransport combineWith(StorageTransport nativeTransport) {
    return new StorageTransport() {
      @Override
      public void send(
          StorageMember node, Request request, long timeoutNanos, Consumer<Response> callback) {
        selectTransport(node).send(node, request, timeoutNanos, callback);
      }

      @Override
      public void sendPut(
          StorageMember node, BufferPut put, long timeoutNanos, Consumer<Response> callback) {
        selectTransport(node).sendPut(node, put, timeoutNanos, callback);
      }

      private StorageTransport selectTransport(StorageMember node) {
        return node.kind() == StorageKind.POSTGRESQL
            ? PostgresqlStorageTransport.this
            : nativeTransport;
      }
    };
  }

  @Override
  public void send(
      StorageMember node, Request request, long timeoutNanos, Consumer<Response> callback) {
    clients
        .compute(node.name(), (_, client) -> selectClient(client, node))
        .send(request, timeoutNanos, callback);
  }

  /** Replaces the {@code client} of a removed member that had the name of {@code node}. */
  private ServerClient selectClient(@Nullable ServerClient client, StorageMember node) {
    if (client != null && client.getMemberId() == node.id()) {
      return client;
    }
    if (client != null) {
      Thread.startVirtualThread(client::close);
    }
    return new ServerClient(node, config, registry, maxSessions);
  }

  @Override
  public void close() {
    clients.values().forEach(ServerClient::close);
  }
}
