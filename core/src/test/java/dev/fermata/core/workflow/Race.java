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
    var answers = flow.privateChannel(Word.class);
    for (var text : List.of("a", "b")) {
      var _ = flow.spawn(branch -> branch.put(answers, branch.call(ASK, new Word(text))));
    }
    flow.call(TELL, flow.take(answers));
  }
}
