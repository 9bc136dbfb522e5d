package dev.fermata.triggers;

import static java.util.Comparator.comparing;

import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Patterns;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;

/** Triggers as operators see them. */
final class TriggerListing {
  private static final int MAX_IDS_SHOWN = 5;

  private TriggerListing() {}

  static void read(Session session, Consumer<Json> then) {
    var definitions = new ArrayList<Definition>();
    var progress = new HashMap<String, TriggerState>();
    session.scan(
        List.of(Definition.queryAll(), Patterns.everyKeyOf(TriggerState.CHANNEL)),
        Triggers.MAX_TRIGGERS,
        row -> {
          if (row.getKey().isEmpty()) {
            Definition.parse(row.getTuple()).ifPresent(definitions::add);
          } else {
            progress.put(row.getKey(), TriggerState.parse(row.getTuple()));
          }
          return definitions.size() + progress.size() < 4 * Triggers.MAX_TRIGGERS;
        },
        () -> {
          long now = session.loop().wallMillis();
          var items =
              definitions.stream()
                  .filter(it -> !it.deleted())
                  .sorted(comparing(Definition::name))
                  .map(
                      it -> describe(it, progress.getOrDefault(it.name(), new TriggerState()), now))
                  .toList();
          then.accept(new JsonObject().with("triggers", new Json.Items(items)).json());
        });
  }

  static JsonObject describe(Definition definition) {
    return new JsonObject()
        .with("name", definition.name())
        .with("spec", definition.spec())
        .with("paused", definition.paused());
  }

  private static Json describe(Definition definition, TriggerState state, long nowMillis) {
    var open = state.runs.stream().filter(Run::isOpen).map(Run::id).toList();
    var json = describe(definition);
    json.fields().putAll(state.counts().fields());
    if (!definition.paused() && TriggerSpec.parse(definition.spec()) instanceof Schedule schedule) {
      long next = schedule.next(definition, state, nowMillis);
      if (next != Timetable.NEVER) {
        json.with("next", Instant.ofEpochMilli(next).toString());
      }
    }
    var shown = open.stream().limit(MAX_IDS_SHOWN).<Json>map(Json.Text::new).toList();
    return json.with("running", open.size())
        .with("retrying", state.runs.size() - open.size())
        .with("workflows", new Json.Items(shown))
        .json();
  }
}
