package dev.fermata.core.program;

import com.google.protobuf.ByteString;
import dev.fermata.core.workflow.Program;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The programs that a process has used most lately. All its lanes share them, so it locks. */
public final class ProgramCache {
  private static final int MAX_PROGRAMS = 64;

  private final SequencedMap<ByteString, Program> byLastUse = new LinkedHashMap<>(16, 0.75f, true);

  private final Function<ByteString, LoadResult> loader;

  public ProgramCache(Function<ByteString, LoadResult> loader) {
    this.loader = loader;
  }

  /** Slow: keep it off the loop. */
  public LoadResult open(ByteString jar) {
    return loader.apply(jar);
  }

  synchronized @Nullable Program find(ByteString hash) {
    return byLastUse.get(hash);
  }

  /** Returns the program to use, which is another lane's if that was first. */
  public synchronized Program keep(Program program) {
    var kept = byLastUse.computeIfAbsent(program.hash(), _ -> program);
    if (byLastUse.size() > MAX_PROGRAMS) {
      byLastUse.pollFirstEntry();
    }
    return kept;
  }
}
