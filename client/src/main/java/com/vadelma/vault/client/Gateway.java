package com.vadelma.vault.client;

import io.netty.util.AsciiString;
import java.net.URI;
import java.util.concurrent.atomic.LongAdder;

/** A gateway's address and the client's opinion of its health. Thread-safe. */
final class Gateway {
  private static final int HTTPS_PORT = 443;

  final URI url;
  final int port;
  final AsciiString authority;
  final AsciiString authorization;

  /** False from a transport failure or silence until the gateway answers a probe. */
  volatile boolean reachable = true;

  private final LongAdder outstandingCount = new LongAdder();
  private volatile boolean hasResponded;

  Gateway(URI url, String token) {
    this.url = url;
    port = url.getPort() < 0 ? HTTPS_PORT : url.getPort();
    authority = new AsciiString(url.getHost() + ":" + port);
    authorization = new AsciiString("Bearer " + token);
  }

  void recordExchangeStart() {
    outstandingCount.increment();
  }

  void recordExchangeEnd(boolean hasResponse) {
    outstandingCount.decrement();
    if (hasResponse && !hasResponded) {
      hasResponded = true;
    }
  }

  /** Returns whether requests are outstanding and none was answered since the previous call. */
  boolean pollSilence() {
    if (hasResponded) {
      hasResponded = false;
      return false;
    }
    return outstandingCount.sum() > 0;
  }
}
