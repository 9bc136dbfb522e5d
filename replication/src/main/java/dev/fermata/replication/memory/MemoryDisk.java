package dev.fermata.replication.memory;

import static java.util.Objects.requireNonNull;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Store;
import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Checksummed;
import dev.fermata.replication.disk.Disk;
import dev.fermata.replication.disk.LogBudget;
import dev.fermata.replication.disk.RoomForCopies;
import dev.fermata.replication.schema.Mark;
import dev.fermata.replication.schema.StateHead;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Simulates one machine's data folder and marks, which outlive its processes. Each process calls
 * {@link #mount}. A method that kills the process also disconnects the disks that it had mounted.
 */
public final class MemoryDisk {
  /** A copy of the data folder. */
  public static final class Image {
    public static final Image EMPTY = new Image(new MemoryMap(), new MemoryMap(), Set.of(), false);

    private final MemoryMap log;
    private final MemoryMap state;
    private final Set<Generation> rotten;

    private final boolean logHasGap;

    private Image(MemoryMap log, MemoryMap state, Set<Generation> rotten, boolean logHasGap) {
      this.logHasGap = logHasGap;
      this.rotten = rotten;
      this.log = log;
      this.state = state;
    }

    /** This image's log beside another's state, as a copy made while the node ran may have. */
    public Image withStateOf(Image other) {
      return new Image(log, other.state, other.rotten, logHasGap);
    }
  }

  /** The part of the state that a key belongs to. Number 0 is the group's head. */
  private record Generation(int group, long number) {
    static Generation of(byte[] key) {
      var prefix = ByteBuffer.wrap(key);
      return new Generation(prefix.getInt(), prefix.getLong());
    }

    byte[] firstKey() {
      return ByteBuffer.allocate(Integer.BYTES + Long.BYTES).putInt(group).putLong(number).array();
    }

    byte[] end() {
      return new Generation(group, number + 1).firstKey();
    }
  }

  /** One group's writes of the state. Groups are flushed apart from each other. */
  private static final class Unflushed {
    final ArrayDeque<List<Change>> writes = new ArrayDeque<>();
    long count;
  }

  private final RandomGenerator random;
  private final Map<Integer, Mark> marks = new HashMap<>();
  private final ArrayDeque<List<Change>> unsyncedLog = new ArrayDeque<>();
  private final Map<Integer, Unflushed> unflushedState = new TreeMap<>();
  private final Map<Generation, Disk.Damage> damageFound = new HashMap<>();
  private final Set<Generation> restored = new HashSet<>();
  private final Set<Integer> logLosses = new HashSet<>();
  private final List<Runnable> afterHang = new ArrayList<>();

  /** The old values from the most recent write that overwrote log entries. */
  private List<Change> replacedEntries = List.of();

  /**
   * The damaged generations, which the scrubber would find. Each stays damaged until it is deleted.
   */
  private Set<Generation> rotten = new LinkedHashSet<>();

  private MemoryMap log = new MemoryMap();
  private MemoryMap state = new MemoryMap();
  private MemoryMap flushedState = new MemoryMap();
  private long logWrites;
  private long syncMillis = 1;
  private boolean failing;
  private boolean hangs;
  private boolean logHasGap;
  private Runnable onFailure = () -> {};
  private int process;
  private long capacityBytes = Long.MAX_VALUE;
  private RoomForCopies roomForCopies = new RoomForCopies(this::spareBytes);

  public MemoryDisk(RandomGenerator random) {
    this.random = random;
  }

  /** The disk as one loop of the present process sees it. */
  public Disk mount(Loop loop) {
    return new Mount(loop);
  }

  /** The process dies. Of the writes that were not durable, some of the oldest survive. */
  public void crash() {
    process++;
    failing = false;
    roomForCopies = new RoomForCopies(this::spareBytes);
    keepSome(unsyncedLog, log);
    unflushedState.values().forEach(group -> keepSome(group.writes, flushedState));
    damageFound.clear();
    restored.clear();
    logLosses.clear();
    state = flushedState.copy();
  }

  private void keepSome(ArrayDeque<List<Change>> writes, MemoryMap durable) {
    for (int kept = random.nextInt(writes.size() + 1); kept > 0; kept--) {
      durable.apply(writes.remove());
    }
    writes.clear();
  }

  /** The machine reboots, which also clears the marks. */
  public void cutPower() {
    crash();
    marks.clear();
  }

  /** The process dies, and its data folder is emptied. The marks stay. */
  public void wipe() {
    restore(Image.EMPTY);
  }

  /** What is durable now. */
  public Image image() {
    return new Image(log.copy(), flushedState.copy(), new LinkedHashSet<>(rotten), logHasGap);
  }

  /** The process dies, and its data folder is replaced. The marks stay. */
  public void restore(Image image) {
    crash();
    log = image.log.copy();
    logHasGap = image.logHasGap;
    replacedEntries = List.of();
    rotten = new LinkedHashSet<>(image.rotten);
    flushedState = image.state.copy();
    state = flushedState.copy();
  }

  /** The process dies, and one bit of one record of its log flips. */
  public void corruptLog() {
    crash();
    log.corrupt(random);
  }

  /**
   * The process dies, and the latest records that replaced entries are damaged. The log's files are
   * append-only, so the next start finds the replaced entries in their place.
   */
  public void loseReplacements() {
    crash();
    log.apply(replacedEntries);
    logHasGap = true;
  }

  private void noteReplacedEntries(List<Change> changes) {
    var replaced = new ArrayList<Change>();
    for (Change change : changes) {
      if (change instanceof Change.Put(var key, var value) && Generation.of(key).number != 0) {
        byte[] old = log.get(key);
        if (old != null && !Arrays.equals(old, value.toArray())) {
          replaced.add(new Change.Put(key, old));
        }
      }
    }
    replacedEntries = replaced.isEmpty() ? replacedEntries : replaced;
  }

  /**
   * Simulates bit rot: some values of one group's state become unreadable while the process runs.
   * The damage is found when one of them is read, or at the next {@link #scrub}. Returns whether
   * there was any state to damage.
   */
  public boolean rotState() {
    var keys = state.keys().stream().filter(key -> Generation.of(key).number != 0).toList();
    if (keys.isEmpty()) {
      return false;
    }
    var victim = Generation.of(keys.get(random.nextInt(keys.size())));
    double share = Math.pow(random.nextDouble(), 3);
    for (byte[] key : keys) {
      if (Generation.of(key).equals(victim) && random.nextDouble() < share) {
        state.rot(key);
        flushedState.rot(key);
      }
    }
    rotten.add(victim);
    return true;
  }

  /** Like {@link #rotState}, for the sound entries that pass a test of their key and value. */
  public void rotState(BiPredicate<byte[], byte[]> chosen) {
    for (byte[] key : state.keys()) {
      if (!state.isRotten(key) && chosen.test(key, requireNonNull(state.get(key)))) {
        state.rot(key);
        flushedState.rot(key);
        rotten.add(Generation.of(key));
      }
    }
  }

  /** One record of the log is lost while the process runs on, and the disk notices at once. */
  public void rotLog() {
    var keys = log.keys();
    if (!keys.isEmpty()) {
      byte[] key = keys.get(random.nextInt(keys.size()));
      log.apply(List.of(new Change.Delete(key)));
      logLosses.add(Generation.of(key).group);
    }
  }

  /** Reports all damaged generations. If {@code byCompaction}, they also stop taking writes. */
  public void scrub(boolean byCompaction) {
    var damage = new Disk.Damage("a file fails its checksum", byCompaction);
    rotten.forEach(
        it -> damageFound.merge(it, damage, (old, _) -> old.writesLost() ? old : damage));
  }

  /** Whether some state has rotted, and has not been deleted since. */
  public boolean hasRot() {
    return !rotten.isEmpty();
  }

  public boolean hasRot(int group) {
    return rotten.stream().anyMatch(generation -> generation.group == group);
  }

  private boolean losesWrites(byte[] key) {
    var damage = damageFound.get(Generation.of(key));
    return damage != null && damage.writesLost();
  }

  private void write(List<Change> changes) {
    boolean drops = changes.stream().allMatch(Change.DeleteRange.class::isInstance);
    if (changes.isEmpty() || (!drops && isLost(changes))) {
      return;
    }
    state.apply(changes);
    var unflushed = unflushed(Generation.of(changes.getFirst().key()).group);
    unflushed.writes.add(changes);
    unflushed.count++;
  }

  private boolean isLost(List<Change> changes) {
    return !damageFound.isEmpty() && losesWrites(placeOf(changes).firstKey());
  }

  /** The generation that these changes go to. A head belongs to the one it names. */
  private static Generation placeOf(List<Change> changes) {
    var last = changes.getLast();
    var place = Generation.of(last.key());
    var head =
        place.number == 0 && last instanceof Change.Put put
            ? Checksummed.open(put.value().toArray(), StateHead.parser())
            : null;
    return head == null ? place : new Generation(place.group, head.getGeneration());
  }

  /** Undoes the generation's writes that were not flushed, and lets it take new ones. */
  private void restoreWrites(Generation generation) {
    if (!losesWrites(generation.firstKey()) || !restored.add(generation)) {
      return;
    }
    damageFound.computeIfPresent(generation, (_, it) -> new Disk.Damage(it.description(), false));
    var head = new Generation(generation.group, 0);
    state.revertTo(flushedState, generation.firstKey(), generation.end());
    state.revertTo(flushedState, head.firstKey(), head.end());
    var writes = unflushed(generation.group).writes;
    for (int left = writes.size(); left > 0; left--) {
      var changes = writes.remove();
      // An empty write keeps its place, since flushes that are under way count on that.
      boolean undone = changes.isEmpty() || placeOf(changes).equals(generation);
      writes.add(undone ? List.of() : changes);
      if (!undone && Generation.of(changes.getLast().key()).equals(head)) {
        state.apply(List.of(changes.getLast()));
      }
    }
  }

  private void forgetDeletedRot(List<Change> changes) {
    for (Change change : changes) {
      if (change instanceof Change.DeleteRange(var from, var to)) {
        Predicate<Generation> deleted =
            it ->
                Arrays.compareUnsigned(from, it.firstKey()) <= 0
                    && Arrays.compareUnsigned(it.firstKey(), to) < 0;
        rotten.removeIf(deleted);
        damageFound.keySet().removeIf(deleted);
      }
    }
  }

  private Unflushed unflushed(int group) {
    return unflushedState.computeIfAbsent(group, _ -> new Unflushed());
  }

  /** Reads a map of the state, and remembers the damage that it meets. */
  private final class StateReader implements Disk.View {
    private final Supplier<MemoryMap> map;

    StateReader(Supplier<MemoryMap> map) {
      this.map = map;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      try {
        return readable(key).get(key);
      } catch (Disk.UnreadableException e) {
        throw found(key, e);
      }
    }

    @Override
    public void scan(byte[] from, byte[] to, Store.Visitor visitor) {
      try {
        readable(from).scan(from, to, visitor);
      } catch (Disk.UnreadableException e) {
        throw found(from, e);
      }
    }

    private MemoryMap readable(byte[] key) {
      if (!damageFound.isEmpty() && losesWrites(key)) {
        throw new Disk.UnreadableException("a compaction has failed");
      }
      return map.get();
    }

    private Disk.UnreadableException found(byte[] key, Disk.UnreadableException e) {
      var damage = new Disk.Damage(String.valueOf(e.getMessage()), false);
      damageFound.putIfAbsent(Generation.of(key), damage);
      return e;
    }

    @Override
    public void close() {}
  }

  /** While it hangs, no write, sync or flush ends. Reads go on. */
  public void setHangs(boolean hangs) {
    this.hangs = hangs;
    if (!hangs) {
      afterHang.forEach(Runnable::run);
      afterHang.clear();
    }
  }

  /** Sets how long a sync or a flush takes from now on, plus or minus half. */
  public void setSyncMillis(long millis) {
    syncMillis = millis;
  }

  /**
   * Sets how much the disk tells its replicas that it can hold. Writes beyond that still succeed.
   */
  public void setCapacityBytes(long bytes) {
    capacityBytes = bytes;
  }

  /** The size of the log and the state, over all groups. */
  public long usedBytes() {
    byte[] end = {-1};
    return log.bytes(new byte[0], end) + state.bytes(new byte[0], end);
  }

  private long spareBytes() {
    return capacityBytes == Long.MAX_VALUE ? capacityBytes : capacityBytes - usedBytes();
  }

  /** No sync or flush succeeds until the next crash. */
  public void failSyncs() {
    failing = true;
  }

  /** Sets what runs when a sync fails. A real node's process would end. */
  public void onFailure(Runnable stopProcess) {
    onFailure = stopProcess;
  }

  /** Whether all that was written to the log is durable. */
  public boolean isSynced() {
    return unsyncedLog.isEmpty();
  }

  /** How many records the log holds, over all groups. */
  public int logRecords() {
    return log.size();
  }

  /** How many writes of the log have been asked for. */
  public long logWrites() {
    return logWrites;
  }

  private final class Mount implements Disk {
    private final Loop loop;
    private final int owner = process;
    private final Reader reader = new StateReader(() -> state);
    private final InOrder syncs = new InOrder();
    private final InOrder writes = new InOrder();
    private final InOrder flushes = new InOrder();

    Mount(Loop loop) {
      this.loop = loop;
    }

    @Override
    public Reader log() {
      return log;
    }

    @Override
    public boolean logHasGap() {
      return logHasGap;
    }

    @Override
    public void syncLog(List<Change> changes, Runnable durable) {
      if (owner == process) {
        noteReplacedEntries(changes);
        unsyncedLog.add(changes);
        long upTo = ++logWrites;
        sync(syncs, () -> persist(unsyncedLog, logWrites - upTo, log), durable);
      }
    }

    @Override
    public Reader state() {
      return reader;
    }

    @Override
    public View freezeState(int group) {
      MemoryMap frozen = state.copy();
      return new StateReader(() -> frozen);
    }

    @Override
    public void writeState(List<Change> changes, Runnable readable) {
      writes.add(
          random.nextLong(syncMillis + 1),
          () -> {
            write(changes);
            forgetDeletedRot(changes);
            readable.run();
          });
    }

    @Override
    public void restoreWrites(int group, long generation) {
      if (owner == process) {
        MemoryDisk.this.restoreWrites(new Generation(group, generation));
      }
    }

    @Override
    public void flushState(int group, Runnable durable) {
      Unflushed own = unflushed(group);
      long upTo = own.count;
      sync(flushes, () -> persist(own.writes, own.count - upTo, flushedState), durable);
    }

    @Override
    public @Nullable Damage stateDamage(int group, long generation) {
      return damageFound.get(new Generation(group, generation));
    }

    @Override
    public long roomForLog(int group) {
      return stateBytes(group);
    }

    @Override
    public long stateBytes(int group) {
      return state.bytes(
          new Generation(group, 0).firstKey(), new Generation(group + 1, 0).firstKey());
    }

    @Override
    public long spareBytes() {
      return MemoryDisk.this.spareBytes();
    }

    @Override
    public LogBudget logBudget() {
      return capacityBytes == Long.MAX_VALUE
          ? LogBudget.AMPLE
          : new LogBudget(log.bytes(new byte[0], new byte[] {-1}), spareBytes());
    }

    @Override
    public RoomForCopies.@Nullable Reservation reserveRoomForCopy(int group, boolean alone) {
      return roomForCopies.reserve(roomForLog(group), alone);
    }

    @Override
    public void release(RoomForCopies.Reservation reservation) {
      reservation.release();
    }

    @Override
    public boolean takeLogLoss(int group) {
      return logLosses.remove(group);
    }

    private void sync(InOrder line, Runnable persist, Runnable durable) {
      line.add(
          syncMillis - syncMillis / 2 + random.nextLong(syncMillis / 2 * 2 + 1),
          () -> {
            if (failing) {
              onFailure.run();
            } else {
              persist.run();
              durable.run();
            }
          });
    }

    private static void persist(ArrayDeque<List<Change>> pending, long left, MemoryMap durable) {
      while (pending.size() > left) {
        durable.apply(pending.remove());
      }
    }

    @Override
    public @Nullable Mark mark(int group) {
      return marks.get(group);
    }

    @Override
    public void mark(int group, Mark mark) {
      if (owner == process) {
        marks.put(group, mark);
      }
    }

    /** Runs delayed tasks in the order in which they were added, whichever timer fires first. */
    private final class InOrder {
      private final ArrayDeque<Runnable> work = new ArrayDeque<>();

      void add(long millis, Runnable task) {
        work.add(task);
        loop.after(millis, this::runNext);
      }

      private void runNext() {
        if (hangs) {
          afterHang.add(() -> loop.soon(this::runNext));
        } else if (owner == process) {
          work.remove().run();
        }
      }
    }
  }
}
