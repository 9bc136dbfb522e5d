package dev.fermata.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

class TuningTest {
  private static final long BUDGET_BYTES = 32 << 20;

  /** Each database gets less than one memtable holds, and all together three times the budget. */
  @Test
  void manyBusyReplicasKeepToOneBudget(@TempDir Path folder) throws Exception {
    NativeLibrary.load();
    var databases = new ArrayList<RocksDB>();
    try (var tuning = new Tuning(BUDGET_BYTES);
        var unlogged = new WriteOptions().setDisableWAL(true)) {
      try {
        for (int i = 0; i < 6; i++) {
          databases.add(RocksDB.open(tuning.state, folder.resolve("state" + i).toString()));
        }
        var random = new Random(1);
        var key = new byte[16];
        for (int i = 0; i < 100_000; i++) {
          random.nextBytes(key);
          databases.get(i % databases.size()).put(unlogged, key, new byte[1_000]);
        }

        assertThat(sum(databases, "rocksdb.cur-size-active-mem-table")).isLessThan(BUDGET_BYTES);
        assertThat(sum(databases, "rocksdb.estimate-table-readers-mem"))
            .as("filters and indexes outside the cache")
            .isLessThan(
                3_000 * databases.stream().mapToLong(it -> it.getLiveFilesMetaData().size()).sum());
      } finally {
        databases.forEach(RocksDB::close);
      }
    }
  }

  private static long sum(List<RocksDB> databases, String property) throws RocksDBException {
    long sum = 0;
    for (var database : databases) {
      sum += database.getLongProperty(property);
    }
    return sum;
  }
}
