package dev.fermata.core.program;

import com.google.protobuf.ByteString;
import dev.fermata.core.workflow.Program;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An LRU cache of loaded programs. All lanes of a process share it, so it is synchronized. */
public final class ProgramCache {
  static final int MAX_PROGRAMS = 64;

  private final SequencedMap<ByteString, Program> byLastUse = new LinkedHashMap<>(16, 0.75f, true);

  private final Function<ByteString, LoadResult> loader;

  public ProgramCache(Function<ByteString, LoadResult> loader) {
    this.loader = loader;
  }

  /** Loads a JAR. This is slow, so do not call it on the loop. */
  public LoadResult open(ByteString jar) {
    return loader.apply(jar);
  }

  synchronized @Nullable Program find(ByteString hash) {
    return byLastUse.get(hash);
  }

  /**
   * Caches a program, and returns the instance to use: another lane's, if that was cached first.
   */
  public synchronized Program keep(Program program) {
    var kept = byLastUse.computeIfAbsent(program.hash(), _ -> program);
    if (byLastUse.size() > MAX_PROGRAMS) {
      byLastUse.pollFirstEntry();
    }
    return kept;
  }
}
