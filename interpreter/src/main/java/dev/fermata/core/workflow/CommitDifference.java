package dev.fermata.core.workflow;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Start;
import dev.fermata.core.tuple.Json;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Words all in which the endings of two replays differ: the result, the takes and puts, and the
 * calls and workflows that follow the commit.
 *
 * <p>Invariant: no value that differs is left out or cut short.
 */
final class CommitDifference {
  /** Of a longer value only the fields that differ are named. */
  private static final int MAX_WHOLE_BYTES = 200;

  /**
   * One part of an ending.
   *
   * @param value empty if the act has none
   */
  private record Part(String act, ByteString value) {
    String text() {
      return value.isEmpty() ? act : act + ": " + value.toStringUtf8();
    }

    /** Null if the value is short, or is a request in another format, such as a form. */
    @Nullable Json longJson() {
      try {
        return value.size() > MAX_WHOLE_BYTES ? Json.parse(value) : null;
      } catch (Json.Malformed _) {
        return null;
      }
    }
  }

  private final StringBuilder text = new StringBuilder();

  private CommitDifference() {}

  static String between(Replay old, Replay changed) {
    var before = partsOf(old);
    var after = partsOf(changed);
    var difference = new CommitDifference();
    difference.add(without(before, after), without(after, before));
    return difference.text.isEmpty()
        ? "It would commit the same values, but in another order or with other settings.\n"
        : difference.text.toString();
  }

  private void add(List<Part> gone, List<Part> added) {
    var goneByAct = gone.stream().collect(groupingBy(Part::act));
    var addedByAct = added.stream().collect(groupingBy(Part::act));
    for (var part : added) {
      var olds = goneByAct.getOrDefault(part.act, List.of());
      boolean replacesOne =
          olds.size() == 1 && addedByAct.getOrDefault(part.act, List.of()).size() == 1;
      var old = replacesOne ? olds.getFirst().longJson() : null;
      var now = old == null ? null : part.longJson();
      if (now != null) {
        addFields(part.act, "", old, now);
        goneByAct.remove(part.act);
      } else {
        text.append("It would now ").append(part.text()).append('\n');
      }
    }
    gone.stream()
        .filter(it -> goneByAct.containsKey(it.act))
        .forEach(it -> text.append("It would no longer ").append(it.text()).append('\n'));
  }

  private void addFields(String act, String path, @Nullable Json old, @Nullable Json now) {
    if (old instanceof Json.Fields(var olds) && now instanceof Json.Fields(var news)) {
      var names = new TreeSet<>(olds.keySet());
      names.addAll(news.keySet());
      for (var name : names) {
        addFields(act, path.isEmpty() ? name : path + "." + name, olds.get(name), news.get(name));
      }
    } else if (old instanceof Json.Items(var olds) && now instanceof Json.Items(var news)) {
      for (int i = 0; i < Math.max(olds.size(), news.size()); i++) {
        addFields(act, path + "[" + i + "]", itemOf(olds, i), itemOf(news, i));
      }
    } else if (!textOf(old).equals(textOf(now))) {
      text.append(
          "It would now %s: %s is %s, and was %s\n"
              .formatted(act, path.isEmpty() ? "the value" : path, textOf(now), textOf(old)));
    }
  }

  private static @Nullable Json itemOf(List<Json> items, int index) {
    return index < items.size() ? items.get(index) : null;
  }

  private static String textOf(@Nullable Json value) {
    return value == null ? "absent" : value.withScale().toStringUtf8();
  }

  /** Equal parts count one by one, since a workflow may make the same call twice. */
  private static List<Part> without(List<Part> parts, List<Part> others) {
    var left = new HashMap<Part, Integer>();
    others.forEach(it -> left.merge(it, 1, Integer::sum));
    var rest = new ArrayList<Part>();
    for (var part : parts) {
      if (left.merge(part, -1, Integer::sum) < 0) {
        rest.add(part);
      }
    }
    rest.sort(Comparator.comparing(Part::text));
    return rest;
  }

  private static List<Part> partsOf(Replay replay) {
    var parts = new ArrayList<Part>();
    var stop = replay.stop();
    var commit = replay.commit();
    if (stop != null) {
      var act = "stop as %s %s".formatted(stop.getReason(), stop.getDetail());
      parts.add(new Part(act.strip(), ByteString.EMPTY));
    } else if (commit != null) {
      var actions = commit.actions();
      parts.add(new Part("return", commit.result()));
      commit.deltas().forEach(it -> parts.add(partOf(it)));
      actions.getWorkflowsList().forEach(it -> parts.add(partOf(it)));
      actions.getCallsList().forEach(it -> parts.add(partOf("call", it)));
      actions.getParticipantsList().forEach(it -> parts.add(partOf("prepare", it)));
      for (var confirm : actions.getConfirmsList()) {
        parts.add(new Part("confirm the prepare of event " + confirm.getEvent(), ByteString.EMPTY));
      }
    }
    return parts;
  }

  private static Part partOf(Delta delta) {
    var act =
        "%s %d on %s at %s"
            .formatted(
                delta.getChange() < 0 ? "take" : "put",
                Math.abs(delta.getChange()),
                delta.getChannel().getName(),
                delta.getChannel().getKey());
    return new Part(act, delta.getTuple());
  }

  /** An id that the program has not chosen follows from the type and the input. */
  private static Part partOf(Start child) {
    var id = child.getSpareId().isEmpty() ? "" : " as " + child.getWorkflow();
    return new Part("start " + child.getType() + id, child.getInput());
  }

  /** Names all that the service would see of the call. */
  private static Part partOf(String verb, Intent call) {
    var http = call.getHttp();
    var terms = new ArrayList<>(List.of(verb, call.getService() + "/" + call.getOperation()));
    terms.addAll(List.of(http.getMethod(), http.getTarget()));
    http.getHeadersList()
        .forEach(it -> terms.add("(%s: %s)".formatted(it.getName(), it.getValue())));
    if (call.getBusinessKey()) {
      terms.add("under the key " + call.getIdempotencyKey());
    }
    var act = terms.stream().filter(it -> !it.isEmpty()).collect(joining(" "));
    return new Part(act, call.getRequest());
  }
}
