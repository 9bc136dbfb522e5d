package dev.fermata.verification.checker;

import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Event.Change;
import dev.fermata.verification.history.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Compares each page of the change feed with the commits that lie between its positions. */
final class ChangePages {
  private static final int CHANGES_SHOWN = 3;

  private record Tuple(String channel, String key, String json) {}

  /** By channel, and then by position. */
  private final Map<String, NavigableMap<String, List<Change>>> committed = new HashMap<>();

  private final List<Violation> violations = new ArrayList<>();

  private ChangePages() {}

  static List<Violation> judge(List<Event.ChangePage> pages, List<Step> serial) {
    var judge = new ChangePages();
    if (!pages.isEmpty()) {
      serial.forEach(judge::add);
      pages.forEach(judge::compare);
    }
    return judge.violations;
  }

  /** A commit reports only its net change to each tuple. */
  private void add(Step step) {
    if (!(step instanceof Step.Commit commit)) {
      return;
    }
    var net = new LinkedHashMap<Tuple, Long>();
    for (var delta : commit.workflowEffects().deltas()) {
      net.merge(new Tuple(delta.channel(), delta.key(), delta.tuple()), delta.count(), Long::sum);
    }
    net.values().removeIf(count -> count == 0);
    var id = commit.name();
    net.forEach(
        (tuple, count) ->
            committed
                .computeIfAbsent(tuple.channel, _ -> new TreeMap<>())
                .computeIfAbsent(commit.position(), _ -> new ArrayList<>())
                .add(new Change(commit.position(), id, tuple.key, tuple.json, count)));
  }

  private void compare(Event.ChangePage page) {
    var positions = page.changes().stream().map(Change::position).toList();
    if (page.next().compareTo(page.after()) <= 0
        || !positions.equals(positions.stream().sorted().toList())) {
      violates(page, "is out of order: " + positions);
      return;
    }
    var byPosition = committed.getOrDefault(page.channel(), new TreeMap<>());
    if (byPosition.containsKey(page.next())) {
      violates(page, "ends at a commit, which the next page would skip or this one should lack");
    }
    var missing = new HashSet<Change>();
    byPosition.subMap(page.after(), false, page.next(), false).values().forEach(missing::addAll);
    var surplus = new ArrayList<Change>();
    for (var change : page.changes()) {
      var tuple = Json.canonical(change.tuple());
      if (!missing.remove(
          new Change(change.position(), change.workflow(), change.key(), tuple, change.count()))) {
        surplus.add(change);
      }
    }
    if (!missing.isEmpty() || !surplus.isEmpty()) {
      violates(
          page,
          "lacks %d changes, such as %s, and has %d too many, such as %s"
              .formatted(
                  missing.size(),
                  missing.stream().limit(CHANGES_SHOWN).toList(),
                  surplus.size(),
                  surplus.stream().limit(CHANGES_SHOWN).toList()));
    }
  }

  private void violates(Event.ChangePage page, String how) {
    violations.add(
        new Violation(
            Rule.CHANGE_FEED,
            "the page of '%s' from %s to %s %s"
                .formatted(page.channel(), page.after(), page.next(), how)));
  }
}
