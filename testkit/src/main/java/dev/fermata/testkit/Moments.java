package dev.fermata.testkit;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ConversationState;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.SelfReport;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.workflow.JournalTail;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The appends of one workflow, from which its history can be rebuilt as it was at each. */
final class Moments {
  /** A loop of a thousand reminders does nothing new after its first few. */
  private static final int MAX_MOMENTS = 8;

  private record Moment(int append, ConversationState conversation, SelfReport report) {}

  /** Those of the present run at which an output had followed a match. */
  private final List<Moment> moments = new ArrayList<>();

  private final Map<ByteString, Integer> firstAppendOfCall = new HashMap<>();
  private ConversationState last = ConversationState.getDefaultInstance();
  private SelfReport report = SelfReport.getDefaultInstance();
  private int appends;

  void note(Progress progress, boolean ends) {
    appends++;
    last = progress.getConversation();
    report = progress.hasReport() ? progress.getReport() : report;
    progress.getIntentsList().forEach(it -> firstAppendOfCall.putIfAbsent(it.getCall(), appends));
    moments.removeIf(it -> it.conversation().getEvents() > progress.getSegment().getFrom());
    if (!ends && last.getSayingsCount() > 0 && moments.size() < MAX_MOMENTS) {
      moments.add(new Moment(appends, last, report));
    }
  }

  /** Adds what the workflow had said and heard, which its home drops when it ends. */
  History atTheEnd(History ended) {
    return ended.toBuilder().setConversation(last).setReport(report).build();
  }

  /** The workflow's history at its first few waits after an output that has followed a match. */
  List<History> inTheMiddle(History ended) {
    return moments.stream().map(it -> at(it, ended)).distinct().toList();
  }

  /** It keeps the answers that came later to the calls that were open, but no later message. */
  private History at(Moment moment, History ended) {
    long until = moment.conversation().getEvents();
    Predicate<ByteString> wasMade =
        call -> firstAppendOfCall.getOrDefault(call, 0) <= moment.append();
    var received = receivedBefore(until, ended);
    var answers =
        ended.getAnswersList().stream()
            .filter(
                it ->
                    it.hasEnvelope()
                        ? it.getEnvelope().getNumber()
                            < received.getOrDefault(it.getEnvelope().getMailbox(), 0)
                        : wasMade.test(it.getCall()));
    var facts = ended.getFactsList().stream().filter(it -> wasMade.test(it.getCall()));
    return ended.toBuilder()
        .setUntil(until)
        .setConversation(moment.conversation())
        .setReport(moment.report())
        .clearAnswers()
        .addAllAnswers(answers.toList())
        .clearFacts()
        .addAllFacts(facts.toList())
        .build();
  }

  /** By mailbox, how many messages the journal has delivered before this event. */
  private static Map<String, Integer> receivedBefore(long until, History ended) {
    var received = new HashMap<String, Integer>();
    for (var event : JournalTail.of(ended.toBuilder().setUntil(until).build()).events()) {
      if (event.getVerb() == Event.Verb.RECEIVE) {
        received.merge(event.getSubject(), 1, Integer::sum);
      }
    }
    return received;
  }
}
