package com.vadelma.vault.gateway.endpoints;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.Credentials.Credential;
import com.vadelma.vault.common.Credentials.Right;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.gateway.access.Caller;
import com.vadelma.vault.gateway.access.IdPrefixes;
import com.vadelma.vault.gateway.audit.AuditEvent.Action;
import com.vadelma.vault.gateway.documents.BackupFailedException;
import com.vadelma.vault.gateway.documents.ReplicatedDocument;
import com.vadelma.vault.gateway.http.Problem;
import com.vadelma.vault.gateway.http.ProblemException;
import com.vadelma.vault.gateway.http.Reply;
import com.vadelma.vault.gateway.http.Route;
import com.vadelma.vault.shard.api.Operation;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists, issues and revokes credentials. */
public final class CredentialRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(CredentialRoutes.class);
  private static final int MAX_CREDENTIALS = 1000;
  private static final int MAX_PREFIXES = 32;

  /**
   * Fits into one message between gateways, and holds the most credentials with prefixes of 128
   * bytes.
   */
  private static final int MAX_DOCUMENT_BYTES = 9_000_000;

  private static final Duration MAX_LIFETIME = Duration.ofDays(36_525);
  private static final int MAX_REQUESTS_PER_SECOND = 100_000_000;

  /** The version of the credentials that the client has listed, and 256 random bits. */
  private static final Pattern TOKEN_SEED = Pattern.compile("[0-9]{1,18}-[0-9a-f]{64}");

  /** A credential without its secret. */
  public record Grant(
      String name,
      Set<Right> rights,
      @Nullable List<String> idPrefixes,
      int requestsPerSecond,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String expiresAt,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean bytePrefixes) {}

  /** A {@link Grant} with the id that the audit log records, which release 0.2.0 omits. */
  public record ListedGrant(
      String name,
      @Nullable String id,
      Set<Right> rights,
      List<String> idPrefixes,
      int requestsPerSecond,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String expiresAt,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> exactIds,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean bytePrefixes) {
    /** Returns a warning if a prefix admits longer names, which its issuer did not ask for. */
    public Optional<String> describeUnsafePrefixes() {
      List<String> prefixes = IdPrefixes.listUnsafePrefixes(idPrefixes, bytePrefixes);
      return prefixes.isEmpty()
          ? Optional.empty()
          : Optional.of(
              "credential %s has the id prefixes %s without a final separator, so it also reaches longer names, as east reaches eastlake/; issue a replacement, and revoke it"
                  .formatted(name, Json.toText(prefixes)));
    }
  }

  /** The only place where a token ever appears. */
  public record IssuedToken(String name, String token) {}

  /** The response to a listing. Gateways before 0.4.0 omit {@code version}. */
  public record Listing(List<ListedGrant> credentials, @Nullable Long version) {}

  private final ReplicatedDocument<Credentials> document;

  public CredentialRoutes(ReplicatedDocument<Credentials> document) {
    this.document = document;
  }

  public List<Route> getRoutes() {
    return List.of(
        Route.ofAdmin("GET", "credentials", Action.INSPECT, _ -> listCredentials()),
        Route.ofAdmin("POST", "credentials", Action.ISSUE_CREDENTIAL, this::issueCredential),
        Route.ofAdmin("DELETE", "credentials/", Action.REVOKE_CREDENTIAL, this::revokeCredential));
  }

  private Reply listCredentials() {
    Credentials current = document.get();
    List<ListedGrant> grants =
        current.credentials().stream()
            .map(
                each ->
                    new ListedGrant(
                        each.name(),
                        Caller.computeCredentialId(each),
                        each.rights(),
                        each.idPrefixes(),
                        each.requestsPerSecond(),
                        each.expiresAt(),
                        each.exactIds(),
                        each.bytePrefixes()))
            .toList();
    return Reply.ofJson(200, new Listing(grants, current.version()));
  }

  private Reply issueCredential(Route.Request request) throws InterruptedException {
    String seed = request.tokenSeed();
    checkArgument(
        seed == null || TOKEN_SEED.matcher(seed).matches(),
        "Vadelma-Token-Seed must be the listing's version, a hyphen and 64 random hexadecimal"
            + " digits in lowercase");
    Grant grant = request.parseBody(Grant.class);
    String token =
        seed == null
            ? Credentials.generateToken(new SecureRandom())
            : Credentials.deriveToken(seed + "-" + grant.name());
    Credential credential = createCredential(grant, token);
    commitIssue(
        current -> {
          checkCallerExists(current, request);
          if (current.credentials().contains(credential)) {
            return current;
          }
          if (current.credentials().stream()
              .anyMatch(each -> each.name().equals(credential.name()))) {
            throw new ProblemException(
                Problem.CONFLICT, "A credential has this name. Revoke it, or use another name.");
          }
          // Keeps a delayed copy of the request from undoing the revocation of its token.
          if (seed != null && !seed.startsWith(current.version() + "-")) {
            throw new ProblemException(
                Problem.PRECONDITION_FAILED,
                "The credentials have changed since the version in Vadelma-Token-Seed. List them"
                    + " again, and use a new seed.");
          }
          if (current.credentials().size() >= MAX_CREDENTIALS) {
            throw new ProblemException(
                Problem.CONFLICT, MAX_CREDENTIALS + " credentials exist. Revoke unused ones.");
          }
          return addCredential(current, credential);
        });
    LOG.info(
        "{} issued credential {} with id {}",
        request.requireCaller().getName(),
        credential.name(),
        Caller.computeCredentialId(credential));
    return Reply.ofJson(201, new IssuedToken(credential.name(), token));
  }

  /** Succeeds without a backup too, because the caller would otherwise not get its token. */
  private void commitIssue(UnaryOperator<Credentials> change) throws InterruptedException {
    try {
      document.updateValue(change);
    } catch (BackupFailedException _) {
      LOG.warn("Too few providers hold the new credential, so a recovery could lose it");
    }
  }

  /** Throws {@link ProblemException} if the result would exceed {@link #MAX_DOCUMENT_BYTES}. */
  static Credentials addCredential(Credentials current, Credential credential) {
    return checkDocumentSize(
        current.replaceCredentials(
            Stream.concat(current.credentials().stream(), Stream.of(credential)).toList()));
  }

  static Credentials checkDocumentSize(Credentials next) {
    if (Json.toBytes(next).length > MAX_DOCUMENT_BYTES) {
      throw new ProblemException(
          Problem.CONFLICT,
          "The credentials would exceed %d bytes of JSON. Revoke unused ones, or shorten id_prefixes."
              .formatted(MAX_DOCUMENT_BYTES));
    }
    return next;
  }

  /** Refuses a change that is ordered after the revocation of its own caller. */
  static void checkCallerExists(Credentials credentials, Route.Request request) {
    if (!request.requireCaller().isListedIn(credentials)) {
      throw new ProblemException(Problem.UNAUTHENTICATED);
    }
  }

  private static Credential createCredential(Grant grant, String token) {
    List<String> prefixes = Objects.requireNonNullElse(grant.idPrefixes(), List.of());
    checkArgument(
        NodeIdentity.NAME_PATTERN.matcher(grant.name()).matches(),
        "name must be 1 to 63 lowercase letters, digits and hyphens");
    checkArgument(!grant.rights().isEmpty(), "rights must name at least one right");
    checkArgument(
        prefixes.size() <= MAX_PREFIXES
            && prefixes.stream().allMatch(CredentialRoutes::isValidPrefix),
        "id_prefixes must hold at most " + MAX_PREFIXES + " prefixes of 1 to 256 bytes");
    checkArgument(
        prefixes.isEmpty() || !grant.rights().contains(Right.ADMIN),
        "id_prefixes cannot limit the admin right, which can issue any credential");
    checkArgument(
        prefixes.isEmpty() || !grant.rights().contains(Right.MONITOR),
        "id_prefixes cannot limit the monitor right, whose metrics cover all records");
    checkRate(grant.requestsPerSecond());
    boolean bytePrefixes = Boolean.TRUE.equals(grant.bytePrefixes());
    List<String> exactIds = IdPrefixes.listUnsafePrefixes(prefixes, bytePrefixes);
    return new Credential(
        grant.name(),
        Credentials.hashToken(token),
        EnumSet.copyOf(grant.rights()),
        bytePrefixes ? prefixes : prefixes.stream().map(IdPrefixes::terminatePrefix).toList(),
        grant.requestsPerSecond(),
        grant.expiresAt() == null ? null : parseExpiry(grant.expiresAt()).toString(),
        exactIds.isEmpty() ? null : exactIds,
        bytePrefixes ? true : null);
  }

  static void checkRate(int requestsPerSecond) {
    checkArgument(
        requestsPerSecond >= 0 && requestsPerSecond <= MAX_REQUESTS_PER_SECOND,
        "requests_per_second must be 0 (no limit) to " + MAX_REQUESTS_PER_SECOND);
  }

  private static Instant parseExpiry(String text) {
    String requirement =
        "expires_at must be a time in the next 100 years, in the form 2030-01-31T12:00:00Z";
    Instant expiry;
    try {
      expiry = Instant.parse(text);
    } catch (DateTimeParseException e) {
      throw createArgumentProblem(requirement);
    }
    checkArgument(
        expiry.isAfter(Instant.now()) && expiry.isBefore(Instant.now().plus(MAX_LIFETIME)),
        requirement);
    return expiry;
  }

  private static boolean isValidPrefix(String prefix) {
    return !prefix.isEmpty()
        && StandardCharsets.UTF_8.newEncoder().canEncode(prefix)
        && prefix.getBytes(StandardCharsets.UTF_8).length <= Operation.MAX_ID_BYTES;
  }

  static void checkArgument(boolean valid, String requirement) {
    if (!valid) {
      throw createArgumentProblem(requirement);
    }
  }

  static ProblemException createArgumentProblem(String requirement) {
    return new ProblemException(Problem.INVALID_ARGUMENT, requirement + ". Correct the request.");
  }

  /** Keeps a delayed or repeated revocation from removing a later credential of the same name. */
  private static void checkCredentialId(Credentials current, Route.Request request) {
    String expectedId = request.credentialId();
    if (expectedId != null
        && current.credentials().stream()
            .filter(each -> each.name().equals(request.argument()))
            .noneMatch(each -> Caller.computeCredentialId(each).equals(expectedId))) {
      throw new ProblemException(
          Problem.CONFLICT,
          "The credential of this name has another id than Vadelma-Credential-Id, so it was issued"
              + " later and stays valid. Repeat the command to revoke it.");
    }
  }

  private Reply revokeCredential(Route.Request request) throws InterruptedException {
    var isAbsent = new AtomicBoolean();
    document.updateValue(
        current -> {
          checkCallerExists(current, request);
          List<Credential> remaining =
              current.credentials().stream()
                  .filter(each -> !each.name().equals(request.argument()))
                  .toList();
          if (remaining.size() == current.credentials().size()) {
            // Clients take 404 for the success of an earlier attempt, so it needs the backup too.
            isAbsent.set(true);
            return current;
          }
          checkCredentialId(current, request);
          if (remaining.stream()
              .noneMatch(
                  each ->
                      each.rights().contains(Right.ADMIN)
                          && each.parseExpiryMillis() > System.currentTimeMillis())) {
            throw new ProblemException(
                Problem.CONFLICT, "This is the last admin credential. Issue another one first.");
          }
          return current.replaceCredentials(remaining);
        });
    if (isAbsent.get()) {
      throw new ProblemException(
          Problem.UNKNOWN_PATH, "No credential has this name. List them to check it.");
    }
    LOG.info("{} revoked credential {}", request.requireCaller().getName(), request.argument());
    return Reply.NO_CONTENT;
  }
}
