package dev.fermata.continuations.library;

import java.util.function.Supplier;

/**
 * A version of the stand-ins' behaviour and of the checkpoints' shapes. A workflow keeps the
 * behaviour that it began with, since its replay must not change.
 */
public enum Edition {
  /** Has {@link Text#scrub} in place of {@link Printed}, and no {@link EnumCursor}. */
  FIRST,
  /** Searches the messages of exceptions for whatever looks like a class loader's identity. */
  SECOND,
  THIRD;

  public static final Edition LATEST = THIRD;

  private static final ScopedValue<Edition> CURRENT = ScopedValue.newInstance();

  /** Runs code with this edition's behaviour. */
  public <T> T run(Supplier<T> code) {
    return this == current() ? code.get() : ScopedValue.where(CURRENT, this).call(code::get);
  }

  static Edition current() {
    return CURRENT.orElse(LATEST);
  }

  public boolean isBefore(Edition other) {
    return compareTo(other) < 0;
  }
}
