package dev.fermata.replication.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fermata.core.port.ObjectStore;
import dev.fermata.core.port.ObjectStore.Unavailable;

/**
 * The object that makes a place a token store. A bare mount point or a misspelt prefix is empty,
 * and would otherwise pass for the store of a cluster whose groups have never moved.
 *
 * <p>Invariant: only set-up writes the mark, at an operator's request. It holds a random id, by
 * which nodes can tell that they share one store. It also says whether the store is younger than
 * its cluster, and so may have missed moves.
 */
public final class TokenStoreMark {
  private static final String NAME = "fermata-token-store";
  private static final String PROBE = "tokens/probe";

  /** The second line of the mark of a store that was added to an existing cluster. */
  private static final String ADDED = "added";

  private static final String ADVICE =
      "If it is not mounted, or its URL is misspelt, fix that. If this cluster has used it since before marks existed, run 'fermata mark-token-store --used-before URL'. Mark a new place without that option";

  private TokenStoreMark() {}

  /**
   * Marks a place that has missed none of its cluster's moves, unless it has a mark. Checks it, and
   * returns the id of the mark that it has.
   */
  public static String write(ObjectStore store, String id) {
    tryConditionalWrites(store).create(NAME, (id + "\n").getBytes(UTF_8));
    return require(store);
  }

  /** The same for a place that an existing cluster has not used yet. */
  public static String writeAdded(ObjectStore store, String id) {
    return write(store, id + "\n" + ADDED);
  }

  /** Whether the store may have missed moves. Throws if the place has no mark. */
  static boolean isAdded(ObjectStore store) {
    return read(store).endsWith("\n" + ADDED);
  }

  /** Tries every kind of request that nodes make of a token store, and returns the mark's id. */
  static String check(ObjectStore store) {
    String id = require(store);
    tryConditionalWrites(store);
    return id;
  }

  /** Returns the mark's id, or throws if the place has none. */
  static String require(ObjectStore store) {
    return read(store).lines().findFirst().orElse("");
  }

  private static String read(ObjectStore store) {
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

  /** Returns the store, or throws if it lacks a right or a feature that nodes need. */
  static ObjectStore tryConditionalWrites(ObjectStore store) {
    byte[] content = "probe\n".getBytes(UTF_8);
    try {
      store.create(PROBE, content);
      TokenStore.requireRefusal(store, PROBE, content);
      store.compareAndSet(PROBE, content, content);
      return store;
    } catch (Unavailable e) {
      throw new Unavailable(
          "it needs the rights to get and put objects, and conditional writes, but: "
              + e.getMessage(),
          e);
    }
  }
}
