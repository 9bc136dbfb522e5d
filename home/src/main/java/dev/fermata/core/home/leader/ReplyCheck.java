package dev.fermata.core.home.leader;

import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Start;
import java.util.Optional;
import java.util.function.Consumer;

/** Tells a home whether a workflow's program could read an answer. */
public interface ReplyCheck {
  /**
   * Calls back with why the answer cannot be read as the class of that name, or with nothing. It
   * does so at once if this node has the program loaded.
   */
  void check(Start start, String answerType, Answer answer, Consumer<Optional<String>> then);
}
