package dev.fermata.core.rpc;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A callback that can be cancelled, for a queue that has no way to withdraw a request. Once
 * cancelled it keeps nothing on the heap, and the queue may drop it.
 */
public final class Callback<T> implements Consumer<T> {
  private @Nullable Consumer<T> action;

  public Callback(Consumer<T> action) {
    this.action = action;
  }

  public static boolean isCancelled(Consumer<?> consumer) {
    return consumer instanceof Callback<?> callback && callback.action == null;
  }

  /** Whether a queue of this length should drop its cancelled callbacks: at each power of two. */
  public static boolean isTimeToSweep(int length) {
    return length >= 1 << 10 && Integer.bitCount(length) == 1;
  }

  public void cancel() {
    action = null;
  }

  @Override
  public void accept(T value) {
    if (action != null) {
      action.accept(value);
    }
  }
}
