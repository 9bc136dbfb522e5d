package dev.fermata.core.worker;

import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Wake;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects the wakes that a run has not acted on yet. Wakes may arrive late, twice or out of order.
 */
final class Inbox {
  private List<Answer> answers = new ArrayList<>();
  private Wake newest = Wake.getDefaultInstance();
  private boolean woken;
  private boolean readAgain;

  void add(Wake wake) {
    answers.addAll(wake.getAnswersList());
    woken = true;
    readAgain |= wake.getReadAgain();
    if (wake.getRevision() >= newest.getRevision()) {
      newest = wake;
    }
  }

  /** The wake with the highest revision. */
  Wake newest() {
    return newest;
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
