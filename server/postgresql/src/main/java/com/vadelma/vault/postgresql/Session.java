package com.vadelma.vault.postgresql;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.PostgresqlConnection;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.Response.ExtentSummary;
import com.vadelma.vault.protocol.Response.NodeState;
import com.vadelma.vault.protocol.Response.Reply;
import java.sql.Array;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One database connection. Each request is one transaction and one round trip, which also checks
 * the server's durability settings and identity, and reads its incarnation. Not thread-safe.
 */
final class Session {
  private static final Logger LOG = LoggerFactory.getLogger(Session.class);

  private static final String DISK_FULL = "53100";
  private static final String DATA_CORRUPTED = "XX001";
  private static final String INDEX_CORRUPTED = "XX002";
  private static final String NOT_DURABLE = "refused, because its commits are not durable: ";

  /** Below 100, because a statement starts later than its client's socket timeout. */
  private static final int ABANDONED_TIMEOUT_PERCENT = 90;

  private final Connection connection;
  private final PostgresqlConnection settings;
  private final SchemaResolver.Binding binding;
  private final String prelude;
  private final String putAndCheck;
  private final double partitionSeconds;
  private final BooleanSupplier isLowOnSpace;
  private NodeState state = new NodeState(0, false);

  private interface RowReader<T> {
    T readRow(ResultSet row) throws SQLException;
  }

  private interface Query<T> {
    List<T> listRows() throws SQLException;
  }

  private Session(
      Connection connection,
      PostgresqlConnection settings,
      SchemaResolver.Binding binding,
      long erasureDeadlineSeconds,
      BooleanSupplier isLowOnSpace) {
    this.isLowOnSpace = isLowOnSpace;
    partitionSeconds = (double) erasureDeadlineSeconds / Statements.PARTITION_COUNT;
    this.connection = connection;
    this.settings = settings;
    this.binding = binding;
    boolean requiresStandby = settings.requiresStandby();
    String durabilityCheck = Statements.formatDurabilityCheck(requiresStandby);
    prelude =
        "SELECT (%s), (%s), (%s);"
            .formatted(
                durabilityCheck,
                Statements.GET_INCARNATION,
                Statements.COUNT_IDENTITIES.formatted(binding.databaseId()));
    String standbyWait = requiresStandby ? Statements.WAIT_FOR_STANDBYS : "SELECT 0::bigint";
    putAndCheck =
        prelude + String.join(";", "BEGIN", Statements.PUT, "COMMIT", standbyWait, durabilityCheck);
  }

  /** Connects, refuses a server whose commits are not durable, and binds the member's schema. */
  static Session open(
      Connector connector,
      GatewayConfig config,
      StorageMember member,
      DatabaseRegistry registry,
      DuplicateStandbyDetector duplicateDetector,
      BooleanSupplier isLowOnSpace)
      throws SQLException {
    PostgresqlConnection settings = config.readPostgresqlConnection(member.name());
    boolean requiresStandby = settings.requiresStandby();
    Connection connection = connector.openConnection(settings);
    try (Statement statement = connection.createStatement()) {
      int abandonedAfterMillis = connection.getNetworkTimeout() / 100 * ABANDONED_TIMEOUT_PERCENT;
      statement.execute(Statements.TERMINATE_ABANDONED_BACKENDS.formatted(abandonedAfterMillis));
      if (requiresStandby) {
        duplicateDetector.recordDuplicates(connection);
      }
      checkDurability(statement.executeQuery(Statements.formatDurabilityCheck(requiresStandby)));
      statement.execute(Statements.CONFIGURE_SESSION);
      SchemaResolver.Binding binding =
          new SchemaResolver(connection, config, member, registry).bindSchema(requiresStandby);
      var session =
          new Session(
              connection,
              settings,
              binding,
              config.shardSettings().erasureDeadlineSeconds(),
              isLowOnSpace);
      session.executeUpdate("");
      return session;
    } catch (SQLException | RuntimeException e) {
      closeConnection(connection);
      throw e;
    }
  }

  SchemaResolver.Binding getBinding() {
    return binding;
  }

  /** Returns whether a later connection of this process went to another host of the URL. */
  boolean hasHostChanged() throws SQLException {
    return Connector.hasHostChanged(settings, connection);
  }

  Reply executeRequest(Request request) throws SQLException {
    try {
      return switch (request) {
        case Request.Probe _ -> executeUpdate("");
        case Request.Put put -> putShares(put);
        case Request.Get get -> getShares(get.labels());
        case Request.GetSlots get -> getSlots(get);
        case Request.Delete delete -> deleteExtents(createArray(delete.extents()));
        case Request.ListExtents list -> {
          List<ExtentSummary> extents =
              executeQuery(
                  row -> new ExtentSummary(readLabel(row), row.getInt(2), 0),
                  Statements.LIST_EXTENTS,
                  list.owner());
          yield new Response.Extents(state, extents);
        }
        case Request.ListLabels list -> {
          List<Label> labels =
              executeQuery(Session::readLabel, Statements.LIST_LABELS, toUuid(list.extent()));
          yield new Response.Labels(state, labels);
        }
        case Request.ListErasureTokens _ -> {
          List<Label> tokens = executeQuery(Session::readLabel, Statements.LIST_ERASURE_TOKENS);
          executeUpdate(Statements.WAIT_FOR_REPLAY.formatted(settings.requiresStandby()));
          yield new Response.Labels(state, tokens);
        }
      };
    } catch (SQLException e) {
      if (DISK_FULL.equals(e.getSQLState())) {
        try (Statement statement = connection.createStatement()) {
          statement.execute("ROLLBACK");
        }
        return new Response.Rejected(state, "the server's disk is full; add space");
      }
      if (Statements.REPLAY_TIMEOUT.equals(e.getSQLState())) {
        return new Response.Rejected(state, "a standby is disconnected, or its WAL replay lags");
      }
      if (request instanceof Request.Delete && isCorruption(e)) {
        return new Response.Rejected(state, "a block is corrupted; fail over to a standby");
      }
      throw e;
    }
  }

  void deleteUnlockedExtent(Label extent) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(Statements.DELETE_UNLOCKED_EXTENT.formatted(toUuid(extent)));
    }
  }

  void addMissingOwnerColumn() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(Statements.ADD_MISSING_OWNER_COLUMN);
    }
  }

  void truncateEmptyPartition() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(Statements.TRUNCATE_EMPTY_PARTITION);
    }
  }

  long sumShareBytes() throws SQLException {
    return executeQuery(row -> row.getLong(1), Statements.SUM_SHARE_BYTES).getFirst();
  }

  void close() {
    closeConnection(connection);
  }

  private static void closeConnection(Connection connection) {
    try {
      connection.close();
    } catch (SQLException e) {
      LOG.debug("Cannot close a connection", e);
    }
  }

  /**
   * Stores the shares, and checks the settings again after the commit. A commit that waits for the
   * standby also succeeds when the standby setting is cleared, and with a warning when the wait is
   * cancelled.
   */
  private Reply putShares(Request.Put put) throws SQLException {
    int shareBytes = put.shares().length / put.labels().size();
    byte[][] shares = new byte[put.labels().size()][];
    Arrays.setAll(
        shares,
        index -> Arrays.copyOfRange(put.shares(), index * shareBytes, (index + 1) * shareBytes));
    try (PreparedStatement statement = connection.prepareStatement(putAndCheck)) {
      executeStatement(
          statement,
          partitionSeconds,
          toUuid(put.extent()),
          createArray(put.labels()),
          shares,
          put.owner(),
          put.owner(),
          shareBytes);
      // The results of BEGIN, the insert, COMMIT and the wait precede that of the check.
      for (int index = 0; index < 5; index++) {
        statement.getMoreResults();
      }
      checkDurability(statement.getResultSet());
      SQLWarning warning = statement.getWarnings();
      if (warning != null) {
        throw new SQLException(NOT_DURABLE + warning.getMessage());
      }
      return new Response.Done(state);
    }
  }

  private Reply getShares(List<Label> labels) throws SQLException {
    Map<Label, byte[]> found = new HashMap<>();
    RowReader<Map.Entry<Label, byte[]>> reader = row -> Map.entry(readLabel(row), row.getBytes(2));
    queryReadableShares(
            labels,
            () -> executeQuery(reader, Statements.GET, createArray(labels)),
            () -> executeQuery(reader, Statements.GET_READABLE))
        .forEach(entry -> found.put(entry.getKey(), entry.getValue()));
    List<byte @Nullable []> shares = new ArrayList<>(labels.size());
    labels.forEach(label -> shares.add(found.get(label)));
    return new Response.Shares(state, shares);
  }

  private Reply getSlots(Request.GetSlots get) throws SQLException {
    List<Label> labels = get.listLabels();
    int[] masks = new int[labels.size()];
    Arrays.setAll(masks, get::getMask);
    Object[] parameters = {get.slotBytes(), createArray(labels), masks};
    RowReader<Map.Entry<Integer, byte[]>> reader = row -> Map.entry(row.getInt(1), row.getBytes(2));
    byte[][] selections = new byte[masks.length][];
    queryReadableShares(
            labels,
            () -> executeQuery(reader, Statements.GET_SLOTS, parameters),
            () -> executeQuery(reader, Statements.GET_READABLE_SLOTS, parameters))
        .forEach(entry -> selections[entry.getKey()] = entry.getValue());
    var missingItems = new BitSet();
    byte[] slots = new byte[get.countSelectedBytes()];
    int offset = 0;
    for (int index = 0; index < masks.length; index++) {
      int byteCount = Integer.bitCount(masks[index]) * get.slotBytes();
      if (selections[index] == null || selections[index].length != byteCount) {
        missingItems.set(index);
      } else {
        System.arraycopy(selections[index], 0, slots, offset, byteCount);
      }
      offset += byteCount;
    }
    return new Response.Slots(state, missingItems, slots);
  }

  /**
   * Runs {@code query}. If a corrupted block fails it, runs {@code readableQuery}, which covers
   * only the other {@code labels}.
   */
  private <T> List<T> queryReadableShares(
      List<Label> labels, Query<T> query, Query<T> readableQuery) throws SQLException {
    long maxReplyBytes = BoundedSocketFactory.getRemainingBytes().get();
    try {
      return query.listRows();
    } catch (SQLException e) {
      if (!isCorruption(e)) {
        throw e;
      }
      // The driver has discarded the rows that preceded the error.
      BoundedSocketFactory.getRemainingBytes().set(maxReplyBytes);
      executeUpdate(Statements.FILTER_READABLE_LABELS, createArray(labels));
      return readableQuery.listRows();
    }
  }

  private Reply deleteExtents(Array extents) throws SQLException {
    try {
      return executeUpdate(Statements.DELETE, extents, extents);
    } catch (SQLException e) {
      if (!isCorruption(e)) {
        throw e;
      }
      executeUpdate(Statements.DELETE_EXTENTS_SEPARATELY, extents);
      // Fails again if an extent could be neither deleted nor tombstoned.
      return executeUpdate(Statements.DELETE, extents, extents);
    }
  }

  private static boolean isCorruption(SQLException failure) {
    String sqlState = failure.getSQLState();
    return DATA_CORRUPTED.equals(sqlState) || INDEX_CORRUPTED.equals(sqlState);
  }

  private Reply executeUpdate(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(prelude + sql)) {
      executeStatement(statement, parameters);
      return new Response.Done(state);
    }
  }

  private <T> List<T> executeQuery(RowReader<T> reader, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(prelude + sql)) {
      executeStatement(statement, parameters);
      statement.getMoreResults();
      ResultSet rows = statement.getResultSet();
      var values = new ArrayList<T>();
      while (rows.next()) {
        values.add(reader.readRow(rows));
      }
      return values;
    }
  }

  /** Returns once the transaction has committed, having consumed the result of the prelude. */
  private void executeStatement(PreparedStatement statement, Object... parameters)
      throws SQLException {
    setParameters(statement, parameters);
    statement.execute();
    ResultSet result = statement.getResultSet();
    checkDurability(result);
    if (result.getLong(3) == 0) {
      throw new SQLException("refused, because the database_id changed during the session");
    }
    state = new NodeState(result.getLong(2), isLowOnSpace.getAsBoolean());
  }

  static void setParameters(PreparedStatement statement, Object... parameters) throws SQLException {
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
  }

  /** A put meets two standbys of one name in its wait for them, which fails before the check. */
  static boolean isDurabilityRefusal(Exception failure) {
    String message = String.valueOf(failure.getMessage());
    return message.startsWith(NOT_DURABLE) || message.contains(" connections; give each standby");
  }

  static void checkDurability(ResultSet result) throws SQLException {
    result.next();
    String problem = result.getString(1);
    if (problem != null) {
      throw new SQLException(NOT_DURABLE + problem);
    }
  }

  private Array createArray(List<Label> labels) throws SQLException {
    return connection.createArrayOf("uuid", labels.stream().map(Session::toUuid).toArray());
  }

  private static UUID toUuid(Label label) {
    return new UUID(label.high(), label.low());
  }

  private static Label readLabel(ResultSet row) throws SQLException {
    UUID uuid = row.getObject(1, UUID.class);
    return new Label(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
  }
}
