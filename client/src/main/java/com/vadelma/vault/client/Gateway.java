package com.vadelma.vault.client;

import io.netty.util.AsciiString;
import java.net.URI;

/** A gateway's address and the client's opinion of its health. Thread-safe. */
final class Gateway {
  private static final int HTTPS_PORT = 443;

  final URI url;
  final int port;
  final AsciiString authority;
  final AsciiString authorization;

  /** False from a transport failure until the gateway answers a probe. */
  volatile boolean reachable = true;

  Gateway(URI url, String token) {
    this.url = url;
    port = url.getPort() < 0 ? HTTPS_PORT : url.getPort();
    authority = new AsciiString(url.getHost() + ":" + port);
    authorization = new AsciiString("Bearer " + token);
  }
}
