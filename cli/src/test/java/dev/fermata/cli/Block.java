package dev.fermata.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A fenced block of one of the documents that users read, and the heading that it is under. */
record Block(String document, String heading, String language, String text) {
  static final Path ROOT = Path.of("..").toAbsolutePath().normalize();

  private static final Pattern HEADING_OR_BLOCK =
      Pattern.compile("^#+ ([^\n]*)$|^```(\\w*)\n(.*?)^```$", Pattern.MULTILINE | Pattern.DOTALL);

  static List<Path> documents() throws IOException {
    try (var docs = Files.list(ROOT.resolve("docs"))) {
      var guides = docs.filter(file -> file.toString().endsWith(".md")).sorted();
      return Stream.concat(Stream.of(ROOT.resolve("README.md")), guides).toList();
    }
  }

  /** Those, and the pages for people who upgrade or change Fermata. */
  static List<Path> manual() throws IOException {
    var others = Stream.of("ARCHITECTURE.md", "CONTRIBUTING.md", "CHANGELOG.md").map(ROOT::resolve);
    return Stream.concat(documents().stream(), others).toList();
  }

  /** A document without its blocks. */
  static String prose(Path document) {
    return HEADING_OR_BLOCK
        .matcher(read(document))
        .replaceAll(found -> found.group(1) == null ? "" : "$0");
  }

  /** The names by which links refer to a document's headings. */
  static List<String> anchors(Path document) {
    return HEADING_OR_BLOCK
        .matcher(read(document))
        .results()
        .filter(found -> found.group(1) != null)
        .map(
            found ->
                found
                    .group(1)
                    .toLowerCase(Locale.ROOT)
                    .replaceAll("[^\\w -]", "")
                    .replace(' ', '-'))
        .toList();
  }

  static List<Block> in(String language) throws IOException {
    return documents().stream()
        .flatMap(Block::of)
        .filter(it -> it.language.equals(language))
        .toList();
  }

  static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Stream<Block> of(Path document) {
    var blocks = Stream.<Block>builder();
    var name = document.getFileName().toString();
    var heading = "";
    for (var found : HEADING_OR_BLOCK.matcher(read(document)).results().toList()) {
      if (found.group(1) == null) {
        blocks.add(new Block(name, heading, found.group(2), found.group(3)));
      } else {
        heading = found.group(1);
      }
    }
    return blocks.build();
  }
}
