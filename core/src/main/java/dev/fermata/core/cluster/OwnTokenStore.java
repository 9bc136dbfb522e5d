package dev.fermata.core.cluster;

import dev.fermata.core.port.TokenStoreSetup;
import dev.fermata.core.schema.TokenStoreStep;
import java.util.HexFormat;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks this node's token store at its start, and does its part of {@link SharedStoreCheck}. */
final class OwnTokenStore {
  private static final Logger LOG = LoggerFactory.getLogger(OwnTokenStore.class);

  private final TokenStoreSetup store;
  private final RandomGenerator random;
  private boolean isAnswering;

  OwnTokenStore(TokenStoreSetup store, RandomGenerator random) {
    this.store = store;
    this.random = random;
  }

  /**
   * Logs what is wrong with the store, which would otherwise show only after a failure. A node that
   * is in no cluster yet cannot expect a mark.
   */
  void check(boolean isInCluster) {
    Consumer<String> warn = why -> LOG.warn("This node cannot use its token store: {}", why);
    if (isInCluster) {
      store.check(_ -> {}, warn);
    } else {
      store.checkRights(warn);
    }
  }

  /** Ignores a request while it works on another, since the founder asks again. */
  void answer(TokenStoreStep request, Consumer<TokenStoreStep> then) {
    if (isAnswering) {
      return;
    }
    isAnswering = true;
    Consumer<TokenStoreStep.Builder> reply =
        answer -> {
          isAnswering = false;
          then.accept(answer.build());
        };
    Consumer<String> found = id -> reply.accept(request.toBuilder().setId(id));
    Consumer<String> failed = why -> reply.accept(request.toBuilder().setTrouble(why));
    if (request.getMarks()) {
      String id = HexFormat.of().toHexDigits(random.nextLong());
      store.mark(id, request.getCluster(), found, failed);
    } else {
      store.check(found, failed);
    }
  }
}
