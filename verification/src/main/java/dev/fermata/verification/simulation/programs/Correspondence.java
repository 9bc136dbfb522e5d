package dev.fermata.verification.simulation.programs;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Match;
import dev.fermata.api.Message;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import dev.fermata.verification.simulation.programs.Improvisations.Cue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Answers letters until it has had enough silences. It reads a cue first, so it is rewound. */
public final class Correspondence {
  /**
   * @param reminds whether it tells a service of each silence but the last
   * @param usesTheCue whether it returns the cue, which also decides on the branch that listens
   * @param quotes whether its replies name the cue, so that a rewind leads to a conflict
   */
  public record Habit(
      String cue,
      int silences,
      long patienceMillis,
      boolean reminds,
      boolean usesTheCue,
      boolean quotes) {}

  public enum Wish {
    REPLY,
    REFUSAL,
    NOTHING
  }

  public record Letter(Wish wish, String padding) {}

  public record Answer(String text) {}

  /**
   * @param answer the text of its reply or refusal, or empty
   * @param silences how many had come before it
   */
  public record Taken(String id, String answer, int silences) {}

  /**
   * @param cues the one that it has read, or none if its habit has no use for it
   */
  public record Diary(List<Cue> cues, List<Taken> letters) {}

  public static final Mailbox<Letter, Answer> LETTERS =
      Mailbox.of("letters", Letter.class, Answer.class);

  /** The subject of a reminder, before its number. */
  public static final String SILENCE = "silence ";

  private static final Channels<Cue> CUES = Channels.named("cues", Cue.class);
  private static final Operation<Oracle.Question, Improvisations.Answer> ASK =
      Operation.of("oracle", "ask", Improvisations.Answer.class).keyed().question();

  private Correspondence() {}

  @Workflow
  public static Diary correspond(Flow flow, Habit habit) {
    var cue = flow.read(CUES.at(habit.cue()));
    return !habit.usesTheCue() || cue.items() % 2 == 0
        ? listen(flow, habit, cue)
        : flow.fork(branch -> listen(branch, habit, cue)).join();
  }

  private static Diary listen(Flow flow, Habit habit, Cue cue) {
    var errand = flow.spawn(branch -> ask(branch, "errand"));
    var letters = new ArrayList<Taken>();
    Match choice = errand.ended().or(LETTERS.next());
    for (int silences = 0; silences < habit.silences(); ) {
      var next = flow.await(choice, Duration.ofMillis(habit.patienceMillis()));
      if (next.isEmpty()) {
        silences++;
        if (habit.reminds() && silences < habit.silences()) {
          ask(flow, SILENCE + silences);
        }
      } else if (next.get().has(LETTERS.next())) {
        var letter = next.get().get(LETTERS.next());
        var text =
            letter.id()
                + " is number "
                + letters.size()
                + (habit.quotes() ? " at " + cue.madeAt() : "");
        letters.add(new Taken(letter.id(), answer(flow, letter, text), silences));
      } else {
        choice = LETTERS.next();
      }
    }
    return new Diary(habit.usesTheCue() ? List.of(cue) : List.of(), letters);
  }

  private static String answer(Flow flow, Message<Letter, Answer> letter, String text) {
    switch (letter.body().wish()) {
      case REPLY -> flow.reply(letter, new Answer(text));
      case REFUSAL -> flow.refuse(letter, text);
      case NOTHING -> {
        return "";
      }
    }
    return text;
  }

  private static void ask(Flow flow, String subject) {
    try {
      flow.call(ASK, new Oracle.Question(subject, ""));
    } catch (CallFailed _) {
      // Only the request matters.
    }
  }
}
