package com.vadelma.vault.cli.transfer;

/** The values of {@code import --bundles}. */
public enum BundleMode {
  /** Decides by the Bundle's type, and rejects a line that may be a record of an export. */
  AUTO,
  /** Stores each Bundle as one record. */
  KEEP,
  /** Applies the entries of each Bundle that is not a document or message. */
  EXPAND
}
