package com.vadelma.vault.postgresql;

import com.vadelma.vault.common.PostgresqlConnection;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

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
          "maxResultBuffer", "64M",
          "socketFactory", BoundedSocketFactory.class.getName(),
          "prepareThreshold", "1",
          "logServerErrorDetail", "false");

  private static final String URL_PREFIX = "jdbc:postgresql://";
  private static final Pattern HOSTS_AND_SUFFIX = Pattern.compile(URL_PREFIX + "([^/?]+)(.*)");

  private volatile int lastHostIndex;

  Connection openConnection(PostgresqlConnection settings) throws SQLException {
    var properties = new Properties();
    properties.putAll(DEFAULT_PROPERTIES);
    properties.setProperty("user", settings.user());
    properties.setProperty("password", settings.password());
    List<String> urls = splitUrl(settings.url());
    var failures = new ArrayList<String>();
    int firstHostIndex = lastHostIndex;
    for (int offset = 0; offset < urls.size(); offset++) {
      int hostIndex = (firstHostIndex + offset) % urls.size();
      try {
        Connection connection = DriverManager.getConnection(urls.get(hostIndex), properties);
        lastHostIndex = hostIndex;
        return connection;
      } catch (SQLException e) {
        failures.add("host %d of %d: %s".formatted(hostIndex + 1, urls.size(), e.getMessage()));
      }
    }
    throw new SQLException(String.join("; ", failures));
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
