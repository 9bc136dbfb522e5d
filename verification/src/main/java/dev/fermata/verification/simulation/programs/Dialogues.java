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

/**
 * Looks at a fare, and then talks with a customer in each of its branches, as a script says. It
 * ends only when a gate opens, so every change of its data comes before its commit.
 */
public final class Dialogues {
  public record Words(String text) {}

  public record Nod() {}

  public record Fare(int version) {}

  public record Seat(int number) {}

  public record Balance(int cents) {}

  /** What the program does with the fare, apart from its steps. */
  public enum Use {
    /** Reads it, and commits nothing that depends on it. */
    IGNORED,
    /** Reads it, and returns it. */
    BOUGHT,
    /** Reads it, and at the end aborts if it is too dear. */
    CHECKED,
    /** Peeks at it, and returns what it saw. */
    PEEKED,
    /** Peeks at it, and at the end asks again until the fare that was confirmed is still there. */
    PINNED;

    public boolean peeks() {
      return this == PEEKED || this == PINNED;
    }
  }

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
    ORDER,
    /** For the answer to a deed, which the customer posts later. */
    POSTED,
    /** Looks at once and after each of four sleeps, on a channel of that step's own. */
    LOOKING,
    /** Sleeps, and then looks there once. */
    LOOKING_ONCE;

    public boolean looks() {
      return this == LOOKING || this == LOOKING_ONCE;
    }

    public boolean getsReplies() {
      return this != SLEEP && this != RACE;
    }
  }

  /** How a step that does not wait looks for its reply. */
  public enum Look {
    PEEK,
    TAKE,
    EXACT_READ,
    COUNT,
    TAKE_A_NOD,
    COUNT_NODS,
    COUNT_EXACT_NODS;

    /** Whether the reply is a tuple without fields. */
    public boolean isForNods() {
      return compareTo(TAKE_A_NOD) >= 0;
    }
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
      String name,
      Manner manner,
      Look look,
      int millis,
      boolean byDeeds,
      boolean tells,
      Change change) {
    /** Whether a reply that comes late makes one of its matches false. */
    public boolean claimsSilence() {
      return manner.looks() && look != Look.PEEK;
    }
  }

  /**
   * @param key that of its channel
   */
  public record Topic(int number, Source source, String key, List<Step> steps) {}

  /**
   * @param takesASeat whether it takes one of two seats before it talks
   * @param debits whether it takes one cent from a balance after it has talked
   */
  public record Script(
      String key, Use use, boolean takesASeat, boolean debits, List<Topic> topics) {
    /** The topic that a request belongs to, which begins with the name of its step. */
    public Topic topicOf(String request) {
      return topics.get(request.charAt(0) - '0');
    }

    public Step stepOf(String request) {
      return topicOf(request).steps().get(request.charAt(2) - '0');
    }

    public List<Step> steps() {
      return topics.stream().flatMap(topic -> topic.steps().stream()).toList();
    }
  }

  /**
   * @param message the id of the message that it came in, or empty
   * @param receivedAtMillis that of the message
   */
  public record Heard(String text, String message, long receivedAtMillis) {
    static Heard of(String text) {
      return new Heard(text, "", 0);
    }
  }

  /**
   * @param clockMillis what the clock said after a reply, or 0 without one
   */
  public record Exchange(String request, Heard heard, long clockMillis) {}

  /**
   * A number that the script has no use for is {@link #UNUSED}.
   *
   * @param confirmation the reply to the last request to confirm a new fare, or empty
   */
  public record Minutes(
      int fare, int seat, int balance, List<List<Exchange>> topics, String confirmation) {}

  public static final int UNUSED = -1;
  public static final int FIRST_DEAR_FARE = 2;
  public static final String TOO_DEAR = "too-dear";
  public static final String CONFIRM = "confirm ";
  public static final String SERVICE = "customer";
  public static final String NOTHING = "nothing";
  public static final String HEARD = " heard ";
  public static final String YES_TO = "yes to ";
  public static final String DONE = "done";
  public static final List<String> RUNNERS = List.of("left", "right", "courier");
  public static final List<Mailbox<Words, Words>> MAILBOXES =
      List.of(
          Mailbox.of("one", Words.class, Words.class),
          Mailbox.of("two", Words.class, Words.class),
          Mailbox.of("courier", Words.class, Words.class));

  public static final Mailbox<Words, Words> CONFIRMATIONS =
      Mailbox.of("confirmations", Words.class, Words.class);

  private static final Channels<Fare> FARES = Channels.named("fares", Fare.class);
  private static final Channels<Seat> SEATS = Channels.named("stalls", Seat.class);
  private static final Channels<Balance> BALANCES = Channels.named("balances", Balance.class);
  private static final Channels<Words> GATES = Channels.named("gates", Words.class).asStock();
  private static final Channels<Words> WORDS = Channels.named("words", Words.class);
  private static final Channels<Nod> NODS = Channels.named("nods", Nod.class);
  private static final Operation<Words, Words> SAY =
      Operation.of(SERVICE, "say", Words.class).keyed();

  private Dialogues() {}

  @Workflow
  public static Minutes dialogue(Flow flow, Script script) {
    var began = flow.now();
    var fares = FARES.at(script.key());
    var first = script.use().peeks() ? flow.peek(fares).orElseThrow() : flow.read(fares);
    int seat = script.takesASeat() ? flow.take(SEATS.at(script.key())).number() : UNUSED;
    // While this is blocked, each new fare is noticed at once.
    flow.spawn(branch -> branch.read(GATES.at(script.key())));

    var topics =
        flow.forkEach(script.topics(), (branch, it) -> new Speaker(branch, it, began).talk(first))
            .join();
    flow.call(SAY.question(), new Words(DONE));
    var fare = first;
    var confirmation = "";
    while (script.use() == Use.PINNED && flow.tryRead(fares.exactly(fare)).isEmpty()) {
      fare = flow.peek(fares).orElseThrow();
      flow.call(SAY, new Words(CONFIRM + fare.version()));
      confirmation = flow.receive(CONFIRMATIONS).body().text();
    }
    int balance = script.debits() ? debit(flow, script) : UNUSED;

    flow.read(GATES.at(script.key()));
    for (var topic : script.topics()) {
      flow.takeAll(WORDS.at(topic.key())); // A spare reply would undo a timeout.
    }
    if (script.use() == Use.CHECKED && fare.version() >= FIRST_DEAR_FARE) {
      throw flow.abort(TOO_DEAR);
    }
    boolean returnsFare = script.use() != Use.IGNORED && script.use() != Use.CHECKED;
    return new Minutes(returnsFare ? fare.version() : UNUSED, seat, balance, topics, confirmation);
  }

  private static int debit(Flow flow, Script script) {
    int cents = flow.take(BALANCES.at(script.key())).cents();
    flow.put(BALANCES.at(script.key()), new Balance(cents - 1));
    return cents;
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
        boolean isReply = step.manner().getsReplies() && !heard.text().equals(NOTHING);
        exchanges.add(new Exchange(request, heard, isReply ? flow.now().toEpochMilli() : 0));
        if (step.tells()) {
          say(step, request + HEARD + heard.text());
        }
      }
      return exchanges;
    }

    private Heard ask(Step step, String request) {
      var answer = say(step, request);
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
          yield heardIn(matched);
        }
        case RELAY, RACE -> {
          var other =
              flow.fork(_ -> step.manner() == Manner.RELAY ? listen() : say(step, request + "?"));
          var heard =
              flow.await(other.ended(), time).isPresent() ? other.join() : Heard.of(NOTHING);
          other.cancel();
          yield heard;
        }
        case POSTED -> answer;
        case LOOKING -> {
          var heard = look(step, request);
          for (int i = 0; i < 4 && heard.equals(NOTHING); i++) {
            flow.sleep(time.dividedBy(4));
            heard = look(step, request);
          }
          yield Heard.of(heard);
        }
        case LOOKING_ONCE -> {
          flow.sleep(time);
          yield Heard.of(look(step, request));
        }
        case SLEEP, ORDER -> sleep(time);
      };
    }

    private Heard poll(Manner manner, Duration time) {
      var heard = Heard.of(NOTHING);
      for (int i = 0; heard.text().equals(NOTHING); i++) {
        if (i == 4 || (manner == Manner.POLLING_UNTIL && flow.now().isAfter(began.plus(time)))) {
          break;
        }
        heard = listen(time.dividedBy(4));
      }
      return heard;
    }

    /** Where it does not see the words, it takes them for a yes to its request. */
    private String look(Step step, String request) {
      var words = WORDS.at(topic.key() + "/" + step.name());
      var nods = NODS.at(words.key());
      var yes = YES_TO + request;
      return switch (step.look()) {
        case PEEK -> flow.peek(words).map(Words::text).orElse(NOTHING);
        case TAKE -> flow.tryTake(words).map(Words::text).orElse(NOTHING);
        case EXACT_READ -> flow.tryRead(words.exactly(new Words(yes))).isPresent() ? yes : NOTHING;
        case COUNT -> flow.count(words) > 0 ? yes : NOTHING;
        case TAKE_A_NOD -> flow.tryTake(nods.exactly(new Nod()), 1) ? yes : NOTHING;
        case COUNT_NODS -> flow.count(nods) > 0 ? yes : NOTHING;
        case COUNT_EXACT_NODS -> flow.count(nods.exactly(new Nod())) > 0 ? yes : NOTHING;
      };
    }

    private Heard order(Step step, String request) {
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
      return Heard.of(String.join(",", runners.first(RUNNERS.size())));
    }

    private Heard say(Step step, String text) {
      return Heard.of(flow.call(step.byDeeds() ? SAY : SAY.question(), new Words(text)).text());
    }

    private Heard sleep(Duration time) {
      flow.sleep(time);
      return Heard.of(NOTHING);
    }

    private Heard listen() {
      return heardIn(flow.await(replies()));
    }

    private Heard listen(Duration time) {
      return flow.await(replies(), time).map(this::heardIn).orElse(Heard.of(NOTHING));
    }

    private Match replies() {
      var mailbox = MAILBOXES.get(topic.number()).next();
      var channel = WORDS.at(topic.key()).take();
      if (topic.source() == Source.EITHER) {
        return mailbox.or(channel);
      }
      return topic.source() == Source.MAILBOX ? mailbox : channel;
    }

    private Heard heardIn(Matched matched) {
      var channel = WORDS.at(topic.key()).take();
      var mailbox = MAILBOXES.get(topic.number()).next();
      if (matched.has(channel)) {
        return Heard.of(matched.get(channel).text());
      }
      if (!matched.has(mailbox)) {
        return Heard.of(NOTHING);
      }
      var message = matched.get(mailbox);
      return new Heard(message.body().text(), message.id(), message.receivedAt().toEpochMilli());
    }
  }
}
