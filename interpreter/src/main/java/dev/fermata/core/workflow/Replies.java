package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.api.CallFailed;
import dev.fermata.api.Copies;
import dev.fermata.api.Keyed;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Match;
import dev.fermata.api.Matched;
import dev.fermata.api.Reserved;
import dev.fermata.continuations.runtime.Location;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.workflow.binding.Decoder;
import dev.fermata.core.workflow.binding.HttpAnswers;
import dev.fermata.core.workflow.binding.TypeMismatch;
import dev.fermata.core.workflow.matching.Want;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** Turns findings and answers into what the program's waiting call returns or throws. */
public final class Replies {
  private Replies() {}

  static Reply to(Wait.Matching matching, Finding finding, Mailroom mail, Location where) {
    try {
      return new Reply.Value(value(matching, finding, mail));
    } catch (TypeMismatch mismatch) {
      var channel = Namespace.localName(matching.wants().getFirst().channel().getName());
      var problem =
          "A tuple on %s does not fit its record: %s."
              .formatted(channel, mismatch.describe("tuple"));
      return new Reply.Failure(new IllegalArgumentException(problem), where.toString());
    }
  }

  public static Reply to(Wait.Calling calling, Answer answer, Location where) {
    if (calling.intent().getKind() == Intent.Kind.REPLY) {
      return Reply.NOTHING;
    }
    var kind = CallFailed.Kind.LOST;
    var problem = "was lost, and may or may not have arrived";
    switch (answer.getKind()) {
      case VALUE -> {
        try {
          return new Reply.Value(HttpAnswers.decode(answer, calling.answerType()));
        } catch (TypeMismatch mismatch) {
          kind = CallFailed.Kind.UNREADABLE;
          problem = "was answered, but " + mismatch.describe("answer");
        }
      }
      case FAILED -> {
        kind = CallFailed.Kind.REFUSED;
        problem = "was answered with status " + answer.getStatus();
        problem += answer.getBody().isEmpty() ? "" : ": " + Descriptions.clip(answer.getBody());
      }
      case TIMED_OUT -> {
        kind = CallFailed.Kind.TIMED_OUT;
        problem = "timed out";
      }
      case OVER_LIMIT -> throw Budget.ANSWER_BYTES.exceeded(where);
      case LOST, CANCELLED, ACCEPTED, UNRECOGNIZED -> {}
    }
    var intent = calling.intent();
    var message =
        "The call of "
            + Namespace.localName(intent.getService())
            + "/"
            + intent.getOperation()
            + " "
            + problem;
    int status = kind == CallFailed.Kind.REFUSED ? answer.getStatus() : 0;
    var headers = new TreeMap<String, String>();
    answer
        .getHeadersList()
        .forEach(it -> headers.merge(it.getName(), it.getValue(), (a, b) -> a + ", " + b));
    var failed =
        new CallFailed(
            kind,
            status,
            message,
            headers,
            HttpAnswers.text(answer),
            answer.getAfterUnknownOutcome());
    return new Reply.Failure(failed, where.toString());
  }

  private static Object value(Wait.Matching matching, Finding finding, Mailroom mail) {
    boolean matched = finding.getAlternative() > 0;
    return switch (matching.form()) {
      case TUPLE -> tuple(matching, finding, mail);
      case OPTIONAL_TUPLE ->
          matched ? Optional.of(tuple(matching, finding, mail)) : Optional.empty();
      case COPIES ->
          part(matching.asked().getFirst(), 0, withinLimit(matching, finding), mail).found();
      case RESERVED -> reserved(part(matching.asked().getFirst(), 0, finding, mail), finding);
      case KEYED -> keyed(matching.asked().getFirst(), finding);
      case WHETHER -> matched;
      case COUNT -> finding.getCount();
      case MATCHED -> matched(matching, finding, mail);
      case OPTIONAL_MATCHED ->
          matched ? Optional.of(matched(matching, finding, mail)) : Optional.empty();
    };
  }

  static <T extends Record> List<Keyed<T>> keyed(Match.Want<T> want, Finding finding) {
    var type = want.pattern().channel().type();
    return finding.getPicksList().stream()
        .map(
            it ->
                new Keyed<>(it.getKey(), Decoder.TUPLE.decode(it.getTuple(), type), it.getCopies()))
        .toList();
  }

  /** An ordered read may have had to pick more tuples than the program has asked for. */
  private static Finding withinLimit(Wait.Matching matching, Finding finding) {
    var want = matching.wants().getFirst();
    if (want.verb() != Want.Verb.READ_FIRST || finding.getPicksCount() <= want.copies()) {
      return finding;
    }
    var first = finding.getPicksList().subList(0, (int) want.copies());
    return finding.toBuilder().clearPicks().addAllPicks(first).build();
  }

  private static <T extends Record> Reserved<T> reserved(Matched.Part<T> part, Finding finding) {
    var outcome =
        finding.getAlternative() > 0 ? Reserved.Outcome.GRANTED : Reserved.Outcome.TOO_FEW;
    return new Reserved<>(
        finding.getReserved() ? Reserved.Outcome.CONTESTED : outcome, part.found());
  }

  private static Record tuple(Wait.Matching matching, Finding finding, Mailroom mail) {
    return decode(finding.getPicks(0).getTuple(), matching.asked().getFirst(), mail);
  }

  private static <T extends Record> T decode(ByteString tuple, Match.Want<T> want, Mailroom mail) {
    var channel = want.pattern().channel();
    return !channel.shared() && channel.name().equals(Mailbox.CHANNEL)
        ? channel.type().cast(mail.open(channel.key(), tuple))
        : Decoder.TUPLE.decode(tuple, channel.type());
  }

  private static Matched matched(Wait.Matching matching, Finding finding, Mailroom mail) {
    var parts = new ArrayList<Matched.Part<?>>();
    for (int i = 0; i < matching.wants().size(); i++) {
      if (matching.wants().get(i).alternative() == finding.getAlternative()) {
        parts.add(part(matching.asked().get(i), i, finding, mail));
      }
    }
    return new Matched(List.copyOf(parts));
  }

  private static <T extends Record> Matched.Part<T> part(
      Match.Want<T> want, int index, Finding finding, Mailroom mail) {
    var found = new ArrayList<Copies<T>>();
    for (var pick : finding.getPicksList()) {
      if (pick.getWant() == index) {
        var tuple = decode(pick.getTuple(), want, mail);
        found.add(new Copies<>(tuple, pick.getCopies()));
      }
    }
    return new Matched.Part<>(want, List.copyOf(found));
  }
}
