package dev.fermata.cli.workflows;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.protobuf.ByteString;
import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.cli.text.Table;
import dev.fermata.cli.text.WorkflowText;
import dev.fermata.core.inspect.Replay;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.workflow.WorkflowSummary;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "replay",
    description = {
      "Fetches a workflow's journal and program, and runs it again here, with no outside calls.",
      "It fails if this run differs from the recorded one."
    },
    footer = {
      "%nExamples:",
      "  fermata replay po-17 --save po-17.journal",
      "  fermata replay --from po-17.journal --debug 5005",
      "  fermata replay --from po-17.journal --jar target/tidewell.jar"
    })
public final class ReplayCommand implements Callable<Integer> {
  /** Where the journal is. */
  static final class Source {
    @Parameters(
        paramLabel = "ID",
        showDefaultValue = Visibility.NEVER,
        description = "The workflow. Fetching it is for admins.")
    String id = "";

    @Option(names = "--from", paramLabel = "FILE", description = "A journal that was saved.")
    @Nullable Path file;
  }

  record Result(
      String id,
      @JsonProperty("portrait") WorkflowSummary summary,
      String ending,
      @Nullable String difference) {}

  @ArgGroup(multiplicity = "1")
  private Source source = new Source();

  @Option(
      names = "--save",
      paramLabel = "FILE",
      description = "Saves the journal. Whoever reads it can answer the workflow's open calls.")
  private @Nullable Path save;

  @Option(names = "--jar", description = "Runs this code in place of the workflow's own.")
  private @Nullable Path jar;

  @Option(
      names = "--debug",
      paramLabel = "PORT",
      description = "Waits for a debugger on this port of the loopback address.")
  private @Nullable Integer debugPort;

  @Option(names = "--events", description = "How many of the last events to print.")
  private int events = 200;

  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    var bytes = source.file == null ? fetch() : Files.readAllBytes(source.file);
    var export = Replay.parse(bytes);
    if (save != null) {
      Files.move(
          privateCopy(bytes, save.toAbsolutePath().resolveSibling("").toRealPath()),
          save,
          StandardCopyOption.REPLACE_EXISTING);
    }
    if (debugPort != null) {
      return debug(bytes, debugPort);
    }
    var replay =
        jar == null
            ? Replay.of(export, events)
            : Replay.of(export, ByteString.copyFrom(Files.readAllBytes(jar)), events);
    var result =
        new Result(
            Namespace.localName(export.getStatus().getWorkflow()),
            replay.run().summary(),
            Replay.fate(replay.run().ending()),
            replay.difference().orElse(null));
    output.print(result, json -> text(json, replay.run().ending() == null));
    return replay.difference().isEmpty() ? 0 : 1;
  }

  private byte[] fetch() {
    try (var client = cluster.connect()) {
      return client.admin().export(source.id);
    }
  }

  /** Replays in a child JVM, since the debugger's agent can be loaded only when a JVM starts. */
  private int debug(byte[] journal, int port) throws IOException, InterruptedException {
    var copy = privateCopy(journal, Path.of(System.getProperty("java.io.tmpdir")));
    copy.toFile().deleteOnExit();
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("-agentlib:jdwp=transport=dt_socket,server=y,suspend=y,address=127.0.0.1:" + port);
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.add(spec.root().userObject().getClass().getName());
    command.addAll(List.of("replay", "--from", copy.toString(), "--events=" + events));
    if (jar != null) {
      command.add("--jar=" + jar);
    }
    Output.tell("Set breakpoints in the program's sources, and attach to 127.0.0.1:%d.", port);
    return new ProcessBuilder(command).inheritIO().start().waitFor();
  }

  private static String text(JsonNode result, boolean waits) {
    var verdict =
        result.hasNonNull("difference")
            ? "IT DIFFERS. " + Table.text(result.path("difference"))
            : "As recorded, after %s events, it %s."
                .formatted(
                    result.path("portrait").path("until"), Table.text(result.path("ending")));
    return WorkflowText.summary(result.path("portrait"), MissingNode.getInstance(), waits)
        + "\n"
        + verdict
        + "\n";
  }

  /** Writes the journal to a temporary file, which only its owner can read. */
  private static Path privateCopy(byte[] journal, Path folder) throws IOException {
    return Files.write(Files.createTempFile(folder, "fermata", ".journal"), journal);
  }
}
