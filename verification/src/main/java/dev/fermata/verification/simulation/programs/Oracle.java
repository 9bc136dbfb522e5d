package dev.fermata.verification.simulation.programs;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;

/** The outside services of these programs. They answer anything, each time with a new ref. */
public final class Oracle {
  /**
   * @param subject tells a workflow's questions apart
   * @param detail what must not change, however often the program runs this line
   */
  public record Question(String subject, String detail) {}

  public record Answer(String ref) {}

  static final Operation<Question, Answer> ASK_ONCE = Operation.of("oracle", "once", Answer.class);
  static final Operation<Question, Answer> ASK =
      Operation.of("oracle", "keyed", Answer.class).keyed();
  static final Operation<Question, Answer> CONSULT = ASK.question();
  static final Operation<Question, Answer> NOTIFY =
      Operation.of("oracle", "notify", Answer.class).keyed();

  /** Its service may get an address only after it has been called. */
  static final Operation<Question, Answer> FILE = Operation.of("archive", "file", Answer.class);

  private Oracle() {}

  /** The answer's ref; empty if the call failed. */
  static String ask(Flow flow, Operation<Question, Answer> operation, String subject) {
    return ask(flow, operation, subject, "");
  }

  static String ask(
      Flow flow, Operation<Question, Answer> operation, String subject, String wording) {
    return askAt(flow, operation, subject, wording + flow.now());
  }

  /** For a call after a match. A reading of the clock from before that outlasts a rewind. */
  static String askAt(
      Flow flow, Operation<Question, Answer> operation, String subject, String time) {
    var detail = time + " " + flow.random(Long.MAX_VALUE);
    try {
      return flow.call(operation, new Question(subject, detail)).ref();
    } catch (CallFailed e) {
      return "";
    }
  }
}
