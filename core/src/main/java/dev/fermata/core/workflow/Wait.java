package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.api.Match;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.workflow.matching.Want;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a suspended branch waits for. */
sealed interface Wait {
  /** What a match returns to the program. */
  enum Form {
    TUPLE,
    OPTIONAL_TUPLE,
    COPIES,
    WHETHER,
    COUNT,
    MATCHED,
    OPTIONAL_MATCHED
  }

  /**
   * @param asked the wants as the program expressed them
   * @param blocking whether the match waits for tuples that are missing
   * @param timer the match's timeout, if it has one. That has passed if the match no longer blocks
   */
  record Matching(
      List<Want> wants,
      List<Match.Want<?>> asked,
      Form form,
      boolean blocking,
      @Nullable Intent timer)
      implements Wait {

    boolean involvesSpace() {
      return firstShared() != null;
    }

    /** Returns the non-blocking form. After a timeout, one last read decides the result. */
    Matching expired() {
      return new Matching(wants, asked, form, false, timer);
    }

    boolean isBlockedBy(Finding finding) {
      return blocking && finding.getAlternative() == 0;
    }

    boolean hasExpired() {
      return !blocking && timer != null;
    }

    @Override
    public Event.Builder event() {
      int digest = 0;
      for (var want : wants) {
        digest = 31 * digest + want.digest();
      }
      var shared = firstShared();
      var subject = shared == null ? "" : shared.channel().getName();
      return Event.newBuilder().setVerb(Event.Verb.MATCH).setDigest(digest).setSubject(subject);
    }

    private @Nullable Want firstShared() {
      for (var want : wants) {
        if (want.shared()) {
          return want;
        }
      }
      return null;
    }
  }

  record Calling(Intent intent, Class<?> answerType) implements Wait {
    @Override
    public Event.Builder event() {
      return keyed(Event.Verb.CALL, intent.getCall()).setSubject(intent.getOperation());
    }
  }

  record Sleeping(Intent timer) implements Wait {
    @Override
    public Event.Builder event() {
      return keyed(Event.Verb.SLEEP, timer.getCall());
    }
  }

  record ReadingClock(ByteString memo) implements Wait {
    @Override
    public Event.Builder event() {
      return keyed(Event.Verb.NOW, memo);
    }
  }

  /**
   * @param members the sibling branches to join
   * @param enough how many successes end a wait for the {@link Quorum#FIRST}
   */
  record Joining(List<Branch> members, Quorum quorum, int enough) implements Wait {
    enum Quorum {
      ONE,
      ALL,
      FIRST
    }

    @Override
    public Event.Builder event() {
      int digest = members.isEmpty() ? 0 : members.getFirst().number();
      return Event.newBuilder().setVerb(Event.Verb.JOIN).setDigest(31 * digest + enough);
    }
  }

  /** The branch has returned, but has children that are not joined yet. */
  record Closing(Reply.Value result) implements Wait {
    @Override
    public Event.Builder event() {
      return Event.newBuilder().setVerb(Event.Verb.JOIN);
    }
  }

  /** Returns the journal event that records this request. */
  Event.Builder event();

  /** Returns the call or timer whose answer ends this wait or times it out, or null. */
  default @Nullable Intent awaitedCall() {
    return switch (this) {
      case Calling calling -> calling.intent();
      case Sleeping sleeping -> sleeping.timer();
      case Matching matching -> matching.blocking() ? matching.timer() : null;
      case ReadingClock _, Joining _, Closing _ -> null;
    };
  }

  /** Returns the same wait, with another key for its call or timer. */
  default Wait under(ByteString key) {
    var intent = Objects.requireNonNull(awaitedCall()).toBuilder().setCall(key).build();
    return switch (this) {
      case Calling calling -> new Calling(intent, calling.answerType());
      case Sleeping _ -> new Sleeping(intent);
      case Matching it -> new Matching(it.wants(), it.asked(), it.form(), it.blocking(), intent);
      case ReadingClock _, Joining _, Closing _ -> this;
    };
  }

  private static Event.Builder keyed(Event.Verb verb, ByteString key) {
    return Event.newBuilder().setVerb(verb).setDigest(key.hashCode());
  }
}
