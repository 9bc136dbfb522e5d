package dev.fermata.triggers;

import dev.fermata.core.backup.Backups;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.view.AgreedClock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs a {@link Controller} for each trigger, while this lane leads the shard of the definitions.
 */
public final class ControllerHost {
  private final Router router;
  private final ClientService client;
  private final AgreedClock clock;
  private final RestoreMarks marks;
  private final Loop loop;
  private final Session session;

  /** By stored name and revision. */
  private final Map<String, Controller> controllers = new LinkedHashMap<>();

  private Overview overview = Overview.of(List.of(), _ -> false);
  private boolean reading;

  public ControllerHost(
      Router router, ClientService client, AgreedClock clock, RestoreMarks marks, Loop loop) {
    this.marks = marks;
    this.router = router;
    this.client = client;
    this.clock = clock;
    this.loop = loop;
    this.session = new Session(client, loop, Namespace.DEFAULT, _ -> reading = false);
    loop.every(loop.timings().workflow().triggerPollMillis, this::tick);
  }

  private void tick() {
    if (!controllers.isEmpty()) {
      clock.refresh();
    }
    if (!isResponsible()) {
      follow(List.of());
    } else if (!reading) {
      reading = true;
      Directory.findAll(
          session,
          found ->
              marks.read(
                  session,
                  isMarked -> {
                    reading = false;
                    overview = Overview.of(found, isMarked);
                    follow(found);
                  }));
    }
  }

  private boolean isResponsible() {
    var view = router.view();
    return view.getGroupsCount() > 0
        && !view.getWriteMode().getReadOnly()
        && router.leads(Groups.ofShard(router.shardOf(Definition.ALL.getKey())));
  }

  private void follow(List<Directory.Entry> triggers) {
    var wanted = new LinkedHashMap<String, Directory.Entry>();
    for (var it : triggers) {
      wanted.put(
          it.namespace().stored(it.definition().name()) + " " + it.definition().revision(), it);
    }
    controllers.forEach(
        (key, controller) -> {
          if (!wanted.containsKey(key)) {
            controller.stop();
          }
        });
    if (controllers.isEmpty() && !wanted.isEmpty()) {
      clock.refresh();
    }
    controllers.keySet().retainAll(wanted.keySet());
    wanted.forEach(
        (key, it) ->
            controllers.computeIfAbsent(
                key,
                _ ->
                    new Controller(
                        it.namespace(),
                        it.definition(),
                        () -> overview,
                        origin(),
                        clock,
                        client,
                        loop)));
  }

  /** The backup that this cluster was restored from, or empty. */
  private String origin() {
    return router.view().hasOrigin() ? Backups.text(router.view().getOrigin()) : "";
  }
}
