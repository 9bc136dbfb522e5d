package dev.fermata.cli;

import dev.fermata.node.security.TextFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Reports a command's failure in a sentence or two, and chooses its exit code. */
final class ErrorReporter {
  private ErrorReporter() {}

  /**
   * Reports a mistake in the arguments. It omits the usage, which would push that off the screen.
   */
  static int ofCommandLine(ParameterException mistake, String[] arguments) {
    var command = mistake.getCommandLine();
    var name = command.getCommandSpec().qualifiedName();
    command.getErr().println(name + ": " + mistake.getMessage());
    UnmatchedArgumentException.printSuggestions(mistake, command.getErr());
    command.getErr().println("See '" + name + " --help'.");
    return ExitCode.USAGE;
  }

  /**
   * Reports an expected failure. An unexpected one is a bug, and is rethrown with its stack trace.
   */
  static int ofExecution(Exception failure, CommandLine command, ParseResult parsed)
      throws Exception {
    var explanation = explanationOf(failure);
    if (explanation == null) {
      throw failure;
    }
    command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + explanation);
    return ExitCode.SOFTWARE;
  }

  private static @Nullable String explanationOf(Exception failure) {
    return switch (failure) {
      case IOException e -> TextFiles.explain(e);
      case IllegalStateException _,
          IllegalArgumentException _,
          TypeConversionException _,
          UncheckedIOException _ ->
          failure.getMessage();
      default -> null;
    };
  }
}
