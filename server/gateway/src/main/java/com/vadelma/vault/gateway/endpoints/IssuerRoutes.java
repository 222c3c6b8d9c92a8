package com.vadelma.vault.gateway.endpoints;

import static com.vadelma.vault.gateway.endpoints.CredentialRoutes.checkArgument;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.FhirNames;
import com.vadelma.vault.common.Issuer;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.gateway.access.IssuerKeys;
import com.vadelma.vault.gateway.access.TrustedIssuers;
import com.vadelma.vault.gateway.audit.AuditEvent.Action;
import com.vadelma.vault.gateway.documents.ReplicatedDocument;
import com.vadelma.vault.gateway.http.Problem;
import com.vadelma.vault.gateway.http.ProblemException;
import com.vadelma.vault.gateway.http.Reply;
import com.vadelma.vault.gateway.http.Route;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists, sets and removes the issuers of JWTs. They are part of the credentials' document. */
public final class IssuerRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(IssuerRoutes.class);
  private static final int MAX_ISSUERS = 100;
  private static final int MAX_ISSUER_BYTES = 32 << 10;
  private static final Duration FIRST_FETCH_TIMEOUT = Duration.ofSeconds(2);
  private static final Set<String> LOOPBACK_HOSTS = Set.of("localhost", "127.0.0.1", "[::1]");

  /** The form in which browsers send Origin. */
  private static final Pattern ORIGIN =
      Pattern.compile("https?://([a-z0-9.-]{1,253}|\\[[0-9a-f:]{2,39}])(:[0-9]{1,5})?");

  /** {@code keyError} is why the answering gateway's last fetch of {@code jwks_uri} failed. */
  public record ListedIssuer(
      String name,
      Issuer settings,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String keyError) {}

  /** {@code version} is that of the credentials, for {@link Route#EXPECTED_VERSION_HEADER}. */
  public record Listing(List<ListedIssuer> issuers, long version) {}

  private final ReplicatedDocument<Credentials> document;
  private final TrustedIssuers trustedIssuers;

  public IssuerRoutes(ReplicatedDocument<Credentials> document, TrustedIssuers trustedIssuers) {
    this.document = document;
    this.trustedIssuers = trustedIssuers;
  }

  public List<Route> getRoutes() {
    return List.of(
        Route.ofAdmin("GET", "issuers", Action.INSPECT, _ -> listIssuers()),
        Route.ofAdmin("PUT", "issuers/", Action.SET_ISSUER, this::setIssuer),
        Route.ofAdmin("DELETE", "issuers/", Action.REMOVE_ISSUER, this::removeIssuer));
  }

  private Reply listIssuers() throws InterruptedException {
    Credentials current = document.get();
    var issuers = new ArrayList<ListedIssuer>();
    for (Map.Entry<String, Issuer> entry : current.listIssuers().entrySet()) {
      String keyError = trustedIssuers.awaitKeyFailure(entry.getKey(), Duration.ZERO);
      issuers.add(new ListedIssuer(entry.getKey(), entry.getValue(), keyError));
    }
    return Reply.ofJson(200, new Listing(issuers, current.version()));
  }

  private Reply setIssuer(Route.Request request) throws InterruptedException {
    String name = request.argument();
    checkArgument(
        NodeIdentity.NAME_PATTERN.matcher(name).matches(),
        "the name must be 1 to 63 lowercase letters, digits and hyphens");
    Issuer issuer = request.parseBody(Issuer.class);
    checkIssuer(issuer);
    document.updateValue(
        current -> {
          CredentialRoutes.checkCallerExists(current, request);
          if (issuer.equals(current.listIssuers().get(name))) {
            return current;
          }
          // Keeps a delayed copy of the request from undoing a removal or a restriction.
          String expectedVersion = request.expectedVersion();
          if (expectedVersion != null
              && !expectedVersion.equals(Long.toString(current.version()))) {
            throw new ProblemException(
                Problem.PRECONDITION_FAILED,
                "The credentials or issuers have changed since Vadelma-Expected-Version. List the"
                    + " issuers, and repeat the change.");
          }
          return addIssuer(current, name, issuer);
        });
    LOG.info("{} set issuer {}", request.requireCaller().getName(), name);
    String keyError = trustedIssuers.awaitKeyFailure(name, FIRST_FETCH_TIMEOUT);
    return Reply.ofJson(200, new ListedIssuer(name, issuer, keyError));
  }

  private static Credentials addIssuer(Credentials current, String name, Issuer issuer) {
    var issuers = new TreeMap<>(current.listIssuers());
    issuers.remove(name);
    if (issuers.values().stream().anyMatch(other -> other.issuer().equals(issuer.issuer()))) {
      throw new ProblemException(
          Problem.CONFLICT, "Another name has this issuer value. Change that one, or remove it.");
    }
    if (issuers.size() >= MAX_ISSUERS) {
      throw new ProblemException(
          Problem.CONFLICT, MAX_ISSUERS + " issuers exist. Remove unused ones.");
    }
    issuers.put(name, issuer);
    return CredentialRoutes.checkDocumentSize(current.replaceIssuers(issuers));
  }

  private Reply removeIssuer(Route.Request request) throws InterruptedException {
    var isAbsent = new AtomicBoolean();
    document.updateValue(
        current -> {
          CredentialRoutes.checkCallerExists(current, request);
          var issuers = new TreeMap<>(current.listIssuers());
          isAbsent.set(issuers.remove(request.argument()) == null);
          return isAbsent.get() ? current : current.replaceIssuers(issuers);
        });
    if (isAbsent.get()) {
      throw new ProblemException(
          Problem.UNKNOWN_PATH, "No issuer has this name. List them to check it.");
    }
    LOG.info("{} removed issuer {}", request.requireCaller().getName(), request.argument());
    return Reply.NO_CONTENT;
  }

  private static void checkIssuer(Issuer issuer) {
    // Such text would change when it is stored, and fail the file's checksum.
    checkArgument(
        StandardCharsets.UTF_8.newEncoder().canEncode(Json.MAPPER.valueToTree(issuer).toString()),
        "an issuer must hold no unpaired surrogate");
    checkArgument(
        Json.toBytes(issuer).length <= MAX_ISSUER_BYTES,
        "an issuer must have at most " + MAX_ISSUER_BYTES + " bytes of JSON");
    checkArgument(
        !issuer.issuer().isBlank() && !issuer.audience().isBlank(),
        "issuer and audience must not be empty");
    checkArgument(
        (issuer.jwks() == null) != (issuer.jwksUri() == null), "give either jwks or jwks_uri");
    checkUrl("jwks_uri", issuer.jwksUri());
    checkUrl("authorization_endpoint", issuer.authorizationEndpoint());
    checkUrl("token_endpoint", issuer.tokenEndpoint());
    checkArgument(
        issuer.prefixClaim() == null || !issuer.prefixClaim().isBlank(),
        "prefix_claim must not be empty");
    // An empty list would read as no hospital, and mean all of them.
    checkArgument(
        issuer.hospitals() == null
            || (!issuer.hospitals().isEmpty()
                && issuer.hospitals().stream()
                    .allMatch(each -> each != null && each.matches(FhirNames.TENANT_REGEX))),
        "hospitals must hold at least one name of 1 to 63 lowercase letters, digits and hyphens");
    checkArgument(
        issuer.listCorsOrigins().stream()
            .allMatch(each -> each != null && ORIGIN.matcher(each).matches()),
        "cors_origins must have the form https://app.example.org, in lowercase and without a path");
    CredentialRoutes.checkRate(Objects.requireNonNullElse(issuer.requestsPerSecond(), 0));
    try {
      IssuerKeys.createSslContext(issuer.jwksCa());
      if (issuer.jwks() != null) {
        IssuerKeys.parseKeys(issuer.jwks());
      }
    } catch (IllegalArgumentException e) {
      throw CredentialRoutes.createArgumentProblem(String.valueOf(e.getMessage()));
    }
  }

  private static void checkUrl(String key, @Nullable String text) {
    String requirement = key + " must be an https URL without a user, or an http URL of localhost";
    if (text == null) {
      return;
    }
    try {
      URI url = URI.create(text);
      checkArgument(
          url.getHost() != null
              && url.getUserInfo() == null
              && url.getPort() <= Character.MAX_VALUE
              && ("https".equals(url.getScheme())
                  || ("http".equals(url.getScheme()) && LOOPBACK_HOSTS.contains(url.getHost()))),
          requirement);
    } catch (IllegalArgumentException _) {
      throw CredentialRoutes.createArgumentProblem(requirement);
    }
  }
}
