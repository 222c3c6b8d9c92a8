package com.vadelma.vault.common;

import java.io.IOException;
import java.net.InetAddress;

/** No interface has the address on which a node must listen, as early in a machine's start. */
public final class UnassignedAddressException extends IOException {
  private static final long serialVersionUID = 1;

  UnassignedAddressException(InetAddress address, IOException cause) {
    super(
        "cannot listen on %s; assign that address to this machine, or change the node's host"
            .formatted(address.getHostAddress()),
        cause);
  }
}
