package com.vadelma.vault.deployment;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Objects;

/**
 * A main class with a class path of its own: its Maven module and that module's runtime
 * dependencies.
 *
 * <p>The build lists the dependencies in {@code vadelma-NAME.txt}. launcher.sh reads the same
 * lists, and passes their directory as {@link #LIST_DIRECTORY_PROPERTY}, as Maven does for tests.
 */
public enum Program {
  PROVIDER("com.vadelma.vault.provider.ProviderMain"),
  GATEWAY("com.vadelma.vault.gateway.GatewayMain"),
  CLI("com.vadelma.vault.cli.VadelmaCommand"),
  TOOLS("com.vadelma.vault.tools.ToolsMain");

  public static final String LIST_DIRECTORY_PROPERTY = "vadelma.libraryListDirectory";

  private final String mainClass;

  Program(String mainClass) {
    this.mainClass = mainClass;
  }

  public String getMainClass() {
    return mainClass;
  }

  /** Returns the class path, with absolute paths. The caller's must contain the main class. */
  public String readClassPath() {
    String directory =
        Objects.requireNonNull(
            System.getProperty(LIST_DIRECTORY_PROPERTY),
            "the system property " + LIST_DIRECTORY_PROPERTY + " is not set; run bin/vadelma");
    Path list =
        Path.of(directory, "vadelma-" + name().toLowerCase(Locale.ROOT) + ".txt").toAbsolutePath();
    var entries = new LinkedHashSet<String>();
    entries.add(locateModule().toString());
    try {
      Arrays.stream(Files.readString(list).strip().split(File.pathSeparator))
          .forEach(entry -> entries.add(list.resolveSibling(entry).toString()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return String.join(File.pathSeparator, entries);
  }

  /** Returns the jar or directory that holds the main class. */
  private Path locateModule() {
    try {
      Class<?> type = Class.forName(mainClass, false, Program.class.getClassLoader());
      return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (ClassNotFoundException | URISyntaxException e) {
      throw new IllegalStateException("cannot locate " + mainClass + " on the class path", e);
    }
  }
}
