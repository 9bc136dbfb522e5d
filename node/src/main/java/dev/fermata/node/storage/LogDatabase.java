package dev.fermata.node.storage;

import static java.nio.file.StandardOpenOption.READ;

import dev.fermata.core.port.Store;
import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Disk;
import dev.fermata.replication.disk.Seal;
import dev.fermata.replication.schema.LogHead;
import dev.fermata.replication.store.Keys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The logs of all of a node's replicas, in one database so that they share each sync.
 *
 * <p>RocksDB cannot drop a damaged block, and stops for good when a compaction meets one. So after
 * any damage the readable records are copied to a new database, while all writes wait. That is
 * brief, since logs are trimmed. Only the replicas that lost a record are told.
 */
final class LogDatabase implements Disk.Reader, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LogDatabase.class);
  private static final int MAX_GROUPS = 4096;
  private static final int BATCH_BYTES = 4 << 20;

  /** A disk that damages this many fresh copies within one call has failed. */
  private static final int MAX_ATTEMPTS = 3;

  private final Path folder;
  private final Options options;
  private final Findings findings;
  private final Set<Integer> groupsWithLosses = ConcurrentHashMap.newKeySet();
  private volatile Database current;
  private boolean closed;

  LogDatabase(Path folder, Options options, Findings findings) throws IOException {
    this.folder = folder;
    this.options = options;
    this.findings = findings;
    if (Files.notExists(folder) && Files.exists(replacement())) {
      Files.move(replacement(), folder); // The last process died between the two renames.
    }
    Salvage.delete(replacement());
    current = new Database(folder, options, true, findings);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    for (int attempt = 1; ; attempt++) {
      Database database = current;
      try {
        return database.get(key);
      } catch (Disk.UnreadableException _) {
        replace(database, attempt);
      }
    }
  }

  @Override
  public void scan(byte[] from, byte[] to, Store.Visitor visitor) {
    byte[][] next = {from};
    Store.Visitor tracking =
        (key, value) -> {
          next[0] = Arrays.copyOf(key, key.length + 1);
          return visitor.visit(key, value);
        };
    for (int attempt = 1; ; attempt++) {
      Database database = current;
      try {
        database.scan(next[0], to, tracking);
        return;
      } catch (Disk.UnreadableException _) {
        replace(database, attempt);
      }
    }
  }

  synchronized void write(List<Change> changes) {
    for (int attempt = 1; !current.write(changes); attempt++) {
      replace(current, attempt);
    }
  }

  Database current() {
    return current;
  }

  void replaceIfDamaged() {
    Database database = current;
    if (database.damage() != null) {
      replace(database, 1);
    }
  }

  boolean takeLoss(int group) {
    return !groupsWithLosses.isEmpty() && groupsWithLosses.remove(group);
  }

  private Path replacement() {
    return folder.resolveSibling(folder.getFileName() + ".next");
  }

  private synchronized void replace(Database damaged, int attempt) {
    if (closed) {
      throw new IllegalStateException(folder + " has been closed");
    }
    if (damaged != current) {
      return;
    }
    try {
      if (attempt > MAX_ATTEMPTS) {
        throw new IOException("every new copy of the log is damaged too");
      }
      var losses = new TreeSet<Integer>();
      try (var copy = new Database(replacement(), options, true, findings)) {
        for (int group = 0; group < MAX_GROUPS; group++) {
          if (!new GroupCopy(damaged, copy, group).run()) {
            losses.add(group);
          }
        }
      }
      damaged.close();
      Path aside = Salvage.setAside(folder);
      Files.move(replacement(), folder);
      RecordFiles.sync(folder.resolveSibling("."), READ);
      current = new Database(folder, options, true, findings);
      groupsWithLosses.addAll(losses);
      LOG.info(
          "The log is repaired from its readable records, and the damaged one is in {}", aside);
    } catch (IOException e) {
      throw DiskFailure.halt(folder, e);
    }
  }

  /** Copies what can be read of one group's log. */
  private static final class GroupCopy {
    private final Database from;
    private final Database to;
    private final int group;
    private final List<Change> batch = new ArrayList<>();
    private long batchBytes;
    private long nextIndex;
    private boolean whole = true;

    GroupCopy(Database from, Database to, int group) {
      this.from = from;
      this.to = to;
      this.group = group;
    }

    /** Says whether nothing was lost. */
    boolean run() {
      LogHead head = Seal.open(copyOne(Keys.head(group)), LogHead.parser());
      if (head == null) {
        return whole;
      }
      nextIndex = head.getFloor() + 1;
      // A scan also fails on a neighbour's block, so the record where it stops is tried alone.
      while (nextIndex <= head.getLast() && !copyUpTo(head.getLast())) {
        copyOne(Keys.of(group, nextIndex));
      }
      writeBatch();
      return whole;
    }

    private boolean copyUpTo(long last) {
      try {
        from.scan(Keys.of(group, nextIndex), Keys.of(group, last + 1), this::add);
        return true;
      } catch (Disk.UnreadableException _) {
        return false;
      }
    }

    private byte @Nullable [] copyOne(byte[] key) {
      nextIndex = Keys.number(key) + 1;
      try {
        byte[] value = from.get(key);
        if (value != null) {
          add(key, value);
        }
        return value;
      } catch (Disk.UnreadableException _) {
        whole = false;
        return null;
      }
    }

    private boolean add(byte[] key, byte[] value) {
      nextIndex = Keys.number(key) + 1;
      batch.add(new Change.Put(key, value));
      batchBytes += value.length;
      if (batchBytes >= BATCH_BYTES) {
        writeBatch();
      }
      return true;
    }

    private void writeBatch() {
      whole &= to.write(batch);
      batch.clear();
      batchBytes = 0;
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    current.close();
  }
}
