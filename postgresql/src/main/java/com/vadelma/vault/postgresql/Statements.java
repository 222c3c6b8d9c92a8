package com.vadelma.vault.postgresql;

/**
 * The SQL of the PostgreSQL provider. The format version is part of the table names. A label or an
 * extent is stored as a {@code uuid}, which is 16 plain bytes.
 */
final class Statements {
  /**
   * Each server process counts its own inserts, so concurrent rounds never wait for one row's lock
   * and a listing does not scan the shares. Shares are incompressible, hence EXTERNAL.
   */
  static final String CREATE_SCHEMA =
      """
      DO $$ BEGIN
        PERFORM pg_advisory_xact_lock(hashtext('vadelma_v1_shares'));
        IF NOT EXISTS (SELECT FROM pg_class
            WHERE relname = 'vadelma_v1_shares'
              AND relnamespace = to_regnamespace(quote_ident(current_schema()))) THEN
          CREATE TABLE vadelma_v1_shares (
              label uuid PRIMARY KEY, extent uuid NOT NULL, share bytea NOT NULL)
            WITH (autovacuum_vacuum_scale_factor = 0.05, autovacuum_vacuum_cost_delay = 0,
                  vacuum_truncate = false);
          ALTER TABLE vadelma_v1_shares ALTER share SET STORAGE EXTERNAL;
          CREATE INDEX ON vadelma_v1_shares (extent);
          CREATE TABLE IF NOT EXISTS vadelma_v1_extents (
              extent uuid, backend_pid integer, owner bigint NOT NULL, share_count integer NOT NULL,
              PRIMARY KEY (extent, backend_pid));
          TRUNCATE vadelma_v1_extents;
          CREATE INDEX IF NOT EXISTS vadelma_v1_extents_owner ON vadelma_v1_extents (owner);
        END IF;
      END $$
      """;

  /** Returns why a commit would not be durable, or null. Settings can change at any reload. */
  static final String FIND_DURABILITY_PROBLEM =
      """
      SELECT CASE
        WHEN pg_is_in_recovery() THEN 'it is a standby; give the URL of the primary'
        WHEN current_setting('fsync') <> 'on' THEN 'fsync is off; set fsync = on'
        WHEN current_setting('full_page_writes') <> 'on'
          THEN 'full_page_writes is off; set full_page_writes = on'
        WHEN current_setting('synchronous_commit') = 'off'
          THEN 'synchronous_commit is off; set synchronous_commit = on'
        WHEN current_setting('synchronous_standby_names') <> ''
            AND current_setting('synchronous_commit') NOT IN ('on', 'remote_apply')
          THEN 'commits do not wait for the standby to flush; set synchronous_commit = on'
        WHEN EXISTS (SELECT FROM pg_class WHERE relpersistence <> 'p' AND oid IN (
            to_regclass('vadelma_v1_shares'), to_regclass('vadelma_v1_extents')))
          THEN 'a table is unlogged; run ALTER TABLE ... SET LOGGED'
      END
      """;

  /** Changes with a restart, a failover, and when the table is emptied or created again. */
  static final String GET_INCARNATION =
      """
      SELECT hashtextextended(extract(epoch FROM pg_postmaster_start_time())::text
        || '/' || pg_relation_filenode('vadelma_v1_shares'), 0)
      """;

  static final String PUT =
      """
      WITH inserted AS (
        INSERT INTO vadelma_v1_shares
        SELECT label, ?, share FROM unnest(?::uuid[], ?::bytea[]) AS input (label, share)
        ON CONFLICT DO NOTHING RETURNING extent)
      INSERT INTO vadelma_v1_extents AS stored
      SELECT extent, pg_backend_pid(), ?, count(*) FROM inserted GROUP BY extent
      ON CONFLICT (extent, backend_pid)
      DO UPDATE SET share_count = stored.share_count + excluded.share_count
      """;

  static final String GET =
      "SELECT label, share FROM vadelma_v1_shares WHERE label = ANY (?::uuid[])";

  /** Counts go first: a concurrent put then either loses its shares too, or is listed again. */
  static final String DELETE =
      """
      DELETE FROM vadelma_v1_extents WHERE extent = ANY (?::uuid[]);
      DELETE FROM vadelma_v1_shares WHERE extent = ANY (?::uuid[])
      """;

  static final String LIST_EXTENTS =
      "SELECT extent, sum(share_count) FROM vadelma_v1_extents WHERE owner = ? GROUP BY extent";

  static final String LIST_LABELS = "SELECT label FROM vadelma_v1_shares WHERE extent = ?";

  private Statements() {}
}
