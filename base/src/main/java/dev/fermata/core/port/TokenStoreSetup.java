package dev.fermata.core.port;

import java.util.function.Consumer;

/**
 * What set-up does with a node's token store. Each method calls back on the loop, either with the
 * id in the store's mark or with what is wrong, in words for an operator.
 */
public interface TokenStoreSetup {
  /**
   * Marks the place as a token store under this id, unless it has a mark already. Also records that
   * the store will see every move of a cluster that is about to be founded.
   */
  void mark(String id, String newCluster, Consumer<String> then, Consumer<String> failed);

  /** Checks that the store is marked, and that this node can do all that it needs to there. */
  void check(Consumer<String> then, Consumer<String> failed);

  /** Checks only the second half of that, for a node whose cluster has yet to be founded. */
  void checkRights(Consumer<String> failed);
}
