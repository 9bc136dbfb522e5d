package dev.fermata.testkit.review;

import static dev.fermata.testkit.review.Polls.ASK;
import static dev.fermata.testkit.review.Polls.RATE;
import static dev.fermata.testkit.review.Polls.STOCK;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.review.Polls.Amount;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A workflow that follows a script of matches, sleeps and races, and notes what each gave it. */
final class Timetables {
  enum Verb {
    TAKE,
    COUNT,
    READ,
    SLEEP,
    NOW,
    /** A question about a cue races a sleep in a branch that the cue does not reach. */
    RACE,
    /** The same, but the cue reaches both. */
    LATE_RACE,
    /** The same, with a sleep in place of the question. It is short if the cue is even. */
    DUEL,
    /** Asks about a cue, sleeps, and peeks for the result. */
    POLL
  }

  record Step(Verb verb, int channel) {}

  record Script(List<Step> steps) {}

  /** Each step has one value. That of a race or poll is its cue, negated if no answer came. */
  record Trace(List<Long> values) {}

  static final int CHANNELS = 3;
  static final Duration NAP = Duration.ofSeconds(12);
  private static final Channels<Amount> CUES = Channels.named("cues", Amount.class).asStock();
  static final Channel<Amount> SEATS = Channels.named("seats", Amount.class).asStock().at("");
  static final Channel<Amount> RESULTS = Channels.named("results", Amount.class).asStock().at("");

  private Timetables() {}

  static Channel<Amount> cue(int number) {
    return CUES.at("c" + number);
  }

  /** Its listener is blocked, so each change is noticed at once. */
  @Workflow
  static Trace timetable(Flow flow, Script script) {
    var listener = flow.fork(branch -> branch.read(STOCK));
    var values = new ArrayList<Long>();
    for (var step : script.steps()) {
      values.add(perform(flow, step, values.size()));
    }
    flow.publish(new Trace(values));
    listener.join();
    return new Trace(values);
  }

  private static long perform(Flow flow, Step step, long number) {
    var channel = cue(step.channel());
    switch (step.verb()) {
      case TAKE -> flow.take(SEATS);
      case COUNT -> flow.count(RATE);
      case SLEEP -> flow.sleep(NAP);
      case READ -> {
        return flow.read(channel).cents();
      }
      case NOW -> {
        return flow.now().toEpochMilli();
      }
      case POLL -> {
        long cue = flow.read(channel).cents();
        flow.call(ASK, new Amount(cue));
        flow.sleep(NAP);
        return flow.peek(RESULTS).isPresent() ? cue : -cue;
      }
      case RACE, LATE_RACE, DUEL -> {
        long early = step.verb() == Verb.RACE ? 0 : flow.read(channel).cents();
        var asked = flow.privateChannel(Amount.class);
        var asker =
            flow.spawn(
                branch -> {
                  long cue = early == 0 ? branch.tryRead(channel).orElseThrow().cents() : early;
                  branch.put(asked, new Amount(cue));
                  if (step.verb() == Verb.DUEL) {
                    branch.sleep(cue % 2 == 0 ? NAP.dividedBy(4) : NAP.multipliedBy(2));
                  } else {
                    branch.call(ASK, new Amount(100 * number + cue));
                  }
                });
        var timer =
            flow.spawn(
                branch -> {
                  branch.tryRead(CUES.at("none")); // So the sleep begins after the cue is read.
                  branch.sleep(NAP);
                });
        var answered = asker.ended();
        boolean hasWon = flow.await(answered.or(timer.ended())).has(answered);
        timer.cancel();
        asker.cancel();
        long cue = flow.take(asked).cents();
        return hasWon ? cue : -cue;
      }
    }
    return 0;
  }
}
