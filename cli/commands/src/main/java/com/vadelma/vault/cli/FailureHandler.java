package com.vadelma.vault.cli;

import com.vadelma.vault.cli.transfer.IncompleteRunException;
import com.vadelma.vault.client.OutcomeUnknownException;
import com.vadelma.vault.client.PreconditionFailedException;
import com.vadelma.vault.client.VaultException;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.ControlCharacters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import picocli.CommandLine;

/** Turns an expected failure into one message and its exit code. Only a bug prints a trace. */
final class FailureHandler implements CommandLine.IExecutionExceptionHandler {
  private static final String CONTINUATION = "\n  ";

  @Override
  public int handleExecutionException(
      Exception exception, CommandLine command, CommandLine.ParseResult parseResult) {
    Throwable failure = exception;
    while (isWrapper(failure) && failure.getCause() != null) {
      failure = failure.getCause();
    }
    if (failure instanceof IncompleteRunException
        && failure.getCause() instanceof Exception cause) {
      handleExecutionException(cause, command, parseResult);
    }
    command.getErr().println("vadelma: " + escapeMessage(describeFailure(failure)));
    return switch (failure) {
      case PreconditionFailedException _ -> ExitCode.PRECONDITION_FAILED;
      case OutcomeUnknownException _, IncompleteRunException _ -> ExitCode.OUTCOME_UNKNOWN;
      case VaultException _, ClusterObserver.UnreachableException _ -> ExitCode.REFUSED;
      case ConfigException _, IllegalArgumentException _, NoSuchFileException _ -> ExitCode.USAGE;
      case IOException _ -> ExitCode.FAILURE;
      default -> {
        failure.printStackTrace(command.getErr());
        yield ExitCode.FAILURE;
      }
    };
  }

  /** Keeps a line break only before an indented line, which cannot pass for another message. */
  private static String escapeMessage(String message) {
    return Arrays.stream(message.split(CONTINUATION, -1))
        .map(ControlCharacters::escapeText)
        .collect(Collectors.joining(CONTINUATION));
  }

  private static boolean isWrapper(Throwable failure) {
    return failure instanceof UncheckedIOException
        || failure instanceof CompletionException
        || failure instanceof ExecutionException;
  }

  private static String describeFailure(Throwable failure) {
    return switch (failure) {
      case NoSuchFileException e -> e.getFile() + " does not exist; check the path";
      case AccessDeniedException e -> "permission to " + e.getFile() + " is denied; check its mode";
      case FileAlreadyExistsException e -> e.getFile() + " already exists; give another path";
      default -> failure.getMessage() == null ? failure.toString() : failure.getMessage();
    };
  }
}
