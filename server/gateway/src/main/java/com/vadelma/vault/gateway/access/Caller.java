package com.vadelma.vault.gateway.access;

import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.Credentials.Credential;
import com.vadelma.vault.common.Credentials.Right;
import io.github.bucket4j.Bucket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An authenticated credential and its rate limit at this gateway. Thread-safe. */
public final class Caller {
  private static final int CREDENTIAL_ID_LENGTH = 8;

  private final Credential credential;
  private final long expiryMillis;
  private final String credentialId;
  private final List<byte[]> idPrefixes;
  private final List<byte[]> exactIds;
  private final @Nullable Bucket bucket;

  Caller(Credential credential) {
    this.credential = credential;
    expiryMillis = credential.parseExpiryMillis();
    credentialId = computeCredentialId(credential);
    idPrefixes = encodeAll(credential.idPrefixes());
    exactIds = encodeAll(Objects.requireNonNullElse(credential.exactIds(), List.of()));
    int rate = credential.requestsPerSecond();
    bucket = rate == 0 ? null : createBucket(rate);
  }

  private static List<byte[]> encodeAll(List<String> texts) {
    return texts.stream().map(text -> text.getBytes(StandardCharsets.UTF_8)).toList();
  }

  /** Returns the token bucket of a rate limit, whose burst is one second. */
  public static Bucket createBucket(int requestsPerSecond) {
    return Bucket.builder()
        .withNanosecondPrecision()
        .addLimit(
            limit ->
                limit
                    .capacity(requestsPerSecond)
                    .refillGreedy(requestsPerSecond, Duration.ofSeconds(1)))
        .build();
  }

  Credential getCredential() {
    return credential;
  }

  public boolean isListedIn(Credentials credentials) {
    return credentials.credentials().contains(credential);
  }

  public String getName() {
    return credential.name();
  }

  /** Returns the start of the token's hash, which tells apart credentials that had one name. */
  public static String computeCredentialId(Credential credential) {
    return credential.tokenSha256().substring(0, CREDENTIAL_ID_LENGTH);
  }

  public String getCredentialId() {
    return credentialId;
  }

  /** Returns the rate limit at each gateway, or 0. */
  public int getRequestsPerSecond() {
    return credential.requestsPerSecond();
  }

  boolean isExpired() {
    return expiryMillis != Long.MAX_VALUE && System.currentTimeMillis() >= expiryMillis;
  }

  public boolean hasRight(Right right) {
    return credential.rights().contains(right)
        || (right == Right.MONITOR && credential.rights().contains(Right.ADMIN))
        || (right == Right.EXPORT && hasRight(Right.ADMIN) && hasRight(Right.READ));
  }

  public boolean mayReadAllIds() {
    return hasRight(Right.READ) && idPrefixes.isEmpty();
  }

  public boolean mayUseId(byte[] id) {
    for (byte[] prefix : idPrefixes) {
      if (id.length >= prefix.length
          && Arrays.equals(id, 0, prefix.length, prefix, 0, prefix.length)) {
        return true;
      }
    }
    return idPrefixes.isEmpty() || exactIds.stream().anyMatch(each -> Arrays.equals(each, id));
  }

  /** Counts one request, or returns false if it would exceed the rate limit. */
  public boolean tryCountRequest() {
    return bucket == null || bucket.tryConsume(1);
  }

  /** Counts one request, waiting until the rate limit allows it. */
  public void awaitRateLimit() throws InterruptedException {
    if (bucket != null) {
      bucket.asBlocking().consume(1);
    }
  }
}
