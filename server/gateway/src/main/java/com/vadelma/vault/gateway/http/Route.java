package com.vadelma.vault.gateway.http;

import static com.fasterxml.jackson.databind.DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES;

import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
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
   */
  public record Request(@Nullable Caller caller, Actor actor, String argument, byte[] body) {
    public Caller requireCaller() {
      return Objects.requireNonNull(caller);
    }

    /** Unknown keys are refused, since a misspelt restriction must not be ignored. */
    public <T> T parseBody(Class<T> type) {
      try {
        T value = Json.fromBytes(body, type);
        Json.MAPPER.readerFor(type).with(FAIL_ON_UNKNOWN_PROPERTIES).readValue(body);
        return value;
      } catch (IOException e) {
        String key =
            e instanceof UnrecognizedPropertyException unknown ? unknown.getPropertyName() : "";
        throw new ProblemException(
            Problem.INVALID_ARGUMENT,
            "The body has the unknown key '%.100s'. Check its spelling."
                .formatted(ControlCharacters.escapeText(key)));
      } catch (IllegalArgumentException e) {
        throw new ProblemException(
            Problem.INVALID_ARGUMENT, "The body is invalid: " + e.getMessage() + ". Correct it.");
      }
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
