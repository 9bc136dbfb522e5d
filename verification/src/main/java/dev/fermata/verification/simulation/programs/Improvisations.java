package dev.fermata.verification.simulation.programs;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Is;
import dev.fermata.api.Operation;
import dev.fermata.api.Pattern;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Generated programs, whose deeds, questions, races, timers and draws depend on cues that other
 * workflows keep changing.
 *
 * <p>Cues and answers say when they were made, so each branch can work out the earliest time at
 * which it can have come this far. It tells a service that time after its timers. A subject is
 * {@code slot=wording}, and no run has two wordings for one slot.
 */
public final class Improvisations {
  public enum Figure {
    /** Reads a cue, on which all that follows depends. */
    CUE,
    CALL,
    /** A call that is made in a further branch if the item is missing. */
    MOVING_CALL,
    /** A call whose timeout depends on the item. */
    HASTY_CALL,
    /** Two equal calls, or one if the item is missing. */
    TWINS,
    /** Two calls, in an order that depends on the item. */
    PAIR,
    /** A sleep that is longer with the item. */
    SLEEP,
    /** A sleep of one length. */
    REST,
    /** A call races a timer, and another says which has won. */
    RACE,
    /** Its parts, if the item is there. */
    IF,
    /** Its parts, in a branch for each item. */
    EACH,
    /** Its parts, side by side. */
    TOGETHER,
    /** One branch plays its parts, and tells another over a channel, which then rests. */
    RELAY
  }

  /** What a request says besides its slot. */
  public enum Wording {
    NOTHING,
    ITEM,
    CUE,
    CLOCK,
    DRAW
  }

  /** How a part makes its calls. */
  public record Manner(boolean deed, boolean keyed, Wording wording) {}

  public record Part(
      int id, Figure figure, int item, int millis, Manner manner, List<Part> parts) {}

  /**
   * @param tame whether it has no reason for a conflict: its deeds are always the same, in a row
   * @param forksFirst whether its first part, which reads a cue, has a branch of its own
   * @param waits how often it waits for a signal, beside its parts
   * @param patienceMillis the length of the first wait. Each is eight times the one before
   * @param fickle whether its first cue decides on their branch, their pattern and the first of
   *     them
   * @param chooses whether each is a choice between two channels
   */
  public record Score(
      int id,
      boolean tame,
      boolean forksFirst,
      List<Part> parts,
      int waits,
      int patienceMillis,
      boolean fickle,
      boolean chooses) {

    /** The key of the channel for a signal that is made at this time. */
    public String keyOfSignal(long madeAt) {
      return KEYS.get(chooses ? Long.bitCount(madeAt) % 2 : 0);
    }
  }

  public record Cue(String key, int items, long madeAt) {}

  public record Signal(int score, long madeAt) {}

  public record Answer(String ref, long madeAt) {}

  /**
   * @param ref empty if the run has had no answer
   * @param after when the last answer to a deed was made that the run had when it made this call
   */
  public record Made(String operation, String subject, String ref, long after) {}

  /**
   * @param signals when each wait's signal was made, or 0 if the wait timed out, or {@link
   *     #LEFT_OUT}
   */
  public record Played(List<Cue> cues, List<Made> calls, List<Long> signals, long notBefore) {}

  record Nod() {}

  /** What one branch knows. */
  private record Knowledge(Cue cue, long notBefore, long lastDeedAnswer) {}

  public static final long LEFT_OUT = -1;
  public static final int ITEMS = 3;
  public static final List<String> KEYS = List.of("k0", "k1");

  /** The first character of a slot whose call may be given up, and of one that has two calls. */
  public static final String HASTY = "~";

  public static final String TWIN = "*";

  /** The slots that say a time, and what a wait for a signal has got. */
  public static final String TIME = "time";

  public static final String HEARD = "heard";

  /** What the listener says after its last wait. No copy can be spare before that. */
  public static final String DONE = "done=0";

  private static final Channels<Cue> CUES = Channels.named("cues", Cue.class).asStock();
  private static final Channels<Signal> SIGNALS = Channels.named("signals", Signal.class);

  private static final Operation<Oracle.Question, Answer> DO_ONCE =
      Operation.of("oracle", "do-once", Answer.class);
  private static final Operation<Oracle.Question, Answer> DO =
      Operation.of("oracle", "do", Answer.class).keyed();
  private static final Operation<Oracle.Question, Answer> ASK_ONCE =
      Operation.of("oracle", "ask-once", Answer.class).question();
  private static final Operation<Oracle.Question, Answer> ASK =
      Operation.of("oracle", "ask", Answer.class).keyed().question();

  private Improvisations() {}

  @Workflow
  public static Played improvise(Flow flow, Score score) {
    var line = new Line(new Knowledge(new Cue("", 0, 0), 0, 0));
    var first = score.parts().getFirst();
    var blank = line.known;
    if (score.forksFirst()) {
      line = flow.fork(branch -> new Line(blank).play(branch, first, "")).join();
    } else {
      line.play(flow, first, "");
    }
    boolean skipsFirst = score.fickle() && line.has(0);
    boolean narrows = score.fickle() && line.has(1);
    if (score.fickle() && line.has(2)) {
      flow.spawn(_ -> {}).join();
    }
    var listener = flow.fork(branch -> listen(branch, score, skipsFirst, narrows));
    line.playAll(flow, score.parts().subList(1, score.parts().size()), "");
    return new Played(line.cues, line.calls, listener.join(), line.known.notBefore());
  }

  /** Returns the cue that it has replaced. */
  @Workflow
  public static Cue recue(Flow flow, Cue next) {
    var last = flow.take(CUES.at(next.key()));
    flow.put(CUES.at(next.key()), next);
    return last;
  }

  private static List<Long> listen(Flow flow, Score score, boolean skipsFirst, boolean narrows) {
    var first = signals(score, KEYS.getFirst(), narrows).take();
    var second = signals(score, KEYS.getLast(), narrows).take();
    var signals =
        new ArrayList<Long>(skipsFirst && score.waits() > 0 ? List.of(LEFT_OUT) : List.of());
    var line = new Line(new Knowledge(new Cue("", 0, 0), 0, 0));
    for (int wait = signals.size(); wait < score.waits(); wait++) {
      var patience = Duration.ofMillis((long) score.patienceMillis() << (3 * wait));
      var matched = flow.await(score.chooses() ? first.or(second) : first, patience);
      long signal = matched.map(it -> it.get(it.has(first) ? first : second).madeAt()).orElse(0L);
      signals.add(signal);
      line.call(flow, ASK_ONCE, HEARD + wait + "=" + signal);
    }
    if (signals.contains(0L)) {
      line.call(flow, ASK, DONE);
    }
    return signals;
  }

  private static Pattern<Signal> signals(Score score, String key, boolean narrows) {
    var own = SIGNALS.at(key).where(Signal::score, score.id());
    return narrows ? own.where(Signal::madeAt, Is.atLeast(0L)) : own;
  }

  /** One branch, with all that it and the branches that it has joined have done. */
  private static final class Line {
    final List<Cue> cues = new ArrayList<>();
    final List<Made> calls = new ArrayList<>();
    Knowledge known;

    Line(Knowledge known) {
      this.known = known;
    }

    Line playAll(Flow flow, List<Part> parts, String within) {
      for (var part : parts) {
        play(flow, part, within);
      }
      return this;
    }

    Line play(Flow flow, Part part, String within) {
      var slot = within + "/" + part.id();
      var operation = operationOf(part.manner());
      var before = known;
      boolean has = has(part.item());
      switch (part.figure()) {
        case CUE -> {
          var cue = flow.read(CUES.at(KEYS.get(part.item() % KEYS.size())));
          cues.add(cue);
          known = new Knowledge(cue, known.notBefore(), known.lastDeedAnswer());
          learn(cue.madeAt(), 0);
        }
        case CALL -> call(flow, operation, subject(flow, part, slot));
        case MOVING_CALL -> {
          var subject = subject(flow, part, slot);
          if (has) {
            call(flow, operation, subject);
          } else {
            join(flow.fork(branch -> new Line(before).call(branch, operation, subject)).join());
          }
        }
        case HASTY_CALL -> {
          var timeout = Duration.ofMillis(has ? part.millis() : part.millis() / 4);
          call(flow, operation.within(timeout), subject(flow, part, HASTY + slot));
        }
        case TWINS -> {
          var subject = subject(flow, part, TWIN + slot);
          var twin =
              flow.fork(
                  branch ->
                      has ? new Line(before).call(branch, operation, subject) : new Line(before));
          call(flow, operation, subject);
          join(twin.join());
        }
        case PAIR -> {
          call(flow, operation, slot + (has ? "a=" : "b="));
          call(flow, operation, slot + (has ? "b=" : "a="));
        }
        case SLEEP -> sleep(flow, has ? part.millis() : part.millis() / 4).tellTime(flow, slot);
        case REST -> {
          sleep(flow, part.millis());
          if (part.manner().keyed()) {
            tellTime(flow, slot);
          }
        }
        case RACE -> race(flow, part, slot);
        case IF -> playAll(flow, has ? part.parts() : List.of(), slot);
        case EACH -> {
          var slots = new ArrayList<String>();
          for (int item = 0; item < ITEMS; item++) {
            if (has(item)) {
              slots.add(slot + "#" + item);
            }
          }
          flow.forkEach(slots, (branch, it) -> new Line(before).playAll(branch, part.parts(), it))
              .join()
              .forEach(this::join);
        }
        case TOGETHER ->
            flow.forkEach(part.parts(), (branch, it) -> new Line(before).play(branch, it, slot))
                .join()
                .forEach(this::join);
        case RELAY -> relay(flow, part, slot);
      }
      return this;
    }

    private void race(Flow flow, Part part, String slot) {
      var operation = operationOf(part.manner());
      var subject = subject(flow, part, HASTY + slot);
      var before = known;
      var winner =
          flow.forkEach(
                  List.of(true, false),
                  (branch, calls) ->
                      calls
                          ? new Line(before).call(branch, operation, subject)
                          : new Line(before).sleep(branch, part.millis() / 4))
              .first(1)
              .getFirst();
      join(winner);
      if (winner.calls.isEmpty()) {
        calls.add(new Made(operation.name(), subject, "", before.lastDeedAnswer()));
        tellTime(flow, slot);
      }
      call(flow, operation, slot + (winner.calls.isEmpty() ? "=late" : "=answered"));
    }

    /** The tuple says nothing, so only the channel can pass on what the teller has met. */
    private void relay(Flow flow, Part part, String slot) {
      var news = flow.privateChannel(Nod.class);
      var before = known;
      var hearer =
          flow.spawn(
              branch -> {
                branch.take(news);
                branch.sleep(Duration.ofMillis(part.millis()));
              });
      var teller =
          flow.fork(
              branch -> {
                var line = new Line(before).playAll(branch, part.parts(), slot);
                branch.put(news, new Nod());
                return line;
              });
      join(teller.join());
      hearer.join();
      learn(known.notBefore() + 1_000L * part.millis(), 0);
      tellTime(flow, slot);
    }

    Line sleep(Flow flow, long millis) {
      flow.sleep(Duration.ofMillis(millis));
      learn(known.notBefore() + 1_000 * millis, 0);
      return this;
    }

    Line tellTime(Flow flow, String slot) {
      return call(flow, ASK_ONCE, TIME + slot + "=" + known.notBefore());
    }

    Line call(Flow flow, Operation<Oracle.Question, Answer> operation, String subject) {
      var answer = new Answer("", 0);
      try {
        answer = flow.call(operation, new Oracle.Question(subject, ""));
      } catch (CallFailed _) {
        // It goes on, and knows no more than before.
      }
      calls.add(new Made(operation.name(), subject, answer.ref(), known.lastDeedAnswer()));
      learn(answer.madeAt(), operation.isQuestion() ? 0 : answer.madeAt());
      return this;
    }

    private void join(Line other) {
      cues.addAll(other.cues);
      calls.addAll(other.calls);
      learn(other.known.notBefore(), other.known.lastDeedAnswer());
    }

    private void learn(long time, long deedAnswer) {
      known =
          new Knowledge(
              known.cue(),
              Math.max(known.notBefore(), time),
              Math.max(known.lastDeedAnswer(), deedAnswer));
    }

    private String subject(Flow flow, Part part, String slot) {
      return slot
          + "="
          + switch (part.manner().wording()) {
            case NOTHING -> "";
            case ITEM -> String.valueOf(has(part.item()));
            case CUE -> String.valueOf(known.cue().madeAt());
            case CLOCK -> String.valueOf(flow.now().toEpochMilli());
            case DRAW -> String.valueOf(flow.random(Long.MAX_VALUE));
          };
    }

    private boolean has(int item) {
      return (known.cue().items() >> item & 1) == 1;
    }

    private static Operation<Oracle.Question, Answer> operationOf(Manner manner) {
      if (manner.deed()) {
        return manner.keyed() ? DO : DO_ONCE;
      }
      return manner.keyed() ? ASK : ASK_ONCE;
    }
  }
}
