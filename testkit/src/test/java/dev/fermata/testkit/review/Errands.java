package dev.fermata.testkit.review;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Follows a script, and returns all that it has got. Each input holds the time when it came. */
final class Errands {
  enum Verb {
    /** These five are on a record, which is rewritten. */
    READ,
    DEBIT,
    PEEK,
    PIN,
    FOLLOW,

    /** These are on an inbox, to which tuples are added. */
    WAIT,
    LOOK,
    LOOK_AT_ALL,
    GLANCE,

    RECEIVE,
    MAIL,
    ASK,
    ASK_ABOUT_THE_LAST,
    SLEEP,
    /** Makes a new claim and sleeps, so that all claims are checked. */
    CHECK,
    SKIP_IF_ODD
  }

  record Step(Verb verb, int channel) {}

  record Script(List<Step> steps) {}

  record Dated(long at) {}

  record Words(int step, long about) {}

  /**
   * @param at when that input came, or -1 if the step has said something
   */
  record Got(int step, long at) {}

  record Trace(List<Got> got) {}

  static final int CHANNELS = 3;
  static final Duration PATIENCE = Duration.ofSeconds(3);
  static final Mailbox<Dated, Dated> MESSAGES = Mailbox.of("messages", Dated.class, Dated.class);
  static final Operation<Words, Words> MAIL = Operation.of("post", "mail", Words.class).keyed();
  static final Operation<Words, Words> ASK = Operation.of("post", "ask", Words.class).question();

  private static final Channels<Dated> CLAIMS = Channels.named("claims", Dated.class).asStock();

  private Errands() {}

  static Channel<Dated> record(int number) {
    return Channels.named(number < 2 ? "records" : "others", Dated.class).at("" + number);
  }

  static Channel<Dated> inbox(int number) {
    return Channels.named("inboxes", Dated.class).at("" + number % 2);
  }

  @Workflow
  static Trace errand(Flow flow, Script script) {
    var got = new ArrayList<Got>();
    long last = 0;
    for (int i = 0; i < script.steps().size(); i++) {
      var step = script.steps().get(i);
      if (step.verb() == Verb.SKIP_IF_ODD) {
        i += (int) (last % 2);
        continue;
      }
      for (var input : take(flow, i, step, last)) {
        got.add(new Got(i, input.at()));
        last = input.at() < 0 ? last : input.at();
      }
    }
    return new Trace(got);
  }

  private static List<Dated> take(Flow flow, int number, Step step, long last) {
    var record = record(step.channel());
    var inbox = inbox(step.channel());
    return switch (step.verb()) {
      case READ -> List.of(flow.read(record));
      case DEBIT -> {
        var taken = flow.take(record);
        flow.put(record, taken);
        yield List.of(taken);
      }
      case PEEK -> flow.peek(record).stream().toList();
      case PIN ->
          flow.tryRead(record.exactly(new Dated(0))).isPresent()
              ? List.of(new Dated(0))
              : flow.peek(record).stream().toList();
      case FOLLOW -> flow.read(record, PATIENCE).stream().toList();
      case WAIT -> flow.take(inbox, PATIENCE).stream().toList();
      case LOOK -> flow.tryTake(inbox).stream().toList();
      case LOOK_AT_ALL -> flow.readAll(inbox).stream().map(it -> it.tuple()).toList();
      case GLANCE -> flow.peek(inbox).stream().toList();
      case RECEIVE ->
          flow.await(MESSAGES.next(), PATIENCE).map(it -> it.get(MESSAGES.next()).body()).stream()
              .toList();
      case MAIL, ASK, ASK_ABOUT_THE_LAST -> {
        long about = step.verb() == Verb.ASK_ABOUT_THE_LAST ? last : 0;
        flow.call(step.verb() == Verb.MAIL ? MAIL : ASK, new Words(number, about));
        yield List.of(new Dated(-1));
      }
      case SLEEP, CHECK, SKIP_IF_ODD -> {
        if (step.verb() == Verb.CHECK) {
          flow.count(CLAIMS.at("" + number));
        }
        flow.sleep(PATIENCE);
        yield List.of();
      }
    };
  }
}
