package com.vadelma.vault.postgresql;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.MembershipFile;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Finds the schema with one member's tables by the identity that is stored beside them. It refuses
 * a database in which the choice is ambiguous, or whose tables belong to another member.
 */
final class SchemaResolver {
  private final Connection connection;
  private final GatewayConfig config;
  private final Identity identity;
  private final StorageMember member;
  private final DatabaseRegistry registry;

  private record Identity(String clusterId, String memberName) {
    @Override
    public String toString() {
      return "member " + memberName + " of cluster " + clusterId;
    }
  }

  /**
   * A schema that has a table of shares.
   *
   * @param databaseIds the rows of its identity table; none if release 0.3.0 or earlier wrote it
   */
  record Schema(String quotedName, boolean isInSearchPath, Map<Identity, UUID> databaseIds) {}

  /** The database of a session. {@code holdsShares} is false if the id was already recorded. */
  record Binding(UUID databaseId, boolean holdsShares) {}

  SchemaResolver(
      Connection connection,
      GatewayConfig config,
      StorageMember member,
      DatabaseRegistry registry) {
    this.connection = connection;
    this.config = config;
    identity = new Identity(config.clusterId(), member.name());
    this.member = member;
    this.registry = registry;
  }

  /**
   * Restricts the connection's search_path to the member's schema. At the member's first use, it
   * stores the identity and creates the missing tables.
   */
  Binding bindSchema(boolean requiresStandby) throws SQLException {
    Schema schema = findSchema();
    UUID databaseId = getDatabaseId(schema);
    if (databaseId == null) {
      databaseId = initializeSchema();
    } else {
      setSearchPath(schema);
    }
    if (registry.findId(member) != null) {
      return new Binding(databaseId, false);
    }
    if (requiresStandby) {
      // The registry must not name an id that a failover can lose.
      executeSql(Statements.WAIT_FOR_STANDBYS);
    }
    return new Binding(databaseId, hasRows(Statements.FIND_ANY_SHARE.formatted("")));
  }

  /** Throws unless the gateways agree that {@code member} uses the database of {@code binding}. */
  static void checkBinding(Binding binding, StorageMember member, DatabaseRegistry registry)
      throws SQLException {
    boolean mayBeUnrecorded =
        registry.findId(member) == null
            && registry.proposeId(member, binding.databaseId(), binding.holdsShares());
    UUID recordedId = registry.findId(member);
    if (recordedId == null && !mayBeUnrecorded) {
      throw createRefusal(
          "the gateways have not yet recorded its database_id; start or upgrade the other"
              + " gateways");
    }
    checkDatabaseId(recordedId, binding.databaseId());
  }

  /** Returns the member's schema, or null if its tables are yet to be created. Only reads. */
  @Nullable Schema findSchema() throws SQLException {
    List<Schema> schemas = listSchemas();
    List<Schema> candidates = schemas.stream().filter(each -> getDatabaseId(each) != null).toList();
    if (candidates.isEmpty()) {
      candidates = schemas.stream().filter(Schema::isInSearchPath).toList();
    }
    if (candidates.isEmpty()) {
      candidates = schemas.stream().filter(each -> each.databaseIds().isEmpty()).toList();
    }
    if (candidates.size() > 1) {
      throw createRefusal(
          "the schemas %s each have a table vadelma_v1_shares; merge them"
              .formatted(candidates.stream().map(Schema::quotedName).toList()));
    }
    Schema schema = candidates.isEmpty() ? null : candidates.getFirst();
    UUID databaseId = getDatabaseId(schema);
    if (schema != null && databaseId == null) {
      checkUnclaimedSchema(schema);
    }
    checkDatabaseId(registry.findId(member), databaseId);
    if (schema == null && !registry.isNewMember(member)) {
      throw createRefusal(
          "the database has no tables, and %s is not known to be new; correct the URL or the role's privileges, or start the other gateways"
              .formatted(member.name()));
    }
    return schema;
  }

  /** Throws unless the member may store its identity in {@code schema}. */
  private void checkUnclaimedSchema(Schema schema) throws SQLException {
    String subject = "the tables in schema " + schema.quotedName();
    String advice =
        "give %s a database of its own, or change the address of the existing member"
            .formatted(identity.memberName());
    if (!schema.databaseIds().isEmpty()) {
      throw createRefusal(subject + " belong to " + schema.databaseIds().keySet() + "; " + advice);
    }
    if (!schema.isInSearchPath()) {
      throw createRefusal(
          subject + " have no identity and are outside the search_path; add the schema to it");
    }
    if (MembershipFile.read(config.membershipFile()).findNode(identity.memberName()).isEmpty()
        && hasRows(Statements.FIND_ANY_SHARE.formatted(schema.quotedName() + "."))) {
      throw createRefusal(subject + " already hold shares; " + advice);
    }
    if (!hasRows(Statements.CHECK_CREATE_PRIVILEGE, schema.quotedName())) {
      throw createRefusal(subject + " need an identity table; grant CREATE on it to the role");
    }
  }

  private static void checkDatabaseId(@Nullable UUID expectedId, @Nullable UUID actualId)
      throws SQLException {
    if (expectedId != null && !expectedId.equals(actualId)) {
      throw createRefusal(
          "the database has no tables with database_id %s, which the gateways have recorded; correct the URL or the role's privileges"
              .formatted(expectedId));
    }
  }

  /** Resolves the schema again under a lock, because all gateways do this concurrently. */
  private UUID initializeSchema() throws SQLException {
    connection.setAutoCommit(false);
    executeSql(Statements.LOCK_SCHEMA);
    Schema schema = findSchema();
    setSearchPath(schema);
    UUID databaseId = getDatabaseId(schema);
    if (databaseId == null) {
      databaseId = UUID.randomUUID();
      executeSql(Statements.CREATE_SCHEMA);
      try (PreparedStatement insert = connection.prepareStatement(Statements.INSERT_IDENTITY)) {
        Session.setParameters(insert, identity.clusterId(), identity.memberName(), databaseId);
        insert.execute();
      }
    }
    connection.commit();
    connection.setAutoCommit(true);
    return databaseId;
  }

  /** A null {@code schema} selects the one in which the server creates tables by default. */
  private void setSearchPath(@Nullable Schema schema) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(Statements.SET_SEARCH_PATH)) {
      statement.setString(1, schema == null ? null : schema.quotedName());
      statement.execute();
    }
  }

  private @Nullable UUID getDatabaseId(@Nullable Schema schema) {
    return schema == null ? null : schema.databaseIds().get(identity);
  }

  private List<Schema> listSchemas() throws SQLException {
    var schemas = new ArrayList<Schema>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(Statements.LIST_SCHEMAS)) {
      while (rows.next()) {
        String quotedName = rows.getString(1);
        schemas.add(
            new Schema(
                quotedName,
                rows.getBoolean(2),
                rows.getBoolean(3) ? readDatabaseIds(quotedName) : Map.of()));
      }
    }
    return schemas;
  }

  private Map<Identity, UUID> readDatabaseIds(String quotedName) throws SQLException {
    var databaseIds = new LinkedHashMap<Identity, UUID>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(Statements.LIST_IDENTITIES.formatted(quotedName))) {
      while (rows.next()) {
        databaseIds.put(
            new Identity(rows.getString(1), rows.getString(2)), rows.getObject(3, UUID.class));
      }
    }
    return databaseIds;
  }

  private boolean hasRows(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      Session.setParameters(statement, parameters);
      return statement.executeQuery().next();
    }
  }

  private void executeSql(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private static SQLException createRefusal(String reason) {
    return new SQLException(
        "refused, because " + reason + "; see Identity in docs/operations/postgresql.md");
  }
}
