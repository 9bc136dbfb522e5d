package dev.fermata.cli.workflows;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.CharConversionException;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.xml.sax.SAXException;

/**
 * Maven's local repository. Fermata's artifacts are installed there from this program's own JARs,
 * as {@code mvn install} would, so that no sources are needed.
 */
record LocalRepository(Path root) {
  /** What a project depends on, and what the test kit needs. */
  private static final List<String> ARTIFACTS =
      List.of(
          "fermata-api",
          "fermata-client",
          "fermata-testkit",
          "fermata-memory",
          "fermata-lane",
          "fermata-triggers",
          "fermata-core",
          "fermata-worker",
          "fermata-home",
          "fermata-backup",
          "fermata-space",
          "fermata-control",
          "fermata-rpc",
          "fermata-interpreter",
          "fermata-base",
          "fermata-continuations");

  private static final String PARENT = "fermata";

  /** Returns the repository that the user's {@code settings.xml} names, or else Maven's default. */
  static LocalRepository ofUser() throws IOException {
    var home = System.getProperty("user.home");
    var file = Path.of(home, ".m2", "settings.xml");
    var setting = Files.exists(file) ? settingIn(file) : "";
    return new LocalRepository(
        setting.isEmpty()
            ? Path.of(home, ".m2", "repository")
            : Path.of(setting.replace("${user.home}", home)));
  }

  private static String settingIn(Path file) throws IOException {
    try (var xml = Files.newInputStream(file)) {
      var settings = DocumentBuilderFactory.newDefaultInstance().newDocumentBuilder().parse(xml);
      var setting = settings.getElementsByTagName("localRepository").item(0);
      return setting == null ? "" : setting.getTextContent().strip();
    } catch (SAXException | ParserConfigurationException | CharConversionException e) {
      throw new IOException(file + " is not XML: " + e.getMessage(), e);
    }
  }

  /** Installs the artifacts and their parent POM, and returns their version. */
  String installFermata() throws IOException {
    var version = "";
    for (var artifact : ARTIFACTS) {
      version = install(artifact, jarOf(artifact));
    }
    write(PARENT, version, "pom", NewCommand.resource("parent/pom.xml"));
    return version;
  }

  private String install(String artifact, Path jar) throws IOException {
    try (var zip = new ZipFile(jar.toFile())) {
      var folder = "META-INF/maven/dev.fermata/" + artifact;
      var properties = new Properties();
      properties.load(zip.getInputStream(zip.getEntry(folder + "/pom.properties")));
      var version = properties.getProperty("version");
      write(artifact, version, "pom", zip.getInputStream(zip.getEntry(folder + "/pom.xml")));
      write(artifact, version, "jar", Files.newInputStream(jar));
      return version;
    }
  }

  /** Replaces the file in one step, since a build may be reading it. */
  private void write(String artifact, String version, String extension, InputStream content)
      throws IOException {
    try (content) {
      var folder = Files.createDirectories(root.resolve("dev/fermata/" + artifact + "/" + version));
      var name = artifact + "-" + version + "." + extension;
      var draft = folder.resolve(name + "." + ProcessHandle.current().pid());
      Files.write(draft, content.readAllBytes());
      Files.move(draft, folder.resolve(name), ATOMIC_MOVE);
    }
  }

  private static Path jarOf(String artifact) {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(Path::of)
        .filter(jar -> String.valueOf(jar.getFileName()).matches(artifact + "-\\d.*\\.jar"))
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("This build lacks the JAR of " + artifact));
  }
}
