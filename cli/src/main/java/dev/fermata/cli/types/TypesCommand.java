package dev.fermata.cli.types;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.cli.options.ClusterUrls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "types",
    description = {
      "Writes the types of the deployed workflows, mailboxes, channels and operations.",
      "Import Client and Service from that file, and a misspelt name or field fails in the"
          + " compiler or the type checker. Run it again after a deploy."
    },
    footer = {"%nExample:", "  fermata types src/tidewell.ts --cluster http://127.0.0.1:7100"})
public final class TypesCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      showDefaultValue = Visibility.NEVER,
      description = "What to write: TypeScript for .ts or .mts, and Python for .py.")
  private Path file = Path.of("");

  @Mixin private ClusterUrls cluster = new ClusterUrls();

  @Override
  public Integer call() throws IOException {
    var language = language();
    if (Files.exists(file) && !isOurs()) {
      throw new IllegalStateException(
          file + " was not written by this command. Name another file, or delete it first.");
    }
    JsonNode schemas;
    try (var client = cluster.connect()) {
      schemas = client.schemas();
    }
    if (schemas.path("workflows").isEmpty()) {
      throw new IllegalStateException("No program is deployed. Run 'fermata deploy' first.");
    }
    Files.createDirectories(file.toAbsolutePath().getParent());
    Files.writeString(file, language.apply(new Schemas(schemas)));
    System.out.printf(
        "Wrote the types of %d workflows to %s.%n", schemas.path("workflows").size(), file);
    return 0;
  }

  private Function<Schemas, String> language() {
    if (file.toString().matches(".*\\.m?ts")) {
      return TypeScriptTypes::of;
    } else if (file.toString().endsWith(".py")) {
      return PythonTypes::of;
    }
    throw new IllegalArgumentException("The file's name must end in .ts, .mts or .py.");
  }

  private boolean isOurs() throws IOException {
    return Files.size(file) == 0 || Files.readString(file, ISO_8859_1).contains(Schemas.NOTICE);
  }
}
