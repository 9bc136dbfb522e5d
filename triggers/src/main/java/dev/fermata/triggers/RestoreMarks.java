package dev.fermata.triggers;

import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Census;
import dev.fermata.core.schema.Request;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells which triggers come from a backup whose cluster may have gone on with them, and have not
 * been resumed. The homes know that, and it does not change in a cluster's life.
 */
public final class RestoreMarks {
  private final Router router;

  /** The clusters since the last such restore. It is empty if there was none. */
  private @Nullable List<String> trusted;

  public RestoreMarks(Router router) {
    this.router = router;
  }

  String thisCluster() {
    return router.view().getCluster();
  }

  /** Calls back with a test of whether a definition is marked. */
  void read(Session session, Consumer<Predicate<Definition>> then) {
    var known = router.view().hasOrigin() ? trusted : List.<String>of();
    if (known == null) {
      askAHome(session, () -> read(session, then));
    } else {
      then.accept(it -> !known.isEmpty() && !known.contains(it.trustedIn()));
    }
  }

  private void askAHome(Session session, Runnable then) {
    var isOver = new AtomicBoolean();
    Runnable fail = () -> session.failed().accept("The shard of the triggers does not serve.");
    var request =
        router.ask(
            Groups.ofShard(router.shardOf(Definition.ALL.getKey())),
            Request.newBuilder().setCensus(Census.getDefaultInstance()).build(),
            response -> {
              isOver.set(true);
              if (response.getCensus().hasRestores()) {
                trusted = response.getCensus().getRestores().getClustersList();
                then.run();
              } else {
                fail.run();
              }
            });
    session
        .loop()
        .after(
            session.loop().timings().request().timeoutMillis,
            () -> {
              if (!isOver.get()) {
                request.cancel();
                fail.run();
              }
            });
  }
}
