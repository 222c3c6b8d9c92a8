package com.vadelma.vault.common;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Base64;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The callers that a cluster admits. Tokens have 256 random bits, so an unsalted hash protects
 * them.
 *
 * @param version increases with each change
 * @param issuers the identity providers by name; null for none
 */
public record Credentials(
    long version,
    List<Credential> credentials,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SortedMap<String, Issuer> issuers) {
  private static final int TOKEN_BYTES = 32;

  /** Looking a digest up takes longer than hashing a token, which each request does. */
  private static final ThreadLocal<MessageDigest> TOKEN_DIGESTS =
      ThreadLocal.withInitial(Credentials::createDigest);

  public Credentials(long version, List<Credential> credentials) {
    this(version, credentials, null);
  }

  public SortedMap<String, Issuer> listIssuers() {
    return issuers == null ? Collections.emptySortedMap() : issuers;
  }

  /** Returns the next version, with the same issuers. */
  public Credentials replaceCredentials(List<Credential> newCredentials) {
    return new Credentials(version + 1, newCredentials, issuers);
  }

  /** Returns the next version, with the same credentials. */
  public Credentials replaceIssuers(SortedMap<String, Issuer> newIssuers) {
    return new Credentials(version + 1, credentials, newIssuers.isEmpty() ? null : newIssuers);
  }

  /** What a credential may do. */
  public enum Right {
    READ,
    WRITE,
    DELETE,
    /** Includes {@link #MONITOR}. */
    ADMIN,
    /** Reads metrics and status, which show the misses, stores and sizes of all callers. */
    MONITOR,
    /** Lists and reads all records within the id prefixes. ADMIN with READ includes it. */
    EXPORT
  }

  /**
   * One hospital or application.
   *
   * @param tokenSha256 the result of {@link #hashToken}
   * @param rights sorted, so that all gateways encode a credential to the same bytes
   * @param idPrefixes the leading bytes of the record ids that it may use; empty for all ids
   * @param requestsPerSecond the rate limit at each gateway; 0 for none
   * @param expiresAt in ISO 8601; null for never
   * @param exactIds further ids that it may use; null for none
   * @param bytePrefixes whether its issuer asked for prefixes that may end within a name
   */
  public record Credential(
      String name,
      String tokenSha256,
      @JsonDeserialize(as = TreeSet.class) Set<Right> rights,
      List<String> idPrefixes,
      int requestsPerSecond,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String expiresAt,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> exactIds,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean bytePrefixes) {
    /** Creates a credential that never expires. */
    public Credential(
        String name,
        String tokenSha256,
        Set<Right> rights,
        List<String> idPrefixes,
        int requestsPerSecond) {
      this(name, tokenSha256, rights, idPrefixes, requestsPerSecond, null, null, null);
    }

    /** Returns a credential that may do everything. */
    public static Credential createAdmin(String name, String tokenSha256) {
      return new Credential(
          name, tokenSha256, EnumSet.complementOf(EnumSet.of(Right.EXPORT)), List.of(), 0);
    }

    /** Returns the expiry in milliseconds since 1970, or {@link Long#MAX_VALUE}. */
    public long parseExpiryMillis() {
      return expiresAt == null ? Long.MAX_VALUE : Instant.parse(expiresAt).toEpochMilli();
    }
  }

  private record Content(
      int formatVersion,
      @Nullable String clusterId,
      @Nullable String sha256,
      long version,
      List<Credential> credentials,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SortedMap<String, Issuer> issuers) {}

  public static Credentials read(Path file) {
    Content content = ChecksummedFiles.readFile(file, Content.class);
    return new Credentials(content.version(), content.credentials(), content.issuers());
  }

  public void writeDurably(Path file, String clusterId) throws IOException {
    ChecksummedFiles.writeFileDurably(
        file,
        new Content(
            ChecksummedFiles.FORMAT_VERSION, clusterId, null, version, credentials, issuers),
        clusterId);
  }

  /** Returns a new bearer token. */
  public static String generateToken(SecureRandom random) {
    byte[] secret = new byte[TOKEN_BYTES];
    random.nextBytes(secret);
    return formatToken(secret);
  }

  /** Returns the token that {@code seed} determines. The seed must have 256 random bits. */
  public static String deriveToken(String seed) {
    return formatToken(createDigest().digest(seed.getBytes(StandardCharsets.UTF_8)));
  }

  private static String formatToken(byte[] secret) {
    return "vdl_" + Base64.getUrlEncoder().withoutPadding().encodeToString(secret);
  }

  /** Returns the SHA-256 of {@code token} in lowercase hexadecimal. */
  public static String hashToken(String token) {
    byte[] bytes = token.getBytes(StandardCharsets.UTF_8);
    return HexFormat.of().formatHex(TOKEN_DIGESTS.get().digest(bytes));
  }

  static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks SHA-256", e);
    }
  }
}
