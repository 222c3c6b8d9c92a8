package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.common.ControlCharacters;
import java.io.PrintStream;

/** Prints the messages about an import's lines and files, up to a limit. Not thread-safe. */
final class ImportReport {
  private final PrintStream output;
  private final int maxMessageCount;
  private long messageCount;

  ImportReport(PrintStream output, int maxMessageCount) {
    this.output = output;
    this.maxMessageCount = maxMessageCount;
  }

  long getMessageCount() {
    return messageCount;
  }

  void printMessage(String location, String message) {
    messageCount++;
    if (messageCount <= maxMessageCount) {
      output.println(ControlCharacters.escapeText(location + ": " + message));
    } else if (messageCount == maxMessageCount + 1L) {
      output.println("further messages of this kind are omitted; raise --max-messages to see them");
    }
  }
}
