package com.vadelma.vault.gateway.access;

import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.Credentials.Credential;
import com.vadelma.vault.common.Credentials.Right;
import com.vadelma.vault.directory.PostingRequest.ScopeRange;
import com.vadelma.vault.shard.api.IndexHasher;
import com.vadelma.vault.shard.api.Requester;
import io.github.bucket4j.Bucket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An authenticated credential or JWT, and its rate limit at this gateway. Thread-safe. */
public final class Caller {
  private static final int CREDENTIAL_ID_LENGTH = 8;
  private static final int OBJECT_BYTES = 64;
  private static final int FIXED_BYTES = 1024;

  /** The JWT of a caller, and whether the settings and keys that verified it still apply. */
  record Verification(String token, BooleanSupplier isCurrent) {
    @Override
    public String toString() {
      return "Verification[redacted]";
    }
  }

  private final String name;
  private final String credentialId;
  private final Set<Right> rights;
  private final long expiryMillis;
  private final int requestsPerSecond;
  private final @Nullable Bucket bucket;

  /** The empty prefix admits every id. */
  private final Map<RecordAccess, List<byte[]>> idPrefixes = new EnumMap<>(RecordAccess.class);

  private final List<byte[]> exactIds;

  /** Exactly one of these two is null. */
  private final @Nullable Credential credential;

  private final @Nullable Verification verification;

  Caller(Credential credential) {
    this.credential = credential;
    verification = null;
    name = credential.name();
    credentialId = computeCredentialId(credential);
    rights = credential.rights();
    expiryMillis = credential.parseExpiryMillis();
    List<byte[]> prefixes =
        encodeAll(credential.idPrefixes().isEmpty() ? List.of("") : credential.idPrefixes());
    for (RecordAccess access : RecordAccess.values()) {
      idPrefixes.put(access, prefixes);
    }
    exactIds = encodeAll(Objects.requireNonNullElse(credential.exactIds(), List.of()));
    requestsPerSecond = credential.requestsPerSecond();
    bucket = requestsPerSecond == 0 ? null : createBucket(requestsPerSecond);
  }

  /** Creates the caller of a JWT. All callers of one issuer share {@code bucket}. */
  Caller(
      String name,
      String idHash,
      Map<RecordAccess, List<String>> prefixes,
      long expiryMillis,
      int requestsPerSecond,
      @Nullable Bucket bucket,
      Verification verification) {
    this.name = name;
    this.expiryMillis = expiryMillis;
    this.requestsPerSecond = requestsPerSecond;
    this.bucket = bucket;
    this.verification = verification;
    credential = null;
    credentialId = idHash.substring(0, CREDENTIAL_ID_LENGTH);
    rights = prefixes.keySet().stream().map(RecordAccess::getRight).collect(Collectors.toSet());
    prefixes.forEach((access, texts) -> idPrefixes.put(access, encodeAll(texts)));
    exactIds = List.of();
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

  @Nullable Credential getCredential() {
    return credential;
  }

  @Nullable Verification getVerification() {
    return verification;
  }

  boolean hasCurrentVerification() {
    return verification != null && verification.isCurrent().getAsBoolean();
  }

  /** Compares two callers of one JWT, whose scopes are the same. */
  boolean hasSameAccess(Caller other) {
    return name.equals(other.name) && credentialId.equals(other.credentialId);
  }

  int estimateBytes() {
    int prefixBytes =
        idPrefixes.values().stream()
            .flatMap(List::stream)
            .mapToInt(prefix -> OBJECT_BYTES + prefix.length)
            .sum();
    return FIXED_BYTES + prefixBytes + (verification == null ? 0 : verification.token().length());
  }

  public boolean isListedIn(Credentials credentials) {
    return credential != null && credentials.credentials().contains(credential);
  }

  public String getName() {
    return name;
  }

  /** Returns the start of the token's hash, which tells apart credentials that had one name. */
  public static String computeCredentialId(Credential credential) {
    return credential.tokenSha256().substring(0, CREDENTIAL_ID_LENGTH);
  }

  public String getCredentialId() {
    return credentialId;
  }

  public Requester getRequester() {
    // The high bit keeps it apart from the ids of the system's own requesters.
    long id = Long.MIN_VALUE | Integer.toUnsignedLong(credentialId.hashCode());
    return new Requester(id, Requester.Priority.INTERACTIVE);
  }

  /** Returns the rate limit at each gateway, or 0. */
  public int getRequestsPerSecond() {
    return requestsPerSecond;
  }

  boolean isExpired() {
    return expiryMillis != Long.MAX_VALUE && System.currentTimeMillis() >= expiryMillis;
  }

  public boolean hasRight(Right right) {
    return rights.contains(right)
        || (right == Right.MONITOR && rights.contains(Right.ADMIN))
        || (right == Right.EXPORT && hasRight(Right.ADMIN) && hasRight(Right.READ));
  }

  /** Returns false for a JWT, since the routing key that this grants would outlive it. */
  public boolean mayReadAllIds() {
    return credential != null && hasRight(Right.READ) && credential.idPrefixes().isEmpty();
  }

  /** Checks only the id. The right is {@link #hasRight}'s to check. */
  public boolean mayUseId(RecordAccess access, byte[] id) {
    for (byte[] prefix : idPrefixes.getOrDefault(access, List.of())) {
      if (id.length >= prefix.length
          && Arrays.equals(id, 0, prefix.length, prefix, 0, prefix.length)) {
        return true;
      }
    }
    return exactIds.stream().anyMatch(each -> Arrays.equals(each, id));
  }

  /** Returns ranges that have the scopes of all ids that the caller may read. */
  public List<ScopeRange> listReadableScopes(IndexHasher hasher) {
    return Stream.concat(
            idPrefixes.getOrDefault(RecordAccess.READ, List.of()).stream()
                .map(hasher::computePrefixRange),
            exactIds.stream().map(hasher::computeIdRange))
        .toList();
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
