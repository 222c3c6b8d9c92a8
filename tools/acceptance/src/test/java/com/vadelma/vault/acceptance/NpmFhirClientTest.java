package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls {@code /fhir} with the JavaScript clients that {@code package-lock.json} pins. */
@ExtendWith(SharedCluster.class)
class NpmFhirClientTest {
  private static final Path SOURCE_DIRECTORY = Path.of("tools/acceptance/src/test/fhir-clients");

  @TempDir private static Path projectDirectory;

  @BeforeAll
  static void createProject() throws IOException {
    installClients(projectDirectory, "driver.js");
  }

  static void installClients(Path directory, String scriptName) throws IOException {
    for (String name : List.of(".npmrc", "package.json", "package-lock.json", scriptName)) {
      Files.copy(SOURCE_DIRECTORY.resolve(name), directory.resolve(name));
    }
    var install = new ProcessBuilder("npm", "ci", "--prefer-offline");
    CommandResult.run(install.directory(directory.toFile()), new byte[0]).assertSuccess();
  }

  @ParameterizedTest
  @ValueSource(strings = {"fhirclient", "fhir-kit-client", "medplum"})
  void clientCreatesUpdatesAndDeletesAPatient(String clientName, TestCluster cluster)
      throws IOException {
    var driver =
        new ProcessBuilder(
            "node",
            projectDirectory.resolve("driver.js").toString(),
            clientName,
            cluster.getUrl(0, "/fhir/npm"),
            cluster.nodes.getDescription().tokenFile().toString());
    driver.environment().put("NODE_EXTRA_CA_CERTS", cluster.getCaFile().toString());

    String id = CommandResult.run(driver, new byte[0]).assertSuccess().getText().strip();

    assertThat(
            cluster
                .runCli("audit", "search", "--writes", "npm/Patient/" + id)
                .assertSuccess()
                .getText())
        .containsSubsequence("\"status\":201", "\"status\":200", "\"status\":204");
  }
}
