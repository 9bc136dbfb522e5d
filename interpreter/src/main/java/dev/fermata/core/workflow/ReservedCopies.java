package dev.fermata.core.workflow;

import dev.fermata.api.Copies;
import dev.fermata.api.Pattern;
import dev.fermata.api.Reserved;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/**
 * The tuples of a granted {@link Reserved}, which also say what reservation that is. A further
 * component of the record would show in its JSON, its hash and its patterns, on which programs and
 * their journals depend.
 */
final class ReservedCopies<T extends Record> extends AbstractList<Copies<T>>
    implements RandomAccess {
  // Checkpoints store these fields in the order of their names.
  private final long lot;
  private final Pattern<T> pattern;
  private final List<Copies<T>> copies;

  ReservedCopies(long lot, Pattern<T> pattern, List<Copies<T>> copies) {
    this.lot = lot;
    this.pattern = pattern;
    this.copies = copies;
  }

  static <T extends Record> ReservedCopies<T> of(Reserved<T> reserved) {
    if (!reserved.isGranted()) {
      throw new IllegalArgumentException(
          "Only a granted result can be changed, and this is %s. After a refused change, use the earlier result."
              .formatted(reserved.outcome()));
    } else if (reserved.tuples() instanceof ReservedCopies<T> handle) {
      return handle;
    }
    throw new IllegalArgumentException(
        "This is not what reserve, resize or renew has returned. A copy that was built anew, or has"
            + " passed through a channel, names no reservation.");
  }

  long lot() {
    return lot;
  }

  Pattern<T> pattern() {
    return pattern;
  }

  @Override
  public Copies<T> get(int index) {
    return copies.get(index);
  }

  @Override
  public int size() {
    return copies.size();
  }
}
