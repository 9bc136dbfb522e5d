package dev.fermata.verification.simulation.load;

import dev.fermata.verification.checker.Model;
import dev.fermata.verification.checker.Rule;
import dev.fermata.verification.checker.WorkflowEffects;
import dev.fermata.verification.checker.WorkflowEvidence;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Event.Message;
import dev.fermata.verification.history.Event.Message.Fate;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.simulation.programs.Correspondence;
import dev.fermata.verification.simulation.programs.Correspondence.Diary;
import dev.fermata.verification.simulation.programs.Correspondence.Taken;
import java.util.List;
import java.util.Set;

/** Compares what a workflow says that it took and answered with what its senders were told. */
final class CorrespondenceModel implements Model {
  static final String TYPE = "correspond";

  @Override
  public WorkflowEffects judge(WorkflowEvidence ended) {
    if (!ended.outcome().committed()) {
      return ended.abortedWithoutReason();
    }
    var diary = Models.result(ended, Diary.class);
    // A waiver retries the workflow without the messages that an earlier run has read.
    boolean isWaived = ended.waiversBy(Long.MAX_VALUE) > 0;
    judgeOrder(ended, isWaived, diary.letters().stream().map(Taken::id).toList());
    for (var message : ended.messages()) {
      var taken = diary.letters().stream().filter(it -> it.id().equals(message.id())).findFirst();
      boolean unread = message.fate() == Fate.UNREAD || message.fate() == Fate.TOO_LATE;
      if (taken.isPresent() ? unread : message.fate() == Fate.UNANSWERED && !isWaived) {
        ended.violates(Rule.MESSAGES, "%s is untrue, given %s", message, diary);
      }
      if (!isWaived) {
        judgeAnswer(ended, message, taken.map(Taken::answer).orElse(""));
        taken.ifPresent(it -> judgeLateness(ended, message, it));
      }
    }
    var cues = diary.cues().stream().map(it -> new Event.Query("cues", it.key(), Json.write(it)));
    return new WorkflowEffects(cues.map(it -> Models.exactly(1, it)).toList(), List.of());
  }

  /** However the workflow ends, a message that was recorded stays so, and has one final fate. */
  @Override
  public void judgeRequests(WorkflowEvidence ended) {
    for (var one : ended.messages()) {
      for (var other : ended.messages()) {
        boolean areFinal = one.fate().isFinal() && other.fate().isFinal();
        boolean areEqual = one.fate() == other.fate() && one.answer().equals(other.answer());
        boolean isLost = one.fate() == Fate.RECORDED && other.fate() == Fate.TOO_LATE;
        boolean agree = areFinal ? areEqual : !isLost;
        if (one.id().equals(other.id()) && !agree) {
          ended.violates(Rule.MESSAGES, "its sender saw both %s and %s", one, other);
        }
      }
    }
  }

  /** The run took a prefix of the messages, each once. After a waiver the prefix may have gaps. */
  private static void judgeOrder(WorkflowEvidence ended, boolean isWaived, List<String> taken) {
    var sent = ended.messages().stream().map(Message::id).toList();
    if (Set.copyOf(taken).size() < taken.size() || !sent.containsAll(taken)) {
      ended.violates(Rule.MESSAGES, "it took %s, of %s", taken, sent);
    }
    for (var later : ended.messages()) {
      int place = taken.indexOf(later.id());
      for (var earlier : ended.messages()) {
        if (place >= 0
            && earlier.seenAt() < later.sentAt()
            && (!isWaived || taken.contains(earlier.id()))
            && !taken.subList(0, place).contains(earlier.id())) {
          ended.violates(Rule.MESSAGES, "it took %s, but %s preceded %s", taken, earlier, later);
        }
      }
    }
  }

  /** The run gave every answer that a sender saw, and each answer that it gave was handed out. */
  private static void judgeAnswer(WorkflowEvidence ended, Message message, String given) {
    if (message.fate().isFinal() && !message.answer().equals(given)) {
      ended.violates(Rule.ONE_RUN, "it committed with the answer '%s' to %s", given, message);
    }
  }

  /** No wait has a message that was sent after a reminder had told of its timeout. */
  private static void judgeLateness(WorkflowEvidence ended, Message message, Taken taken) {
    var reminder = Correspondence.SILENCE + (taken.silences() + 1);
    if (ended.calls().stream()
        .anyMatch(it -> it.subject().equals(reminder) && it.arrivedAt() < message.sentAt())) {
      ended.violates(Rule.MESSAGES, "%s was sent only after '%s'", taken, reminder);
    }
  }
}
