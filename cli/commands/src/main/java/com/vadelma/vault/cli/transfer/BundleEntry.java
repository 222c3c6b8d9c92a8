package com.vadelma.vault.cli.transfer;

import org.jspecify.annotations.Nullable;

/**
 * An entry of a Bundle. Exactly one of {@code record} and {@code failure} is null.
 *
 * @param fullUrl an empty string if the entry has none
 * @param record the write, without the id prefix
 */
record BundleEntry(
    long lineNumber,
    String fullUrl,
    boolean hasAssignedId,
    @Nullable RecordLine record,
    @Nullable BadLineException failure) {
  @Override
  public String toString() {
    return "BundleEntry[redacted]";
  }
}
