package dev.fermata.node.storage;

import static java.nio.file.StandardOpenOption.READ;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import dev.fermata.core.port.Store;
import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Checksummed;
import dev.fermata.replication.disk.Disk;
import dev.fermata.replication.schema.StateHead;
import dev.fermata.replication.store.Keys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state of all of a node's replicas, as one map. Each generation of each group is a database of
 * its own, so damage to any file concerns one replica, and deleting a state frees its room at once.
 *
 * <p>A group's head is stored in the generation that it names, which keeps each save atomic. If a
 * crash leaves two heads, the one in the younger database counts. Reads may come from any thread,
 * and writes from one.
 */
final class StateDatabases implements Disk.Reader, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Storage.class);

  /** A folder's name: the group, a sequence number among its databases, and the generation. */
  static final Pattern FOLDER = Pattern.compile("(\\d+)-(\\d+)-([0-9a-f]+)");

  private static final Disk.View EMPTY = new Blank(null);

  /** An empty map. If it has a failure, every read throws that. */
  private record Blank(Disk.@Nullable UnreadableException failure) implements Disk.View {
    @Override
    public byte @Nullable [] get(byte[] key) {
      scan(key, key, (_, _) -> false);
      return null;
    }

    @Override
    public void scan(byte[] from, byte[] to, Store.Visitor visitor) {
      if (failure != null) {
        throw failure;
      }
    }

    @Override
    public void close() {}
  }

  record Generation(int group, long age, long number, Database database) {
    /** See {@link Storage.Sweeps}. It is 0 for an unfinished copy, whose head is written last. */
    int lastSweep(Storage.Sweeps sweeps) {
      int sweep = sweeps.last(group, key -> database.get(Keys.of(group, number, key)));
      return sweep > 0 && database.get(Keys.head(group)) != null ? sweep : 0;
    }
  }

  private final Path folder;
  private final Options options;
  private final DamageReports damageReports;
  private final BackgroundDeleter deleter;

  /** Youngest first. The lists are replaced, and never changed. */
  private final Map<Integer, List<Generation>> groups = new ConcurrentHashMap<>();

  /** The databases that are set aside, and not deleted, when they are dropped. */
  private final Set<Database> kept = ConcurrentHashMap.newKeySet();

  StateDatabases(
      Path folder, Options options, DamageReports damageReports, BackgroundDeleter deleter)
      throws IOException {
    this.folder = Files.createDirectories(folder);
    this.options = options;
    this.damageReports = damageReports;
    this.deleter = deleter;

    List<Matcher> names;
    try (var files = Files.list(folder)) {
      names =
          files
              .map(it -> FOLDER.matcher(it.getFileName().toString()))
              .filter(Matcher::matches)
              .toList();
    }
    try {
      names.parallelStream()
          .forEach(
              name ->
                  open(
                      Integer.parseInt(name.group(1)),
                      Long.parseLong(name.group(2)),
                      Long.parseUnsignedLong(name.group(3), 16)));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  static String nameOf(int group, long age, long number) {
    return String.format(Locale.ROOT, "%d-%d-%x", group, age, number);
  }

  private Database open(int group, long age, long number) {
    try {
      Path own = Files.createDirectories(folder).resolve(nameOf(group, age, number));
      var opened = new Generation(group, age, number, new Database(own, options, damageReports));
      RecordFiles.sync(folder, READ);
      groups.merge(
          group,
          List.of(opened),
          (known, added) ->
              Stream.concat(known.stream(), added.stream())
                  .sorted(comparingLong(Generation::age).reversed())
                  .toList());
      return opened.database;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<Generation> generationsOf(int group) {
    return groups.getOrDefault(group, List.of());
  }

  private @Nullable Database find(int group, long number) {
    for (Generation generation : generationsOf(group)) {
      if (generation.number == number) {
        return generation.database;
      }
    }
    return null;
  }

  private @Nullable Database holderOfHead(int group) {
    for (Generation generation : generationsOf(group)) {
      if (generation.database.get(Keys.head(group)) != null) {
        return generation.database;
      }
    }
    return null;
  }

  private Disk.Reader readerOf(byte[] key) {
    int group = Keys.group(key);
    long number = Keys.number(key);
    Database database = number == 0 ? holderOfHead(group) : find(group, number);
    if (database == null) {
      return EMPTY;
    }
    Disk.Damage damage = database.damage();
    if (damage != null && damage.writesLost()) {
      throw new Disk.UnreadableException(damage.description());
    }
    return database;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return readerOf(key).get(key);
  }

  /** Scans within the generation that holds {@code from}. */
  @Override
  public void scan(byte[] from, byte[] to, Store.Visitor visitor) {
    readerOf(from).scan(from, to, visitor);
  }

  Disk.View freeze(int group) {
    try {
      Database database = holderOfHead(group);
      return database == null ? EMPTY : database.freeze();
    } catch (Disk.UnreadableException e) {
      return new Blank(e);
    }
  }

  void write(List<Change> changes) {
    var batches = new LinkedHashMap<Database, List<Change>>();
    for (Change change : changes) {
      if (change instanceof Change.DeleteRange range && isOfWholeGenerations(range)) {
        batches.forEach(StateDatabases::write);
        batches.clear();
        drop(range);
      } else {
        batches.computeIfAbsent(databaseFor(change), _ -> new ArrayList<>()).add(change);
      }
    }
    batches.forEach(StateDatabases::write);
  }

  /** If the write is lost, the replica learns that from {@link #damage}. */
  private static void write(Database database, List<Change> changes) {
    var _ = database.write(changes);
  }

  private static boolean isOfWholeGenerations(Change.DeleteRange range) {
    return range.from().length == Keys.head(0).length && range.to().length == range.from().length;
  }

  private Database databaseFor(Change change) {
    int group = Keys.group(change.key());
    long number = Keys.number(change.key());
    if (number == 0 && change instanceof Change.Put head) {
      number =
          requireNonNull(Checksummed.open(head.value().toArray(), StateHead.parser()))
              .getGeneration();
    }
    Database known = find(group, number);
    if (known != null) {
      return known;
    }
    var others = generationsOf(group);
    return open(group, others.isEmpty() ? 1 : others.getFirst().age + 1, number);
  }

  /** Drops generations, oldest first, so that a crash cannot bring an old head back. */
  private void drop(Change.DeleteRange range) {
    for (Generation generation : generationsOf(Keys.group(range.from())).reversed()) {
      byte[] first = Keys.of(generation.group, generation.number);
      if (Arrays.compareUnsigned(range.from(), first) <= 0
          && Arrays.compareUnsigned(first, range.to()) < 0) {
        groups.computeIfPresent(
            generation.group,
            (_, all) -> all.stream().filter(it -> !it.equals(generation)).toList());
        if (kept.remove(generation.database) && mayHoldAState(generation)) {
          setAside(generation.database);
        } else {
          generation.database.close();
          deleter.add(generation.database.folder);
        }
      }
    }
  }

  /** See {@link Disk#keepStates}. */
  void keep(int group, long except) {
    generationsOf(group).stream()
        .filter(generation -> generation.number != except)
        .forEach(generation -> kept.add(generation.database));
  }

  /** False for a copy that was cut short, since a copy's head is written last. */
  private static boolean mayHoldAState(Generation generation) {
    try {
      return generation.database.get(Keys.head(generation.group)) != null
          || generation.database.damage() != null;
    } catch (Disk.UnreadableException _) {
      return true;
    }
  }

  private static void setAside(Database database) {
    database.flush();
    database.close();
    try {
      Path aside = DatabaseRecovery.setAside(database.folder);
      LOG.warn("{} may be the only copy of a state, so it was moved to {}", database.folder, aside);
    } catch (NoSuchFileException _) {
      // Somebody has removed it.
    } catch (IOException e) {
      throw DiskFailure.halt(database.folder, e);
    }
  }

  void stopCompacting(int group) {
    generationsOf(group).forEach(generation -> generation.database.stopCompactingIfDamaged());
  }

  void restoreWrites(int group, long generation) {
    Database database = find(group, generation);
    if (database != null) {
      database.reopenWithoutCompactions();
    }
  }

  void flush(int group) {
    generationsOf(group).forEach(generation -> generation.database.flush());
  }

  Disk.@Nullable Damage damage(int group, long generation) {
    Database database = find(group, generation);
    return database == null ? null : database.damage();
  }

  long bytes(int group) {
    return generationsOf(group).stream().mapToLong(generation -> generation.database.bytes()).sum();
  }

  List<Generation> generations() {
    return groups.values().stream().flatMap(List::stream).toList();
  }

  List<Database> all() {
    return groups.values().stream().flatMap(List::stream).map(Generation::database).toList();
  }

  @Override
  public void close() {
    all().forEach(Database::close);
  }
}
