package dev.fermata.verification.simulation.programs;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Generated programs, whose forks, races and timers depend on a count that transfers keep changing.
 * A run asks about each subject once, so no rewind may make a service see one twice.
 */
public final class Improvisations {
  public enum Figure {
    /** A call with the time and a random number. */
    CALL,
    /** A call that is made in a further branch if the part's item is missing. */
    MOVING_CALL,
    /** A call after a sleep whose length depends on the items. */
    SLEEP,
    /** A call races a timer, and another says which has won. */
    RACE,
    /** Its parts, if its item is there. */
    IF,
    /** Its parts, for each item. */
    EACH
  }

  public record Part(int id, Figure figure, int item, List<Part> parts) {}

  public record Score(String account, List<Part> parts) {}

  public record Played(long coins) {}

  record Coin() {}

  /** The items are the lowest bits of the count. */
  public static final int ITEMS = 3;

  private static final Channels<Coin> COINS = Channels.named("coins", Coin.class);

  private Improvisations() {}

  @Workflow
  public static Played improvise(Flow flow, Score score) {
    long coins = flow.count(COINS.at(score.account()));
    playAll(flow, score.parts(), coins, "");
    return new Played(coins);
  }

  private static boolean playAll(Flow flow, List<Part> parts, long coins, String within) {
    var played = new ArrayList<Part>();
    var names = new ArrayList<String>();
    for (var part : parts) {
      if (part.figure() != Figure.IF || has(coins, part.item())) {
        played.add(part);
        names.add(within + "/" + part.id());
      }
    }
    flow.forkEach(
            names, (branch, name) -> play(branch, played.get(names.indexOf(name)), coins, name))
        .join();
    return true;
  }

  private static boolean play(Flow flow, Part part, long coins, String name) {
    switch (part.figure()) {
      case CALL -> Oracle.ask(flow, Oracle.ASK_ONCE, name);
      case MOVING_CALL -> {
        if (has(coins, part.item())) {
          tell(flow, name, "");
        } else {
          flow.fork(branch -> tell(branch, name, "")).join();
        }
      }
      case SLEEP -> {
        flow.sleep(Duration.ofMillis(has(coins, part.item()) ? 20 : 200));
        Oracle.ask(flow, Oracle.ASK_ONCE, name);
      }
      case RACE -> tell(flow, name, race(flow, name, 5L << (2 * part.item())));
      case IF -> playAll(flow, part.parts(), coins, name);
      case EACH -> {
        var names = new ArrayList<String>();
        for (int item = 0; item < ITEMS; item++) {
          if (has(coins, item)) {
            names.add(name + "#" + item);
          }
        }
        flow.forkEach(names, (branch, each) -> playAll(branch, part.parts(), coins, each)).join();
      }
    }
    return true;
  }

  private static String race(Flow flow, String name, long millis) {
    var racers =
        flow.forkEach(
            List.of("answered", "late"),
            (branch, verdict) -> {
              if (verdict.equals("late")) {
                branch.sleep(Duration.ofMillis(millis));
              } else {
                branch.call(Oracle.ASK_ONCE, new Oracle.Question(name + " races", ""));
              }
              return verdict;
            });
    return racers.first(1).getFirst();
  }

  private static boolean tell(Flow flow, String subject, String detail) {
    try {
      flow.call(Oracle.ASK_ONCE, new Oracle.Question(subject, detail));
      return true;
    } catch (CallFailed e) {
      return false;
    }
  }

  private static boolean has(long coins, int item) {
    return (coins >> item & 1) == 1;
  }
}
