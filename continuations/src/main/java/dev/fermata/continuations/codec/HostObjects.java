package dev.fermata.continuations.codec;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says how the host's own objects are saved and copied. Its records, enums and exceptions can be
 * saved without help, and so can whatever a program holds in a constant.
 */
public interface HostObjects {
  /** For a host that has only records and enums. */
  HostObjects NONE = new HostObjects() {};

  /**
   * Returns the values that represent {@code object} in a checkpoint, such as a tag and an id, or
   * null if it cannot be saved. Parts may be anything savable, but must not refer back to the
   * object. Called once for each object, however many references it has.
   */
  default @Nullable List<?> takeApart(Object object) {
    return null;
  }

  /** The object that {@code parts} stand for. */
  default Object rebuild(List<?> parts) {
    throw new IllegalArgumentException("this host saves no objects of its own");
  }

  /**
   * Returns what a copy holds in place of {@code object}: by default the object itself. May be
   * called more than once, and may throw to refuse the copy.
   */
  default Object copy(Object object) {
    return object;
  }
}
