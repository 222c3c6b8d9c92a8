package com.vadelma.vault.cli;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.client.VaultException;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.deployment.PassphraseChange;
import com.vadelma.vault.gateway.endpoints.KeyRoutes.KeyStatus;
import com.vadelma.vault.gateway.endpoints.KeyRoutes.KeyringCopy;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "keys", description = "Rotate and retire the keys of a running cluster.")
final class KeysCommand {
  static final String PATH = "/v1/admin/keys";
  private static final String RETIRE_PATH = PATH + "/retire";
  private static final int MAX_KEYRING_BYTES = 1 << 20;

  /** A change runs up to ten key commands in series, of at most 60 s each. */
  private static final Duration KEY_CALL_TIMEOUT = Duration.ofMinutes(11);

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  @Command(name = "status", description = "Show the key generations and what still needs old ones.")
  void showStatus(@Mixin ClusterOption cluster) throws IOException {
    printStatus(requestStatus(cluster, "GET", PATH));
  }

  @Command(
      name = "rotate",
      description = "Add a key generation, which is unused until it is activated.")
  void rotateKeys(@Mixin ClusterOption cluster) throws IOException {
    printStatus(requestStatus(cluster, "POST", PATH + "/rotate"));
    System.out.println(
        "The new generation is not in use yet. Run 'vadelma recovery-copy save COPY --dir DIR',"
            + " then 'vadelma keys activate COPY/authority/keyring'.");
  }

  @Command(
      name = "activate",
      description = "Start using the new generation. The shards rewrite all data with it.")
  void activateKeys(
      @Parameters(
              paramLabel = "SAVED_KEYRING",
              description = "Your copy of a gateway's keyring file, made after 'keys rotate'.")
          Path savedKeyring,
      @Mixin ClusterOption cluster)
      throws IOException {
    byte[] body = encodeKeyringFile(savedKeyring);
    printStatus(requestStatus(cluster, ApiRequest.of("POST", PATH + "/activate").withBody(body)));
  }

  /** Returns the request body with the wrapped keyring in {@code savedKeyring}. */
  static byte[] encodeKeyringFile(Path savedKeyring) throws IOException {
    if (Files.size(savedKeyring) > MAX_KEYRING_BYTES || !Files.isRegularFile(savedKeyring)) {
      throw new ConfigException(
          savedKeyring
              + " is not a keyring; give a copy of the file 'keyring' of a gateway's bundle");
    }
    return Json.toBytes(new KeyringCopy(Files.readAllBytes(savedKeyring)));
  }

  @Command(
      name = "change-passphrase",
      description = {
        "Wrap the keyrings on this machine under a new passphrase, and install it.",
        "Run it on each gateway's machine and for DIR. The gateways keep running."
      })
  void changePassphrase(
      @Parameters(
              paramLabel = "DIRECTORY",
              description = "A gateway's bundle, or the directory of 'init' or 'cluster start'.")
          Path directory,
      @Option(
              names = "--new-passphrase-file",
              paramLabel = "FILE",
              required = true,
              description = "Holds the new passphrase.")
          Path newPassphraseFile)
      throws IOException {
    PassphraseChange.changePassphrase(directory, newPassphraseFile)
        .forEach(file -> System.out.println("Wrapped " + file + " under the new passphrase."));
    System.out.println(
        "Once every machine has it, back it up and run 'vadelma recovery-copy save'. Older copies"
            + " need the old passphrase, which is kept beside the new one as *.replaced-N. Delete"
            + " that file once you have run this command for every directory that shares the"
            + " passphrase file.");
  }

  @Command(name = "retire", description = "Destroy the old key generations that nothing needs.")
  void retireKeys(
      @Option(names = "--wait", description = "Repeat until no old generation is left.")
          boolean shouldWait,
      @Mixin ClusterOption cluster)
      throws IOException, InterruptedException {
    printStatus(
        shouldWait ? retireAfterRefresh(cluster) : requestStatus(cluster, "POST", RETIRE_PATH));
  }

  /**
   * Repeats the retirement until one generation is left. Waiting for a status without obstacles
   * would not suffice, because an obstacle can arise just after it.
   */
  private static KeyStatus retireAfterRefresh(ClusterOption cluster)
      throws IOException, InterruptedException {
    List<String> reported = List.of();
    while (true) {
      try {
        requestStatus(cluster, "POST", RETIRE_PATH);
      } catch (VaultException e) {
        // Ignores every 409, which is an OutcomeUnknownException if an earlier attempt of the call
        // had no answer.
        if (e.getStatus() != HttpURLConnection.HTTP_CONFLICT) {
          throw e;
        }
      }
      KeyStatus status = requestStatus(cluster, "GET", PATH);
      if (status.generations().size() == 1) {
        return status;
      }
      if (hasPendingGeneration(status)) {
        throw new ConfigException(
            "key generation %d is pending; save a gateway's keyring file, and run 'vadelma keys activate COPY' first"
                .formatted(status.generations().getLast()));
      }
      if (!status.obstacles().isEmpty() && !status.obstacles().equals(reported)) {
        reported = status.obstacles();
        System.err.println("Waiting: " + String.join("; ", reported));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static KeyStatus requestStatus(ClusterOption cluster, String method, String path)
      throws IOException {
    return requestStatus(cluster, ApiRequest.of(method, path));
  }

  private static KeyStatus requestStatus(ClusterOption cluster, ApiRequest request)
      throws IOException {
    return Json.fromBytes(
        callKeyApi(cluster.readClientConfig(), request).getBody(), KeyStatus.class);
  }

  /** Makes a call during which gateways may run their key commands. */
  static ApiResponse callKeyApi(ClientConfig config, ApiRequest request) throws IOException {
    try (var client = new VaultClient(config.setAttemptTimeout(KEY_CALL_TIMEOUT))) {
      return client.call(request);
    }
  }

  static boolean hasPendingGeneration(KeyStatus status) {
    return status.currentGeneration() < status.generations().getLast();
  }

  private static void printStatus(KeyStatus status) {
    System.out.println("Key generations: " + status.generations());
    System.out.println("Generation in use: " + status.currentGeneration());
    System.out.println("Oldest generation still needed: " + status.oldestNeededGeneration());
    status.obstacles().forEach(obstacle -> System.out.println("  " + obstacle));
  }
}
