package dev.fermata.core.program;

import com.google.protobuf.ByteString;
import dev.fermata.core.workflow.Program;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An LRU cache of loaded programs, bounded by their number and their bytes. All lanes of a process
 * share it, so it is synchronized.
 */
public final class ProgramCache {
  static final int MAX_PROGRAMS = 64;

  private static final int HEAP_DIVISOR = 8;

  /** The largest JAR, and as much again for its unpacked files. */
  private static final long MIN_BYTES = 64 << 20;

  private final SequencedMap<ByteString, Program> byLastUse = new LinkedHashMap<>(16, 0.75f, true);

  /** Those that were dropped for their bytes. One that still runs must not be loaded twice. */
  private final Map<ByteString, WeakReference<Program>> dropped = new HashMap<>();

  private final Function<ByteString, LoadResult> loader;
  private final long maxBytes;

  /** The one large JAR that is being fetched or loaded. */
  private @Nullable Object turn;

  private boolean hasBeenFull;

  public ProgramCache(Function<ByteString, LoadResult> loader) {
    this(loader, 0);
  }

  public ProgramCache(Function<ByteString, LoadResult> loader, long heapBytes) {
    this.loader = loader;
    maxBytes = Math.max(MIN_BYTES, heapBytes / HEAP_DIVISOR);
  }

  /** Loads a JAR. This is slow, so do not call it on the loop. */
  public LoadResult open(ByteString jar) {
    return loader.apply(jar);
  }

  synchronized @Nullable Program find(ByteString hash) {
    var reference = dropped.remove(hash);
    var running = reference == null ? null : reference.get();
    return running == null ? byLastUse.get(hash) : keep(running);
  }

  /**
   * Caches a program, and returns the instance to use: another lane's, if that was cached first.
   */
  public synchronized Program keep(Program program) {
    var kept = byLastUse.computeIfAbsent(program.hash(), _ -> program);
    if (byLastUse.size() > MAX_PROGRAMS) {
      byLastUse.pollFirstEntry();
    }
    dropped.values().removeIf(reference -> reference.refersTo(null));
    while (byLastUse.size() > 1
        && byLastUse.values().stream().mapToLong(Program::heapBytes).sum() > maxBytes) {
      var oldest = byLastUse.pollFirstEntry();
      dropped.put(oldest.getKey(), new WeakReference<>(oldest.getValue()));
      hasBeenFull = true;
    }
    return kept;
  }

  /** Whether loading programs ahead of need might push out those that are in use. */
  synchronized boolean hasBeenFull() {
    return hasBeenFull;
  }

  synchronized boolean takeTurn(Object taker) {
    turn = turn == null ? taker : turn;
    return turn == taker;
  }

  synchronized void endTurn(Object taker) {
    turn = turn == taker ? null : turn;
  }
}
