package dev.fermata.cli.workflows;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "new",
    description = {
      "Makes a Maven project with a workflow and its tests.",
      "It also installs this build's API, client and test kit in Maven's local repository."
    },
    footer = {"%nExample:", "  fermata new ../tickets"})
public final class NewCommand implements Callable<Integer> {
  private static final List<String> TEMPLATE =
      List.of(
          ".mvn/jvm.config",
          "README.md",
          "pom.xml",
          "src/main/java/tickets/BoxOffice.java",
          "src/test/java/tickets/BoxOfficeTest.java");

  @Parameters(
      paramLabel = "DIR",
      showDefaultValue = Visibility.NEVER,
      description = "A folder that does not exist yet.")
  private Path dir = Path.of("");

  @Option(
      names = "--repository",
      paramLabel = "DIR",
      description = "Maven's local repository. Default: as ~/.m2/settings.xml says.")
  private @Nullable Path repository;

  @Override
  public Integer call() throws IOException {
    if (Files.exists(dir)) {
      throw new IllegalArgumentException(dir + " exists already. Name a new folder.");
    }
    var local = repository == null ? LocalRepository.ofUser() : new LocalRepository(repository);
    var version = local.installFermata();
    for (var name : TEMPLATE) {
      try (var in = resource("template/" + name)) {
        var text = new String(in.readAllBytes(), UTF_8);
        var file = dir.resolve(name);
        Files.createDirectories(file.getParent());
        Files.writeString(file, text.replaceAll("(?<=<fermata.version>)[^<]*", version));
      }
    }
    System.out.printf("Installed Fermata %s in %s.%n", version, local.root());
    System.out.printf(
        "Made %s. With a JDK 25, 'mvn package' there tests it and makes target/tickets.jar.%n",
        dir);
    return 0;
  }

  static InputStream resource(String name) {
    return Objects.requireNonNull(NewCommand.class.getResourceAsStream("/dev/fermata/cli/" + name));
  }
}
