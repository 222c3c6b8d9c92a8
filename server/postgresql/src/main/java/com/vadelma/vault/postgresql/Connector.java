package com.vadelma.vault.postgresql;

import com.vadelma.vault.common.PostgresqlConnection;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.Driver;

/**
 * Connects to the hosts of one member's URL in turn, starting with the last one that accepted a
 * connection. Thread-safe.
 *
 * <p>The driver gets one host at a time. Versions 42.7.11 to 42.7.15 share {@code connectTimeout}
 * among all hosts, so after a host that does not answer, the next one would get 1 ms.
 */
final class Connector {
  /** Parameters in the URL override these. */
  private static final Map<String, String> DEFAULT_PROPERTIES =
      Map.of(
          "ApplicationName", "vadelma",
          "sslmode", "verify-full",
          "connectTimeout", "2",
          "socketTimeout", "3",
          "prepareThreshold", "1",
          "logServerErrorDetail", "false");

  /**
   * The URL must not override these. Other factories and GSSAPI encryption bypass {@link
   * MessageFilter}, a login timeout connects on a thread that has no byte limit, and after
   * exceeding {@code maxResultBuffer} the driver reads a row's contents as messages.
   */
  private static final Map<String, String> FIXED_PROPERTIES =
      Map.of(
          "socketFactory", BoundedSocketFactory.class.getName(),
          "sslfactory", BoundedSslSocketFactory.class.getName(),
          "gssEncMode", "disable",
          "loginTimeout", "0",
          "maxResultBuffer", "");

  private static final String URL_PREFIX = "jdbc:postgresql://";
  private static final Pattern HOSTS_AND_SUFFIX = Pattern.compile(URL_PREFIX + "([^/?]+)(.*)");

  /**
   * For each member's URL, the single-host URL that last accepted a connection. All transports of a
   * gateway share it, so that an idle one does not wait for a host that a busy one has found dead.
   */
  private static final Map<String, String> LAST_HOST_URLS = new ConcurrentHashMap<>();

  /**
   * Returns whether {@code connection} has another host than the latest one for {@code settings}.
   */
  static boolean hasHostChanged(PostgresqlConnection settings, Connection connection)
      throws SQLException {
    return !connection.getMetaData().getURL().equals(LAST_HOST_URLS.get(settings.url()));
  }

  /**
   * Makes later connections start with another host, if its commits are durable. An old primary
   * that has restarted accepts connections, but has lost its standbys. A host on an older timeline
   * is such a primary, whatever its standbys are.
   */
  void searchDurableHost(PostgresqlConnection settings) throws SQLException {
    String lastUrl = LAST_HOST_URLS.get(settings.url());
    List<String> urls = splitUrl(settings.url());
    if (lastUrl == null || urls.size() == 1) {
      return;
    }
    Properties properties = createProperties(settings);
    long minTimeline;
    try (Connection connection = DriverManager.getConnection(lastUrl, properties)) {
      minTimeline = readTimeline(connection);
    }
    for (String url : urls) {
      if (!url.equals(lastUrl) && isDurableHost(url, properties, settings, minTimeline)) {
        LAST_HOST_URLS.put(settings.url(), url);
        return;
      }
    }
  }

  private static boolean isDurableHost(
      String url, Properties properties, PostgresqlConnection settings, long minTimeline) {
    try (Connection connection = DriverManager.getConnection(url, properties);
        Statement statement = connection.createStatement()) {
      Session.checkDurability(
          statement.executeQuery(Statements.formatDurabilityCheck(settings.requiresStandby())));
      return readTimeline(connection) >= minTimeline;
    } catch (SQLException _) {
      return false;
    }
  }

  /** The name of a WAL file starts with its timeline, in eight hexadecimal digits. */
  private static long readTimeline(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                "SELECT ('x' || left(pg_walfile_name(pg_current_wal_lsn()),"
                    + " 8))::bit(32)::bigint")) {
      result.next();
      return result.getLong(1);
    }
  }

  private static Properties createProperties(PostgresqlConnection settings) throws SQLException {
    var properties = new Properties();
    properties.putAll(DEFAULT_PROPERTIES);
    properties.putAll(FIXED_PROPERTIES);
    checkFixedProperties(settings.url(), properties);
    properties.setProperty("user", settings.user());
    properties.setProperty("password", settings.password());
    return properties;
  }

  Connection openConnection(PostgresqlConnection settings) throws SQLException {
    Properties properties = createProperties(settings);
    List<String> urls = splitUrl(settings.url());
    var failures = new ArrayList<String>();
    String lastUrl = LAST_HOST_URLS.computeIfAbsent(settings.url(), _ -> urls.getFirst());
    int firstHostIndex = urls.indexOf(lastUrl);
    for (int offset = 0; offset < urls.size(); offset++) {
      int hostIndex = (firstHostIndex + offset) % urls.size();
      try {
        Connection connection = DriverManager.getConnection(urls.get(hostIndex), properties);
        // A slow login must not undo a choice that was made since it began.
        LAST_HOST_URLS.replace(settings.url(), lastUrl, urls.get(hostIndex));
        return connection;
      } catch (SQLException e) {
        String cause = e.getCause() == null ? "" : " (" + e.getCause().getMessage() + ")";
        failures.add(
            "host %d of %d: %s%s".formatted(hostIndex + 1, urls.size(), e.getMessage(), cause));
      }
    }
    throw new SQLException(String.join("; ", failures));
  }

  private static void checkFixedProperties(String url, Properties defaults) throws SQLException {
    Properties effective = Objects.requireNonNullElse(Driver.parseURL(url, defaults), defaults);
    for (Map.Entry<String, String> fixed : FIXED_PROPERTIES.entrySet()) {
      String value = effective.getProperty(fixed.getKey());
      if (!fixed.getValue().equals(value) && !isBoundedFactory(value)) {
        throw new SQLException(
            "remove %s from the URL, because it disables the limits on the server's replies"
                .formatted(fixed.getKey()));
      }
    }
  }

  /** Such a factory can only return bounded sockets. */
  private static boolean isBoundedFactory(String className) {
    try {
      return BoundedSocketFactory.class.isAssignableFrom(Class.forName(className));
    } catch (ClassNotFoundException _) {
      return false;
    }
  }

  /** Returns one URL for each host of {@code url}. */
  private static List<String> splitUrl(String url) {
    Matcher parts = HOSTS_AND_SUFFIX.matcher(url);
    if (!parts.matches()) {
      return List.of(url);
    }
    return Arrays.stream(parts.group(1).split(",", -1))
        .map(host -> URL_PREFIX + host + parts.group(2))
        .toList();
  }
}
