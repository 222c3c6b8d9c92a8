package com.vadelma.vault.postgresql;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.PostgresqlConnection;
import java.sql.SQLException;
import java.util.Optional;

/** Applies the checks of a new session to a member's server, and writes nothing. */
public final class ServerCheck {
  private ServerCheck() {}

  /** Returns why a gateway with {@code config} cannot use the member {@code name}. Blocks. */
  public static Optional<String> findProblem(GatewayConfig config, String name) {
    PostgresqlConnection settings = config.readPostgresqlConnection(name);
    return BoundedSocketFactory.callWithLimit(
        ServerClient.MAX_OVERHEAD_BYTES,
        () -> {
          try (var connection = new Connector().openConnection(settings)) {
            String query = Statements.formatDurabilityCheck(settings.requiresStandby());
            Session.checkDurability(connection.createStatement().executeQuery(query));
            new SchemaResolver(connection, config, name).findSchema();
            return Optional.empty();
          } catch (SQLException | RuntimeException e) {
            return Optional.of(ServerClient.describeFailure(e));
          }
        });
  }
}
