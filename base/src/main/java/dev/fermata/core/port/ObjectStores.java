package dev.fermata.core.port;

import java.util.function.Consumer;
import java.util.function.Function;

/** How a loop uses object stores without waiting for them. */
public interface ObjectStores {
  /** For a loop that can reach none. */
  ObjectStores NONE =
      new ObjectStores() {
        @Override
        public <T> void use(
            String url, Function<ObjectStore, T> work, Consumer<T> then, Consumer<String> failed) {
          failed.accept("this node cannot use object stores");
        }
      };

  /**
   * Does work with the store at a URL on another thread, and then calls one of the callbacks on the
   * loop. The work must share no mutable state with the loop. A silent store fails it within a
   * minute for each operation. The caller bounds how much it has open.
   *
   * @param failed gets the cause, in words for an operator
   */
  <T> void use(
      String url, Function<ObjectStore, T> work, Consumer<T> then, Consumer<String> failed);
}
