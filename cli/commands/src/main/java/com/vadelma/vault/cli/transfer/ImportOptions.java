package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.FhirNames;
import java.net.URI;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The options that decide which records an input stands for.
 *
 * @param idPrefix the text that each id starts with
 * @param assignsIds whether creates get ids from an {@link IdAssigner}
 * @param gatewayUrls the origins under which an absolute URL names a record of this vault
 */
public record ImportOptions(
    String idPrefix, BundleMode bundleMode, boolean assignsIds, List<URI> gatewayUrls) {
  static final ImportOptions DEFAULTS = new ImportOptions("", BundleMode.AUTO, false, List.of());
  private static final Pattern UNTERMINATED_PREFIX = Pattern.compile("(?s).*\\P{Punct}");

  /**
   * A credential's prefix {@code east} admits {@code east/Patient/1}, not {@code eastPatient/1}.
   */
  public static void checkSeparator(String idPrefix) {
    if (UNTERMINATED_PREFIX.matcher(idPrefix).matches()) {
      throw new ConfigException(
          "--id-prefix '%s' does not end with a separator; use '%s/', or add --byte-prefixes for ids such as '%sPatient/1'"
              .formatted(idPrefix, idPrefix.strip(), idPrefix));
    }
  }

  /** Returns whether a base URL below {@code /fhir} serves the ids with this prefix. */
  boolean hasFhirBase() {
    return idPrefix.isEmpty() || idPrefix.matches(FhirNames.TENANT_REGEX + "/");
  }

  /** Returns the options that a checkpoint must share with the run that resumes it. */
  String formatForCheckpoint() {
    return idPrefix
        + (bundleMode == BundleMode.AUTO ? "" : " --bundles " + bundleMode)
        + (assignsIds ? " --new-ids" : "");
  }
}
