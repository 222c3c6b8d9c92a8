package com.vadelma.vault.common;

import org.jspecify.annotations.Nullable;

/**
 * How a gateway connects to one PostgreSQL member.
 *
 * @param url a JDBC URL, with its TLS parameters
 * @param capacityMib the server's disk space for tables, which SQL cannot query; null for no limit
 * @param replicatedStorage the operator's statement that the server's storage has every synced
 *     write on a second machine; unless it is true, the server needs a synchronous standby
 */
public record PostgresqlConnection(
    String url,
    String user,
    String password,
    @Nullable Long capacityMib,
    @Nullable Boolean replicatedStorage) {
  /**
   * Allows for indexes, the reserve for refreshes, and a partition that empties while the next
   * fills.
   */
  private static final int CAPACITY_BYTES_PER_SHARE_BYTE = 3;

  /** Returns the bytes of shares from which stores are refused; infinity without a capacity. */
  public double computeMaxShareBytes() {
    return capacityMib == null
        ? Double.POSITIVE_INFINITY
        : Math.scalb(capacityMib.doubleValue(), 20) / CAPACITY_BYTES_PER_SHARE_BYTE;
  }

  public boolean requiresStandby() {
    return !Boolean.TRUE.equals(replicatedStorage);
  }

  @Override
  public String toString() {
    return "PostgresqlConnection[user=" + user + "]";
  }
}
