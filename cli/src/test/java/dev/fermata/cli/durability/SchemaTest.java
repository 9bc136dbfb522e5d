package dev.fermata.cli.durability;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A number that a release has used keeps its meaning. That release's bytes are still on disks, and
 * during an upgrade on the wire. A field may go, or be renamed in the listing as well.
 */
class SchemaTest {
  @ParameterizedTest
  @MethodSource("listings")
  void noNumberOfAReleaseIsChangedOrReused(Path listing) throws IOException {
    var now = Schema.ofThisBuild();
    var then = Files.readAllLines(listing).stream().map(line -> line.split("\t")).toList();

    var kept = then.stream().filter(it -> now.containsKey(it[0])).toList();
    assertThat(kept).hasSizeGreaterThan(then.size() / 2);
    assertThat(kept.stream().filter(it -> !now.get(it[0]).equals(it[1])))
        .extracting(it -> "%s was '%s', and is '%s'".formatted(it[0], it[1], now.get(it[0])))
        .isEmpty();
  }

  static List<Path> listings() throws IOException {
    try (Stream<Path> releases = Files.list(Path.of("src/test/resources/releases"))) {
      return releases.map(it -> it.resolve("schema.tsv")).filter(Files::exists).toList();
    }
  }
}
