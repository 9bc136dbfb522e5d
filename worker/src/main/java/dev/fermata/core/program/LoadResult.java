package dev.fermata.core.program;

import com.google.protobuf.ByteString;
import dev.fermata.core.workflow.Program;
import java.util.List;

/** The result of loading a JAR, as a value that can be passed between threads. */
public sealed interface LoadResult {
  record Accepted(Program program) implements LoadResult {}

  record Refused(List<String> errors) implements LoadResult {}

  /** Loads a JAR. This is slow, so do not call it on the loop. */
  static LoadResult of(ByteString jar) {
    try {
      return new Accepted(Program.load(jar));
    } catch (Program.Refused refused) {
      return new Refused(refused.errors());
    }
  }
}
