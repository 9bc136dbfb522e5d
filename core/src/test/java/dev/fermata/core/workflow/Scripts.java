package dev.fermata.core.workflow;

import static dev.fermata.core.workflow.SharedTypes.A;

import dev.fermata.api.Copies;
import dev.fermata.api.Flow;
import dev.fermata.api.Fork;
import dev.fermata.api.Is;
import dev.fermata.api.Match;
import dev.fermata.api.Pattern;
import dev.fermata.api.Workflow;
import dev.fermata.core.workflow.SharedTypes.Item;
import java.util.ArrayList;
import java.util.List;

/** Plays a script of puts and matches on one channel, and reports what each step saw. */
final class Scripts {
  enum Verb {
    PUT,
    MATCH,
    COUNT,
    TAKE_ALL
  }

  enum Actor {
    ROOT,
    KEPT_CHILD,
    DROPPED_CHILD
  }

  /** The tuples from {@code low} to {@code high}. */
  record Part(int low, int high, int copies, boolean taking) {}

  /** Any verb but a match has just one part. */
  record Step(Actor actor, Verb verb, List<List<Part>> alternatives) {}

  record Script(List<Step> steps) {}

  /**
   * @param number a count, or the alternative that was chosen, or -1 for none
   * @param found for each part, the tuple of each copy
   */
  record Saw(int number, List<List<Integer>> found) {}

  record Trace(List<Saw> steps) {}

  private Scripts() {}

  /** A child's step is over before the next begins, but is joined or cancelled only at the end. */
  @Workflow
  static Trace play(Flow flow, Script script) {
    var reports = flow.privateChannel(Saw.class);
    var trace = new ArrayList<Saw>();
    var doomed = new ArrayList<Fork<Void>>();
    for (var step : script.steps()) {
      if (step.actor() == Actor.ROOT) {
        trace.add(perform(flow, step));
        continue;
      }
      var child = flow.spawn(branch -> branch.put(reports, perform(branch, step)));
      trace.add(flow.take(reports));
      if (step.actor() == Actor.DROPPED_CHILD) {
        doomed.add(child);
      }
    }
    doomed.reversed().forEach(Fork::cancel);
    return new Trace(trace);
  }

  private static Saw perform(Flow flow, Step step) {
    var first = step.alternatives().getFirst().getFirst();
    return switch (step.verb()) {
      case PUT -> {
        flow.put(A, new Item(first.low()), first.copies());
        yield new Saw(0, List.of());
      }
      case COUNT -> new Saw((int) flow.count(pattern(first)), List.of());
      case TAKE_ALL -> new Saw(0, List.of(flatten(flow.takeAll(pattern(first)))));
      case MATCH -> match(flow, step.alternatives());
    };
  }

  private static Saw match(Flow flow, List<List<Part>> alternatives) {
    var joins = new ArrayList<List<Match.Want<?>>>();
    for (var parts : alternatives) {
      joins.add(new ArrayList<>(parts.stream().map(Scripts::want).toList()));
    }
    var matched = flow.tryMatch(new Match.Choice(joins));
    if (matched.isEmpty()) {
      return new Saw(-1, List.of());
    }
    var parts = matched.get().parts();
    return new Saw(
        joins.indexOf(parts.stream().map(part -> part.want()).toList()),
        parts.stream().map(part -> flatten(part.found())).toList());
  }

  private static Match.Want<Item> want(Part part) {
    return new Match.Want<>(pattern(part), part.copies(), part.taking());
  }

  private static Pattern<Item> pattern(Part part) {
    if (part.low() < part.high()) {
      return part.high() - part.low() == 2
          ? A
          : A.where(Item::n, Is.between(part.low(), part.high()));
    }
    return part.copies() == 1 ? A.exactly(new Item(part.low())) : A.where(Item::n, part.low());
  }

  private static List<Integer> flatten(List<? extends Copies<?>> found) {
    var tuples = new ArrayList<Integer>();
    for (var copies : found) {
      for (int i = 0; i < copies.count(); i++) {
        tuples.add(((Item) copies.tuple()).n());
      }
    }
    return tuples;
  }
}
