package dev.fermata.replication.memory;

import dev.fermata.core.port.Loop;
import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Disk;
import dev.fermata.replication.schema.Mark;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One machine's data folder and outside marks, which outlive its processes. Each process {@link
 * #mount}s it. Whatever ends a process here also cuts off the disks that it had mounted.
 */
public final class MemoryDisk {
  /** A copy of the data folder. */
  public static final class Image {
    public static final Image EMPTY = new Image(new MemoryMap(), new MemoryMap());

    private final MemoryMap log;
    private final MemoryMap state;

    private Image(MemoryMap log, MemoryMap state) {
      this.log = log;
      this.state = state;
    }

    /** This image's log beside another's state, as a copy made while the node ran may have. */
    public Image withStateOf(Image other) {
      return new Image(log, other.state);
    }
  }

  private final RandomGenerator random;
  private final Map<Integer, Mark> marks = new HashMap<>();
  private final ArrayDeque<List<Change>> unsyncedLog = new ArrayDeque<>();
  private final ArrayDeque<List<Change>> unflushedState = new ArrayDeque<>();
  private MemoryMap log = new MemoryMap();
  private MemoryMap state = new MemoryMap();
  private MemoryMap flushedState = new MemoryMap();
  private long logWrites;
  private long stateWrites;
  private long syncMillis = 1;
  private boolean failing;
  private Runnable onFailure = () -> {};
  private int process;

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
    keepSome(unsyncedLog, log);
    keepSome(unflushedState, flushedState);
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
    return new Image(log.copy(), flushedState.copy());
  }

  /** The process dies, and its data folder is replaced. The marks stay. */
  public void restore(Image image) {
    crash();
    log = image.log.copy();
    flushedState = image.state.copy();
    state = flushedState.copy();
  }

  /** The process dies, and one bit of one record of its log flips. */
  public void corruptLog() {
    crash();
    log.corrupt(random);
  }

  /** How long a sync or a flush takes from now on, give or take half. */
  public void setSyncMillis(long millis) {
    syncMillis = millis;
  }

  /** No sync or flush succeeds until the next crash. */
  public void failSyncs() {
    failing = true;
  }

  /** What a failed sync does, besides never calling back. A real node's process would end. */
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
    public void syncLog(List<Change> changes, Runnable durable) {
      if (owner == process) {
        unsyncedLog.add(changes);
        long upTo = ++logWrites;
        sync(syncs, () -> persist(unsyncedLog, logWrites - upTo, log), durable);
      }
    }

    @Override
    public Reader state() {
      return state;
    }

    @Override
    public View freezeState() {
      return state.copy();
    }

    @Override
    public void writeState(List<Change> changes, Runnable readable) {
      writes.add(
          random.nextLong(syncMillis + 1),
          () -> {
            state.apply(changes);
            unflushedState.add(changes);
            stateWrites++;
            readable.run();
          });
    }

    @Override
    public void flushState(Runnable durable) {
      long upTo = stateWrites;
      sync(flushes, () -> persist(unflushedState, stateWrites - upTo, flushedState), durable);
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

    /** Work that ends in the order in which it began, whichever timer fires first. */
    private final class InOrder {
      private final ArrayDeque<Runnable> work = new ArrayDeque<>();

      void add(long millis, Runnable task) {
        work.add(task);
        loop.after(
            millis,
            () -> {
              if (owner == process) {
                work.remove().run();
              }
            });
      }
    }
  }
}
