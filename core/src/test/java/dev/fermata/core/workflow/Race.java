package dev.fermata.core.workflow;

import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.util.List;

/** Tells a service which of two calls was answered first. */
final class Race {
  record Word(String text) {}

  private static final Operation<Word, Word> ASK = Operation.of("judge", "ask", Word.class);
  private static final Operation<Word, Word> TELL = Operation.of("judge", "tell", Word.class);

  private Race() {}

  @Workflow
  static void race(Flow flow, Word input) {
    var racers = flow.forkEach(List.of("a", "b"), (branch, it) -> branch.call(ASK, new Word(it)));
    flow.call(TELL, racers.first(1).getFirst());
  }
}
