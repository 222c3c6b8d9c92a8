package com.vadelma.vault.postgresql;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.PostgresqlConnection;
import java.sql.SQLException;
import java.util.Optional;

/** Applies the checks of a new session to a member's server, and writes nothing. */
public final class ServerCheck {
  private ServerCheck() {}

  /** Returns why a gateway with {@code config} cannot use {@code member}. Blocks. */
  public static Optional<String> findProblem(GatewayConfig config, StorageMember member) {
    PostgresqlConnection settings = config.readPostgresqlConnection(member.name());
    return BoundedSocketFactory.callWithLimit(
        ServerClient.MAX_OVERHEAD_BYTES,
        () -> {
          try (var connection = new Connector().openConnection(settings)) {
            String query = Statements.formatDurabilityCheck(settings.requiresStandby());
            Session.checkDurability(connection.createStatement().executeQuery(query));
            new SchemaResolver(connection, config, member, DatabaseRegistry.readSnapshot(config))
                .findSchema();
            return Optional.empty();
          } catch (SQLException | RuntimeException e) {
            return Optional.of(ServerClient.describeFailure(e));
          }
        });
  }
}
