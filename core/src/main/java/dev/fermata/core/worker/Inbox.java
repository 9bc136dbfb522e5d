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
  private Wake newest = Wake.getDefaultInstance();
  private @Nullable Wake early;
  private boolean woken;
  private boolean readAgain;

  void add(Wake wake) {
    answers.addAll(wake.getAnswersList());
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
    long bytes = first().getStart().getInput().size();
    for (var answer : answers) {
      bytes += answer.getBody().size();
    }
    return bytes;
  }

  List<Answer> takeAnswers() {
    if (answers.isEmpty()) {
      return List.of();
    }
    var taken = answers;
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
