package dev.fermata.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackgroundDeleterTest {
  /** The files are sparse, and large enough for a pause of half a second between them. */
  @Test
  void aFolderGoesThoughOneOfItsFilesVanishesMeanwhile(@TempDir Path trash) throws Exception {
    var doomed = Files.createDirectory(trash.resolve("state"));
    var files = List.of(doomed.resolve("1.sst.trash"), doomed.resolve("2.sst.trash"));
    for (var path : files) {
      try (var file = new RandomAccessFile(path.toFile(), "rw")) {
        file.setLength(128 << 20);
      }
    }

    try (var deleter = new BackgroundDeleter(trash)) {
      while (files.stream().allMatch(Files::exists)) {
        Thread.sleep(1);
      }
      for (var path : files) {
        Files.deleteIfExists(path);
      }
      while (deleter.isBusy()) {
        Thread.sleep(1);
      }
    }

    assertThat(doomed).doesNotExist();
  }
}
