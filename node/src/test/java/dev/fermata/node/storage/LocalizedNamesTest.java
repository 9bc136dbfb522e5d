package dev.fermata.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Checksummed;
import dev.fermata.replication.disk.Disk;
import dev.fermata.replication.schema.StateHead;
import dev.fermata.replication.store.Keys;
import dev.fermata.replication.store.StateStore;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files are named with 0 to 9 in any language, and those with other digits are read again. */
class LocalizedNamesTest {
  private static final int GROUP = 12;
  private static final char PERSIAN_ZERO = '۰';

  @TempDir Path root;

  @Test
  void namesDoNotDependOnTheLocale() throws IOException {
    var usual = Locale.getDefault(Locale.Category.FORMAT);
    Locale.setDefault(Locale.Category.FORMAT, Locale.forLanguageTag("fa-IR"));
    try {
      save(7, 1);
    } finally {
      Locale.setDefault(Locale.Category.FORMAT, usual);
    }
    assertThat(root.resolve("state/12-1-7")).exists();
    assertThat(root.resolve("log")).isDirectoryContaining("glob:**/000000000001-*.log");
  }

  @ParameterizedTest
  @ValueSource(chars = {PERSIAN_ZERO, '٠', '০', '०'})
  void aFolderWithOtherDigitsIsReadAgain(char zero) throws IOException {
    save(7, 1);
    save(7, 2);
    writeDigitsFrom(zero, root);
    expect(7, 1, 2);
    expect(7, 1, 2);
  }

  @Test
  void aStartThatFoundNothingAndWroteNothingHidesNothing() throws IOException {
    save(7, 1);
    writeDigitsFrom(PERSIAN_ZERO, root);
    Files.createFile(root.resolve("log/000000000001-0000000000000001.log"));
    expect(7, 1);
  }

  @ParameterizedTest
  @ValueSource(chars = {PERSIAN_ZERO, '0'})
  void ofTwoStartsThatBeganAfreshTheLaterCounts(char laterZero, @TempDir Path earlier)
      throws IOException {
    List.of(1, 2, 3).forEach(index -> save(9, index));
    moveFiles(root, earlier);
    writeDigitsFrom(PERSIAN_ZERO, earlier);
    try (var files = Files.walk(earlier)) {
      for (Path file : files.toList()) {
        Files.setLastModifiedTime(file, FileTime.fromMillis(1_000));
      }
    }
    save(7, 4);
    writeDigitsFrom(laterZero, root);
    moveFiles(earlier, root);

    expect(7, 4);
    assertThat(root.resolve("log")).isDirectoryContaining("glob:**.damaged");
  }

  /** Starts, and writes one entry of the log and one generation of the state. */
  private void save(long generation, long index) {
    try (var storage = Storage.open(root)) {
      Disk disk = storage.diskFor(Runnable::run);
      var head = StateHead.newBuilder().setGeneration(generation).build();
      var done = new CompletableFuture<Boolean>();
      Runnable flush = () -> disk.flushState(GROUP, () -> done.complete(true));
      var save = List.<Change>of(new Change.Put(Keys.head(GROUP), Checksummed.seal(head)));
      disk.syncLog(
          List.of(new Change.Put(Keys.of(GROUP, index), new byte[1])),
          () -> disk.writeState(save, flush));
      done.join();
    }
  }

  private void expect(long generation, long... indexes) {
    try (var storage = Storage.open(root)) {
      Disk disk = storage.diskFor(Runnable::run);
      var found = LongStream.range(1, 9).filter(it -> disk.log().get(Keys.of(GROUP, it)) != null);
      assertThat(found.toArray()).isEqualTo(indexes);
      assertThat(StateStore.headIn(disk.state(), GROUP).getGeneration()).isEqualTo(generation);
      assertThat(disk.logHasGap()).isFalse();
    }
  }

  /** Renames as the earlier version named. A URI can name a file in any charset. */
  private static void writeDigitsFrom(char zero, Path data) throws IOException {
    for (Path file : namedFiles(data)) {
      String name = String.valueOf(file.getFileName());
      var other = new StringBuilder(name);
      for (int i = 0; i < name.lastIndexOf('-'); i++) {
        if (name.charAt(i) != '-') {
          other.setCharAt(i, (char) (zero + name.charAt(i) - '0'));
        }
      }
      var uri = URI.create(file.resolveSibling("").toUri() + other.toString()).toASCIIString();
      Files.move(file, Path.of(URI.create(uri)));
    }
  }

  private static void moveFiles(Path from, Path to) throws IOException {
    for (Path file : namedFiles(from)) {
      Path target = to.resolve(from.relativize(file));
      Files.createDirectories(target.resolveSibling(""));
      Files.move(file, target);
    }
  }

  private static List<Path> namedFiles(Path data) throws IOException {
    try (var log = Files.list(data.resolve("log"));
        var state = Files.list(data.resolve("state"))) {
      return Stream.concat(log, state).filter(it -> !it.toString().endsWith(".spare")).toList();
    }
  }
}
