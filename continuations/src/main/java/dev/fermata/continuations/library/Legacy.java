package dev.fermata.continuations.library;

import java.util.function.Supplier;

/** Keeps the stand-ins' earlier behaviour for old workflows, whose replay must not change. */
public final class Legacy {
  private static final ScopedValue<Boolean> ON = ScopedValue.newInstance();

  private Legacy() {}

  /** Runs code with {@link Text#scrub} in place of {@link Printed}, and no {@link EnumCursor}. */
  public static <T> T run(Supplier<T> code) {
    return ScopedValue.where(ON, true).call(code::get);
  }

  static boolean isOn() {
    return ON.isBound();
  }
}
