package dev.fermata.replication;

import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.TokenStore;
import dev.fermata.replication.host.TokenStore.Verdict;
import dev.fermata.replication.schema.Survivors;
import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What this replica has learned from the token store about namings of survivors. */
final class Verdicts {
  private static final Logger LOG = LoggerFactory.getLogger(Verdicts.class);

  /** Only the last two namings matter, and a verdict that is forgotten is asked for again. */
  private static final int MAX_KNOWN = 4;

  private final Host host;
  private final int group;
  private final SequencedMap<Long, Verdict> known = new LinkedHashMap<>();
  private boolean asking;
  private boolean warned;
  private OptionalLong registered = OptionalLong.empty();
  private long registersAt;

  Verdicts(Host host, int group) {
    this.host = host;
    this.group = group;
  }

  @Nullable Verdict on(Survivors naming) {
    return known.get(naming.getId());
  }

  /** Whether the store has not answered the last request for a verdict. */
  boolean isAwaited() {
    return asking || warned;
  }

  /** An id for a new naming, if the store has one registered. Otherwise it is asked for that. */
  OptionalLong takeNamingId() {
    OptionalLong taken = registered;
    registered = OptionalLong.empty();
    TokenStore store = host.tokenStore();
    if (taken.isEmpty() && store != null && host.now() >= registersAt) {
      long id = host.uniqueNumber();
      registersAt = Long.MAX_VALUE;
      store.register(
          group,
          id,
          () -> {
            registered = OptionalLong.of(id);
            registersAt = 0;
          },
          _ -> {
            registersAt = host.now() + host.timings.raft().leaderTimeoutMillis;
          });
    }
    return taken;
  }

  /** Asks for a verdict, which is the wanted one unless another replica has asked before. */
  void seek(Survivors naming, Verdict wanted) {
    TokenStore store = host.tokenStore();
    if (store == null || asking || on(naming) != null) {
      return;
    }
    asking = true;
    store.decide(group, naming, wanted, verdict -> learn(naming, verdict), this::onFailure);
  }

  private void learn(Survivors naming, Verdict verdict) {
    LOG.info(
        "Group {}: the naming of {} as survivors is {}", group, naming.getVotersList(), verdict);
    asking = false;
    warned = false;
    known.put(naming.getId(), verdict);
    if (known.size() > MAX_KNOWN) {
      known.pollFirstEntry();
    }
  }

  private void onFailure(String why) {
    asking = false;
    if (!warned) {
      warned = true;
      LOG.warn("Group {}: an election waits for the token store: {}", group, why);
    }
  }
}
