package com.vadelma.vault.gateway.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.common.Issuer;
import com.vadelma.vault.common.Json;
import org.jspecify.annotations.Nullable;

/** Serves {@code .well-known/smart-configuration}, from which an app learns where to sign in. */
final class SmartConfigurationCall extends ApiCall {
  private static final Reply NO_ISSUER =
      Reply.ofProblem(
          Problem.UNKNOWN_PATH, "No issuer is set for this base URL. See 'vadelma issuers'.");

  private final String hospital;

  /** {@code hospital} is empty for the base URL {@code /fhir}. */
  SmartConfigurationCall(LoopContext context, RequestHead head, String hospital) {
    super(context, head);
    this.hospital = hospital;
  }

  @Override
  boolean isPublic() {
    return true;
  }

  @Override
  void admitRequest() {
    if (!head.isRead()) {
      throw new ProblemException(Reply.ofWrongMethod("GET, HEAD"));
    }
  }

  @Override
  void executeRequest(byte[] body, Exchange exchange) {
    var issuer = context.getEnvironment().authenticator().getIssuers().findIssuer(hospital);
    exchange.sendReply(issuer.map(SmartConfigurationCall::createReply).orElse(NO_ISSUER));
  }

  private static Reply createReply(Issuer issuer) {
    ObjectNode document = Json.MAPPER.createObjectNode().put("issuer", issuer.issuer());
    putIfSet(document, "jwks_uri", issuer.jwksUri());
    putIfSet(document, "authorization_endpoint", issuer.authorizationEndpoint());
    putIfSet(document, "token_endpoint", issuer.tokenEndpoint());
    ArrayNode grantTypes = document.putArray("grant_types_supported").add("client_credentials");
    ArrayNode capabilities =
        document.putArray("capabilities").add("permission-v1").add("permission-v2");
    if (issuer.authorizationEndpoint() != null) {
      grantTypes.add("authorization_code");
      capabilities.add("launch-standalone").add("permission-user");
    }
    document.putArray("scopes_supported").add("system/*.cruds").add("user/*.cruds");
    document.putArray("code_challenge_methods_supported").add("S256");
    return Reply.ofJson(200, document);
  }

  private static void putIfSet(ObjectNode document, String key, @Nullable String value) {
    if (value != null) {
      document.put(key, value);
    }
  }

  @Override
  void recordReply(Reply reply) {}
}
