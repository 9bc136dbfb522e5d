package dev.fermata.continuations.runtime;

import org.jspecify.annotations.Nullable;

/** An iterator that can say which item its loop is at, so that a host can tell the turns apart. */
public interface Loop {
  /** Returns what {@code next} has last returned, or null if there is none or that is not known. */
  @Nullable Object item();
}
