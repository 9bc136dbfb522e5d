package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.node.storage.Storage;
import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Checksummed;
import dev.fermata.replication.schema.StateHead;
import dev.fermata.replication.store.Keys;
import dev.fermata.replication.store.StateStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The case that showed the last part of bug 6: a damaged state that may be the only copy. */
class CutManifestTest {
  private static final int GROUP = 1;
  private static final long GENERATION = 7;
  private static final int RECORD_HEADER_BYTES = 7;

  @TempDir private Path root;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aManifestThatIsCutBetweenTwoRecordsCostsNoTable(boolean isMovedBack) throws IOException {
    saveAState();
    var tables = filesNamed(".*\\.sst").stream().map(Path::getFileName).toList();
    var manifests = filesNamed("MANIFEST-.*");
    assertThat(manifests).hasSize(1);
    byte[] sound = Files.readAllBytes(manifests.getFirst());
    Files.write(manifests.getFirst(), Arrays.copyOf(sound, startOfLongestRecord(sound)));

    try (var storage = Storage.open(root)) {
      var _ = StateStore.headIn(storage.diskFor(Runnable::run).state(), GROUP);
    }
    if (isMovedBack) {
      var folder = manifests.getFirst().getParent();
      if (Files.exists(folder)) {
        Files.move(folder, root.resolve("replaced"));
      }
      Files.move(filesNamed(".*\\.damaged").getFirst(), folder);
      try (var storage = Storage.open(root)) {
        var _ = StateStore.headIn(storage.diskFor(Runnable::run).state(), GROUP);
      }
    }

    assertThat(filesNamed(".*\\.sst").stream().map(Path::getFileName))
        .as("the tables that are kept")
        .containsAll(tables);
  }

  private void saveAState() {
    var head = StateHead.newBuilder().setGeneration(GENERATION).build();
    List<Change> changes =
        List.of(
            new Change.Put(Keys.of(GROUP, GENERATION), new byte[100]),
            new Change.Put(Keys.head(GROUP), Checksummed.seal(head)));
    try (var storage = Storage.open(root)) {
      var disk = storage.diskFor(Runnable::run);
      var flushed = new CompletableFuture<Boolean>();
      disk.writeState(changes, () -> disk.flushState(GROUP, () -> flushed.complete(true)));
      flushed.join();
    }
  }

  /** That record names the table. */
  private static int startOfLongestRecord(byte[] manifest) {
    int longest = 0;
    for (int at = 0; at < manifest.length; at += recordBytes(manifest, at)) {
      if (recordBytes(manifest, at) > recordBytes(manifest, longest)) {
        longest = at;
      }
    }
    return longest;
  }

  private static int recordBytes(byte[] manifest, int at) {
    return RECORD_HEADER_BYTES + (manifest[at + 4] & 255) + (manifest[at + 5] << 8);
  }

  private List<Path> filesNamed(String pattern) throws IOException {
    try (var files = Files.walk(root)) {
      return files.filter(it -> it.getFileName().toString().matches(pattern)).toList();
    }
  }
}
