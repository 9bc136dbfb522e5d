package dev.fermata.verification.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.fermata.stubs.Repeat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One thing that was seen from outside a cluster. Times are microseconds on one clock, of any
 * origin. Inputs, results, tuples and matches are JSON text. The order of events means nothing, so
 * histories from many machines are merged by putting them together.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
@JsonSubTypes({
  @JsonSubTypes.Type(Event.Submission.class),
  @JsonSubTypes.Type(Event.Refusal.class),
  @JsonSubTypes.Type(Event.Cancellation.class),
  @JsonSubTypes.Type(Event.Waiver.class),
  @JsonSubTypes.Type(Event.Outcome.class),
  @JsonSubTypes.Type(Event.Read.class),
  @JsonSubTypes.Type(Event.ChangePage.class),
  @JsonSubTypes.Type(Event.Call.class),
  @JsonSubTypes.Type(Event.LateResponse.class),
  @JsonSubTypes.Type(Event.Lease.class),
  @JsonSubTypes.Type(Event.Reply.class),
  @JsonSubTypes.Type(Event.Message.class),
  @JsonSubTypes.Type(Event.Fault.class),
  @JsonSubTypes.Type(Event.LostMajority.class),
  @JsonSubTypes.Type(Event.Placement.class),
  @JsonSubTypes.Type(Event.PlacementDuring.class),
  @JsonSubTypes.Type(Event.Window.class)
})
public sealed interface Event {

  /** An event that belongs to one workflow or transaction. */
  sealed interface OfWorkflow extends Event {
    String workflow();
  }

  /** A client set out to submit a workflow, or a transaction with its request as the input. */
  record Submission(String workflow, String type, String input, long beganAt)
      implements OfWorkflow {
    public static final String TRANSACTION = "transaction";
  }

  /** Every try at a submission was refused, so that it must have left no trace. */
  record Refusal(String workflow, long seenAt) implements OfWorkflow {}

  /** A client set out to cancel a workflow. */
  record Cancellation(String workflow, long beganAt) implements OfWorkflow {}

  /** An operator set out, once, to let a workflow go on without the deeds that it owes. */
  record Waiver(String workflow, long beganAt) implements OfWorkflow {}

  /** A client saw a final status: a commit if there is no reason, otherwise an abort. */
  record Outcome(
      String workflow,
      @Nullable String position,
      @Nullable String result,
      @Nullable String reason,
      long seenAt)
      implements OfWorkflow {
    public boolean committed() {
      return reason == null;
    }
  }

  /** A snapshot read with all of its pages: a list of rows for each query. */
  record Read(
      List<Query> queries, String position, List<List<Row>> results, long beganAt, long endedAt)
      implements Event {}

  /** The tuples of a channel that match, under one key or, without one, under all. */
  record Query(String channel, @Nullable String key, String match) {
    public static Query all(String channel, @Nullable String key) {
      return new Query(channel, key, "{}");
    }
  }

  record Row(String key, String tuple, long count) {}

  /** A page of the change feed. */
  record ChangePage(String channel, String after, String next, List<Change> changes)
      implements Event {}

  record Change(String position, String workflow, String key, String tuple, long count) {}

  /**
   * A request reached an outside service.
   *
   * @param subject what tells this call from the workflow's others of the same operation: the
   *     supplier of a quote, the round of a report, otherwise empty
   * @param answeredAt when the service responded, be it only with "the answer follows"
   * @param ref unique to this request's answer; for a report, the digest that was reported
   * @param value the amount of a quote; 1 for yes and 0 for no
   * @param repeat what the request says of itself, if it says that it is a repeat
   */
  record Call(
      String workflow,
      String operation,
      String subject,
      String key,
      String token,
      long bodyDigest,
      long arrivedAt,
      long answeredAt,
      Handling handling,
      String ref,
      long value,
      @Nullable Repeat repeat)
      implements OfWorkflow {
    /** A request that does not say that it is a repeat. */
    public Call(
        String workflow,
        String operation,
        String subject,
        String key,
        String token,
        long bodyDigest,
        long arrivedAt,
        long answeredAt,
        Handling handling,
        String ref,
        long value) {
      this(
          workflow,
          operation,
          subject,
          key,
          token,
          bodyDigest,
          arrivedAt,
          answeredAt,
          handling,
          ref,
          value,
          null);
    }

    /** When its sender wrote it. If it does not say, that is taken to be when it was read. */
    public long writtenAt() {
      return repeat == null ? arrivedAt : repeat.sentAt();
    }

    public int attempt() {
      return repeat == null ? 1 : repeat.attempt();
    }
  }

  /** A busy service's response to the {@link Call} with this key and arrival left only later. */
  record LateResponse(String workflow, String key, long arrivedAt, long leftAt)
      implements OfWorkflow {}

  /** A worker's lease on the {@link Call} with this key was surely in force during this span. */
  record Lease(String workflow, String key, String id, long from, long until)
      implements OfWorkflow {}

  /** What a service did with a request. */
  enum Handling {
    ANSWERED,
    /** Accepted; the answer follows as a {@link Reply}. */
    DEFERRED,
    /** Failed with a status that is retried by default. */
    FAILED,
    /** The same, with a {@code Retry-After} of {@link Call#value} milliseconds. */
    THROTTLED,
    /** Failed with a status that is not retried. */
    REJECTED,
    /** The connection was broken without an answer. */
    DROPPED,
    /** Never answered. */
    IGNORED;

    public boolean isRetriable() {
      return this == FAILED || this == THROTTLED;
    }
  }

  /** A deferred answer was posted, until the cluster recorded it or said that it was too late. */
  record Reply(String workflow, String key, String ref, long sentAt, long endedAt, boolean recorded)
      implements OfWorkflow {}

  /**
   * A client learned how its message stands.
   *
   * @param sentAt when it first set out to send it
   * @param answer the text of the reply or the refusal, or empty
   */
  record Message(String workflow, String id, long sentAt, long seenAt, Fate fate, String answer)
      implements OfWorkflow {
    public enum Fate {
      RECORDED,
      ANSWERED,
      /** The workflow had read it, and has ended. */
      UNANSWERED,
      UNREAD,
      /** It came after the end, and was not recorded. */
      TOO_LATE,
      /** The workflow's journal is purged. */
      FORGOTTEN;

      public boolean isFinal() {
        return this != RECORDED && this != FORGOTTEN;
      }
    }
  }

  /** Something was done to the cluster, and undone at {@code endedAt}. */
  record Fault(Kind kind, String description, long beganAt, long endedAt) implements Event {
    public enum Kind {
      /** A process is gone, with all that it was about to do. */
      CRASH,
      /** A process has stopped in good order. Keyed calls may be repeated, but no call is lost. */
      STOP,
      /** A process is paused, slowed or cut off, and may later finish what it was about to do. */
      FREEZE
    }
  }

  /** For all of this time a shard, or the control group, surely had no majority. */
  record LostMajority(int shard, long beganAt, long endedAt) implements Event {
    public static final int CONTROL_GROUP = -1;
  }

  /** Where a key, or a workflow's home, lies. Needed only to judge a {@link LostMajority}. */
  record Placement(boolean home, String name, int shard) implements Event {}

  /** A key or a home that resharding moves lay on the shard throughout its loss of a majority. */
  record PlacementDuring(boolean home, String name, LostMajority loss) implements Event {}

  /** The time over which a benchmark's figures are taken. The checker ignores it. */
  record Window(long beganAt, long endedAt) implements Event {
    public boolean contains(long time) {
      return beganAt <= time && time < endedAt;
    }

    public double seconds() {
      return (endedAt - beganAt) / 1e6;
    }
  }
}
