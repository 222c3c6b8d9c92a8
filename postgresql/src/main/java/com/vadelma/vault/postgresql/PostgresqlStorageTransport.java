package com.vadelma.vault.postgresql;

import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.PostgresqlConnection;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** Stores shares in PostgreSQL servers. One instance serves all shards of a gateway. */
public final class PostgresqlStorageTransport implements StorageTransport, AutoCloseable {
  private final Function<String, PostgresqlConnection> connectionsByName;
  private final Map<String, ServerClient> clients = new ConcurrentHashMap<>();

  /** {@code connectionsByName} is called for each new connection, so a password can change. */
  public PostgresqlStorageTransport(Function<String, PostgresqlConnection> connectionsByName) {
    this.connectionsByName = connectionsByName;
  }

  /** Returns a transport that uses this one for PostgreSQL members, and the argument for others. */
  public StorageTransport combineWith(StorageTransport nativeTransport) {
    return (node, request, timeoutNanos, callback) ->
        (node.kind() == StorageKind.POSTGRESQL ? this : nativeTransport)
            .send(node, request, timeoutNanos, callback);
  }

  @Override
  public void send(
      StorageMember node, Request request, long timeoutNanos, Consumer<Response> callback) {
    clients
        .computeIfAbsent(node.name(), name -> new ServerClient(name, connectionsByName))
        .send(request, timeoutNanos, callback);
  }

  @Override
  public void close() {
    clients.values().forEach(ServerClient::close);
  }
}
