package dev.fermata.verification.simulation.programs;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Match;
import dev.fermata.api.Matched;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Reads a fare, and then talks with a customer in each of its branches, as a script says. */
public final class Dialogues {
  public record Words(String text) {}

  public record Fare(int version) {}

  /** How a step waits, after it has asked. */
  public enum Manner {
    TIMED,
    POLLING,
    /** One branch listens, and another sleeps. */
    FIRST,
    CHOICE,
    RELAY,
    /** Until a time from before the fare was read. */
    FIRM,
    POLLING_UNTIL,
    /** For no reply. */
    SLEEP,
    /** For a call, against a timer. */
    RACE,
    /** For a tuple on each of two channels and for a message, to see which come first. */
    ORDER
  }

  public enum Source {
    MAILBOX,
    OWN_CHANNEL,
    EITHER,
    COMMON_CHANNEL
  }

  /** What another fare does to a step. */
  public enum Change {
    NONE,
    REWORDED,
    LEFT_OUT,
    MOVED_TO_THE_FRONT
  }

  /**
   * @param tells whether a call tells the customer what the step has heard
   */
  public record Step(
      String name, Manner manner, int millis, boolean byDeeds, boolean tells, Change change) {}

  /**
   * @param key that of its channel
   */
  public record Topic(int number, Source source, String key, List<Step> steps) {}

  public record Script(String key, List<Topic> topics) {}

  public record Exchange(String request, String heard) {}

  public record Minutes(Fare fare, List<List<Exchange>> topics) {}

  public static final String SERVICE = "customer";
  public static final String NOTHING = "nothing";
  public static final String HEARD = " heard ";
  public static final String DONE = "done";
  public static final List<String> RUNNERS = List.of("left", "right", "courier");
  public static final List<Mailbox<Words, Words>> MAILBOXES =
      List.of(
          Mailbox.of("one", Words.class, Words.class),
          Mailbox.of("two", Words.class, Words.class),
          Mailbox.of("courier", Words.class, Words.class));

  private static final Channels<Fare> FARES = Channels.named("fares", Fare.class);
  private static final Channels<Words> WORDS = Channels.named("words", Words.class);
  private static final Operation<Words, Words> SAY =
      Operation.of(SERVICE, "say", Words.class).keyed();

  private Dialogues() {}

  @Workflow
  public static Minutes dialogue(Flow flow, Script script) {
    var began = flow.now();
    var fare = flow.read(FARES.at(script.key()));
    // While this is blocked, each new fare is noticed at once.
    flow.spawn(branch -> branch.read(WORDS.at(script.key())));

    var topics =
        flow.forkEach(script.topics(), (branch, it) -> new Speaker(branch, it, began).talk(fare))
            .join();
    flow.call(SAY.question(), new Words(DONE));
    flow.read(WORDS.at(script.key()));
    for (var topic : script.topics()) {
      flow.takeAll(WORDS.at(topic.key())); // A spare reply would undo a timeout.
    }
    return new Minutes(fare, topics);
  }

  private record Speaker(Flow flow, Topic topic, Instant began) {
    List<Exchange> talk(Fare fare) {
      var steps = new ArrayList<Step>();
      for (var step : topic.steps()) {
        switch (fare.version() % 2 == 0 ? Change.NONE : step.change()) {
          case NONE, REWORDED -> steps.addLast(step);
          case MOVED_TO_THE_FRONT -> steps.addFirst(step);
          case LEFT_OUT -> {}
        }
      }

      var exchanges = new ArrayList<Exchange>();
      for (var step : steps) {
        var request =
            step.name() + (step.change() == Change.REWORDED ? " at " + fare.version() : "");
        var heard = step.manner() == Manner.ORDER ? order(step, request) : ask(step, request);
        if (step.tells()) {
          say(step, request + HEARD + heard);
        }
        exchanges.add(new Exchange(request, heard));
      }
      return exchanges;
    }

    private String ask(Step step, String request) {
      say(step, request);
      var time = Duration.ofMillis(step.millis());
      return switch (step.manner()) {
        case TIMED -> listen(time);
        case FIRM -> {
          // A clock that jumps back must not make it wait for hours.
          var left = Duration.between(flow.now(), began.plus(time));
          yield listen(left.compareTo(time) < 0 ? left : time);
        }
        case POLLING, POLLING_UNTIL -> poll(step.manner(), time);
        case FIRST ->
            flow.forkEach(List.of(true, false), (_, listens) -> listens ? listen() : sleep(time))
                .first(1)
                .getFirst();
        case CHOICE -> {
          var sleeper = flow.fork(_ -> sleep(time));
          var matched = flow.await(sleeper.ended().or(replies()));
          sleeper.cancel();
          yield textOf(matched);
        }
        case RELAY, RACE -> {
          var other =
              flow.fork(_ -> step.manner() == Manner.RELAY ? listen() : say(step, request + "?"));
          var heard = flow.await(other.ended(), time).isPresent() ? other.join() : NOTHING;
          other.cancel();
          yield heard;
        }
        case SLEEP, ORDER -> sleep(time);
      };
    }

    private String poll(Manner manner, Duration time) {
      var heard = NOTHING;
      for (int i = 0; heard.equals(NOTHING); i++) {
        if (i == 4 || (manner == Manner.POLLING_UNTIL && flow.now().isAfter(began.plus(time)))) {
          break;
        }
        heard = listen(time.dividedBy(4));
      }
      return heard;
    }

    private String order(Step step, String request) {
      var runners =
          flow.forkEach(
              RUNNERS,
              (branch, runner) -> {
                branch.await(
                    runner.equals(RUNNERS.getLast())
                        ? MAILBOXES.getLast().next()
                        : WORDS.at(topic.key() + "/" + runner).take());
                return runner;
              });
      say(step, request);
      return String.join(",", runners.first(RUNNERS.size()));
    }

    private String say(Step step, String text) {
      return flow.call(step.byDeeds() ? SAY : SAY.question(), new Words(text)).text();
    }

    private String sleep(Duration time) {
      flow.sleep(time);
      return NOTHING;
    }

    private String listen() {
      return textOf(flow.await(replies()));
    }

    private String listen(Duration time) {
      return flow.await(replies(), time).map(this::textOf).orElse(NOTHING);
    }

    private Match replies() {
      var mailbox = MAILBOXES.get(topic.number()).next();
      var channel = WORDS.at(topic.key()).take();
      if (topic.source() == Source.EITHER) {
        return mailbox.or(channel);
      }
      return topic.source() == Source.MAILBOX ? mailbox : channel;
    }

    private String textOf(Matched matched) {
      var channel = WORDS.at(topic.key()).take();
      var mailbox = MAILBOXES.get(topic.number()).next();
      if (matched.has(channel)) {
        return matched.get(channel).text();
      }
      return matched.has(mailbox) ? matched.get(mailbox).body().text() : NOTHING;
    }
  }
}
