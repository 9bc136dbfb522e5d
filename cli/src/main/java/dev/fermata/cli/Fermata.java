package dev.fermata.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.cli.backup.ArchiveCommand;
import dev.fermata.cli.backup.BackupCommand;
import dev.fermata.cli.backup.PromoteCommand;
import dev.fermata.cli.backup.RestoreCommand;
import dev.fermata.cli.backup.UpgradeCommand;
import dev.fermata.cli.cluster.CertifyCommand;
import dev.fermata.cli.cluster.DownCommand;
import dev.fermata.cli.cluster.DrainCommand;
import dev.fermata.cli.cluster.GrantCommand;
import dev.fermata.cli.cluster.InitCommand;
import dev.fermata.cli.cluster.MarkTokenStoreCommand;
import dev.fermata.cli.cluster.PreferZonesCommand;
import dev.fermata.cli.cluster.ReadOnlyCommand;
import dev.fermata.cli.cluster.ReshardCommand;
import dev.fermata.cli.cluster.RevokeCommand;
import dev.fermata.cli.cluster.StatusCommand;
import dev.fermata.cli.cluster.TokenCommand;
import dev.fermata.cli.cluster.TrustDiskCommand;
import dev.fermata.cli.cluster.UpCommand;
import dev.fermata.cli.options.Output;
import dev.fermata.cli.triggers.ConsumeCommand;
import dev.fermata.cli.triggers.ExpireCommand;
import dev.fermata.cli.triggers.ScheduleCommand;
import dev.fermata.cli.triggers.TriggersCommand;
import dev.fermata.cli.types.TypesCommand;
import dev.fermata.cli.workflows.AnswerCommand;
import dev.fermata.cli.workflows.CallsCommand;
import dev.fermata.cli.workflows.CancelCommand;
import dev.fermata.cli.workflows.ChangesCommand;
import dev.fermata.cli.workflows.DeployCommand;
import dev.fermata.cli.workflows.ListCommand;
import dev.fermata.cli.workflows.MigrateCommand;
import dev.fermata.cli.workflows.NewCommand;
import dev.fermata.cli.workflows.PauseCommand;
import dev.fermata.cli.workflows.PutCommand;
import dev.fermata.cli.workflows.ReadCommand;
import dev.fermata.cli.workflows.ReplayCommand;
import dev.fermata.cli.workflows.ResumeCommand;
import dev.fermata.cli.workflows.RetryCommand;
import dev.fermata.cli.workflows.SendCommand;
import dev.fermata.cli.workflows.ShowCommand;
import dev.fermata.cli.workflows.StartCommand;
import dev.fermata.cli.workflows.TakeCommand;
import dev.fermata.core.port.Formats;
import dev.fermata.node.loop.Environment;
import dev.fermata.node.process.NodeCommand;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.ScopeType;

/** The root of all commands. */
@Command(
    name = "fermata",
    description = "A replicated tuple space with durable continuations.",
    version =
        "Fermata " + Formats.VERSION + ", formats " + Formats.OLDEST + " to " + Formats.NEWEST,
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    usageHelpWidth = 100,
    scope = ScopeType.INHERIT,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {"0:done", "1:failed, and says why", "2:the command line is wrong"},
    footer = {
      "%nAlso: ./fermata build, ./fermata dist, ./fermata publish, ./fermata test, ./fermata format"
    },
    subcommands = {
      NewCommand.class,
      UpCommand.class,
      DownCommand.class,
      DeployCommand.class,
      TypesCommand.class,
      StatusCommand.class,
      StartCommand.class,
      SendCommand.class,
      ListCommand.class,
      ShowCommand.class,
      MigrateCommand.class,
      PauseCommand.class,
      ResumeCommand.class,
      RetryCommand.class,
      AnswerCommand.class,
      CancelCommand.class,
      CallsCommand.class,
      CallsCommand.Resend.class,
      CallsCommand.Discard.class,
      ReplayCommand.class,
      PutCommand.class,
      TakeCommand.class,
      ReadCommand.class,
      ChangesCommand.class,
      ScheduleCommand.class,
      ConsumeCommand.class,
      ExpireCommand.class,
      TriggersCommand.class,
      DrainCommand.class,
      ReadOnlyCommand.class,
      ReshardCommand.class,
      PreferZonesCommand.class,
      MarkTokenStoreCommand.class,
      TrustDiskCommand.class,
      BackupCommand.class,
      ArchiveCommand.class,
      RestoreCommand.class,
      PromoteCommand.class,
      UpgradeCommand.class,
      NodeCommand.class,
      InitCommand.class,
      CertifyCommand.class,
      TokenCommand.class,
      RevokeCommand.class,
      GrantCommand.class,
      GrantCommand.Listing.class,
      HelpCommand.class,
    })
public final class Fermata {
  /** What the JVM puts into an argument for bytes that it cannot decode. */
  private static final String UNDECODABLE = Character.toString(0xfffd);

  private Fermata() {}

  public static void main(String[] arguments) {
    Environment.useRootLocaleAndUtc();
    // The locale's charset may lack characters, which would silently become question marks.
    System.setOut(new PrintStream(System.out, true, UTF_8));
    System.setErr(new PrintStream(System.err, true, UTF_8));
    System.exit(run(arguments));
  }

  private static int run(String[] arguments) {
    if (Arrays.stream(arguments).anyMatch(argument -> argument.contains(UNDECODABLE))) {
      Output.tell(
          "An argument is not text in this locale's charset, so nothing was done. Give it as"
              + " UTF-8, and set LC_ALL=C.UTF-8.");
      return CommandLine.ExitCode.USAGE;
    }
    int code = commandLine().execute(arguments);
    if (code == CommandLine.ExitCode.OK && System.out.checkError()) {
      Output.tell("The output could not be written in full. What the command did is not undone.");
      return CommandLine.ExitCode.SOFTWARE;
    }
    return code;
  }

  static CommandLine commandLine() {
    var root = new CommandLine(new Fermata());
    // The commands of the verification module, if it is installed, come after those for users.
    ServiceLoader.load(IModelTransformer.class)
        .forEach(more -> more.transform(root.getCommandSpec()));
    return root.registerConverter(JsonNode.class, Output::parse)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler(ErrorReporter::ofCommandLine)
        .setExecutionExceptionHandler(ErrorReporter::ofExecution);
  }
}
