package com.vadelma.vault.common;

import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The version of this release, and the file {@code VERSION} that protects a data or deployment
 * directory from a downgrade. The file is one line with the last release that opened the directory.
 * That format must never change, because earlier releases read it.
 *
 * <p>Release 0.1.0 ignores the file. It stops at {@code format_version} 2 in {@code identity.json},
 * {@code deployment.json} and {@code gateway.json} instead.
 */
public final class Release {
  /** Equal to the version in pom.xml, which PackageTest checks. */
  public static final String VERSION = "0.5.0";

  /** The only release that neither records nor reports its version. */
  public static final String FIRST_VERSION = "0.1.0";

  /** The releases whose data needs a conversion, and whose nodes cannot store arrays. */
  public static final Set<String> VERSIONS_BEFORE_0_5 =
      Set.of(FIRST_VERSION, "0.2.0", "0.3.0", "0.4.0");

  public static final String FILE_NAME = "VERSION";

  private static final Pattern VERSION_PATTERN = Pattern.compile("[0-9]{1,6}(\\.[0-9]{1,6}){2}");

  private Release() {}

  /** Throws ConfigException if a later release has opened {@code directory}. */
  public static void checkNoDowngrade(Path directory) {
    String version = readVersion(directory);
    if (Version.parse(version).compareTo(Version.parse(VERSION)) > 0) {
      throw new ConfigException(
          "%s was written by release %s, but this is release %s and a downgrade is not supported; install %2$s or later"
              .formatted(directory, version, VERSION));
    }
  }

  /** Records that this release uses {@code directory}. Writes nothing if it is recorded already. */
  public static void recordVersionDurably(Path directory) throws IOException {
    if (!readVersion(directory).equals(VERSION)) {
      DurableFiles.writeAtomically(directory.resolve(FILE_NAME), VERSION + "\n");
    }
  }

  private static String readVersion(Path directory) {
    Path file = directory.resolve(FILE_NAME);
    String version = Files.exists(file) ? ConfigFiles.readText(file).strip() : FIRST_VERSION;
    if (!VERSION_PATTERN.matcher(version).matches()) {
      throw new ConfigException(
          "%s is damaged; set it to the last release that used the directory, such as %s"
              .formatted(file, VERSION));
    }
    return version;
  }
}
