package com.vadelma.vault.gateway.http;

import java.util.List;

/** Lets tests reach the timeouts of client connections without waiting. */
public final class HttpTimers {
  private HttpTimers() {}

  public static void advanceSeconds(HttpServer server, int seconds) {
    for (int count = 0; count < seconds; count++) {
      server.runOnEachLoop(
          context ->
              List.copyOf(context.getConnections()).forEach(LoopContext.Connection::checkTimeouts));
    }
  }
}
