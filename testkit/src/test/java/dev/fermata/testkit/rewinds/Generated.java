package dev.fermata.testkit.rewinds;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Fork;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/** Runs a generated tree of steps, whose forks, races and timers depend on what it has matched. */
final class Generated {
  enum Kind {
    SEQUENCE,
    /** Runs its steps only if its item is there, and otherwise nothing. */
    IF,
    /** Runs its steps in this branch if its item is there, and otherwise in a fork. */
    MOVE,
    FORK_EACH,
    FORK_LOOP,
    /** Forks each of its steps. */
    FORKS,
    /** Races a call against a timer, and tells who has won. */
    RACE,
    SLEEP,
    /** A call whose request others make too. */
    COMMON_CALL,
    /** A call of its own, with the time and a random number. */
    CALL
  }

  record Step(int id, Kind kind, int item, List<Step> steps) {}

  record Item(int number) {}

  /**
   * @param subject what a single run asks only once, or "common"
   * @param detail what a rewind may change
   */
  record Ask(String subject, String detail) {}

  static final Channels<Item> ITEMS = Channels.named("items", Item.class);
  static final Operation<Ask, Ask> ASK = Operation.of("oracle", "ask", Ask.class);
  static final Operation<Ask, Ask> RACER = Operation.of("oracle", "race", Ask.class);
  static final Operation<Ask, Ask> GATE = Operation.of("gate", "pass", Ask.class).question();

  /** All calls of a workflow with this id are questions. */
  static final String QUESTIONS = "questions";

  private Generated() {}

  /** Tells the gate what it has matched, so the test knows of each run and can rewind it. */
  @Workflow
  static String generated(Flow flow, Step root) {
    var numbers = new TreeSet<Integer>();
    flow.readAll(ITEMS.at("all")).forEach(copies -> numbers.add(copies.tuple().number()));
    run(flow, root, List.copyOf(numbers), "");
    flow.call(GATE, new Ask(numbers.toString(), ""));
    return numbers.toString();
  }

  /** The name holds no position, so it stays the same while other items come and go. */
  private static boolean run(Flow flow, Step step, List<Integer> items, String within) {
    var name = within + "/" + step.id();
    switch (step.kind()) {
      case SEQUENCE -> runAll(flow, step, items, name);
      case IF -> {
        if (items.contains(step.item())) {
          runAll(flow, step, items, name);
        }
      }
      case MOVE -> {
        var ask = new Ask(name, "");
        if (items.contains(step.item())) {
          ask(flow, ASK, ask);
        } else {
          flow.fork(branch -> ask(branch, ASK, ask)).join();
        }
      }
      case FORK_EACH ->
          flow.forkEach(
                  items.stream().map(item -> name + "#" + item).toList(),
                  (branch, each) -> runAll(branch, step, items, each))
              .join();
      case FORK_LOOP ->
          flow.forkEach(List.of(name), (branch, it) -> loop(branch, items, it)).join();
      case FORKS -> {
        var names = step.steps().stream().map(each -> name + " " + each.id()).toList();
        flow.forkEach(
                names,
                (branch, it) -> run(branch, step.steps().get(names.indexOf(it)), items, name))
            .join();
      }
      case RACE -> race(flow, name);
      case SLEEP -> flow.sleep(Duration.ofSeconds(1 + step.item()));
      case COMMON_CALL -> ask(flow, ASK, new Ask("common", ""));
      case CALL -> flow.forkEach(List.of(name), Generated::draw).join();
    }
    return true;
  }

  private static boolean loop(Flow flow, List<Integer> items, String name) {
    var all = new ArrayList<>(items);
    all.addAll(List.of(-1, -2));
    var forks = new ArrayList<Fork<Boolean>>();
    for (int item : all) {
      forks.add(flow.fork(branch -> draw(branch, name + "#" + item)));
    }
    for (var fork : forks) {
      fork.join();
    }
    return true;
  }

  private static boolean runAll(Flow flow, Step step, List<Integer> items, String name) {
    for (var each : step.steps()) {
      run(flow, each, items, name);
    }
    return true;
  }

  private static Ask ask(Flow flow, Operation<Ask, Ask> operation, Ask ask) {
    return flow.call(flow.id().equals(QUESTIONS) ? operation.question() : operation, ask);
  }

  private static boolean draw(Flow flow, String name) {
    ask(flow, ASK, new Ask(name, flow.now() + " " + flow.random(Long.MAX_VALUE)));
    return true;
  }

  private static void race(Flow flow, String name) {
    var racers =
        flow.forkEach(
            List.of(name + " answered", name + " late"),
            (branch, verdict) -> {
              if (verdict.endsWith("late")) {
                branch.sleep(Duration.ofSeconds(2));
              } else {
                ask(branch, RACER, new Ask(name, ""));
              }
              return verdict;
            });
    ask(flow, ASK, new Ask(name, racers.first(1).getFirst()));
  }
}
