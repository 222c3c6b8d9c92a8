package com.vadelma.vault.gateway.routing;

import java.io.IOException;

/** The peer answered that a call failed, as it does for a method that its release lacks. */
public final class CallFailedException extends IOException {
  private static final long serialVersionUID = 1;

  CallFailedException(String gateway) {
    super("gateway " + gateway + " failed the call; see its log");
  }
}
