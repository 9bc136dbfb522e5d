package dev.fermata.core.worker;

import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Wake;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the wakes that a run has not acted on yet. Wakes may arrive late, twice or out of order.
 */
final class Inbox {
  private List<Answer> answers = new ArrayList<>();
  private long answerBytes;
  private Wake newest = Wake.getDefaultInstance();
  private @Nullable Wake early;
  private boolean woken;
  private boolean readAgain;

  void add(Wake wake) {
    for (int i = 0; i < wake.getAnswersCount(); i++) {
      answers.add(wake.getAnswers(i));
      answerBytes += wake.getAnswers(i).getBody().size();
    }
    woken = true;
    readAgain |= wake.getReadAgain();
    if (wake.getStartNonce() != 0) {
      early = wake;
    } else if (wake.getRevision() >= newest.getRevision()) {
      newest = wake;
    }
  }

  /** The wake with the highest revision that the log has had. */
  Wake newest() {
    return newest;
  }

  /** The wake that a run begins with. That is an early one only if there is no other. */
  Wake first() {
    return early != null && newest.getRevision() == 0 ? early : newest;
  }

  /** The bytes of the input and the answers that it holds. */
  long bytes() {
    return first().getStart().getInput().size() + answerBytes;
  }

  List<Answer> takeAnswers() {
    if (answers.isEmpty()) {
      return List.of();
    }
    var taken = answers;
    answerBytes = 0;
    answers = new ArrayList<>();
    return taken;
  }

  boolean takeWoken() {
    boolean was = woken;
    woken = false;
    return was;
  }

  boolean takeReadAgain() {
    boolean was = readAgain;
    readAgain = false;
    return was;
  }
}
