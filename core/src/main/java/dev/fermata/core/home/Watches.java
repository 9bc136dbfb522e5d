package dev.fermata.core.home;

import dev.fermata.core.journal.Workflow;
import dev.fermata.core.route.Asking;
import dev.fermata.core.route.Router;
import dev.fermata.core.schema.Blocked;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;
import dev.fermata.core.schema.Watch;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Waits on the space's shards for workflows that are blocked there, so that no worker has to. The
 * router registers each watch again when the shard's leader changes.
 */
final class Watches implements Duty {
  /**
   * For this long only the awaited tuples are watched. After it, so is all that the workflow has
   * observed; doing that at once would rewind it at every change of a busy channel.
   */
  private static final long FIRST_WAIT_MILLIS = 3_000;

  private static final long LATER_WAIT_MILLIS = 20_000;

  private final class Vigil {
    final String workflow;
    final long revision;
    final Map<Integer, Asking> asked = new TreeMap<>();

    Vigil(String workflow, long revision) {
      this.workflow = workflow;
      this.revision = revision;
    }

    void begin(Blocked blocked) {
      watch(
          blocked.getUntilList(),
          FIRST_WAIT_MILLIS,
          () -> goOn(blocked.toBuilder().addAllUntil(blocked.getClaimsList()).build()));
    }

    void goOn(Blocked everything) {
      watch(everything.getUntilList(), LATER_WAIT_MILLIS, () -> goOn(everything));
    }

    void watch(Iterable<Claim> claims, long waitMillis, Runnable ifUnchanged) {
      var watches = new TreeMap<Integer, Watch.Builder>();
      for (var claim : claims) {
        int shard = router.shardOf(claim.getPattern().getChannel().getKey());
        watches.computeIfAbsent(shard, _ -> Watch.newBuilder()).addClaims(claim);
      }
      watches.forEach(
          (shard, watch) -> {
            watch.setWaitMillis(waitMillis);
            var request = SpaceRequest.newBuilder().setWatch(watch);
            asked.put(
                shard, router.askSpace(shard, request, waitMillis, r -> onWatched(r, ifUnchanged)));
          });
    }

    void onWatched(SpaceResponse response, Runnable ifUnchanged) {
      stop();
      if (response.getWatched().getChanged()) {
        changed.accept(workflow);
      } else {
        ifUnchanged.run();
      }
    }

    void stop() {
      asked.values().forEach(Asking::cancel);
      asked.clear();
    }
  }

  private final Router router;
  private final Consumer<String> changed;
  private final Map<String, Vigil> vigils = new LinkedHashMap<>();

  Watches(Router router, Consumer<String> changed) {
    this.router = router;
    this.changed = changed;
  }

  @Override
  public void attend(Workflow workflow) {
    var blocked = workflow.blocked();
    var current = vigils.get(workflow.id());
    if (current != null && blocked != null && current.revision == workflow.revision()) {
      return;
    }
    if (current != null) {
      vigils.remove(workflow.id());
      current.stop();
    }
    if (blocked != null) {
      var vigil = new Vigil(workflow.id(), workflow.revision());
      vigils.put(workflow.id(), vigil);
      vigil.begin(blocked);
    }
  }

  @Override
  public void close() {
    vigils.values().forEach(Vigil::stop);
  }
}
