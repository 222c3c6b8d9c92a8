package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.cli.transfer.AuditSearch;
import com.vadelma.vault.cli.transfer.BackupEncryption;
import com.vadelma.vault.cli.transfer.BackupKeys;
import com.vadelma.vault.cli.transfer.BulkClient;
import com.vadelma.vault.cli.transfer.EntryCondition;
import com.vadelma.vault.cli.transfer.RecordLine;
import com.vadelma.vault.cli.transfer.RestoreStep;
import com.vadelma.vault.cli.transfer.Restorer;
import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.PreconditionFailedException;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.client.WriteOptions;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.gateway.audit.AuditQuery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(SharedCluster.class)
class BulkCommandsTest {
  @TempDir Path directory;
  private final TestCluster cluster;

  BulkCommandsTest(TestCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns the token file of a new credential; {@code options} are separated by spaces. */
  private Path issueCredential(String options) throws IOException {
    byte[] token =
        cluster.runCli(("credentials issue " + options).split(" ")).assertSuccess().output();
    return Files.write(Files.createTempFile(directory, "token", null), token);
  }

  private CommandResult runOpenSsl(String arguments) throws IOException {
    return CommandResult.run(
            new ProcessBuilder(("openssl " + arguments).split(" ")).directory(directory.toFile()),
            new byte[0])
        .assertSuccess();
  }

  private static void storeText(VaultClient client, String text, String... names) {
    for (String name : names) {
      client.put(
          "undo/" + name,
          text.getBytes(UTF_8),
          WriteOptions.UNCONDITIONAL
              .withMediaType("text/" + text)
              .withIndexKeys(List.of("undo=" + text)));
    }
  }

  private Map<String, String> fetchTexts(List<String> names) {
    var texts = new HashMap<String, String>();
    for (String name : names) {
      cluster
          .client
          .get("undo/" + name)
          .ifPresent(
              record -> {
                texts.put(name, new String(record.body(), UTF_8));
                assertThat(record.mediaType()).isEqualTo("text/" + texts.get(name));
              });
    }
    return texts;
  }

  @Test
  void restoreUndoesOnlyTheCredentialsWritesFromAnEncryptedBackup() throws IOException {
    var names =
        List.of(
            "replaced",
            "deleted",
            "edited-later",
            "edited-before",
            "erased",
            "erased-twice",
            "created",
            "outside-range");
    storeText(cluster.client, "original", names.subList(0, 6).toArray(String[]::new));
    storeText(cluster.client, "original", "erased-meanwhile");
    Path backup = createEncryptedBackup();
    String token = ClientConfig.readToken(issueCredential("stolen --rights=write,delete"));
    storeText(cluster.client, "edit", "edited-before");
    Instant from;
    ClientConfig config = ClientConfig.readClusterFile(cluster.nodes.getClusterFile());
    try (var stolen = new VaultClient(config.setToken(token))) {
      storeText(stolen, "valid", "outside-range");
      from = Instant.now().plusMillis(1);
      assertThat(Polling.waitUntil(Duration.ofMinutes(1), () -> Instant.now().isAfter(from)))
          .isTrue();
      storeText(
          stolen,
          "bad",
          "replaced",
          "replaced",
          "edited-later",
          "edited-before",
          "erased",
          "created");
      stolen.delete("undo/deleted");
      stolen.delete("undo/erased-twice");
    }
    storeText(cluster.client, "edit", "edited-later");
    cluster
        .runCli("undo/erased\nundo/erased-twice".getBytes(UTF_8), "delete", "--ids-file=-")
        .assertSuccess();
    Map<String, String> damaged = fetchTexts(names);
    var arguments =
        new ArrayList<>(
            List.of(
                "restore",
                backup.toString(),
                "--private-key=" + directory.resolve("key.pem"),
                "--signed-by=" + directory.resolve("signer.pub"),
                "--credential=stolen",
                "--from=" + from));

    CommandResult plan = cluster.runCli(arguments.toArray(String[]::new)).assertExitCode(1);
    assertThat(plan.errorText()).contains("{restore=2, delete=1, keep=3, unrestorable=1}");
    assertThat(plan.getText()).contains("\"unrestorable\",\"id\":\"undo/edited-before\"");

    cluster.nodes.killNode("g2");
    cluster.restoreNodes();
    arguments.add("--apply");
    assertThat(cluster.runCli(arguments.toArray(String[]::new)).assertExitCode(2).errorText())
        .contains("audit gap: g2: the gateway crashed");
    assertThat(fetchTexts(names)).isEqualTo(damaged);

    arguments.add("--accept-audit-gaps");
    cluster.runCli(arguments.toArray(String[]::new)).assertExitCode(1);
    assertThat(fetchTexts(names))
        .isEqualTo(
            Map.of(
                "replaced",
                "original",
                "deleted",
                "original",
                "edited-later",
                "edit",
                "edited-before",
                "bad",
                "outside-range",
                "valid"));
    checkRestoredIndexKeys();
    checkErasureAfterThePlanIsKept(backup, token);
    checkOpenSslDecrypts(backup);
  }

  private void checkRestoredIndexKeys() {
    assertThat(cluster.client.query("undo=original"))
        .containsOnlyKeys("undo/replaced", "undo/deleted", "undo/erased-meanwhile");
  }

  private void checkOpenSslDecrypts(Path backup) throws IOException {
    assertThat(
            runOpenSsl("cms -decrypt -inform DER -inkey key.pem -in " + findLargestPart(backup))
                .getText())
        .startsWith("{\"id\":\"undo/");
    runOpenSsl(
        "pkeyutl -verify -rawin -pubin -inkey signer.pub -in backup/vadelma-export.json -sigfile"
            + " backup/vadelma-export.json.sig");
  }

  private void checkErasureAfterThePlanIsKept(Path backup, String token) throws IOException {
    String id = "undo/erased-meanwhile";
    cluster.client.call(
        ApiRequest.forRecord("DELETE", id).withHeader("Authorization", "Bearer " + token));
    try (var client =
        new BulkClient(ClientConfig.readClusterFile(cluster.nodes.getClusterFile()))) {
      var restorer =
          new Restorer(
              client,
              backup,
              new BackupKeys(
                  BackupEncryption.readPrivateKey(directory.resolve("key.pem")), null, true));
      eraseBetweenPlanAndApply(restorer, id, "stolen");
    }
    assertThat(cluster.client.get(id)).isEmpty();
  }

  private Path createEncryptedBackup() throws IOException {
    runOpenSsl("genpkey -algorithm RSA -out key.pem");
    runOpenSsl("pkey -in key.pem -pubout -out public.pem");
    runOpenSsl("genpkey -algorithm ed25519 -out signer.key");
    runOpenSsl("pkey -in signer.key -pubout -out signer.pub");
    Path backup = directory.resolve("backup");
    cluster
        .runCli(
            "export",
            "--output-directory=" + backup,
            "--encrypt-to=" + directory.resolve("public.pem"),
            "--sign-with=" + directory.resolve("signer.key"),
            "--token-file=" + issueCredential("undo-backup --rights=export --id-prefix=undo/"))
        .assertSuccess();
    return backup;
  }

  private Path findLargestPart(Path backup) throws IOException {
    try (Stream<Path> files = Files.list(backup)) {
      return directory.relativize(
          files
              .filter(file -> file.toString().endsWith(".cms"))
              .max(Comparator.comparingLong(file -> file.toFile().length()))
              .orElseThrow());
    }
  }

  @Test
  void importHonoursConditionsAndSendsTheLineAfterARefusedOne() throws IOException {
    String etag = cluster.client.put("conditions/Basic/1", "current".getBytes(UTF_8)).etag();
    String conditionalCreate = "'ifNoneExist':'identifier=urn:example|7'";

    assertThat(importEntry("1", conditionalCreate).assertExitCode(1).errorText())
        .contains("lacks the identifier");
    importEntry("1", "'ifNoneMatch':'*'").assertExitCode(1);
    assertThat(cluster.client.get("conditions/Basic/1").orElseThrow().etag()).isEqualTo(etag);
    String ifMatch = "'ifMatch':'W/" + etag.replace("\"", "\\\"") + "'";
    importEntry("1", ifMatch).assertSuccess();
    importEntry("1", ifMatch).assertExitCode(1);
    importEntry("2", conditionalCreate).assertSuccess();
    String createdEtag = cluster.client.getEtag("conditions/Basic/2").orElseThrow();
    importEntry("2", conditionalCreate).assertSuccess();
    assertThat(cluster.client.getEtag("conditions/Basic/2")).hasValue(createdEtag);
    importEntry("2", "'method':'PUT','url':'Basic?identifier=7'").assertSuccess();
    assertThat(cluster.client.getEtag("conditions/Basic/2").orElseThrow())
        .isNotEqualTo(createdEtag);

    String envelope = "{\"id\":\"conditions/scan\",\"media_type\":\"%s\",\"body_base64\":\"\"}\n";
    byte[] lines =
        (envelope.formatted("PDF") + envelope.formatted(" application/pdf")).getBytes(UTF_8);
    cluster.runCli(lines, "import", "-").assertExitCode(1);
    assertThat(cluster.client.get("conditions/scan").orElseThrow().mediaType())
        .isEqualTo("application/pdf");
  }

  private CommandResult importEntry(String id, String condition) throws IOException {
    String bundle =
        """
        {'resourceType':'Bundle','type':'batch','entry':[{'request':{%s},'resource':{
          'resourceType':'Basic','id':'%s','identifier':[{'system':'urn:example','value':'7'}]}}]}
        """
            .formatted(condition, id);
    return cluster.runCli(
        bundle.replace('\'', '"').getBytes(UTF_8), "import", "-", "--id-prefix=conditions/");
  }

  @Test
  void deletionOfAnIdWithATypoFailsUnlessItHasARecord() throws IOException {
    String tokenOption = "--token-file=" + issueCredential("typo-eraser --rights=delete");
    List<String> ids = List.of("typo/1", "typo/2 ", "typo/3 ");
    ids.forEach(id -> cluster.client.put(id, new byte[1]));

    cluster.runCli("delete", "typo/1 ", tokenOption).assertExitCode(3);
    cluster
        .runCli("typo/1 ".getBytes(UTF_8), "delete", "--ids-file=-", tokenOption)
        .assertExitCode(1);
    cluster.runCli("delete", "typo/2 ", tokenOption).assertSuccess();
    cluster
        .runCli("typo/3 \ntypo/absent".getBytes(UTF_8), "delete", "--ids-file=-", tokenOption)
        .assertSuccess();

    assertThat(cluster.client.getAll(ids)).containsOnlyKeys("typo/1");
  }

  @Test
  void upgradeCheckOfACurrentClusterHasNoNoteOnTheExportRight() throws IOException {
    issueCredential("upgrade-reader --rights=read");

    CommandResult result = cluster.runCliInDirectory("upgrade", "check");

    assertThat(result.exitCode()).as(result.errorText()).isIn(0, 7);
    assertThat(result.getText()).doesNotContain("cannot export");
  }

  @Test
  void idThatStartsLikeAHelpOptionIsAUsageError() throws IOException {
    cluster.runCli("delete", "-Vx3kdQ_9w").assertExitCode(2);
    cluster.runCli("get", "-hQ9zLm0aA").assertExitCode(2);
    cluster.runCli("get", "-h").assertSuccess();
  }

  @Test
  void restoreNeverStoresARecordThatIsErasedAfterThePlan() throws IOException {
    String id = "window/1";
    Path backup = exportAndDeleteRecord(id, "window");
    var etags = new HashSet<String>();
    try (var client =
        new BulkClient(ClientConfig.readClusterFile(cluster.nodes.getClusterFile()))) {
      eraseBetweenPlanAndApply(new Restorer(client, backup, BackupKeys.NONE), id, "window");
      AuditSearch.searchLogs(
          cluster.client,
          AuditQuery.ofWrites(Set.of(id), Instant.EPOCH),
          write -> etags.add(write.etag()));
    }
    etags.remove(null);
    assertThat(etags).as("writes of the erased record").hasSize(1);
  }

  /** A conditional delete that fails invalidates the absence ETag, as a change of leader does. */
  @Test
  void restoreRecreatesARecordWhoseAbsenceEtagWasInvalidated() throws IOException {
    String id = "invalidated/1";
    Path backup = exportAndDeleteRecord(id, "invalidated");
    try (var client =
        new BulkClient(ClientConfig.readClusterFile(cluster.nodes.getClusterFile()))) {
      var restorer = new Restorer(client, backup, BackupKeys.NONE);
      List<RestoreStep> steps = planRestoration(restorer, id, "invalidated");
      assertThatThrownBy(() -> cluster.client.delete(id, WriteOptions.ifMatch("*")))
          .isInstanceOf(PreconditionFailedException.class);

      assertThat(restorer.applySteps(steps)).isEmpty();
    }
    assertThat(cluster.client.get(id).orElseThrow().body()).isEqualTo(new byte[1]);
  }

  @Test
  void delayedStoreHasNoEffectAfterItsClientIsClosed() throws IOException {
    var record =
        new RecordLine(
            "overtaken", new byte[10_000], null, List.of(), null, false, EntryCondition.NONE, null);
    ClientConfig direct = ClientConfig.readClusterFile(cluster.nodes.getClusterFile());
    try (var proxy = new BufferingProxy(direct.getGatewayUrls().getFirst())) {
      var config = new ClientConfig(List.of(proxy.getUrl()), direct.getCaFile(), direct.getToken());
      try (var client = new BulkClient(config.setThreadCount(1))) {
        client.deleteRecord("overtaken-first", WriteOptions.UNCONDITIONAL).join();
        proxy.startBuffering();
        client.writeRecord(record, WriteOptions.UNCONDITIONAL);
        assertThat(
                Polling.waitUntil(
                    Duration.ofMinutes(1), () -> proxy.countBufferedBytes() > record.body().length))
            .isTrue();
      }
      cluster.client.delete(record.id());

      proxy.flushBuffers();

      var query = new AuditQuery(Set.of(record.id()), null, null, null, null, null, null, false);
      var storeStatuses = new ArrayList<Integer>();
      Polling.waitUntil(
          Duration.ofMinutes(1),
          () -> {
            AuditSearch.searchLogs(
                cluster.client,
                query,
                entry -> {
                  if (entry.action().equals("store")) {
                    storeStatuses.add(entry.status());
                  }
                });
            return !storeStatuses.isEmpty();
          });
      assertThat(storeStatuses).containsOnly(408);
    }
    assertThat(cluster.client.get(record.id())).isEmpty();
  }

  /** Returns a backup with the record {@code id}, which {@code caller} has deleted since. */
  private Path exportAndDeleteRecord(String id, String caller) throws IOException {
    cluster.client.put(id, new byte[1]);
    Path tokenFile =
        issueCredential(caller + " --rights=export,delete --id-prefix=" + caller + "/");
    Path backup = directory.resolve("backup");
    cluster
        .runCli(
            "export", "--envelopes", "--output-directory=" + backup, "--token-file=" + tokenFile)
        .assertSuccess();
    cluster.runCli("delete", id, "--token-file=" + tokenFile).assertSuccess();
    return backup;
  }

  private static List<RestoreStep> planRestoration(Restorer restorer, String id, String caller)
      throws IOException {
    List<RestoreStep> steps =
        restorer.planSteps(new AuditQuery(Set.of(id), null, caller, null, null, null, null, true));
    assertThat(steps).extracting(RestoreStep::action).containsExactly(RestoreStep.Action.RESTORE);
    return steps;
  }

  private void eraseBetweenPlanAndApply(Restorer restorer, String id, String caller)
      throws IOException {
    List<RestoreStep> steps = planRestoration(restorer, id, caller);
    cluster.client.delete(id);

    assertThat(restorer.applySteps(steps)).isEqualTo(steps);
  }

  @Test
  void rateLimitedCredentialImportsUnderItsPrefixAndDeletesAList() throws IOException {
    String tokenOption =
        "--token-file="
            + issueCredential(
                "south --rights=read,export,write,delete --id-prefix=south/ --rate=100");
    List<String> ids = IntStream.range(0, 300).mapToObj(index -> "south/Basic/" + index).toList();
    String array =
        IntStream.range(0, ids.size())
            .mapToObj("{\"resourceType\": \"Basic\",\n \"id\": \"%d\"}"::formatted)
            .collect(Collectors.joining(",\n", "[", "]"));

    cluster
        .runCli(array.getBytes(UTF_8), "import", "-", "--id-prefix=south/", tokenOption)
        .assertSuccess();

    assertThat(cluster.client.getAll(ids)).hasSize(ids.size());
    String list =
        "\ufeff" + String.join("\r\n", ids.subList(0, 50)) + "\r\n\r\nsouth/Basic/50 \r\n";
    assertThat(
            cluster
                .runCli(list.getBytes(UTF_16), "delete", "--ids-file=-")
                .assertExitCode(2)
                .errorText())
        .contains("not UTF-8", "nothing is deleted");
    assertThat(
            cluster
                .runCli(list.getBytes(UTF_8), "delete", "--ids-file=-", tokenOption)
                .assertExitCode(1)
                .errorText())
        .contains("deleted 50 records", "-:52: no record had this id, and it starts or ends with");
    assertThat(cluster.client.getAll(ids)).containsOnlyKeys(ids.subList(50, ids.size()));
    byte[] partlyForbidden = "north/1\nsouth/Basic/50".getBytes(UTF_8);
    assertThat(
            cluster
                .runCli(partlyForbidden, "delete", "--ids-file=-", tokenOption)
                .assertExitCode(1)
                .errorText())
        .contains("deleted 1 record", "-:1: not deleted");
  }
}
