package com.vadelma.vault.postgresql;

import com.vadelma.vault.common.ConfigFiles;
import com.vadelma.vault.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records in the database each name that two standbys have used at the same time. The primary
 * forgets a standby that disconnects, although its operator may still promote it. Thread-safe.
 *
 * <p>Two connections alone prove nothing, because the old connection of a restarted standby can
 * linger. Both must flush WAL that was written after both were seen.
 */
final class DuplicateStandbyDetector {
  private static final Logger LOG = LoggerFactory.getLogger(DuplicateStandbyDetector.class);
  private static final int FORMAT_VERSION = 1;

  /** Returns the process ids of the connections that share their name, or null. */
  private static final String LIST_DUPLICATE_PIDS =
      """
      SELECT array_agg(pid ORDER BY pid)::text FROM pg_stat_replication AS standby
      WHERE EXISTS (SELECT FROM pg_stat_replication
        WHERE pid <> standby.pid AND lower(application_name) = lower(standby.application_name))
      """;

  /** Writes an empty WAL record, and returns its end. */
  private static final String WRITE_WAL_RECORD =
      """
      SELECT pg_logical_emit_message(true, 'vadelma', '')::text,
        set_config('synchronous_commit', 'local', true)
      """;

  /** Ends before the timeout of a shard's request. */
  @SuppressWarnings("InlineFormatString")
  private static final String WAIT_FOR_FLUSH =
      """
      DO $$ BEGIN
        WHILE clock_timestamp() < statement_timestamp() + interval '0.8 s'
            AND EXISTS (SELECT FROM pg_stat_replication WHERE pid = ANY ('%s')
              AND (replay_lsn IS NULL OR flush_lsn IS NULL OR least(sent_lsn, flush_lsn) < '%s')) LOOP
          PERFORM pg_sleep(0.005);
        END LOOP;
      END $$
      """;

  /** The connection of a WAL archiver or of a base backup has no replay_lsn. */
  @SuppressWarnings("InlineFormatString")
  private static final String LIST_MARKERS =
      """
      SELECT array_agg(marker)::text FROM (
        SELECT %s AS marker FROM pg_stat_replication, lower(application_name) AS name
        WHERE pid = ANY ('%s') AND replay_lsn IS NOT NULL
          AND least(sent_lsn, flush_lsn) >= '%s' AND flush_lsn IS NOT NULL
        GROUP BY name HAVING count(*) > 1) AS markers
      """;

  /**
   * Uses any schema in which the role may create tables, preferably one with shares. The session's
   * search_path is not yet the member's.
   */
  @SuppressWarnings("InlineFormatString")
  private static final String CREATE_MARKER_TABLES =
      """
      DO $$ DECLARE marker text; schema_name name; BEGIN
        SET LOCAL synchronous_commit = local;
        SELECT nspname INTO schema_name FROM pg_namespace AS namespace
          WHERE has_schema_privilege(namespace.oid, 'CREATE') AND NOT starts_with(nspname, 'pg_')
          ORDER BY EXISTS (SELECT FROM pg_class
            WHERE relname = 'vadelma_v1_shares' AND relnamespace = namespace.oid) DESC,
            nspname = ANY (current_schemas(false)) DESC LIMIT 1;
        IF schema_name IS NULL THEN
          RAISE 'grant CREATE on the schema of its tables to the role %%', current_user;
        END IF;
        FOREACH marker IN ARRAY '%s'::text[] LOOP
          EXECUTE format('CREATE TABLE IF NOT EXISTS %%I.%%I ()', schema_name, marker);
        END LOOP;
      END $$
      """;

  /** {@code walPosition} was written after the connections {@code pids} were seen. */
  private record Observation(String pids, String walPosition) {}

  private volatile @Nullable Observation observation;

  /** The markers that are due and not yet created, as the text of an array. */
  private final AtomicReference<@Nullable String> pendingMarkers = new AtomicReference<>();

  /** The content of {@link #pendingFile}. */
  private record PendingContent(int formatVersion, String markers) {}

  /** Exists while markers are due and not yet created, so that they outlast a restart. */
  private final Path pendingFile;

  DuplicateStandbyDetector(Path pendingFile) {
    this.pendingFile = pendingFile;
  }

  /**
   * Call it repeatedly while the server is refused. It waits briefly for the standbys when it first
   * sees them, since one may be gone at the next call.
   *
   * @throws SQLException while a duplicate is proven, and its marker cannot be created
   */
  void recordDuplicates(Connection connection) throws SQLException {
    if (pendingMarkers.get() == null) {
      loadPendingMarkers();
    }
    if (pendingMarkers.get() == null) {
      findDuplicates(connection);
    }
    String markers = pendingMarkers.get();
    if (markers == null) {
      return;
    }
    savePendingMarkers(markers);
    try (Statement statement = connection.createStatement()) {
      statement.execute(CREATE_MARKER_TABLES.formatted(markers));
      Files.deleteIfExists(pendingFile);
      pendingMarkers.compareAndSet(markers, null);
    } catch (SQLException | IOException e) {
      throw new SQLException(
          "refused, because two standbys have used one name, and that cannot be recorded", e);
    }
  }

  /** An unreadable file throws ConfigException, which refuses the server. */
  private void loadPendingMarkers() {
    if (Files.exists(pendingFile)) {
      PendingContent content = Json.readFile(pendingFile, PendingContent.class);
      ConfigFiles.checkFormatVersion(pendingFile, content.formatVersion(), FORMAT_VERSION);
      pendingMarkers.compareAndSet(null, content.markers());
    }
  }

  private void savePendingMarkers(String markers) {
    try {
      if (!Files.exists(pendingFile)) {
        Json.writeFileDurably(pendingFile, new PendingContent(FORMAT_VERSION, markers));
      }
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", pendingFile, e.toString());
    }
  }

  private void findDuplicates(Connection connection) {
    try (Statement statement = connection.createStatement()) {
      String pids = queryText(statement, LIST_DUPLICATE_PIDS);
      Observation current = observation;
      if (pids == null) {
        observation = null;
        return;
      }
      if (current == null || !current.pids().equals(pids)) {
        current =
            new Observation(pids, Objects.requireNonNull(queryText(statement, WRITE_WAL_RECORD)));
        observation = current;
        statement.execute(WAIT_FOR_FLUSH.formatted(pids, current.walPosition()));
      }
      pendingMarkers.compareAndSet(
          null,
          queryText(
              statement,
              LIST_MARKERS.formatted(
                  Statements.DUPLICATE_MARKER_NAME, pids, current.walPosition())));
    } catch (SQLException e) {
      LOG.debug("Cannot search for duplicate standbys: {}", ServerClient.describeFailure(e));
    }
  }

  private static @Nullable String queryText(Statement statement, String sql) throws SQLException {
    try (ResultSet rows = statement.executeQuery(sql)) {
      rows.next();
      return rows.getString(1);
    }
  }
}
