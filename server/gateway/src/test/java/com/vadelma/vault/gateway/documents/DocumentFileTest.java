package com.vadelma.vault.gateway.documents;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DocumentFileTest {
  @ParameterizedTest
  @CsvSource({", 5", "'', 5", "4, 5", "6, 6", "unreadable, unreadable"})
  void onlyAMissingEmptyOrOlderFileIsRestored(
      String replacement, String expected, @TempDir Path directory) throws IOException {
    Path path = directory.resolve("document.json");
    var file =
        new DocumentFile<>(
            new JsonFormat<>(
                "test",
                Long.class,
                version -> version,
                path,
                "cluster",
                source -> Json.readFile(source, Long.class),
                (version, target) -> Json.writeFileDurably(target, version)));
    file.writeValueDurably(5L);
    if (replacement == null) {
      Files.delete(path);
    } else {
      DurableFiles.writeAtomically(path, replacement);
    }

    file.restoreIfLost(5L);

    assertThat(Files.readString(path).strip()).isEqualTo(expected);
  }
}
