package dev.fermata.replication.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fermata.core.port.ObjectStore;
import dev.fermata.core.port.ObjectStore.Unavailable;

/**
 * The object that makes a place a token store. A bare mount point or a misspelt prefix is empty,
 * and would otherwise pass for the store of a cluster whose groups have never moved.
 *
 * <p>Invariant: only set-up writes the mark, at an operator's request. It holds a random id, by
 * which nodes can tell that they share one store. It says nothing of what the store knows, since a
 * place can be marked long before or after a cluster begins to use it.
 */
public final class TokenStoreMark {
  private static final String NAME = "fermata-token-store";
  private static final String PROBE = "tokens/probe-";

  private static final String ADVICE =
      "If it is not mounted, or its URL is misspelt, fix that. If it is the right place, run 'fermata mark-token-store URL'";

  private TokenStoreMark() {}

  /** Marks a place unless it has a mark. Checks it, and returns the id of the mark that it has. */
  public static String write(ObjectStore store, String id) {
    tryConditionalWrites(store, "of-set-up").create(NAME, (id + "\n").getBytes(UTF_8));
    return require(store);
  }

  /** Tries every kind of request that nodes make of a token store, and returns the mark's id. */
  static String check(ObjectStore store, String node) {
    String id = require(store);
    tryConditionalWrites(store, node);
    return id;
  }

  /** Returns the mark's id, or throws if the place has none. */
  static String require(ObjectStore store) {
    byte[] mark;
    try {
      mark = store.get(NAME);
    } catch (Unavailable e) {
      throw new Unavailable("its mark cannot be read. %s. %s".formatted(e.getMessage(), ADVICE), e);
    }
    if (mark == null) {
      throw new Unavailable("it is not marked as a token store. " + ADVICE, null);
    }
    return new String(mark, UTF_8).strip();
  }

  /**
   * Returns the store, or throws if it lacks a right or a feature that nodes need. Each node writes
   * an object of its own, since a store may queue or refuse concurrent conditional writes of one.
   */
  static ObjectStore tryConditionalWrites(ObjectStore store, String node) {
    String probe = PROBE + node;
    byte[] content = "probe\n".getBytes(UTF_8);
    try {
      store.create(probe, content);
      TokenStore.requireRefusal(store, probe, content);
      store.compareAndSet(probe, content, content);
      return store;
    } catch (Unavailable e) {
      throw new Unavailable(
          "it needs the rights to get and put objects, and conditional writes, but: "
              + e.getMessage(),
          e);
    }
  }
}
