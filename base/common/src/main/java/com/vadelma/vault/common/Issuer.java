package com.vadelma.vault.common;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An identity provider whose JWTs the gateways accept. It holds no secret.
 *
 * @param issuer the exact value of a token's {@code iss}
 * @param audience a value that a token's {@code aud} must have
 * @param jwksUri where its public keys are; null if {@code jwks} has them
 * @param jwksCa the PEM certificate of the authority of {@code jwksUri}; null for the JDK's
 * @param prefixClaim the claim that names the hospital, and so the id prefix
 * @param hospitals the values that this claim may have, or without one the hospitals of every token
 * @param requestsPerSecond the rate limit of all its tokens together at each gateway
 * @param corsOrigins the origins of the web pages that may call the API
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Issuer(
    String issuer,
    String audience,
    @Nullable String jwksUri,
    @Nullable String jwksCa,
    @Nullable Map<String, Object> jwks,
    @Nullable String prefixClaim,
    @Nullable List<String> hospitals,
    @Nullable Integer requestsPerSecond,
    @Nullable List<String> corsOrigins,
    @Nullable String authorizationEndpoint,
    @Nullable String tokenEndpoint) {
  public List<String> listHospitals() {
    return Objects.requireNonNullElse(hospitals, List.of());
  }

  public List<String> listCorsOrigins() {
    return Objects.requireNonNullElse(corsOrigins, List.of());
  }
}
