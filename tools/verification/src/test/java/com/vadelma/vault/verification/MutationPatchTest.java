package com.vadelma.vault.verification;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.verification.instrumentation.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The mutations take too long for every build, so this checks only that they can still be run. */
class MutationPatchTest {
  static Stream<Path> listPatches() throws IOException {
    return Files.list(Path.of("mutations")).filter(file -> file.toString().endsWith(".patch"));
  }

  @ParameterizedTest
  @MethodSource("listPatches")
  void patchNamesItsSuiteAndAppliesToTheSources(Path patch) throws IOException {
    assertThat(Files.readString(patch)).containsPattern("\nSuite: .+\nExpected: .+\n");
    Commands.runCommand(
        "git", "-C", "../..", "apply", "--check", patch.toAbsolutePath().toString());
  }
}
