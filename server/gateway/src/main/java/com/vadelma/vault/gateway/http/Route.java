package com.vadelma.vault.gateway.http;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.type.LogicalType;
import com.vadelma.vault.common.ControlCharacters;
import com.vadelma.vault.common.Credentials.Right;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.access.Caller;
import com.vadelma.vault.gateway.audit.Actor;
import com.vadelma.vault.gateway.audit.AuditEvent.Action;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * An endpoint other than the records.
 *
 * @param path an exact path, or a prefix that ends with a slash
 * @param needsToken whether the caller must authenticate
 * @param right the right that the caller needs, if any
 * @param action what the audit log records; with null, it records only denials
 */
public record Route(
    String method,
    String path,
    boolean needsToken,
    @Nullable Right right,
    @Nullable Action action,
    Handler handler) {
  /** Makes the issue of a credential repeatable. Gateways before 0.4.0 ignore it. */
  public static final String TOKEN_SEED_HEADER = "vadelma-token-seed";

  /** Limits a revocation to one credential of a name. Gateways before 0.4.0 ignore it. */
  public static final String CREDENTIAL_ID_HEADER = "vadelma-credential-id";

  /** Limits a change of an issuer to the version of the credentials that the client listed. */
  public static final String EXPECTED_VERSION_HEADER = "vadelma-expected-version";

  private static final ObjectMapper STRICT_MAPPER =
      ((JsonMapper) Json.MAPPER)
          .rebuild()
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .withCoercionConfig(
              LogicalType.Textual,
              coercions ->
                  coercions
                      .setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
          .build();

  /** Runs on a virtual thread and may block. Throws {@link ProblemException} to refuse. */
  @FunctionalInterface
  public interface Handler {
    Reply handleRequest(Request request)
        throws IOException, InterruptedException, ExecutionException;
  }

  /**
   * What a handler receives.
   *
   * @param argument the rest of the path behind a prefix, not decoded
   * @param tokenSeed the value of {@link #TOKEN_SEED_HEADER}
   * @param credentialId the value of {@link #CREDENTIAL_ID_HEADER}
   * @param expectedVersion the value of {@link #EXPECTED_VERSION_HEADER}
   */
  public record Request(
      @Nullable Caller caller,
      Actor actor,
      String argument,
      byte[] body,
      @Nullable String tokenSeed,
      @Nullable String credentialId,
      @Nullable String expectedVersion) {
    public Caller requireCaller() {
      return Objects.requireNonNull(caller);
    }

    /** Refuses unknown keys and values of another type, so that no restriction is ignored. */
    public <T> T parseBody(Class<T> type) {
      try {
        return Json.fromBytes(STRICT_MAPPER, ClientJson.createFactory(), body, type);
      } catch (IllegalArgumentException e) {
        throw new ProblemException(Problem.INVALID_ARGUMENT, describeInvalidBody(e));
      }
    }

    private static String describeInvalidBody(IllegalArgumentException failure) {
      return switch (failure.getCause()) {
        case UnrecognizedPropertyException unknown ->
            "The body has the unknown key '%.100s'. Check its spelling."
                .formatted(ControlCharacters.escapeText(unknown.getPropertyName()));
        case MismatchedInputException mismatch when !mismatch.getPath().isEmpty() ->
            "The value of '%.100s' is invalid, or has another type than openapi.yaml gives. Correct it."
                .formatted(
                    ControlCharacters.escapeText(
                        String.valueOf(mismatch.getPath().getFirst().getFieldName())));
        case null, default -> "The body is invalid: " + failure.getMessage() + ". Correct it.";
      };
    }
  }

  /**
   * A GET without a token, for load balancers. {@code handler} runs on the event loop and must not
   * block, so that these requests take neither a handler permit nor memory from the others.
   */
  public static Route ofPublic(String path, Handler handler) {
    return new Route("GET", path, false, null, null, handler);
  }

  /** A GET for any valid token. */
  public static Route ofAuthenticated(String path, Handler handler) {
    return new Route("GET", path, true, null, null, handler);
  }

  /** A GET that needs the monitor right. */
  public static Route ofMonitoring(String path, Handler handler) {
    return new Route("GET", path, true, Right.MONITOR, null, handler);
  }

  /** An audited call under {@code /v1/admin/} that needs the admin right. */
  public static Route ofAdmin(String method, String subpath, Action action, Handler handler) {
    return new Route(method, "/v1/admin/" + subpath, true, Right.ADMIN, action, handler);
  }

  boolean matchesPath(String requestPath) {
    return path.endsWith("/") ? requestPath.startsWith(path) : requestPath.equals(path);
  }
}
