package dev.fermata.core.workflow.matching;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Pattern;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What only the program's records can tell about the tuples that a match looks at. */
@FunctionalInterface
public interface Fit {
  Fit ANY = (_, _) -> true;

  /**
   * A want's pattern in two stages, for a record whose constructor may change what it tests.
   *
   * @param coarse matches every stored tuple that may pass
   * @param passes whether a stored tuple matches the want as the program reads it
   * @param asRead the JSON of what the program reads
   */
  record Filter(Pattern coarse, Predicate<ByteString> passes, UnaryOperator<ByteString> asRead) {}

  /** Whether a committed tuple can serve this want at all. If not, it is malformed. */
  boolean test(int want, ByteString tuple);

  /** Names the code that {@link #test} runs for this want. Equal names give equal results. */
  default ByteString readerOf(int want) {
    return ByteString.copyFromUtf8("any");
  }

  /** Tests whether the program reads a tuple as having the field that an ordered want sorts by. */
  default Predicate<ByteString> declaresOrderOf(int want) {
    return _ -> true;
  }

  /** Null if the want's own pattern is right about the stored tuples. */
  default @Nullable Filter filterOf(int want) {
    return null;
  }
}
