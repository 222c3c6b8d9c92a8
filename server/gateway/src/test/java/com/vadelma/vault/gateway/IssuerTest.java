package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.factories.DefaultJWSSignerFactory;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.access.Authenticator;
import com.vadelma.vault.gateway.access.TokenRefusedException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The JWTs of an identity provider, at three gateways. */
class IssuerTest extends FakeClusterTestBase {
  private static final String ISSUER = "https://login.example";
  private static final String PATH = "/v1/admin/issuers/login";
  private static final String ALL = "system/*.cruds";
  private static final String ORIGIN = "https://app.example";
  private final RSAKey key = new RSAKeyGenerator(2048).keyID("rsa").generate();
  private final JWK nextKey = new ECKeyGenerator(Curve.P_384).keyID("ec").generate();

  IssuerTest() throws JOSEException {}

  private HttpRequest.Builder createPut(Map<String, Object> settings) {
    var body = new HashMap<String, Object>(Map.of("issuer", ISSUER, "audience", "vault"));
    if (!settings.containsKey("jwks_uri")) {
      body.put("jwks", new JWKSet(key).toJSONObject());
    }
    body.putAll(settings);
    return cluster.createRequest(0, PATH).PUT(BodyPublishers.ofByteArray(Json.toBytes(body)));
  }

  private JsonNode setIssuer(Map<String, Object> settings) throws IOException {
    HttpResponse<byte[]> response = cluster.send(createPut(settings));
    assertThat(response.statusCode()).as(new String(response.body(), UTF_8)).isEqualTo(200);
    return parseJson(response);
  }

  private static JWTClaimsSet.Builder createClaims(String scope) {
    return new JWTClaimsSet.Builder()
        .issuer(ISSUER)
        .audience(List.of("other", "vault"))
        .subject("alice")
        .expirationTime(createTime(3600))
        .claim("scope", scope);
  }

  private static Date createTime(int offsetSeconds) {
    return Date.from(Instant.now().plusSeconds(offsetSeconds));
  }

  private static String signToken(JWK signingKey, JWTClaimsSet.Builder claims)
      throws JOSEException {
    JWSAlgorithm algorithm = signingKey instanceof RSAKey ? JWSAlgorithm.RS256 : JWSAlgorithm.ES384;
    return signToken(
        new DefaultJWSSignerFactory().createJWSSigner(signingKey),
        new JWSHeader.Builder(algorithm).keyID(signingKey.getKeyID()),
        claims);
  }

  private static String signToken(
      JWSSigner signer, JWSHeader.Builder header, JWTClaimsSet.Builder claims)
      throws JOSEException {
    var token = new SignedJWT(header.build(), claims.build());
    token.sign(signer);
    return token.serialize();
  }

  private HttpRequest.Builder createRequest(String token, String path) {
    return cluster.createRequest(2, path).setHeader("Authorization", "Bearer " + token);
  }

  /** Returns 404 if the token may read the absent record. */
  private int fetchStatus(String token, String id) throws IOException {
    return cluster.send(createRequest(token, "/v1/records/" + id)).statusCode();
  }

  @ParameterizedTest
  @CsvSource({
    "system/Observation.rs, r",
    "user/Observation.read openid, r",
    "system/Observation.c, c",
    "system/Observation.u, u",
    "system/Observation.d, d",
    "system/Observation.write, cud",
    "system/*.*, crud",
    "system/Observation.r system/Patient.cud, r",
    "system/Observation.s, ''",
    "system/Observation.dr, ''",
    "system/Obs.cruds, ''",
    "patient/Observation.cruds, ''",
    "system/Observation.cruds?category=laboratory, ''"
  })
  void scopesGiveExactlyTheirInteractions(String scope, String expectedLetters) throws Exception {
    setIssuer(Map.of());
    String token = signToken(key, createClaims(scope));
    var body = BodyPublishers.ofString("{\"resourceType\":\"Observation\",\"id\":\"1\"}");
    var allowedLetters = new StringBuilder();
    for (String method : List.of("c POST", "r GET", "u PUT", "d DELETE")) {
      boolean hasBody = method.contains(" P");
      var request =
          createRequest(token, "/fhir/Observation" + (method.startsWith("c") ? "" : "/1"))
              .header("Content-Type", "application/fhir+json")
              .method(method.substring(2), hasBody ? body : BodyPublishers.noBody());
      int status = cluster.send(request).statusCode();
      assertThat(status).isIn(200, 201, 204, 403, 404);
      allowedLetters.append(status == 403 ? "" : method.substring(0, 1));
    }

    assertThat(allowedLetters).hasToString(expectedLetters);
  }

  @ParameterizedTest
  @CsvSource({
    "system/Flag.s, 1 403 403",
    "system/Flag.r system/Patient.r, 403 403 403",
    "system/Patient.rs, 403 1 403",
    "user/*.read, 1 2 403",
    "patient/*.cruds, 403 403 403",
    "system/Patient.cruds system/Flag.cruds, 1 2 403",
    "system/*.rd, 403 403 0"
  })
  void scopesGiveExactlyTheirSearchesAndOperations(String scope, String expectedResults)
      throws Exception {
    setIssuer(Map.of());
    String token = signToken(key, createClaims(scope));
    for (String type : List.of("Patient", "Flag")) {
      var resource = Map.of("resourceType", type, "subject", Map.of("reference", "Patient/s"));
      cluster.send(cluster.createPut(0, type + "/s", Json.toBytes(resource)));
    }
    var results = new StringBuilder();
    for (var request :
        List.of(
            createRequest(token, "/fhir/Flag?patient=s"),
            createRequest(token, "/fhir/Patient/s/$everything"),
            createRequest(token, "/fhir/Patient/s/$purge").POST(BodyPublishers.noBody()))) {
      HttpResponse<byte[]> response = cluster.send(request);
      int status = response.statusCode();
      results.append(status == 200 ? parseJson(response).path("entry").size() : status).append(' ');
    }

    assertThat(results.toString().strip()).isEqualTo(expectedResults);
  }

  @Test
  void tokenReachesOnlyItsHospitalAndTypesInABatchAndNoOtherRoute() throws Exception {
    setIssuer(Map.of("prefix_claim", "site", "hospitals", List.of("east", "west")));
    var claims = createClaims("").claim("scope", null).claim("scp", List.of("system/Patient.r"));
    String token = signToken(key, claims.claim("site", "east"));
    var ids =
        List.of(
            "east/Patient/9", "east/Group/9", "eastlake/Patient/9", "west/Patient/9", "Patient/9");
    var batch = BodyPublishers.ofByteArray(Json.toBytes(Map.of("ids", ids)));

    assertThat(
            parseJson(cluster.send(createRequest(token, "/v1/batch/get").POST(batch)))
                .findValuesAsText("status"))
        .containsExactly("404", "403", "403", "403", "403");
    for (Object site : List.of("north", "", "east/Patient", List.of("east"), 1)) {
      assertThat(fetchStatus(signToken(key, claims.claim("site", site)), ids.getFirst()))
          .isEqualTo(401);
    }
    assertThat(fetchStatus(signToken(key, createClaims(ALL)), ids.getFirst())).isEqualTo(401);

    setIssuer(Map.of());
    String wideToken = signToken(key, createClaims(ALL));
    for (String path : List.of("/v1/export", "/metrics", "/v1/admin/issuers")) {
      assertProblem(cluster.send(createRequest(wideToken, path)), 403, "forbidden");
    }
    assertThat(
            parseJson(cluster.send(createRequest(wideToken, "/v1/routing")))
                .path("routing_key")
                .textValue())
        .isNull();
  }

  @Test
  void forgedExpiredAndForeignTokensAreRefused() throws Exception {
    setIssuer(Map.of());
    String valid = signToken(key, createClaims(ALL));
    String weaker = signToken(key, createClaims("openid"));
    JWSSigner signer = new DefaultJWSSignerFactory().createJWSSigner(key);
    List<String> tokens =
        List.of(
            valid.substring(0, valid.lastIndexOf('.')) + weaker.substring(weaker.lastIndexOf('.')),
            signToken(new RSAKeyGenerator(2048).keyID("rsa").generate(), createClaims(ALL)),
            signToken(nextKey, createClaims(ALL)),
            new PlainJWT(createClaims(ALL).build()).serialize(),
            signToken(
                new MACSigner(key.toPublicKey().getEncoded()),
                new JWSHeader.Builder(JWSAlgorithm.HS256).keyID("rsa"),
                createClaims(ALL)),
            signToken(
                signer,
                new JWSHeader.Builder(JWSAlgorithm.RS256).type(new JOSEObjectType("logout+jwt")),
                createClaims(ALL)),
            signToken(key, createClaims(ALL).issuer(ISSUER + "/")),
            signToken(key, createClaims(ALL).audience("other")),
            signToken(key, createClaims(ALL).expirationTime(createTime(-1))),
            signToken(key, createClaims(ALL).expirationTime(null)),
            signToken(key, createClaims(ALL).notBeforeTime(createTime(600))),
            signToken(key, createClaims(ALL).subject(null)),
            signToken(key, createClaims(ALL).subject("a\nb")),
            signToken(key, createClaims(ALL).subject("a".repeat(256))),
            valid + "~",
            signNullExpiry(signer),
            "..",
            "bnVsbA.bnVsbA.AA",
            "W1tb".repeat(2000) + ".e30.AA");

    assertThat(fetchStatus(valid, "absent")).isEqualTo(404);
    for (int index = 0; index < tokens.size(); index++) {
      assertThat(fetchStatus(tokens.get(index), "absent")).as("token %d", index).isEqualTo(401);
    }
  }

  private static String signNullExpiry(JWSSigner signer) throws JOSEException {
    var claims = createClaims(ALL).expirationTime(null).build().toJSONObject(true);
    var token = new JWSObject(new JWSHeader(JWSAlgorithm.RS256), new Payload(Json.toText(claims)));
    token.sign(signer);
    return token.serialize();
  }

  @Test
  void withdrawalOfTheLastUsableKeyEndsItsTokens() throws Exception {
    var keySet = new AtomicReference<>(new JWKSet(key).toString());
    HttpServer server = startKeyServer(keySet::get);
    String token = signToken(key, createClaims(ALL));
    String unknownToken = signToken(nextKey, createClaims(ALL));
    try {
      FakeCluster.waitUntil(() -> fetchStatus(token, "absent") == 404);
      keySet.set("{\"keys\":[{\"kty\":\"RSA\"},null]}");

      // The unknown key starts the fetch.
      FakeCluster.waitUntil(
          () -> fetchStatus(unknownToken, "absent") == 401 && fetchStatus(token, "absent") == 401);
    } finally {
      server.stop(0);
    }
  }

  /** Serves {@code keySet}, and sets the issuer to fetch it. */
  private HttpServer startKeyServer(Supplier<String> keySet) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/keys",
        exchange -> {
          byte[] body = keySet.get().getBytes(UTF_8);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    setIssuer(Map.of("jwks_uri", "http://127.0.0.1:" + server.getAddress().getPort() + "/keys"));
    return server;
  }

  @Test
  void cachedTokenExpires() throws Exception {
    setIssuer(Map.of());
    String token = signToken(key, createClaims(ALL).expirationTime(createTime(5)));

    assertThat(fetchStatus(token, "absent")).isEqualTo(404);
    FakeCluster.waitUntil(() -> fetchStatus(token, "absent") == 401);
  }

  @Test
  void issuerOutlivesARestartAndChangesOfCredentialsAndItsSubjectIsAudited() throws Exception {
    setIssuer(Map.of());
    issueToken("{'name':'other','rights':['READ']}");
    cluster.send(cluster.createRequest(0, "/v1/admin/credentials/other").DELETE());
    cluster.stopGateway(2);
    restoreCluster();
    String subject = "s".repeat(255);
    String id = "i".repeat(256);
    var store =
        createRequest(signToken(key, createClaims(ALL).subject(subject)), "/v1/records/" + id);

    assertThat(
            cluster
                .send(
                    store
                        .header("Vadelma-End-User", "u".repeat(128))
                        .PUT(BodyPublishers.ofByteArray(BODY)))
                .statusCode())
        .isEqualTo(201);
    byte[] lines =
        cluster
            .send(createPost(0, "audit/search", "{'caller':'login/','ids':['" + id + "']}"))
            .body();
    assertThat(new String(lines, UTF_8)).contains("\"caller\":\"login/" + subject + "\"");
    lines = cluster.send(createPost(0, "audit/search", "{'caller':'login'}")).body();
    assertThat(new String(lines, UTF_8)).doesNotContain("login/");
  }

  private String finishUpload(Socket socket) throws IOException {
    socket.getOutputStream().write(BODY);
    return readHead(socket);
  }

  @Test
  void uploadSurvivesAHarmlessChangeButNoRestrictionOrRemoval() throws Exception {
    String token = signToken(key, createClaims(ALL));
    String line = "PUT /v1/records/upload";
    setIssuer(Map.of());
    try (Socket socket = startUpload(2, line, token, BODY.length)) {
      setIssuer(Map.of("cors_origins", List.of(ORIGIN)));
      assertThat(finishUpload(socket)).startsWith("HTTP/1.1 201");
    }
    try (Socket socket = startUpload(2, line, token, BODY.length)) {
      setIssuer(Map.of("hospitals", List.of("east")));
      assertThat(finishUpload(socket)).startsWith("HTTP/1.1 401");
    }
    setIssuer(Map.of());
    String version =
        parseJson(cluster.send(cluster.createRequest(0, "/v1/admin/issuers")))
            .get("version")
            .asText();
    try (Socket socket = startUpload(2, line, token, BODY.length)) {
      assertThat(cluster.send(cluster.createRequest(1, PATH).DELETE()).statusCode()).isEqualTo(204);
      assertThat(finishUpload(socket)).startsWith("HTTP/1.1 401");
    }

    var delayedPut = createPut(Map.of()).header("Vadelma-Expected-Version", version);
    assertProblem(cluster.send(delayedPut), 412, "precondition_failed");
    assertThat(fetchStatus(token, "absent")).isEqualTo(401);
  }

  @Test
  void rotationAdmitsTheNewKeyAndEndsTheOldOneAndAnOutageKeepsTheKeys() throws Exception {
    var publishedKey = new AtomicReference<JWK>(key);
    HttpServer server = startKeyServer(() -> new JWKSet(publishedKey.get()).toString());
    String oldToken = signToken(key, createClaims(ALL));
    String newToken = signToken(nextKey, createClaims(ALL));
    try {
      FakeCluster.waitUntil(() -> fetchStatus(oldToken, "absent") == 404);
      publishedKey.set(nextKey);
      FakeCluster.waitUntil(() -> fetchStatus(newToken, "absent") == 404);
      assertThat(fetchStatus(oldToken, "absent")).isIn(401, 503);
    } finally {
      server.stop(0);
    }

    FakeCluster.waitUntil(
        () -> {
          assertThat(fetchStatus(oldToken, "absent")).isIn(401, 429, 503);
          var listing = parseJson(cluster.send(cluster.createRequest(2, "/v1/admin/issuers")));
          return listing.at("/issuers/0/key_error").asText().contains("ConnectException");
        });
    String laterToken = signToken(nextKey, createClaims(ALL).subject("bob"));
    FakeCluster.waitUntil(() -> fetchStatus(laterToken, "absent") == 404);
  }

  @Test
  void requestIsRefusedWhileTheFetchFromASilentIssuerIsOpen() throws Exception {
    try (var silent = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      JsonNode result = setIssuer(Map.of("jwks_uri", "http://127.0.0.1:" + silent.getLocalPort()));
      assertThat(result.get("key_error").asText()).contains("not answer");

      String token = signToken(key, createClaims(ALL));
      assertProblem(cluster.send(createRequest(token, "/v1/records/absent")), 503, "not_ready");
      assertThat(cluster.send(cluster.createRequest(2, "/v1/records/absent")).statusCode())
          .isEqualTo(404);
    }
  }

  @Test
  void floodOfInvalidTokensIsLimitedAndSparesKnownTokens() throws Exception {
    setIssuer(Map.of());
    var authenticator = new Authenticator();
    authenticator.setCredentials(cluster.getFrontEnd(0).getDocuments().getCredentials().get());
    String known = "Bearer " + signToken(key, createClaims(ALL));
    assertThat(authenticator.findCaller(known, "flooding")).isNotNull();
    var limitedCount = new AtomicInteger();
    for (int count = 0; count < 5000; count++) {
      try {
        authenticator.findCaller("Bearer a.b.c", "flooding");
      } catch (TokenRefusedException e) {
        limitedCount.addAndGet(e.getKind() == TokenRefusedException.Kind.TOO_MANY_FAILURES ? 1 : 0);
      }
    }

    assertThat(limitedCount).hasPositiveValue();
    assertThat(authenticator.findCaller(known, "flooding")).isNotNull();
    assertThat(authenticator.findCaller("Bearer " + signToken(key, createClaims("")), "other"))
        .isNotNull();
  }

  @Test
  void invalidSettingsAreRefused() throws Exception {
    List<Map<String, Object>> invalidSettings =
        List.of(
            Map.of("audience", ""),
            Map.of("audience", "a" + Character.MIN_HIGH_SURROGATE),
            Map.of("jwks", new JWKSet(key).toJSONObject(false)),
            Map.of("jwks", new JWKSet(new RSAKeyGenerator(1024, true).generate()).toJSONObject()),
            Map.of("jwks", Map.of("keys", List.of(1))),
            Map.of("jwks_uri", "http://login.example/keys"),
            Map.of("jwks_uri", "file:///keys"),
            Map.of("jwks_ca", "text"),
            Map.of("hospitals", List.of()),
            Map.of("hospitals", List.of("East/")),
            Map.of("hospital", "east"),
            Map.of("cors_origins", List.of("*")),
            Map.of("cors_origins", List.of(ORIGIN + "/")),
            Map.of("requests_per_second", -1));
    for (Map<String, Object> settings : invalidSettings) {
      assertProblem(cluster.send(createPut(settings)), 400, "invalid_argument");
    }
    var incomplete = cluster.createRequest(0, PATH).PUT(BodyPublishers.ofString("{}"));
    assertProblem(cluster.send(incomplete), 400, "invalid_argument");
    setIssuer(Map.of());
    var duplicate = createPut(Map.of());
    duplicate.uri(duplicate.build().uri().resolve("second"));
    assertProblem(cluster.send(duplicate), 409, "conflict");
  }

  private HttpResponse<byte[]> sendFromPage(String method, String path, String origin)
      throws IOException {
    return cluster.send(
        createRequest("", path).header("Origin", origin).method(method, BodyPublishers.noBody()));
  }

  @Test
  void onlyListedOriginsMayReadResponsesAndDiscoveryNamesTheEndpoint() throws Exception {
    setIssuer(
        Map.of(
            "cors_origins",
            List.of(ORIGIN),
            "hospitals",
            List.of("east"),
            "token_endpoint",
            ISSUER + "/token"));
    String allowOrigin = "access-control-allow-origin";
    HttpResponse<byte[]> preflight = sendFromPage("OPTIONS", "/fhir/east/Patient/1", ORIGIN);
    HttpResponse<byte[]> discovery =
        sendFromPage("GET", "/fhir/east/.well-known/smart-configuration", ORIGIN);

    assertThat(preflight.statusCode()).isEqualTo(204);
    assertThat(preflight.headers().allValues("access-control-allow-headers"))
        .containsExactly("Authorization, *");
    for (var response :
        List.of(preflight, discovery, sendFromPage("GET", "/v1/records/a", ORIGIN))) {
      assertThat(response.headers().firstValue(allowOrigin)).hasValue(ORIGIN);
    }
    for (String method : List.of("OPTIONS", "GET")) {
      assertThat(
              sendFromPage(method, "/fhir/metadata", ORIGIN + ".other")
                  .headers()
                  .firstValue(allowOrigin))
          .isEmpty();
      assertThat(sendFromPage(method, "/v1/admin/keys", ORIGIN).headers().firstValue(allowOrigin))
          .isEmpty();
    }
    assertThat(parseJson(discovery).get("token_endpoint").asText()).isEqualTo(ISSUER + "/token");
    assertThat(
            sendFromPage("GET", "/fhir/west/.well-known/smart-configuration", ORIGIN).statusCode())
        .isEqualTo(404);
  }
}
