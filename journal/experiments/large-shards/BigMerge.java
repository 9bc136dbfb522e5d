package dev.fermata.node.storage;

import dev.fermata.replication.disk.Change;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import org.rocksdb.*;

/**
 * A large replica that has to merge two of its runs, and a small one beside it, under steady writes and lookups.
 * Arguments: a folder, the MB of each sorted run from the oldest (5000,5000), the seconds, the cache in MB, and the large one's MB a second.
 */
public class BigMerge {
  static final int VALUE = 200, PER_FILE = 300_000;
  static byte[] key(long n) { return ByteBuffer.allocate(40).put("reservations/an-item/00000000000".getBytes()).putLong(n).array(); }

  public static void main(String[] a) throws Exception {
    NativeLibrary.load();
    var tuning = new Tuning(Long.parseLong(a[3]) << 20);
    Path big = Files.createDirectories(Path.of(a[0], "big")), small = Files.createDirectories(Path.of(a[0], "small"));
    long firstStep = 0, firstKeys = 0;
    try (var db = RocksDB.open(new Options(tuning.state).setDisableAutoCompactions(true), big.toString())) {
      for (var megabytes : a[1].split(",")) {
        int files = Math.max(1, Integer.parseInt(megabytes) / 64);
        long step = Long.MAX_VALUE / files / PER_FILE - new Random().nextInt(1 << 20);
        if (firstStep == 0) { firstStep = step; firstKeys = (long) files * PER_FILE; }
        db.ingestExternalFile(java.util.stream.IntStream.range(0, files).parallel().mapToObj(f -> {
          var path = a[0] + "/" + f + ".sst"; var random = new SplittableRandom(); var value = new byte[VALUE];
          try (var w = new SstFileWriter(new EnvOptions(), tuning.state)) {
            w.open(path);
            for (long k = 0; k < PER_FILE; k++) { random.nextBytes(value); w.put(key(step * ((long) f * PER_FILE + k)), value); }
            w.finish();
          } catch (RocksDBException e) { throw new IllegalStateException(e); }
          return path;
        }).toList(), new IngestExternalFileOptions().setMoveFiles(true));
      }
    }
    long began = System.nanoTime();
    var dbs = List.of(new Database(big, tuning.state, new DamageReports()), new Database(small, tuning.state, new DamageReports()));
    System.out.printf("opened %.1f GB in %d ms%n", dbs.get(0).bytes() / 1e9, (System.nanoTime() - began) / 1000000);
    var worst = new AtomicLong(); var written = new AtomicLong(); double rate = Double.parseDouble(a[4]) * 1e6;
    Thread.ofPlatform().daemon().start(() -> { // One thread writes all of a node's states.
      var random = new SplittableRandom(); var threads = new BackgroundPace(() -> dbs, tuning, big.toFile());
      for (long due = System.nanoTime(); ; due += (long) (2000 * (VALUE + 40) / rate * 1e9)) {
        LockSupport.parkNanos(due - System.nanoTime());
        if (System.getenv("ONE_THREAD") == null) threads.adjust(); else Env.getDefault().setBackgroundThreads(1, Priority.LOW);
        for (int d = 0; d < 2; d++) {
          var changes = new ArrayList<Change>();
          for (int i = 0; i < 2000 >> d; i++) { var v = new byte[VALUE]; random.nextBytes(v); changes.add(new Change.Put(key(random.nextLong(Long.MAX_VALUE)), v)); }
          long t = System.nanoTime(); dbs.get(d).write(changes); worst.accumulateAndGet(System.nanoTime() - t, Math::max);
        }
        written.addAndGet(2000 * (VALUE + 40));
      }
    });
    var random = new SplittableRandom();
    for (int s = 0; s < Integer.parseInt(a[2]); s += 10) {
      var absent = new ArrayList<Long>(); var present = new ArrayList<Long>();
      for (long end = System.nanoTime() + 10_000_000_000L; System.nanoTime() < end; LockSupport.parkNanos(5_000_000))
        for (int i = 0; i < 50; i++) {
          boolean there = i % 10 == 0; var k = key(there ? firstStep * random.nextLong(firstKeys) : random.nextLong(Long.MAX_VALUE));
          long t = System.nanoTime(); var v = dbs.get(0).get(k); (there ? present : absent).add(System.nanoTime() - t);
          if (there != (v != null)) throw new AssertionError();
        }
      Collections.sort(absent); Collections.sort(present);
      long disk = 0; for (var p : List.of(big, small)) for (var f : p.toFile().listFiles()) disk += f.length();
      System.out.printf("%3d s: %.1f MB/s, worst write %d ms; absent %.1f, p99 %.0f us; present %.1f, p99 %.0f us; disk %.1f GB; CPU %d s; %s%n", s + 10, written.getAndSet(0) / 1e7, worst.getAndSet(0) / 1000000,
          absent.get(absent.size() / 2) / 1e3, absent.get(absent.size() * 99 / 100) / 1e3, present.get(present.size() / 2) / 1e3, present.get(present.size() * 99 / 100) / 1e3, disk / 1e9,
          ProcessHandle.current().info().totalCpuDuration().get().toSeconds(), Files.readAllLines(Path.of("/proc/self/status")).stream().filter(l -> l.startsWith("RssAnon")).findFirst().get().replaceAll("\\s+", " "));
      if (disk > 28e9) break;
    }
    Runtime.getRuntime().halt(0);
  }
}
