package com.vadelma.vault.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.vadelma.vault.network.ApiHeaders;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The settings of a {@link VaultClient}, which copies them when it is created. */
public final class ClientConfig {
  /** Its strings hold the largest record in Base64. */
  static final ObjectMapper JSON =
      new ObjectMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder()
                      .maxStringLength(2 * RecordLimits.MAX_BODY_BYTES)
                      .build())
              .build());

  /** Well within the 5 minutes for which gateways remember an idempotency key. */
  private static final Duration MAX_RETRY_TIMEOUT = Duration.ofSeconds(60);

  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private final List<URI> gatewayUrls;
  private final Path caFile;
  String token = "";
  boolean http2;
  int threadCount = Math.max(1, Math.min(Runtime.getRuntime().availableProcessors() / 2, 4));
  int connectionsPerGateway = 256;
  int maxQueuedRequests = 100_000;
  int routeCacheSize = 1 << 20;
  Duration attemptTimeout = Duration.ofSeconds(10);
  Duration retryTimeout = Duration.ofSeconds(15);
  boolean expiresWritesEarly;
  boolean isBulk;

  /** {@code caFile} holds the PEM certificates that are trusted to sign the gateways' own. */
  public ClientConfig(List<URI> gatewayUrls, Path caFile, String token) {
    if (gatewayUrls.isEmpty()) {
      throw new IllegalArgumentException("gatewayUrls is empty; give at least one gateway URL");
    }
    for (URI url : gatewayUrls) {
      if (!"https".equals(url.getScheme()) || url.getHost() == null) {
        throw new IllegalArgumentException(
            "gateway URL '" + url + "' must have the form https://HOST:PORT");
      }
    }
    this.gatewayUrls = List.copyOf(gatewayUrls);
    this.caFile = caFile;
    setToken(token);
  }

  /** Reads {@code gateway_urls}, {@code ca_file} and {@code token_file} from a cluster.json. */
  public static ClientConfig readClusterFile(Path clusterFile) throws IOException {
    JsonNode cluster = JSON.readTree(clusterFile.toFile());
    for (String key : List.of("gateway_urls", "ca_file", "token_file")) {
      if (!cluster.hasNonNull(key)) {
        throw new IOException(
            clusterFile + " has no key '" + key + "'; give the cluster's cluster.json");
      }
    }
    return new ClientConfig(
        cluster.get("gateway_urls").valueStream().map(url -> URI.create(url.asText())).toList(),
        clusterFile.resolveSibling(cluster.get("ca_file").asText()),
        readToken(clusterFile.resolveSibling(cluster.get("token_file").asText())));
  }

  /** Reads a bearer token, without surrounding white space. */
  public static String readToken(Path tokenFile) throws IOException {
    try {
      return Files.readString(tokenFile).replace(BYTE_ORDER_MARK, "").strip();
    } catch (CharacterCodingException e) {
      throw new IOException(
          tokenFile + " is not UTF-8 (Windows PowerShell writes UTF-16); save the token as UTF-8",
          e);
    }
  }

  public List<URI> getGatewayUrls() {
    return gatewayUrls;
  }

  public Path getCaFile() {
    return caFile;
  }

  public String getToken() {
    return token;
  }

  public ClientConfig setToken(String newToken) {
    ApiRequest.requirePrintable("token", newToken, '!');
    token = newToken;
    return this;
  }

  /** Offers HTTP/2, which carries many requests on a connection. The default is HTTP/1.1. */
  public ClientConfig setHttp2(boolean enabled) {
    http2 = enabled;
    return this;
  }

  /** Sets the number of I/O threads. The default is half of the cores, at most 4. */
  public ClientConfig setThreadCount(int count) {
    threadCount = requirePositive("threadCount", count);
    return this;
  }

  /** Limits the connections to each gateway (256), rounded up to a multiple of the threads. */
  public ClientConfig setConnectionsPerGateway(int count) {
    connectionsPerGateway = requirePositive("connectionsPerGateway", count);
    return this;
  }

  /** Limits the requests that wait for a connection to one gateway (100,000); more are refused. */
  public ClientConfig setMaxQueuedRequests(int count) {
    maxQueuedRequests = requirePositive("maxQueuedRequests", count);
    return this;
  }

  /** Sets how many ids' shards are remembered, at 4 bytes each. 0 turns leader routing off. */
  public ClientConfig setRouteCacheSize(int size) {
    routeCacheSize = size == 0 ? 0 : requirePositive("routeCacheSize", size);
    return this;
  }

  /** Limits one attempt, including its wait for a connection. The default is 10 s. */
  public ClientConfig setAttemptTimeout(Duration timeout) {
    if (timeout.isNegative() || timeout.isZero()) {
      throw new IllegalArgumentException("attemptTimeout is " + timeout + "; it must be positive");
    }
    attemptTimeout = timeout;
    return this;
  }

  /** Sets the time after which no further attempt starts (15 s). Zero turns retries off. */
  public ClientConfig setRetryTimeout(Duration timeout) {
    if (timeout.isNegative() || timeout.compareTo(MAX_RETRY_TIMEOUT) > 0) {
      throw new IllegalArgumentException(
          "retryTimeout is " + timeout + "; it must be from zero to " + MAX_RETRY_TIMEOUT);
    }
    retryTimeout = timeout;
    return this;
  }

  /** Makes gateways refuse a keyed write after {@link #getWriteLifetime}, not after 4 minutes. */
  public ClientConfig setExpiresWritesEarly(boolean isEnabled) {
    expiresWritesEarly = isEnabled;
    return this;
  }

  /** Makes this client's requests wait behind interactive ones. */
  public ClientConfig setBulk(boolean isEnabled) {
    isBulk = isEnabled;
    return this;
  }

  /** Returns for how long after its first unanswered attempt a keyed write can take effect. */
  public Duration getWriteLifetime(int bodyBytes) {
    Duration maximum = Duration.ofMillis(ApiHeaders.MAX_WRITE_AGE_MILLIS);
    Duration callDuration =
        retryTimeout.plus(attemptTimeout.multipliedBy(Exchange.computeTimeoutFactor(bodyBytes)));
    return expiresWritesEarly && callDuration.compareTo(maximum) < 0 ? callDuration : maximum;
  }

  /** Makes each operation one attempt, without a generated idempotency key. */
  public ClientConfig disableRetries() {
    return setRetryTimeout(Duration.ZERO);
  }

  /** Returns one I/O thread's part of {@code limit}, rounded up. */
  int divideAmongThreads(int limit) {
    return (limit - 1) / threadCount + 1;
  }

  private static int requirePositive(String name, int value) {
    if (value < 1) {
      throw new IllegalArgumentException(name + " is " + value + "; it must be at least 1");
    }
    return value;
  }
}
