package dev.fermata.core.workflow;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import dev.fermata.continuations.runtime.Thrown;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Range;
import dev.fermata.core.schema.Values;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.schema.journal.SeenCopies;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.workflow.WorkflowSummary.Need;
import dev.fermata.core.workflow.format.Scratch;
import dev.fermata.core.workflow.matching.Want;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Locale;
import java.util.function.Function;

/** Describes waits, events and claims in a few words, for people. */
public final class Descriptions {
  private static final int MAX_BYTES = 400;
  private static final int MAX_PARTS = 8;

  /** A label is stored with each deed. */
  private static final int MAX_LABEL_BYTES = 100;

  private Descriptions() {}

  public static Need need(Branch branch, Wait wait) {
    var at = branch.location().toString();
    return switch (wait) {
      case Wait.Calling(var reply, _) when reply.getKind() == Intent.Kind.REPLY ->
          new Need(
              reply.getRefuses() ? "refuse" : "reply",
              reply.getOperation(),
              clip(reply.getRequest()),
              at);
      case Wait.Calling(var intent, _) ->
          new Need("call", subject(intent), clip(intent.getRequest()), at);
      case Wait.Matching matching ->
          new Need("match", some(matching.wants(), Descriptions::want), null, at);
      case Wait.Sleeping(var timer) ->
          new Need("sleep", timer.getTimeoutMillis() + " ms", null, at);
      case Wait.ReadingClock _ -> new Need("now", "the clock", null, at);
      case Wait.Peeking peek -> new Need("peek", patternOf(peek.want()), null, at);
      case Wait.Joining(var members, var quorum, int enough) -> {
        var share = quorum == Wait.Joining.Quorum.FIRST ? enough + " of " : "";
        yield new Need("join", share + branches(members), null, at);
      }
      case Wait.Closing _ -> new Need("join", branches(branch.children()), null, "its end");
    };
  }

  public static Need arrival(Answer message) {
    var name = message.getEnvelope().getMailbox() + "/" + message.getEnvelope().getId();
    return new Need("message", name, clip(message.getBody()), "a client");
  }

  public static String outcome(Event event, Wait wait, KnownCalls calls) {
    return switch (event.getVerb()) {
      case CALL -> {
        if (event.getLost()) {
          yield words(Answer.Kind.LOST);
        }
        var call = wait.awaitedCall();
        var answer = call == null ? null : calls.answerTo(call.getCall());
        yield call == null || answer == null || call.getKind() == Intent.Kind.REPLY
            ? ""
            : answer(answer);
      }
      case MATCH -> event.hasFinding() ? finding(event.getFinding()) : "";
      case NOW -> Instant.ofEpochMilli(event.getWallMillis()).toString();
      case PEEK ->
          event.getPeeked().isEmpty()
              ? "no match"
              : wait instanceof Wait.Peeking peek && peek.isOfEveryKey()
                  ? finding(new Sighting(peek, event.getPeeked()).finding())
                  : clip(event.getPeeked());
      case EXPIRE -> "its time is up";
      case RENAME -> "it goes on under another key, after a rewind";
      case SLEEP, JOIN, RECEIVE, UNRECOGNIZED -> "";
    };
  }

  public static String failure(Reply.Failure failure) {
    var text = Thrown.describe(failure.exception());
    return Stop.clip(failure.where() + ": " + text, Stop.MAX_DETAIL_CHARS);
  }

  public static String claim(Claim claim) {
    if (claim.getPattern().hasUnlessHash()) {
      return "no change to " + pattern(claim.getPattern());
    }
    long min = claim.getMin();
    String amount;
    if (!claim.hasMax()) {
      amount = "at least " + min;
    } else if (claim.getMax() == min) {
      amount = "exactly " + min;
    } else {
      amount = min == 0 ? "at most " + claim.getMax() : min + " to " + claim.getMax();
    }
    return amount + " × " + pattern(claim.getPattern());
  }

  public static String clip(ByteString text) {
    return text.size() <= MAX_BYTES
        ? text.toStringUtf8()
        : text.substring(0, MAX_BYTES).toStringUtf8() + "…";
  }

  public static String subject(Intent call) {
    var http = call.getHttp();
    var target = http.getTarget().isEmpty() ? call.getOperation() : clip(http.getTargetBytes());
    return (http.getMethod() + " " + Namespace.localName(call.getService()) + "/" + target).strip();
  }

  /** Names a deed by its operation and the beginning of its request. */
  public static ByteString label(Intent call) {
    var text = Scratch.empty();
    var http = call.getHttp();
    if (!http.getMethod().isEmpty()) {
      text.add(http.getMethod()).addAscii(' ');
    }
    text.add(Namespace.localName(call.getService())).addAscii('/');
    text.add(http.getTarget().isEmpty() ? call.getOperation() : http.getTarget());
    if (!call.getRequest().isEmpty()) {
      text.addAscii(' ').add(call.getRequest());
    }
    return text.first(MAX_LABEL_BYTES + 1);
  }

  /** Returns a call with the same label that is small enough to keep. */
  static Intent enoughForALabel(Intent call) {
    if (call.getRequest().size() <= MAX_BYTES) {
      return call;
    }
    var head = call.getRequest().substring(0, MAX_BYTES).toByteArray();
    return call.toBuilder().setRequest(ByteString.copyFrom(head)).build();
  }

  /** The last character of a label that was cut may be broken. */
  public static String textOf(ByteString label) {
    var text = label.toStringUtf8();
    return label.size() > MAX_LABEL_BYTES ? Stop.clip(text, text.length() - 1) : text;
  }

  private static String answer(Answer answer) {
    return switch (answer.getKind()) {
      case VALUE -> clip(answer.getBody());
      case FAILED -> "failed with " + answer.getStatus() + ": " + clip(answer.getBody());
      case LOST, TIMED_OUT, CANCELLED, ACCEPTED, OVER_LIMIT, UNRECOGNIZED ->
          words(answer.getKind());
    };
  }

  static String finding(Finding finding) {
    if (finding.getAlternative() == 0) {
      return "no match";
    }
    if (finding.getReserved()) {
      return "reserved by others";
    }
    return finding.getPicksCount() == 0
        ? "counted " + finding.getCount()
        : some(finding.getPicksList(), Descriptions::pick);
  }

  private static String pick(SeenCopies pick) {
    var key = pick.getKey().isEmpty() ? "" : " at " + pick.getKey();
    return pick.getCopies() + " × " + clip(pick.getTuple()) + key;
  }

  private static String patternOf(Want want) {
    return pattern(want.pattern()) + (want.verb() == Want.Verb.READ_EVERY_KEY ? "*" : "");
  }

  private static String want(Want want) {
    if (Mailroom.isMailbox(want) || BranchEnds.isForAnEnd(want)) {
      return (want.alternative() > 1 ? "or " : "")
          + (Mailroom.isMailbox(want) ? "a message in " : "the end of branch ")
          + want.channel().getKey();
    }
    boolean numbered = want.verb() == Want.Verb.TAKE || want.verb() == Want.Verb.READ;
    return (want.alternative() > 1 ? "or " : "")
        + words(want.verb())
        + (numbered ? " " + want.copies() + " × " : " ")
        + (want.shared() ? patternOf(want) : tuples(want.pattern()) + " on a private channel");
  }

  private static String pattern(Pattern pattern) {
    return tuples(pattern)
        + " on "
        + Namespace.localName(pattern.getChannel().getName())
        + "/"
        + pattern.getChannel().getKey();
  }

  private static String tuples(Pattern pattern) {
    if (!pattern.getExact().isEmpty()) {
      return clip(pattern.getExact());
    }
    if (pattern.getConditionsCount() == 1 && fieldOf(pattern.getConditions(0)).isEmpty()) {
      return clip(pattern.getConditions(0).getEqual());
    }
    return pattern.getConditionsCount() == 0
        ? "any tuple"
        : "{" + some(pattern.getConditionsList(), Descriptions::condition) + "}";
  }

  private static String fieldOf(Condition condition) {
    var names = new ArrayList<>(condition.getPathList());
    condition.getOutline().getStepsList().forEach(step -> names.add(step.getNames(0)));
    return String.join(".", names);
  }

  private static String condition(Condition condition) {
    var field = fieldOf(condition);
    return switch (condition.getTestCase()) {
      case RANGE -> range(field, condition.getRange());
      case ONE_OF -> field + " is one of " + values(condition.getOneOf());
      case SAME_ITEMS -> field + " = " + values(condition.getSameItems());
      case FIELD_COUNT -> (field + " no other fields").strip();
      case ANY_OF ->
          "one of "
              + some(
                  condition.getAnyOf().getAlternativesList(),
                  it -> "{" + some(it.getConditionsList(), Descriptions::condition) + "}");
      case SORT -> (condition.getSort().getDescending() ? "descending by " : "by ") + field;
      case EQUAL, TEST_NOT_SET -> field + " = " + clip(condition.getEqual());
    };
  }

  private static String values(Values values) {
    return "[" + some(values.getValuesList(), Descriptions::clip) + "]";
  }

  private static String range(String field, Range range) {
    return (range.getLow().isEmpty()
            ? ""
            : clip(range.getLow()) + (range.getLowExcluded() ? " < " : " ≤ "))
        + field
        + (range.getHigh().isEmpty()
            ? ""
            : (range.getHighExcluded() ? " < " : " ≤ ") + clip(range.getHigh()));
  }

  private static String branches(Collection<Branch> members) {
    return (members.size() == 1 ? "branch " : "branches ")
        + some(members, member -> "" + member.number());
  }

  private static <T> String some(Collection<T> parts, Function<T, String> caption) {
    return some(parts, MAX_PARTS, caption);
  }

  static <T> String some(Collection<T> parts, int most, Function<T, String> caption) {
    var more = parts.size() > most ? " and " + (parts.size() - most) + " more" : "";
    return parts.stream().limit(most).map(caption).collect(joining(", ", "", more));
  }

  private static String words(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
