package com.vadelma.vault.gateway.access;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.Issuer;
import com.vadelma.vault.gateway.access.TokenRefusedException.Kind;
import io.github.bucket4j.Bucket;
import java.text.ParseException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The configured issuers, and the JWTs that they were found to have signed. Thread-safe. */
public final class TrustedIssuers implements AutoCloseable {
  /** About 100,000 tokens of a usual size. */
  private static final int MAX_CACHED_BYTES = 256 << 20;

  private static final int MAX_TRACKED_ADDRESSES = 10_000;

  /** A signature is checked on an event loop, which takes up to about 2 ms. */
  private static final int MAX_FAILURES_PER_SECOND = 50;

  /** The library skips other characters, which would give one token endless uncached variants. */
  private static final Pattern COMPACT_FORM = Pattern.compile("[\\w-]++\\.[\\w-]++\\.[\\w-]++");

  private final Cache<String, Caller> callersByTokenHash =
      Caffeine.newBuilder()
          .maximumWeight(Math.min(MAX_CACHED_BYTES, Runtime.getRuntime().maxMemory() / 32))
          .weigher((String _, Caller caller) -> caller.estimateBytes())
          .expireAfterWrite(Duration.ofHours(1))
          .build();
  private final LoadingCache<String, Bucket> failuresByAddress =
      Caffeine.newBuilder()
          .maximumSize(MAX_TRACKED_ADDRESSES)
          .build(_ -> Caller.createBucket(MAX_FAILURES_PER_SECOND));
  private volatile Map<String, TrustedIssuer> issuersByName = Map.of();
  private volatile Set<String> corsOrigins = Set.of();
  private boolean isClosed;

  /** Replaces the issuers. Those that did not change keep their keys and rate limits. */
  synchronized void setIssuers(Map<String, Issuer> configurations) {
    if (isClosed) {
      return;
    }
    var unused = new TreeMap<>(issuersByName);
    var issuers = new TreeMap<String, TrustedIssuer>();
    configurations.forEach(
        (name, configuration) -> {
          TrustedIssuer previous = unused.get(name);
          boolean isUnchanged =
              previous != null && previous.getConfiguration().equals(configuration);
          issuers.put(
              name,
              isUnchanged ? unused.remove(name) : new TrustedIssuer(name, configuration, previous));
        });
    issuersByName = issuers;
    corsOrigins =
        configurations.values().stream()
            .flatMap(issuer -> issuer.listCorsOrigins().stream())
            .collect(Collectors.toUnmodifiableSet());
    unused.values().forEach(TrustedIssuer::close);
  }

  public boolean allowsOrigin(String origin) {
    return corsOrigins.contains(origin);
  }

  /** Returns the first issuer that lists {@code hospital}, or else the first that lists none. */
  public Optional<Issuer> findIssuer(String hospital) {
    var issuers = issuersByName.values().stream().map(TrustedIssuer::getConfiguration).toList();
    return issuers.stream()
        .filter(issuer -> issuer.listHospitals().contains(hospital))
        .findFirst()
        .or(() -> issuers.stream().filter(issuer -> issuer.listHospitals().isEmpty()).findFirst());
  }

  /** Returns why this gateway's last fetch of the keys of issuer {@code name} failed, or null. */
  public @Nullable String awaitKeyFailure(String name, Duration timeout)
      throws InterruptedException {
    TrustedIssuer issuer = issuersByName.get(name);
    return issuer == null ? null : issuer.getKeys().awaitFailure(timeout);
  }

  /** Returns the caller of {@code token}, or null if no issuer could have signed it. */
  @Nullable Caller findCaller(String token, String tokenHash, String peerAddress)
      throws TokenRefusedException {
    if (issuersByName.isEmpty() || token.indexOf('.') < 0) {
      return null;
    }
    Caller cached = callersByTokenHash.getIfPresent(tokenHash);
    if (cached != null && cached.hasCurrentVerification() && !cached.isExpired()) {
      return cached;
    }
    Bucket failures = failuresByAddress.get(peerAddress);
    if (failures.getAvailableTokens() <= 0) {
      throw new TokenRefusedException(
          Kind.TOO_MANY_FAILURES, "This address has sent too many invalid JWTs. Retry later.");
    }
    try {
      Caller caller = verifyToken(token);
      callersByTokenHash.put(tokenHash, caller);
      return caller;
    } catch (TokenRefusedException e) {
      failures.tryConsume(1);
      throw e;
    }
  }

  /** Returns whether the JWT of {@code caller} still gives it the same access. */
  boolean isValid(Caller caller) {
    if (caller.hasCurrentVerification()) {
      return true;
    }
    // A change of keys or settings must not end the requests that it still allows.
    String token = Objects.requireNonNull(caller.getVerification()).token();
    try {
      // The hash stands for the address, so that no other token's failures count against this one.
      String tokenHash = Credentials.hashToken(token);
      Caller current = findCaller(token, tokenHash, tokenHash);
      return current != null && current.hasSameAccess(caller);
    } catch (TokenRefusedException _) {
      return false;
    }
  }

  private Caller verifyToken(String text) throws TokenRefusedException {
    SignedJWT token;
    JWTClaimsSet claims;
    try {
      if (!COMPACT_FORM.matcher(text).matches()) {
        throw new ParseException("it is not three parts in Base64url", 0);
      }
      token = SignedJWT.parse(text);
      claims = token.getJWTClaimsSet();
    } catch (ParseException | RuntimeException _) {
      // The library also throws unchecked exceptions for some malformed input.
      throw new TokenRefusedException(
          Kind.INVALID, "The token is not a signed JWT. Send the issuer's access token.");
    }
    for (TrustedIssuer issuer : issuersByName.values()) {
      if (issuer.getConfiguration().issuer().equals(claims.getIssuer())) {
        return issuer.verifyToken(token);
      }
    }
    throw new TokenRefusedException(
        Kind.INVALID, "The JWT's iss is not a configured issuer. Ask an administrator to add it.");
  }

  @Override
  public synchronized void close() {
    setIssuers(Map.of());
    isClosed = true;
  }
}
