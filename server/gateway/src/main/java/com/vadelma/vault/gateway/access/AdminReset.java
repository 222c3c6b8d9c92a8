package com.vadelma.vault.gateway.access;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.ConfigFiles;
import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.Credentials.Credential;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.gateway.audit.Actor;
import com.vadelma.vault.gateway.audit.AuditEvent;
import com.vadelma.vault.gateway.audit.AuditLog;
import com.vadelma.vault.gateway.documents.ReplicatedDocument;
import com.vadelma.vault.gateway.http.ProblemException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets whoever can write to a running gateway's data directory replace an admin credential, without
 * a token. That user could already read the keys. The command leaves a request file there, and the
 * gateway commits the change as it does any other.
 */
public final class AdminReset implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AdminReset.class);
  private static final String FILE_NAME = "admin-reset.json";
  private static final int FORMAT_VERSION = 1;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  /** The deadline keeps the request of a killed command from taking effect at a later start. */
  private record Request(int formatVersion, String name, String tokenSha256, long deadlineMillis) {}

  /**
   * A reset that is in effect at the gateway.
   *
   * @param isConfirmed false if too few gateways or providers may hold it
   */
  public record Result(String token, boolean isConfirmed) {}

  private final Path file;
  private final ReplicatedDocument<Credentials> document;
  private final AuditLog auditLog;
  private final Thread thread;

  /** Starts to watch for requests. */
  public AdminReset(
      GatewayConfig config, ReplicatedDocument<Credentials> document, AuditLog auditLog) {
    file = config.dataDirectory().resolve(FILE_NAME);
    this.document = document;
    this.auditLog = auditLog;
    thread = Thread.ofVirtual().name("admin-reset").start(this::pollUntilClosed);
  }

  /** Has the running gateway of {@code config} create or replace {@code name}. */
  public static Result requestReset(GatewayConfig config, String name)
      throws IOException, InterruptedException {
    if (!NodeIdentity.NAME_PATTERN.matcher(name).matches()) {
      throw new ConfigException("the name must be 1 to 63 lowercase letters, digits and hyphens");
    }
    if (!Files.isDirectory(config.dataDirectory())) {
      throw new ConfigException(
          "%s does not exist; run the command on the machine of gateway %s"
              .formatted(config.dataDirectory(), config.name()));
    }
    String token = Credentials.generateToken(new SecureRandom());
    var request =
        new Request(
            FORMAT_VERSION,
            name,
            Credentials.hashToken(token),
            System.currentTimeMillis() + TIMEOUT.toMillis());
    Credential expected = Credential.createAdmin(name, request.tokenSha256());
    Path file = config.dataDirectory().resolve(FILE_NAME);
    Path stagedFile = file.resolveSibling(FILE_NAME + DurableFiles.TEMPORARY_SUFFIX);
    Json.writeFileDurably(stagedFile, request);
    Files.setOwner(stagedFile, Files.getOwner(config.dataDirectory()));
    Files.move(stagedFile, file, StandardCopyOption.ATOMIC_MOVE);
    while (Files.exists(file) && System.currentTimeMillis() < request.deadlineMillis()) {
      Thread.sleep(POLL_INTERVAL);
    }
    // From the deadline on, the gateway also deletes a request that it has not completed.
    boolean isConfirmed =
        !Files.deleteIfExists(file) && System.currentTimeMillis() < request.deadlineMillis();
    if (!Credentials.read(config.credentialsFile()).credentials().contains(expected)) {
      throw new IOException(
          "gateway %s did not confirm the reset within %d s; check that it and a majority of the gateways run, and repeat the command"
              .formatted(config.name(), TIMEOUT.toSeconds()));
    }
    return new Result(token, isConfirmed);
  }

  private void pollUntilClosed() {
    while (true) {
      try {
        Thread.sleep(POLL_INTERVAL);
        if (Files.exists(file) && auditLog.isAvailable()) {
          Request request = Json.readFile(file, Request.class);
          applyRequest(request);
          // Another command may have replaced the request meanwhile.
          if (Files.exists(file) && request.equals(Json.readFile(file, Request.class))) {
            Files.deleteIfExists(file);
          }
        }
      } catch (InterruptedException e) {
        return;
      } catch (IOException | ConfigException | ProblemException e) {
        LOG.warn("Cannot reset the admin credential: {}", e.toString());
      }
    }
  }

  private void applyRequest(Request request) throws InterruptedException {
    ConfigFiles.checkFormatVersion(file, request.formatVersion(), FORMAT_VERSION);
    if (System.currentTimeMillis() >= request.deadlineMillis()) {
      return;
    }
    Credential admin = Credential.createAdmin(request.name(), request.tokenSha256());
    int status = HttpURLConnection.HTTP_GATEWAY_TIMEOUT;
    try {
      document.updateValue(
          current ->
              current.credentials().contains(admin)
                  ? current
                  : current.replaceCredentials(
                      Stream.concat(
                              current.credentials().stream()
                                  .filter(each -> !each.name().equals(admin.name())),
                              Stream.of(admin))
                          .toList()));
      status = HttpURLConnection.HTTP_CREATED;
    } finally {
      var actor = new Actor(admin.name(), Caller.computeCredentialId(admin), "local", "");
      auditLog.appendEvent(
          AuditEvent.createEvent(AuditEvent.Action.ISSUE_CREDENTIAL, actor, "", 0, status));
    }
    LOG.warn("A local user reset the admin credential {}", admin.name());
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
