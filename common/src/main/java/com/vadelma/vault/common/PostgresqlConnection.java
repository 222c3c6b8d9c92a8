package com.vadelma.vault.common;

/**
 * How a gateway connects to one PostgreSQL member.
 *
 * @param url a JDBC URL, with its TLS parameters
 */
public record PostgresqlConnection(String url, String user, String password) {
  @Override
  public String toString() {
    return "PostgresqlConnection[user=" + user + "]";
  }
}
