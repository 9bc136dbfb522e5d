package experiments;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Store;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Decision;
import dev.fermata.core.schema.ExtendIndex;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Prepare;
import dev.fermata.core.schema.Settle;
import dev.fermata.core.schema.SpaceCommand;
import dev.fermata.core.space.Space;
import dev.fermata.core.space.channel.Channels;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;
import org.rocksdb.WriteOptions;

/**
 * The figures in indexes-on-demand.md: channels straight on a RocksDB in the folder that is given.
 * Run it with the classpath of `node`, and with alternatives.patch applied for the options that lost.
 */
public final class Indexes implements Store {
  final RocksDB db;
  final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
  final Channels channels;

  Indexes(String folder) throws RocksDBException {
    var table = new BlockBasedTableConfig().setFilterPolicy(new BloomFilter(10));
    db = RocksDB.open(new Options().setCreateIfMissing(true).setTableFormatConfig(table), folder);
    channels = new Channels(this, Channels.USUAL_CAPACITY);
  }

  public static void main(String[] args) throws RocksDBException {
    RocksDB.loadLibrary();
    var run = new Indexes(args[0]);
    for (int i = 0; i < 10; i++) run.measure("warm" + i, 2_000, false);
    run.measure("small", 1_000, true);
    run.measure("large", 100_000, true);
    run.purchases();
  }

  /** A prepare and a settle with all four deltas, over 1,000 items and buyers. */
  void purchases() {
    var space = new Space(this);
    var unit = ByteString.copyFromUtf8("{}");
    IntConsumer purchase =
        i -> {
          var key = "k" + i % 1_000;
          var order = ByteString.copyFromUtf8("{\"order\":" + i + ",\"text\":\"" + "x".repeat(480) + "\"}");
          var part = Part.newBuilder();
          for (var name : List.of("stock", "escrow")) {
            part.addDeltasBuilder().setChannel(Limits.channel(name, key)).setTuple(unit).setChange(i < 1_000 ? 1_000 : -1);
          }
          part.addDeltasBuilder().setChannel(Limits.channel("reservations", key)).setTuple(job(i)).setChange(1);
          part.addDeltasBuilder().setChannel(Limits.channel("orders", key)).setTuple(order).setChange(1);
          var attempt = AttemptId.newBuilder().setCounter(i).build();
          var decision = Decision.newBuilder().setAttempt(attempt).setPosition(Position.newBuilder().setCounter(i));
          space.apply(SpaceCommand.newBuilder().setPrepare(Prepare.newBuilder().setAttempt(attempt).setPart(part)).build(), i / 3);
          space.apply(SpaceCommand.newBuilder().setSettle(Settle.newBuilder().addDecisions(decision).setLowWater(attempt)).build(), i / 3);
          if (i % 3_000 == 0) space.save();
        };
    micros(100_000, purchase);
    System.out.printf("a purchase: %.1f µs%n", micros(100_000, i -> purchase.accept(100_000 + i)));
  }

  void measure(String name, int n, boolean print) {
    var plain = Limits.channel(name, "plain");
    var indexed = Limits.channel(name, "indexed");
    double put = micros(n, i -> channels.change(plain, job(i), 1));
    micros(n, i -> channels.change(indexed, job(i), 1));
    double scan = micros(3, _ -> channels.count(withNumber(indexed, 0)));
    var steps = new ArrayList<Double>();
    while (channels.lackingIndex(withNumber(indexed, 0)) instanceof ExtendIndex step) {
      steps.add(micros(1, _ -> channels.extend(step)));
    }
    steps.sort(null);
    double lookUp = micros(2_000, i -> channels.count(withNumber(indexed, i * 37 % n)));
    double putIndexed = micros(n / 10, i -> channels.change(indexed, job(n + i), 1));
    double fresh = micros(300, _ -> take(plain));
    for (int i = 300; i < n / 2; i++) channels.change(plain, job(i), -1);
    double worn = micros(300, _ -> take(plain));
    if (print) {
      System.out.printf(
          "%d tuples, in µs: put %.1f, put with an index %.1f, scan %.0f, %d steps of %.0f (longest %.0f), look-up %.1f, take %.1f, take after half have gone %.1f%n",
          n, put, putIndexed, scan, steps.size(), steps.get(steps.size() / 2), steps.getLast(), lookUp, fresh, worn);
    }
  }

  void take(ChannelId channel) {
    var oldest = new ByteString[1];
    channels.oldestFirst(Patterns.any(channel), 0, stored -> (oldest[0] = stored.getTuple()) == null);
    channels.change(channel, oldest[0], -1);
  }

  static Pattern withNumber(ChannelId channel, int n) {
    return Patterns.ofMatch(channel, Json.parse(ByteString.copyFromUtf8("{\"n\":" + n + "}")));
  }

  static ByteString job(int n) {
    return ByteString.copyFromUtf8("{\"n\":" + n + ",\"text\":\"" + "x".repeat(80) + "\"}");
  }

  static double micros(int times, IntConsumer task) {
    long began = System.nanoTime();
    for (int i = 0; i < times; i++) task.accept(i);
    return (System.nanoTime() - began) / 1e3 / times;
  }

  @Override
  public byte[] get(byte[] key) {
    try {
      return db.get(key);
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void put(byte[] key, byte[] value) {
    try {
      db.put(unlogged, key, value);
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void delete(byte[] key) {
    try {
      db.delete(unlogged, key);
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    try (var end = new Slice(to);
        var options = new ReadOptions().setIterateUpperBound(end);
        var entries = db.newIterator(options)) {
      for (entries.seek(from); entries.isValid() && visitor.visit(entries.key(), entries.value()); ) {
        entries.next();
      }
    }
  }
}
