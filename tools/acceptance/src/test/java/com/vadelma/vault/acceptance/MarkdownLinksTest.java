package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the repository's links. {@link PackageTest} checks those of the tarball. */
class MarkdownLinksTest {
  @Test
  void repositoryHasNoDeadLink() throws IOException {
    assertThat(MarkdownLinks.findDeadLinks(Path.of(""))).isEmpty();
  }

  @Test
  void onlyDeadFilesAndAnchorsAreReported(@TempDir Path directory) throws IOException {
    Path root = directory.resolve("root");
    Files.createDirectories(root.resolve("docs"));
    Files.writeString(directory.resolve("outside.txt"), "");
    Files.writeString(
        root.resolve("docs/page.md"),
        """
        # A node's `put`, again
        ## Limits
        ## Limits
        [live](../README.md#title) [dead](README.md)
        ```sh
        # comment
        ```
        """);
    Files.writeString(
        root.resolve("README.md"),
        """
        # Title
        [live](docs) [live](#title) [live](docs/page.md#a-nodes-put-again)
        [live](docs/page.md#limits-1) [unchecked](https://example.org/x#y) `[code](missing.md)`

        | Table |
        | --- |
        | [dead](docs/missing.md) |

        ![dead](missing.svg) [dead](../outside.txt) [dead](#limits) [dead](docs/page.md#comment)
        [dead][reference]

        [reference]: docs/page.md#limits-2
        """);

    assertThat(MarkdownLinks.findDeadLinks(root))
        .containsExactly(
            "README.md: docs/missing.md",
            "README.md: missing.svg",
            "README.md: ../outside.txt",
            "README.md: #limits",
            "README.md: docs/page.md#comment",
            "README.md: docs/page.md#limits-2",
            "docs/page.md: README.md");
  }
}
