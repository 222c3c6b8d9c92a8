package com.vadelma.vault.postgresql;

/**
 * The SQL of the PostgreSQL provider. The format version is part of the table names. A label or an
 * extent is stored as a {@code uuid}, which is 16 plain bytes.
 */
final class Statements {
  /**
   * DELETE and VACUUM leave a row's bytes in the table's file; only TRUNCATE removes them. So new
   * extents go to each partition in turn, once per erasure deadline, and a refresh empties it.
   */
  static final int PARTITION_COUNT = 8;

  /**
   * Forbids sequential scans, because a plan made while a table was small would go on scanning all
   * of it. Sends the client warnings and nothing below them, because a warning fails a put.
   */
  static final String CONFIGURE_SESSION =
      """
      SET enable_seqscan = off; SET plan_cache_mode = force_generic_plan; SET jit = off;
      SET default_transaction_isolation = 'read committed'; SET client_min_messages = warning
      """;

  /**
   * Selects each schema with a table of shares that is in the search_path or writable by the role:
   * its quoted name, whether it is in the search_path, and whether it has an identity table.
   */
  static final String LIST_SCHEMAS =
      """
      SELECT quote_ident(nspname), (nspname = ANY (current_schemas(false)))::text,
        EXISTS (SELECT FROM pg_class
          WHERE relname = 'vadelma_v1_identity' AND relnamespace = shares.relnamespace)::text
      FROM pg_class AS shares JOIN pg_namespace ON pg_namespace.oid = relnamespace
      WHERE relname = 'vadelma_v1_shares' AND relpersistence <> 't'
        AND (nspname = ANY (current_schemas(false)) OR has_table_privilege(shares.oid, 'INSERT'))
      ORDER BY nspname
      """;

  static final String LIST_IDENTITIES =
      "SELECT cluster_id, member_name, database_id FROM %s.vadelma_v1_identity";

  static final String INSERT_IDENTITY = "INSERT INTO vadelma_v1_identity VALUES (?, ?, ?)";

  /** Takes a schema with its dot, or an empty string. */
  static final String FIND_ANY_SHARE = "SELECT label FROM %svadelma_v1_shares LIMIT 1";

  static final String CHECK_CREATE_PRIVILEGE =
      "SELECT 0::bigint WHERE has_schema_privilege(to_regnamespace(?)::oid, 'CREATE')";

  static final String SET_SEARCH_PATH =
      "SELECT set_config('search_path', coalesce(?, quote_ident(current_schema())), false)";

  static final String COUNT_IDENTITIES =
      "SELECT count(*) FROM vadelma_v1_identity WHERE database_id = '%s'";

  static final String LOCK_SCHEMA =
      "DO $$ BEGIN PERFORM pg_advisory_xact_lock(hashtext('vadelma_v1_shares')); END $$";

  /**
   * Gives each new share a copy of its extent's owner, from which a lost count row is restored. The
   * value is a default, so that a put also works before the tables of release 0.3.0 have the
   * column.
   */
  private static final String ADD_OWNER_COLUMN =
      """
      ALTER TABLE vadelma_v1_shares ADD COLUMN owner bigint;
      ALTER TABLE vadelma_v1_shares
        ALTER owner SET DEFAULT nullif(current_setting('vadelma.owner', true), '')::bigint
      """;

  /** Requests queue behind the lock, so the attempt times out and is repeated later. */
  static final String ADD_MISSING_OWNER_COLUMN =
      """
      DO $$ BEGIN
        IF NOT EXISTS (SELECT FROM pg_attribute
            WHERE attrelid = 'vadelma_v1_shares'::regclass AND attname = 'owner') THEN
          SET LOCAL lock_timeout = '50ms';
          %s;
        END IF;
      EXCEPTION WHEN lock_not_available OR disk_full OR duplicate_column OR insufficient_privilege
        THEN NULL;
      END $$
      """
          .formatted(ADD_OWNER_COLUMN);

  /**
   * Creates the missing tables. An extent has one count row for each server process, so concurrent
   * puts never wait for one row's lock and a listing does not scan the shares. Shares are stored
   * EXTERNAL, because they are incompressible.
   */
  static final String CREATE_SCHEMA =
      """
      DO $$ DECLARE table_names name[] := ARRAY(SELECT relname FROM pg_class
          WHERE relname ^@ 'vadelma_v1_'
            AND relnamespace = to_regnamespace(quote_ident(current_schema())));
      BEGIN
        IF 'vadelma_v1_identity' <> ALL (table_names) THEN
          CREATE TABLE vadelma_v1_identity (
              cluster_id text, member_name text, database_id uuid NOT NULL UNIQUE,
              PRIMARY KEY (cluster_id, member_name));
        END IF;
        IF 'vadelma_v1_shares' <> ALL (table_names) THEN
          CREATE TABLE vadelma_v1_shares (
              label uuid, extent uuid NOT NULL, partition_index smallint, share bytea NOT NULL,
              PRIMARY KEY (label, partition_index))
            PARTITION BY LIST (partition_index);
          ALTER TABLE vadelma_v1_shares ALTER share SET STORAGE EXTERNAL;
          %s;
          CREATE INDEX ON vadelma_v1_shares (extent);
          FOR i IN 0 .. %d - 1 LOOP
            EXECUTE 'CREATE TABLE vadelma_v1_shares_' || i
              || ' PARTITION OF vadelma_v1_shares FOR VALUES IN (' || i || ')
                WITH (autovacuum_vacuum_scale_factor = 0.05, autovacuum_vacuum_cost_delay = 0,
                      vacuum_truncate = false)';
          END LOOP;
        END IF;
        IF 'vadelma_v1_extents' <> ALL (table_names) THEN
          CREATE TABLE vadelma_v1_extents (
              extent uuid, backend_pid integer, partition_index smallint, owner bigint NOT NULL,
              share_count integer NOT NULL, share_bytes bigint NOT NULL,
              PRIMARY KEY (extent, backend_pid, partition_index));
          CREATE INDEX ON vadelma_v1_extents (owner);
          CREATE INDEX ON vadelma_v1_extents (partition_index);
        END IF;
      END $$
      """
          .formatted(ADD_OWNER_COLUMN, PARTITION_COUNT);

  /** Changes with a restart, a failover, and when the tables are emptied or created again. */
  static final String GET_INCARNATION =
      """
      SELECT hashtextextended(extract(epoch FROM pg_postmaster_start_time())::text
        || '/' || pg_relation_filenode('vadelma_v1_extents'), 0)
      """;

  /**
   * An extent stays in the partition of its first put, so a repeated label is a conflict. A
   * repeated put still updates its count row, because only a commit that wrote waits for the
   * standby.
   */
  static final String PUT =
      """
      WITH target AS MATERIALIZED (
        SELECT input.extent, coalesce(
            (SELECT min(partition_index) FROM vadelma_v1_extents WHERE extent = input.extent),
            floor(extract(epoch FROM now()) / ?::float8)::bigint %% %d) AS partition_index
        FROM (VALUES (?::uuid)) AS input (extent)),
      inserted AS (
        INSERT INTO vadelma_v1_shares
        SELECT label, extent, partition_index, share
        FROM target, unnest(?::uuid[], ?::bytea[]) AS input (label, share)
        WHERE (SELECT set_config('vadelma.owner', ?::bigint::text, true)) IS NOT NULL
        ON CONFLICT DO NOTHING RETURNING label)
      INSERT INTO vadelma_v1_extents AS stored
      SELECT extent, pg_backend_pid(), partition_index, ?, row_count, row_count * ?
      FROM target, (SELECT count(*) FROM inserted) AS counted (row_count)
      ON CONFLICT (extent, backend_pid, partition_index)
      DO UPDATE SET share_count = stored.share_count + excluded.share_count,
        share_bytes = stored.share_bytes + excluded.share_bytes
      """
          .formatted(PARTITION_COUNT);

  static final String GET =
      "SELECT label, share FROM vadelma_v1_shares WHERE label = ANY (?::uuid[])";

  /**
   * Takes the slot size, the labels and their masks. Selects the index of each item that has all
   * its selected slots, and those slots. Since shares are stored EXTERNAL, substring reads only the
   * TOAST chunks of a slot, and length reads none.
   */
  static final String GET_SLOTS =
      """
      SELECT item_number - 1,
        (SELECT string_agg(substring(share FROM slot * slot_bytes + 1 FOR slot_bytes), ''::bytea
            ORDER BY slot)
          FROM generate_series(0, 15) AS slot WHERE mask >> slot & 1 = 1)
      FROM (VALUES (?::int)) AS size (slot_bytes),
        unnest(?::uuid[], ?::int[]) WITH ORDINALITY AS input (item_label, mask, item_number),
        LATERAL (SELECT share FROM vadelma_v1_shares WHERE label = item_label LIMIT 1) AS item
      WHERE mask >> least(length(share) / slot_bytes, 16) = 0
      """;

  /** Stores in the setting vadelma.labels those of the given labels whose read gives no error. */
  static final String FILTER_READABLE_LABELS =
      """
      SELECT length(set_config('vadelma.labels', ?::uuid[]::text, false))::bigint;
      DO $$ DECLARE candidate uuid; readable uuid[] := '{}'; BEGIN
        FOREACH candidate IN ARRAY current_setting('vadelma.labels')::uuid[] LOOP
          BEGIN
            PERFORM sha256(share) FROM vadelma_v1_shares WHERE label = candidate;
            readable := readable || candidate;
          EXCEPTION WHEN data_corrupted OR index_corrupted THEN NULL;
          END;
        END LOOP;
        PERFORM set_config('vadelma.labels', readable::text, false);
      END $$
      """;

  static final String GET_READABLE = GET.replace("?", "current_setting('vadelma.labels')");

  static final String GET_READABLE_SLOTS =
      GET_SLOTS.replace(
          "label = item_label",
          "label = item_label AND item_label IN"
              + " (SELECT unnest(current_setting('vadelma.labels')::uuid[]))");

  /**
   * Deletes the counts before the shares, so that a concurrent put either loses its shares too, or
   * is listed again.
   */
  static final String DELETE =
      """
      DELETE FROM vadelma_v1_extents WHERE extent = ANY (?::uuid[]);
      DELETE FROM vadelma_v1_shares WHERE extent = ANY (?::uuid[])
      """;

  /** The extent of deleted shares whose rows only TRUNCATE can remove. It is the largest uuid. */
  private static final String TOMBSTONE_EXTENT = "ffffffff-ffff-ffff-ffff-ffffffffffff";

  /**
   * Runs {@link #DELETE} for each given extent in a subtransaction. If a corrupted block fails it,
   * the rows move to {@link #TOMBSTONE_EXTENT}, because that UPDATE reads no TOAST block. They get
   * random labels, so that no later put conflicts with them.
   */
  static final String DELETE_EXTENTS_SEPARATELY =
      """
      SELECT length(set_config('vadelma.extents', ?::uuid[]::text, false))::bigint;
      DO $$ DECLARE candidate uuid; BEGIN
        FOREACH candidate IN ARRAY current_setting('vadelma.extents')::uuid[] LOOP
          BEGIN
            %s;
          EXCEPTION WHEN data_corrupted OR index_corrupted THEN
            BEGIN
              DELETE FROM vadelma_v1_extents WHERE extent = candidate;
              UPDATE vadelma_v1_shares SET extent = '%s', label = gen_random_uuid()
              WHERE extent = candidate;
            EXCEPTION WHEN data_corrupted OR index_corrupted THEN NULL;
            END;
          END;
        END LOOP;
      END $$
      """
          .formatted(DELETE.replace("?", "ARRAY[candidate]"), TOMBSTONE_EXTENT);

  static final String LIST_EXTENTS =
      "SELECT extent, sum(share_count) FROM vadelma_v1_extents WHERE owner = ? GROUP BY extent";

  static final String LIST_LABELS = "SELECT label FROM vadelma_v1_shares WHERE extent = ?";

  /**
   * Selects two tokens for each partition whose file is not empty. {@link
   * #TRUNCATE_EMPTY_PARTITION} changes both. The file number alone also changes with VACUUM FULL or
   * a restored dump, which copy the shares; the comment alone, with an administrator's edit.
   */
  static final String LIST_ERASURE_TOKENS =
      """
      SELECT left(encode(sha256(convert_to(relname || marker, 'UTF8')), 'hex'), 32)::uuid
      FROM pg_inherits JOIN pg_class ON pg_class.oid = inhrelid,
        unnest(ARRAY['/' || relfilenode, concat(':', obj_description(inhrelid, 'pg_class'))])
          AS marker
      WHERE inhparent = 'vadelma_v1_shares'::regclass AND pg_relation_size(inhrelid) > 0
      """;

  static final String SUM_SHARE_BYTES =
      "SELECT coalesce(sum(share_bytes), 0) FROM vadelma_v1_extents";

  /** Deletes the given extent like {@link #DELETE}, unless a put holds one of its rows. */
  static final String DELETE_UNLOCKED_EXTENT =
      """
      DO $$ BEGIN
        SET LOCAL lock_timeout = '50ms';
        %s;
      EXCEPTION WHEN lock_not_available OR disk_full THEN NULL;
      END $$
      """
          .formatted(DELETE.replace("?", "'{%1$s}'"));

  /**
   * A PL/pgSQL block that restores the count rows of the first extents in partition {@code i}, so
   * that their owners list them and delete those that they have released.
   */
  private static final String RESTORE_COUNT_ROWS =
      """
      BEGIN
        INSERT INTO vadelma_v1_extents
        SELECT extent, 0, i, min(owner), count(*), sum(length(share)) FROM vadelma_v1_shares
        WHERE partition_index = i AND extent = ANY (ARRAY(
          SELECT DISTINCT extent FROM (SELECT extent, owner FROM vadelma_v1_shares
              WHERE partition_index = i AND extent < '%s' ORDER BY extent LIMIT 10000) AS first_rows
          WHERE owner IS NOT NULL))
        GROUP BY extent ON CONFLICT DO NOTHING;
      EXCEPTION WHEN undefined_column OR data_corrupted OR index_corrupted THEN NULL;
      END
      """
          .formatted(TOMBSTONE_EXTENT);

  /**
   * Truncates one partition without extents and without shares; missing counts alone do not prove
   * it empty, and are restored. It checks again under the partition's lock, which a put holds until
   * it commits. Requests queue behind the lock, so the attempt times out and is repeated later.
   */
  static final String TRUNCATE_EMPTY_PARTITION =
      """
      DO $$ DECLARE share_query text; live_extent uuid; BEGIN
        SET LOCAL lock_timeout = '50ms';
        FOR i IN 0 .. %d - 1 LOOP
          IF NOT EXISTS (SELECT FROM vadelma_v1_extents WHERE partition_index = i)
              AND pg_relation_size('vadelma_v1_shares_' || i) > 0 THEN
            share_query := 'SELECT extent FROM vadelma_v1_shares_' || i
              || ' WHERE extent < ''%s'' ORDER BY extent LIMIT 1';
            EXECUTE share_query INTO live_extent;
            IF live_extent IS NOT NULL THEN
              %s;
              CONTINUE;
            END IF;
            EXECUTE 'LOCK TABLE vadelma_v1_shares_' || i;
            EXECUTE share_query INTO live_extent;
            IF live_extent IS NULL THEN
              EXECUTE 'TRUNCATE vadelma_v1_shares_' || i;
              BEGIN
                EXECUTE 'COMMENT ON TABLE vadelma_v1_shares_' || i || ' IS '
                  || quote_literal(gen_random_uuid());
              EXCEPTION WHEN insufficient_privilege THEN NULL;
              END;
            END IF;
            RETURN;
          END IF;
        END LOOP;
      EXCEPTION WHEN lock_not_available OR deadlock_detected OR disk_full THEN NULL;
      END $$
      """
          .formatted(PARTITION_COUNT, TOMBSTONE_EXTENT, RESTORE_COUNT_ROWS);

  /**
   * Ends the server processes of this role that have waited for the given number of milliseconds.
   * One that waits for a standby or a lock does not notice that its client has timed out and left.
   */
  static final String TERMINATE_ABANDONED_BACKENDS =
      """
      SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
      WHERE usename = current_user AND datname = current_database()
        AND application_name = current_setting('application_name')
        AND (wait_event = 'SyncRep' OR wait_event_type = 'Lock')
        AND query_start < now() - nullif(%d, 0) * interval '1 ms'
      """;

  /** A FROM list whose column {@code name} has the entries of synchronous_standby_names. */
  private static final String STANDBY_NAMES =
      """
      regexp_matches(
          regexp_replace(current_setting('synchronous_standby_names'), '^[^"(]*[(]', ''),
          '"((?:[^"]|"")*)"|([^[:space:],)"]+)', 'g') AS groups,
        lower(coalesce(replace(groups[1], '""', '"'), groups[2])) AS name
      """;

  /**
   * Selects the names in synchronous_standby_names that do not have exactly one connection, which
   * has flushed the given WAL position; null if there is none. A standby on a diverged timeline
   * reports a flush_lsn of that timeline, so sent_lsn must cover the position too.
   */
  private static final String LIST_LAGGING_STANDBYS =
      """
      SELECT string_agg(name, ', ') FROM %s
      WHERE (SELECT count(*) = 1
            AND bool_and(state = 'streaming' AND sent_lsn >= %%1$s AND flush_lsn >= %%1$s)
          FROM pg_stat_replication WHERE lower(application_name) = name) IS NOT TRUE
      """
          .formatted(STANDBY_NAMES);

  /** The name of the empty table whose existence means that two standbys have used {@code name}. */
  static final String DUPLICATE_MARKER_NAME =
      "('vadelma_v1_duplicate_' || left(encode(sha256(convert_to(name, 'UTF8')), 'hex'),"
          + " 16))::name";

  /**
   * Selects why the names in synchronous_standby_names do not each identify one streaming standby,
   * or null. A wildcard or a default name also matches standbys that are disconnected, and thus
   * invisible. A standby's default name is its cluster_name, which it copies from the primary.
   */
  private static final String DESCRIBE_STANDBY_PROBLEMS =
      """
      SELECT string_agg('standby ' || name || (
        SELECT CASE
          WHEN name IN ('*', 'walreceiver', lower(current_setting('cluster_name')))
            THEN ' is a wildcard or a default name; give each standby its own application_name,'
              || ' and list those in synchronous_standby_names'
          WHEN EXISTS (SELECT FROM pg_class WHERE relname = %2$s)
            THEN ' has ' || count(*) || ' connections, and two standbys have used that name; give'
              || ' each a new application_name, or destroy one and run DROP TABLE ' || %2$s
          WHEN count(*) = 0
            THEN ' is not connected; start it, or replace it in synchronous_standby_names'
          WHEN count(*) > 1
            THEN ' has ' || count(*) || ' connections; give each standby its own application_name'
          WHEN bool_and(state = 'streaming' AND flush_lsn IS NOT NULL) IS NOT TRUE
            THEN ' is not streaming; if it is not catching up, rewind it or copy it again'
        END
        FROM pg_stat_replication WHERE lower(application_name) = name), '; ')
      FROM %1$s
      """
          .formatted(STANDBY_NAMES, DUPLICATE_MARKER_NAME);

  /**
   * Waits until every named standby has flushed all commits so far. The server itself may wait for
   * only some of them, as with ANY 1 (b, c), and a failover to another would lose shares.
   */
  static final String WAIT_FOR_STANDBYS =
      """
      DO $$ DECLARE target_lsn pg_lsn := pg_current_wal_flush_lsn(); lagging text; BEGIN
        LOOP
          lagging := (%s);
          EXIT WHEN lagging IS NULL;
          IF clock_timestamp() > statement_timestamp() + interval '2 s' THEN
            RAISE 'the commit is not durable, because %%', coalesce((%s), 'standby ' || lagging
              || ' lags by over 2 s; repair it, or remove it from synchronous_standby_names');
          END IF;
          PERFORM pg_sleep(0.001);
        END LOOP;
      END $$
      """
          .formatted(LIST_LAGGING_STANDBYS.formatted("target_lsn"), formatDurabilityCheck(true));

  /** The SQLSTATE with which {@link #WAIT_FOR_REPLAY} times out. */
  static final String REPLAY_TIMEOUT = "VV001";

  /**
   * Waits until every standby that the primary knows has replayed all commits so far: the named
   * ones if the parameter is true, the connected ones, and those that have a replication slot. A
   * standby keeps the files of a truncated partition until it replays the truncation.
   */
  static final String WAIT_FOR_REPLAY =
      """
      DO $$ DECLARE target_lsn pg_lsn := pg_current_wal_flush_lsn(); BEGIN
        WHILE EXISTS (SELECT FROM pg_stat_replication WHERE replay_lsn < target_lsn
              AND pid NOT IN (SELECT active_pid FROM pg_replication_slots
                WHERE slot_type = 'logical' AND active))
            OR EXISTS (SELECT FROM pg_replication_slots
              WHERE slot_type = 'physical' AND NOT active AND restart_lsn IS NOT NULL)
            OR %%b AND EXISTS (SELECT FROM %s
            WHERE (SELECT bool_and(coalesce(replay_lsn >= target_lsn, false))
              FROM pg_stat_replication WHERE lower(application_name) = name) IS NOT TRUE) LOOP
          IF clock_timestamp() > statement_timestamp() + interval '1 s' THEN
            RAISE 'the WAL replay of a standby lags by over 1 s' USING ERRCODE = '%s';
          END IF;
          PERFORM pg_sleep(0.005);
        END LOOP;
      END $$
      """
          .formatted(STANDBY_NAMES, REPLAY_TIMEOUT);

  private Statements() {}

  /**
   * Returns a query for the reason why a commit would not be durable, which is null if there is
   * none. Settings can change at any reload. A restore creates each primary key after its table's
   * rows.
   */
  static String formatDurabilityCheck(boolean requiresStandby) {
    return """
    SELECT CASE
      WHEN pg_is_in_recovery() THEN 'it is a standby; give the URL of the primary'
      WHEN current_setting('fsync') <> 'on' THEN 'fsync is off; set fsync = on'
      WHEN current_setting('full_page_writes') <> 'on'
        THEN 'full_page_writes is off; set full_page_writes = on'
      WHEN current_setting('synchronous_commit') = 'off'
        THEN 'synchronous_commit is off; set synchronous_commit = on'
      WHEN %b AND current_setting('synchronous_standby_names') = ''
        THEN 'it has no synchronous standby; set synchronous_standby_names, or'
          || ' replicated_storage = true in its postgresql settings if its storage is replicated'
      WHEN current_setting('synchronous_standby_names') <> ''
          AND current_setting('synchronous_commit') NOT IN ('on', 'remote_apply')
        THEN 'commits do not wait for the standby to flush; set synchronous_commit = on'
      WHEN EXISTS (SELECT FROM pg_class WHERE relpersistence <> 'p' AND oid IN (
          SELECT to_regclass('vadelma_v1_extents')::oid UNION ALL
          SELECT to_regclass('vadelma_v1_identity')::oid UNION ALL
          SELECT inhrelid FROM pg_inherits WHERE inhparent = to_regclass('vadelma_v1_shares')))
        THEN 'a table is unlogged; run ALTER TABLE ... SET LOGGED'
      WHEN EXISTS (SELECT FROM unnest(ARRAY[to_regclass('vadelma_v1_shares'),
            to_regclass('vadelma_v1_extents'), to_regclass('vadelma_v1_identity')]) AS table_id
          WHERE table_id IS NOT NULL AND NOT EXISTS (SELECT FROM pg_index
            WHERE indrelid = table_id AND indisprimary AND indisvalid))
        THEN 'a table lacks its primary key; let the restore of its dump finish'
      WHEN %1$b AND NOT pg_has_role('pg_read_all_stats', 'USAGE')
        THEN 'the WAL positions of its standbys are hidden; grant pg_read_all_stats to the role '
          || current_user
      WHEN %1$b THEN (%2$s)
    END
    """
        .formatted(requiresStandby, DESCRIBE_STANDBY_PROBLEMS);
  }
}
