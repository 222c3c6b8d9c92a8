package com.vadelma.vault.postgresql;

import com.vadelma.vault.common.PostgresqlConnection;
import java.sql.SQLException;

/** Tells whether a member's role can see how far its standbys have flushed. */
public final class StandbyVisibility {
  private static final String QUERY = "SELECT pg_has_role('pg_read_all_stats', 'USAGE')::text";

  private StandbyVisibility() {}

  /** Returns false if the role has pg_read_all_stats, or if the server does not answer. Blocks. */
  public static boolean lacksPrivilege(PostgresqlConnection settings) {
    return BoundedSocketFactory.callWithLimit(
        ServerClient.MAX_OVERHEAD_BYTES,
        () -> {
          try (var connection = new Connector().openConnection(settings);
              var rows = connection.createStatement().executeQuery(QUERY)) {
            return rows.next() && "false".equals(rows.getString(1));
          } catch (SQLException _) {
            return false;
          }
        });
  }
}
