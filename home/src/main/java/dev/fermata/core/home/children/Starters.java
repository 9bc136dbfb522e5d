package dev.fermata.core.home.children;

import dev.fermata.core.home.task.TriggerRuns;
import dev.fermata.core.home.task.TriggerRuns.Listed;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.Starter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Asks parents and triggers which workflows they still list. Each gets one question at a time.
 * Those who ask meanwhile share the next one, so every answer is newer than its question.
 */
public final class Starters {
  private final Router router;
  private final TriggerRuns triggerRuns;

  /** For each starter with an open question, those who wait for the next. */
  private final Map<Starter, List<Consumer<Optional<Listed>>>> waiting = new HashMap<>();

  private final Map<Starter, PendingRequest> requests = new LinkedHashMap<>();
  private boolean closed;

  public Starters(Router router, TriggerRuns triggerRuns) {
    this.router = router;
    this.triggerRuns = triggerRuns;
  }

  /** Calls back with the ids, or with nothing if they cannot be read now. */
  void ask(Starter starter, Consumer<Optional<Listed>> then) {
    var next = waiting.get(starter);
    if (next == null) {
      send(starter, List.of(then));
    } else {
      next.add(then);
    }
  }

  void close() {
    closed = true;
    requests.values().forEach(PendingRequest::cancel);
  }

  private void send(Starter starter, List<Consumer<Optional<Listed>>> askers) {
    var next = new ArrayList<Consumer<Optional<Listed>>>();
    waiting.put(starter, next);
    Consumer<Optional<Listed>> answered =
        listed -> {
          if (closed) {
            return;
          }
          waiting.remove(starter);
          requests.remove(starter);
          if (!next.isEmpty()) {
            send(starter, next);
          }
          askers.forEach(asker -> asker.accept(listed));
        };
    if (starter.hasTrigger()) {
      triggerRuns.read(starter.getTrigger(), answered);
      return;
    }
    requests.put(
        starter,
        router.askHome(
            starter.getParent(),
            HomeRequest.newBuilder().setChildrenOf(starter.getParent()),
            response ->
                answered.accept(
                    response.hasChildren()
                        ? Optional.of(
                            new Listed(
                                Set.copyOf(response.getChildren().getIdsList()),
                                null,
                                response.getChildren().getOpen()))
                        : Optional.empty())));
  }
}
