package dev.fermata.cli.workflows;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Parameters;

@Command(
    name = "new",
    description = "Makes a Maven project with a workflow, its tests, and the JARs that they need.",
    footer = {"%nExample:", "  fermata new ../tickets"})
public final class NewCommand implements Callable<Integer> {
  private static final List<String> TEMPLATE =
      List.of(
          ".mvn/jvm.config",
          "README.md",
          "pom.xml",
          "src/main/java/tickets/BoxOffice.java",
          "src/test/java/tickets/BoxOfficeTest.java");

  private static final String API = "fermata-api-.*";
  private static final String TESTKIT_AND_WHAT_IT_USES =
      "(fermata-(testkit|memory|core|continuations)|asm|protobuf-java|slf4j-api|jackson-core-2)"
          + "[-.].*";

  @Parameters(
      paramLabel = "DIR",
      showDefaultValue = Visibility.NEVER,
      description = "A folder that does not exist yet.")
  private Path dir = Path.of("");

  @Override
  public Integer call() throws IOException {
    if (Files.exists(dir)) {
      throw new IllegalArgumentException(dir + " exists already. Name a new folder.");
    }
    for (var name : TEMPLATE) {
      try (var in =
          Objects.requireNonNull(
              getClass().getResourceAsStream("/dev/fermata/cli/template/" + name))) {
        Files.copy(in, newFile(name));
      }
    }
    bundle(API, newFile("lib/fermata-api.jar"));
    bundle(TESTKIT_AND_WHAT_IT_USES, newFile("lib/fermata-testkit.jar"));
    System.out.printf(
        "Made %s. With a JDK 25, 'mvn package' there tests it and makes target/tickets.jar.%n",
        dir);
    return 0;
  }

  private Path newFile(String name) throws IOException {
    var file = dir.resolve(name);
    Files.createDirectories(file.getParent());
    return file;
  }

  /** Packs the classes of those of this program's own JARs whose names match. */
  private static void bundle(String names, Path bundle) throws IOException {
    var jars =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(File::new)
            .filter(jar -> jar.getName().matches(names))
            .toList();
    try (var out = new ZipOutputStream(Files.newOutputStream(bundle))) {
      for (var jar : jars) {
        copyClasses(jar.toPath(), out);
      }
    }
  }

  private static void copyClasses(Path jar, ZipOutputStream out) throws IOException {
    try (var in = new ZipInputStream(Files.newInputStream(jar))) {
      for (ZipEntry entry; (entry = in.getNextEntry()) != null; ) {
        if (!entry.isDirectory() && !entry.getName().matches("META-INF/.*|module-info.class")) {
          out.putNextEntry(new ZipEntry(entry.getName()));
          in.transferTo(out);
        }
      }
    }
  }
}
