package com.vadelma.vault.common;

import org.jspecify.annotations.Nullable;

/**
 * How a gateway connects to one PostgreSQL member.
 *
 * @param url a JDBC URL, with its TLS parameters
 * @param capacityMib the server's disk space for tables, which SQL cannot query; null for no limit
 */
public record PostgresqlConnection(
    String url, String user, String password, @Nullable Long capacityMib) {
  @Override
  public String toString() {
    return "PostgresqlConnection[user=" + user + "]";
  }
}
