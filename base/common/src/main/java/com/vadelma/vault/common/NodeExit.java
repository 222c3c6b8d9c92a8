package com.vadelma.vault.common;

import java.io.IOException;
import java.net.SocketException;
import java.net.UnknownHostException;
import org.jspecify.annotations.Nullable;

/**
 * The exit codes of a node that fails. The systemd units decide by them whether to restart it, and
 * docs/reference/cli.md lists them. Those from 70 on are the codes of sysexits.h.
 */
public final class NodeExit {
  private static final int CONFIGURATION_MISTAKE = 2;
  private static final int INTERNAL_ERROR = 70;

  /** The code of a {@link LostFileException}. A restart repairs the loss. */
  private static final int LOST_FILE = 72;

  /**
   * The code after which systemd does not restart the node. An operator must check its disk first.
   */
  private static final int DISK_ERROR = 74;

  /**
   * The code after which systemd restarts the node, since a key service or a mounted passphrase can
   * come back by itself.
   */
  private static final int KEY_UNWRAP_FAILURE = 75;

  /**
   * systemd restarts the node after this code too, since DNS or an address can come back by itself.
   */
  private static final int NAME_LOOKUP_FAILURE = 75;

  private NodeExit() {}

  /** Prints why the node cannot start, and ends the process. */
  public static void exitAfterFailedStart(Exception failure) {
    System.err.println(
        "error: "
            + (failure instanceof ConfigException
                ? failure.getMessage()
                : describeCauses(failure)));
    System.exit(getExitCode(failure));
  }

  /** Returns the code of the outermost cause that has one. Libraries wrap the errors of a disk. */
  static int getExitCode(@Nullable Throwable failure) {
    return switch (failure) {
      case null -> INTERNAL_ERROR;
      case KeyUnwrapException _ -> KEY_UNWRAP_FAILURE;
      case UnknownHostException _, UnassignedAddressException _ -> NAME_LOOKUP_FAILURE;
      case ConfigException _ -> CONFIGURATION_MISTAKE;
      case SocketException _ -> INTERNAL_ERROR;
      case LostFileException _ -> LOST_FILE;
      case IOException _ when getExitCode(failure.getCause()) != LOST_FILE -> DISK_ERROR;
      default -> getExitCode(failure.getCause());
    };
  }

  private static String describeCauses(Throwable failure) {
    Throwable cause = failure.getCause();
    return cause == null ? failure.toString() : failure + ": " + describeCauses(cause);
  }
}
