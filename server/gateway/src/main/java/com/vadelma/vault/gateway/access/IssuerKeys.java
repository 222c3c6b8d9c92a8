package com.vadelma.vault.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.vadelma.vault.common.Issuer;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.PemFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.text.ParseException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The public keys of one issuer. A thread of its own fetches them, so that no request waits for the
 * issuer. Thread-safe.
 */
public final class IssuerKeys implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(IssuerKeys.class);
  private static final int MAX_JWKS_BYTES = 64 << 10;
  private static final int MIN_RSA_BITS = 2048;
  private static final String USABLE_KEY = "an EC key, or an RSA key of at least 2048 bits";
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration REFRESH_INTERVAL = Duration.ofMinutes(1);

  /** Bounds the requests to the issuer that tokens with invented key ids can cause. */
  private static final Duration MIN_FETCH_INTERVAL = Duration.ofSeconds(3);

  /** Bounds how long a key that was withdrawn during an outage of the issuer stays valid. */
  private static final Duration MAX_KEY_AGE = Duration.ofDays(1);

  /** {@code keys} stays the same object until its content changes. */
  private record Fetch(JWKSet keys, long endNanos) {
    boolean isYoungerThan(Duration age) {
      return System.nanoTime() - endNanos < age.toNanos();
    }
  }

  private final String name;
  private final String source;
  private final @Nullable JWKSet inlineKeys;
  private final @Nullable Thread fetchThread;
  private final Semaphore refreshRequests = new Semaphore(0);
  private final CountDownLatch firstAttempt = new CountDownLatch(1);
  private volatile @Nullable Fetch lastFetch;
  private volatile @Nullable String failure;

  /** Starts with the keys of {@code previous} if they have the same source, to avoid a gap. */
  IssuerKeys(String name, Issuer issuer, @Nullable IssuerKeys previous) {
    this.name = name;
    source = issuer.jwksUri() + " " + issuer.jwksCa();
    lastFetch = previous != null && previous.source.equals(source) ? previous.lastFetch : null;
    inlineKeys = issuer.jwks() == null ? null : parseKeys(issuer.jwks());
    String uri = issuer.jwksUri();
    fetchThread =
        uri == null
            ? null
            : Thread.startVirtualThread(() -> fetchRepeatedly(URI.create(uri), issuer.jwksCa()));
  }

  /**
   * Throws {@link IllegalArgumentException} unless {@code jwks} is public, and has a usable key.
   */
  public static JWKSet parseKeys(Map<String, Object> jwks) {
    List<JWK> keys =
        jwks.get("keys") instanceof List<?> entries ? parseEntries(entries) : List.of();
    if (keys.stream().anyMatch(JWK::isPrivate)) {
      throw new IllegalArgumentException("jwks must hold no private or symmetric key");
    }
    JWKSet usable = selectUsableKeys(keys);
    if (usable.isEmpty()) {
      throw new IllegalArgumentException("jwks must be a key set with " + USABLE_KEY);
    }
    return usable;
  }

  /** Skips malformed entries, so that one cannot hide that other keys were withdrawn. */
  private static List<JWK> parseEntries(List<?> entries) {
    return entries.stream().flatMap(IssuerKeys::parseEntry).toList();
  }

  private static Stream<JWK> parseEntry(Object entry) {
    try {
      return Stream.of(JWK.parse(Json.toText(entry)));
    } catch (ParseException | RuntimeException _) {
      return Stream.empty();
    }
  }

  private static JWKSet selectUsableKeys(List<JWK> keys) {
    return new JWKSet(
        keys.stream()
            .filter(
                key ->
                    key instanceof ECKey || (key instanceof RSAKey && key.size() >= MIN_RSA_BITS))
            .map(JWK::toPublicJWK)
            .toList());
  }

  /** Throws {@link IllegalArgumentException} if {@code authorityPem} is not a certificate. */
  public static SSLContext createSslContext(@Nullable String authorityPem) {
    try {
      if (authorityPem == null) {
        return SSLContext.getDefault();
      }
      var authority =
          CertificateFactory.getInstance("X.509")
              .generateCertificate(new ByteArrayInputStream(authorityPem.getBytes(UTF_8)));
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[] {PemFiles.createTrustManager(authority)}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("jwks_ca must be a PEM certificate", e);
    }
  }

  /** Returns the keys, as one object while they are unchanged, or null if none are known. */
  @Nullable JWKSet findKeys() {
    Fetch fetch = lastFetch;
    return fetch != null && fetch.isYoungerThan(MAX_KEY_AGE) ? fetch.keys() : inlineKeys;
  }

  /** Returns false if the issuer is known to have no other keys, and otherwise starts a fetch. */
  boolean tryRequestRefresh() {
    Fetch fetch = lastFetch;
    if (inlineKeys != null || (fetch != null && fetch.isYoungerThan(MIN_FETCH_INTERVAL))) {
      return false;
    }
    refreshRequests.release();
    return true;
  }

  /** Returns why the last fetch failed, or null. It waits up to {@code timeout} for the first. */
  @Nullable String awaitFailure(Duration timeout) throws InterruptedException {
    return inlineKeys != null || firstAttempt.await(timeout.toNanos(), TimeUnit.NANOSECONDS)
        ? failure
        : "jwks_uri has not answered yet";
  }

  private void fetchRepeatedly(URI uri, @Nullable String authorityPem) {
    HttpClient client = HttpClient.newBuilder().sslContext(createSslContext(authorityPem)).build();
    try {
      while (true) {
        refreshKeys(client, uri);
        refreshRequests.drainPermits();
        firstAttempt.countDown();
        Thread.sleep(MIN_FETCH_INTERVAL);
        var _ = refreshRequests.tryAcquire(REFRESH_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
      }
    } catch (InterruptedException _) {
      client.shutdownNow();
    }
  }

  private void refreshKeys(HttpClient client, URI uri) throws InterruptedException {
    try {
      JWKSet keys = fetchKeys(client, uri);
      Fetch previous = lastFetch;
      lastFetch =
          new Fetch(
              previous != null && previous.keys().equals(keys) ? previous.keys() : keys,
              System.nanoTime());
      failure = keys.isEmpty() ? "the key set at jwks_uri lacks " + USABLE_KEY : null;
    } catch (IOException e) {
      if (failure == null) {
        LOG.warn("Cannot fetch the keys of issuer {}: {}", name, e.getMessage());
      }
      failure = e.getMessage();
    }
  }

  /** The exception's message quotes nothing that the server sent. */
  private static JWKSet fetchKeys(HttpClient client, URI uri)
      throws IOException, InterruptedException {
    var call =
        client.sendAsync(
            HttpRequest.newBuilder(uri).version(HttpClient.Version.HTTP_1_1).build(),
            BodyHandlers.limiting(BodyHandlers.ofString(UTF_8), MAX_JWKS_BYTES));
    try {
      HttpResponse<String> response = call.get(FETCH_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
      if (response.statusCode() != 200) {
        throw new IOException("jwks_uri answered with status " + response.statusCode());
      }
      if (!(JSONObjectUtils.parse(response.body()).get("keys") instanceof List<?> entries)) {
        throw new ParseException("keys is not an array", 0);
      }
      return selectUsableKeys(parseEntries(entries));
    } catch (ExecutionException e) {
      throw new IOException(
          "the request to jwks_uri failed with %s; check its address, jwks_ca, and the limit of %d bytes"
              .formatted(
                  e.getCause() == null ? "" : e.getCause().getClass().getSimpleName(),
                  MAX_JWKS_BYTES),
          e);
    } catch (TimeoutException e) {
      throw new IOException("jwks_uri did not answer in " + FETCH_TIMEOUT.toSeconds() + " s", e);
    } catch (ParseException | RuntimeException e) {
      throw new IOException("jwks_uri returned no JSON Web Key Set", e);
    } finally {
      call.cancel(true);
    }
  }

  @Override
  public void close() {
    if (fetchThread != null) {
      fetchThread.interrupt();
    }
  }
}
