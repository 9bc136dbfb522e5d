package dev.fermata.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;

class LiveFileTest {
  @ParameterizedTest
  @EnumSource(names = {"LZ4_COMPRESSION", "ZSTD_COMPRESSION"})
  void aBlobFileOfAnyEarlierBuildIsIntact(CompressionType compression, @TempDir Path folder)
      throws Exception {
    RocksDB.loadLibrary();
    try (var options = new Options().setCreateIfMissing(true).setEnableBlobFiles(true);
        var db = RocksDB.open(options.setBlobCompressionType(compression), folder.toString());
        var flush = new FlushOptions()) {
      db.put(new byte[] {1}, new byte[10_000]);
      db.flush(flush);
    }
    try (var files = Files.newDirectoryStream(folder, "*.blob")) {
      var file = files.iterator().next();
      try (var in = Files.newInputStream(file)) {
        assertThat(new LiveFile.Blobs(file).verify(in)).isTrue();
      }
    }
  }
}
