package com.vadelma.vault.common;

/** The release of this build. */
public final class Release {
  public static final String VERSION = "0.2.0-dev";

  private Release() {}
}
