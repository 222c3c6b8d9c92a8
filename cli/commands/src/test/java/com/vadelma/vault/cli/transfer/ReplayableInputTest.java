package com.vadelma.vault.cli.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplayableInputTest {
  private static final int MIB = 1 << 20;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 17, MIB - 1, MIB, MIB + 1, 3 * MIB + 5})
  void bothPassesReturnTheInput(int length) throws IOException {
    byte[] content = generateBytes(length);
    Path file = Files.write(directory.resolve("input"), content);
    for (var input :
        List.of(
            ReplayableInput.ofFile(file, new ByteArrayInputStream(content)),
            ReplayableInput.ofPipe(new ByteArrayInputStream(content)))) {
      try (input) {
        assertThat(input.openFirstPass().readAllBytes()).isEqualTo(content);
        assertThat(input.openSecondPass().readAllBytes()).isEqualTo(content);
      }
    }
  }

  @Test
  void secondPassReturnsNoByteThatChangedAfterTheFirst() throws IOException {
    byte[] content = generateBytes(2 * MIB);
    byte[] changed = content.clone();
    changed[MIB + 7] ^= 1;
    for (byte[] replacement : List.of(changed, Arrays.copyOf(content, MIB))) {
      Path file = Files.write(directory.resolve("input"), content);
      try (var input = ReplayableInput.ofFile(file, new ByteArrayInputStream(content))) {
        input.openFirstPass().readAllBytes();
        Files.write(file, replacement);

        var output = new ByteArrayOutputStream();
        assertThatThrownBy(() -> input.openSecondPass().transferTo(output))
            .hasMessageContaining("has changed");
        assertThat(output.toByteArray()).isEqualTo(Arrays.copyOf(content, MIB));
      }
    }
  }

  @Test
  void spoolFileHasNoNameAndNoPlaintext() throws IOException {
    byte[] content = "diagnosis".repeat(1000).getBytes(ISO_8859_1);
    try (var input = ReplayableInput.ofPipe(new ByteArrayInputStream(content));
        var descriptors = Files.list(Path.of("/proc/self/fd"))) {
      input.openFirstPass().readAllBytes();

      List<Path> spoolFiles = descriptors.filter(ReplayableInputTest::isDeletedSpoolFile).toList();
      assertThat(spoolFiles).hasSize(1);
      assertThat(Files.readString(spoolFiles.getFirst(), ISO_8859_1))
          .hasSize(content.length)
          .doesNotContain("diagnosis");
    }
  }

  private static boolean isDeletedSpoolFile(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).toString().matches(".*vadelma-import.*deleted.");
    } catch (IOException e) {
      // Another thread has closed the descriptor.
      return false;
    }
  }

  private static byte[] generateBytes(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }
}
