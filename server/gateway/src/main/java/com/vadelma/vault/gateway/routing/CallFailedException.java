package com.vadelma.vault.gateway.routing;

import java.io.IOException;

/** The peer answered that a call failed, as it does for a method that its release lacks. */
public final class CallFailedException extends IOException {
  private static final long serialVersionUID = 1;

  private final boolean isPeerOlder;

  CallFailedException(String gateway, boolean isPeerOlder) {
    super("gateway " + gateway + " failed the call; see its log");
    this.isPeerOlder = isPeerOlder;
  }

  /** Returns whether the answering gateway, which may be a relay, runs a release before 0.4.0. */
  public boolean isPeerOlder() {
    return isPeerOlder;
  }
}
