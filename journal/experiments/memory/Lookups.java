import java.nio.file.Files;
import java.util.Random;
import org.rocksdb.*;

/** Times lookups of absent keys in five sorted runs, with filters outside the cache, or in it: whole, or in parts of 4 or 64 KiB. */
public class Lookups {
  public static void main(String[] args) throws Exception {
    RocksDB.loadLibrary();
    var cpu = java.lang.management.ManagementFactory.getThreadMXBean();
    for (String mode : "outside whole 4 64 too-small ".repeat(3).split(" ")) {
      var cache = new LRUCache(mode.equals("too-small") ? 1 << 20 : 256 << 20, 3, false, 0.8);
      var table = new BlockBasedTableConfig().setBlockSize(16 << 10).setBlockCache(cache).setFilterPolicy(new BloomFilter(10));
      if (!mode.equals("outside")) {
        table.setCacheIndexAndFilterBlocks(true);
      }
      if (!mode.equals("outside") && !mode.equals("whole")) {
        table.setIndexType(IndexType.kTwoLevelIndexSearch).setPartitionFilters(true)
            .setMetadataBlockSize(mode.equals("4") ? 4 << 10 : 64 << 10);
      }
      var options = new Options().setCreateIfMissing(true).setDisableAutoCompactions(true).setTableFormatConfig(table);
      var folder = Files.createTempDirectory(java.nio.file.Path.of(args[0]), "lookups").toString();
      try (var db = RocksDB.open(options, folder)) {
        var random = new Random(1);
        var key = new byte[24];
        var unlogged = new WriteOptions().setDisableWAL(true);
        for (int i = 1; i <= 1_500_000; i++) {
          random.nextBytes(key);
          db.put(unlogged, key, new byte[60]);
          if (i % 300_000 == 0) db.flush(new FlushOptions());
        }
        long began = cpu.getCurrentThreadCpuTime();
        for (int i = 0; i < 500_000; i++) {
          random.nextBytes(key);
          db.get(key);
        }
        System.out.printf("%s: %d ns%n", mode, (cpu.getCurrentThreadCpuTime() - began) / 500_000);
      }
      RocksDB.destroyDB(folder, options);
    }
  }
}
