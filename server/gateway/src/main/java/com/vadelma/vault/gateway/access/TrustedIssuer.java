package com.vadelma.vault.gateway.access;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.BadJWTException;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.FhirNames;
import com.vadelma.vault.common.Issuer;
import com.vadelma.vault.gateway.access.TokenRefusedException.Kind;
import io.github.bucket4j.Bucket;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Verifies the JWTs of one configuration of an issuer. Thread-safe. */
final class TrustedIssuer implements AutoCloseable {
  /** Asymmetric ones only, so that a public key can never serve as a shared secret. */
  private static final Set<JWSAlgorithm> ALGORITHMS =
      Stream.concat(JWSAlgorithm.Family.RSA.stream(), JWSAlgorithm.Family.EC.stream())
          .collect(Collectors.toUnmodifiableSet());

  /** OpenID Connect's rule. It also keeps an audit event within its size. */
  private static final Pattern SUBJECT = Pattern.compile("[ -~]{1,255}");

  private static final Pattern HOSPITAL = Pattern.compile(FhirNames.TENANT_REGEX);

  private final String name;
  private final Issuer configuration;
  private final IssuerKeys keys;
  private final @Nullable Bucket bucket;
  private volatile boolean isClosed;

  /** {@code previous} is the configuration that this one replaces. */
  TrustedIssuer(String name, Issuer configuration, @Nullable TrustedIssuer previous) {
    this.name = name;
    this.configuration = configuration;
    keys = new IssuerKeys(name, configuration, previous == null ? null : previous.keys);
    bucket = getRate() == 0 ? null : Caller.createBucket(getRate());
  }

  Issuer getConfiguration() {
    return configuration;
  }

  IssuerKeys getKeys() {
    return keys;
  }

  private int getRate() {
    return Objects.requireNonNullElse(configuration.requestsPerSecond(), 0);
  }

  /** Returns the caller of {@code token}, whose unverified {@code iss} names this issuer. */
  Caller verifyToken(SignedJWT token) throws TokenRefusedException {
    JWKSet keySet = keys.findKeys();
    JWTClaimsSet claims = verifyClaims(token, keySet == null ? new JWKSet() : keySet);
    String subject = claims.getSubject();
    if (subject == null || !SUBJECT.matcher(subject).matches()) {
      throw createRefusal("has no sub of 1 to 255 printable ASCII characters");
    }
    List<String> hospitals = selectHospitals(claims);
    List<String> basePrefixes =
        hospitals.isEmpty() ? List.of("") : hospitals.stream().map(each -> each + "/").toList();
    return new Caller(
        // No credential's name has a slash, so no subject can pose as a credential.
        name + "/" + subject,
        Credentials.hashToken(name + " " + configuration.issuer() + " " + hospitals),
        SmartScopes.computePrefixes(listScopes(claims), basePrefixes),
        claims.getExpirationTime().toInstant().toEpochMilli(),
        getRate(),
        bucket,
        new Caller.Verification(token.getParsedString(), () -> !isClosed && isCurrent(keySet)));
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the keys would cost as much as a request.
  private boolean isCurrent(@Nullable JWKSet keySet) {
    return keys.findKeys() == keySet;
  }

  private JWTClaimsSet verifyClaims(SignedJWT token, JWKSet keySet) throws TokenRefusedException {
    if (!ALGORITHMS.contains(token.getHeader().getAlgorithm())) {
      throw createRefusal("is not signed with an RS, PS or ES algorithm");
    }
    var processor = new DefaultJWTProcessor<SecurityContext>();
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT,
            new JOSEObjectType("at+jwt"),
            new JOSEObjectType("application/at+jwt"),
            null));
    processor.setJWSKeySelector(
        new JWSVerificationKeySelector<>(ALGORITHMS, new ImmutableJWKSet<>(keySet)));
    processor.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(
            configuration.audience(),
            new JWTClaimsSet.Builder().issuer(configuration.issuer()).build(),
            Set.of("exp")));
    try {
      JWTClaimsSet claims = processor.process(token, null);
      // The library allows a minute of clock skew, which only nbf needs.
      if (claims.getExpirationTime() == null
          || claims.getExpirationTime().toInstant().toEpochMilli() <= System.currentTimeMillis()) {
        throw new BadJWTException("expired");
      }
      return claims;
    } catch (BadJWTException _) {
      throw createRefusal("has expired, is not valid yet, lacks exp, or has another aud");
    } catch (BadJOSEException | JOSEException | RuntimeException _) {
      String keyId = token.getHeader().getKeyID();
      if ((keyId == null || keySet.getKeyByKeyId(keyId) == null) && keys.tryRequestRefresh()) {
        throw new TokenRefusedException(
            Kind.KEYS_UNAVAILABLE,
            "The token's key is unknown, and the gateway is asking its issuer. Retry, or run"
                + " 'vadelma issuers list'.");
      }
      throw createRefusal("has a typ other than JWT or at+jwt, or no signature of a current key");
    }
  }

  private List<String> selectHospitals(JWTClaimsSet claims) throws TokenRefusedException {
    List<String> allowed = configuration.listHospitals();
    if (configuration.prefixClaim() == null) {
      return allowed;
    }
    if (claims.getClaim(configuration.prefixClaim()) instanceof String value) {
      String hospital = value.endsWith("/") ? value.substring(0, value.length() - 1) : value;
      if (HOSPITAL.matcher(hospital).matches()
          && (allowed.isEmpty() || allowed.contains(hospital))) {
        return List.of(hospital);
      }
    }
    throw createRefusal("names no allowed hospital in the issuer's prefix_claim");
  }

  /**
   * RFC 9068 has a string in {@code scope}. Entra ID and Okta use {@code scp}, Okta as an array.
   */
  private static List<String> listScopes(JWTClaimsSet claims) {
    Object scopes = claims.getClaim(claims.getClaim("scope") == null ? "scp" : "scope");
    return switch (scopes) {
      case String text -> List.of(text.split(" ", -1));
      case List<?> items -> items.stream().map(String::valueOf).toList();
      case null, default -> List.of();
    };
  }

  private static TokenRefusedException createRefusal(String cause) {
    return new TokenRefusedException(Kind.INVALID, "The JWT " + cause + ". Get a new one.");
  }

  /** Ends the validity of its callers. */
  @Override
  public void close() {
    isClosed = true;
    keys.close();
  }
}
