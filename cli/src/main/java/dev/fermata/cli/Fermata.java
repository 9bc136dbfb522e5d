package dev.fermata.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.node.process.NodeCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ScopeType;

/** The root of all commands. */
@Command(
    name = "fermata",
    description = "A replicated tuple space with durable continuations.",
    version = "Fermata 0.1.0",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    usageHelpWidth = 100,
    scope = ScopeType.INHERIT,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {"0:done", "1:failed, and says why", "2:the command line is wrong"},
    footer = {"%nAlso: ./fermata build, ./fermata dist, ./fermata test, ./fermata format"},
    subcommands = {
      DemoCommand.class,
      NewCommand.class,
      UpCommand.class,
      DownCommand.class,
      DeployCommand.class,
      StatusCommand.class,
      StartCommand.class,
      ListCommand.class,
      ShowCommand.class,
      CancelCommand.class,
      ReplayCommand.class,
      PutCommand.class,
      TakeCommand.class,
      ReadCommand.class,
      DrainCommand.class,
      VouchCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      NodeCommand.class,
      FoundCommand.class,
      CertifyCommand.class,
      TokenCommand.class,
      StubsCommand.class,
      BenchCommand.class,
      LoadCommand.class,
      CheckCommand.class,
      SimulateCommand.class,
      ChaosCommand.class,
      HelpCommand.class,
    })
public final class Fermata {
  private Fermata() {}

  public static void main(String[] arguments) {
    System.exit(commandLine().execute(arguments));
  }

  static CommandLine commandLine() {
    return new CommandLine(new Fermata())
        .registerConverter(JsonNode.class, Output::parse)
        .setParameterExceptionHandler(Mishaps::ofCommandLine)
        .setExecutionExceptionHandler(Mishaps::ofExecution);
  }
}
