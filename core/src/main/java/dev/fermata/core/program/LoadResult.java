package dev.fermata.core.program;

import com.google.protobuf.ByteString;
import dev.fermata.core.workflow.Program;
import java.util.List;

/** What the loader made of a JAR, as a value that can cross between threads. */
public sealed interface LoadResult {
  record Accepted(Program program) implements LoadResult {}

  record Refused(List<String> errors) implements LoadResult {}

  /** Slow: keep it off the loop. */
  static LoadResult of(ByteString jar) {
    try {
      return new Accepted(Program.load(jar));
    } catch (Program.Refused refused) {
      return new Refused(refused.errors());
    }
  }
}
