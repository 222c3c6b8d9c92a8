package com.vadelma.vault.cli;

import com.vadelma.vault.cli.transfer.StandardStreams;
import com.vadelma.vault.common.ControlCharacters;
import com.vadelma.vault.common.Release;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code vadelma} command. */
@Command(
    name = "vadelma",
    description = "Stores records as unlinkable shares at four untrusted providers.",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    version = "vadelma " + Release.VERSION,
    usageHelpWidth = 100,
    sortOptions = false)
public final class VadelmaCommand {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          // In the order of the help text.
          DemoCommand.class,
          ClusterCommand.class,
          PutCommand.class,
          GetCommand.class,
          QueryCommand.class,
          DeleteCommand.class,
          ImportCommand.class,
          ExportCommand.class,
          RestoreCommand.class,
          UnreadableCommand.class,
          CredentialsCommand.class,
          IssuersCommand.class,
          KeysCommand.class,
          AuditCommand.class,
          ExternalCommand.Bench.class,
          ExternalCommand.Verify.class,
          StatusCommand.class,
          InitCommand.class,
          ExternalCommand.Gateway.class,
          ExternalCommand.Provider.class,
          MembershipCommand.class,
          ShardsCommand.class,
          SafeToStopCommand.class,
          CertificatesCommand.class,
          UpgradeCommand.class,
          RecoveryCopyCommand.class,
          RecoverCommand.class,
          OverrideVoteThresholdCommand.class);

  private VadelmaCommand() {}

  public static void main(String[] arguments) {
    executeAndExit(SUBCOMMANDS, arguments);
  }

  /** Runs the one of {@code subcommands} that {@code arguments} name, and ends the process. */
  public static void executeAndExit(List<Class<?>> subcommands, String[] arguments) {
    if (hasInvalidUtf8(arguments)) {
      System.err.println("vadelma: an argument is not valid UTF-8; convert it to UTF-8");
      System.exit(ExitCode.USAGE);
    }
    int exitCode = createCommandLine(subcommands, arguments).execute(arguments);
    // System.out swallows write errors, and remembers only that there was one.
    if (System.out.checkError()) {
      System.err.println(
          "vadelma: "
              + StandardStreams.WRITE_FAILURE
              + "; the command ran, but its output is incomplete");
      exitCode = exitCode == ExitCode.OK ? ExitCode.FAILURE : exitCode;
    }
    System.exit(exitCode);
  }

  /** Runs the command in this process and returns its exit code. */
  public static int executeCommand(String... arguments) {
    return createCommandLine(SUBCOMMANDS, arguments).execute(arguments);
  }

  /** Loads only the subcommand that {@code arguments} name, which shortens start-up. */
  private static CommandLine createCommandLine(List<Class<?>> subcommands, String[] arguments) {
    String name = arguments.length == 0 ? "" : arguments[0];
    List<Class<?>> named =
        subcommands.stream()
            .filter(type -> type.getAnnotation(Command.class).name().equals(name))
            .toList();
    var commandLine = new CommandLine(new VadelmaCommand());
    (named.isEmpty() ? subcommands : named).forEach(commandLine::addSubcommand);
    var usageHandler = commandLine.getParameterExceptionHandler();
    return commandLine
        .setExpandAtFiles(false)
        .setExecutionStrategy(VadelmaCommand::executeParsed)
        .setParameterExceptionHandler(
            (mistake, given) -> {
              String message = String.valueOf(mistake.getMessage());
              String escaped = ControlCharacters.escapeText(message);
              return usageHandler.handleParseException(
                  escaped.equals(message)
                      ? mistake
                      : new CommandLine.ParameterException(mistake.getCommandLine(), escaped),
                  given);
            })
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler(new FailureHandler());
  }

  /**
   * Refuses a help option within a longer argument. Picocli reads an id such as {@code -Vx3} as
   * clustered options, and a help option suppresses its errors.
   */
  private static int executeParsed(CommandLine.ParseResult parsed) {
    for (var level = parsed; level != null; level = level.subcommand()) {
      for (CommandLine.Model.OptionSpec option : level.matchedOptions()) {
        if ((option.usageHelp() || option.versionHelp())
            && Arrays.stream(option.names()).noneMatch(parsed.originalArgs()::contains)) {
          throw new CommandLine.ParameterException(
              level.commandSpec().commandLine(),
              "Unknown option that starts with '%s'; put -- before an id that starts with a hyphen"
                  .formatted(option.shortestName()));
        }
      }
    }
    return new CommandLine.RunLast().execute(parsed);
  }

  /** The JVM replaces invalid bytes with U+FFFD, which would map distinct ids to one record. */
  private static boolean hasInvalidUtf8(String[] arguments) {
    if (Arrays.stream(arguments).noneMatch(argument -> argument.contains("\uFFFD"))) {
      return false;
    }
    try {
      byte[] rawArguments = Files.readAllBytes(Path.of("/proc/self/cmdline"));
      StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(rawArguments));
      return false;
    } catch (IOException e) {
      return true;
    }
  }
}
