package dev.fermata.core.home.state;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.tables.Phase;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Envelope;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.MessageReport;
import dev.fermata.core.schema.MessageStatus;
import dev.fermata.core.schema.MessageStatus.State;
import dev.fermata.core.schema.Send;
import dev.fermata.core.schema.TakenMessages;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.workflow.Descriptions;
import dev.fermata.core.workflow.Mail;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The messages in a workflow's {@link CallTable}. Each is an entry that has its body as its answer
 * from the start. Its reply is another entry: a deed whose answer is its own request.
 *
 * <p>Invariant: a mailbox's messages are numbered from 0 without a gap, in the order of the log.
 * None is ever changed or evicted, and its first reply is final.
 */
public record MessageLog(WorkflowState workflow) {
  private static final int MAX_REPORTS = 200;

  /** Returns what the sender is told if nothing is to be recorded, or else null. */
  public @Nullable MessageStatus verdictOn(Send send) {
    var known = workflow.isPurged() ? null : table().find(keyOf(send));
    if (known != null) {
      var body = Json.withoutScale(table().answerOf(known).getBody());
      return body.equals(Json.withoutScale(send.getBody()))
          ? statusOf(known.call)
          : notRecorded(State.ID_TAKEN);
    } else if (workflow.hasEnded()) {
      return notRecorded(workflow.isPurged() ? State.FORGOTTEN : State.TOO_LATE);
    } else if (workflow.phase() instanceof Phase.Held(var why) && why.equals(Phase.MIGRATING)) {
      return notRecorded(State.MIGRATING);
    }
    int unread = 0;
    long bytes = send.getBody().size();
    for (var entry : all()) {
      bytes += entry.answerBytes();
      unread += !entry.read && isIn(entry, send.getMailbox()) ? 1 : 0;
    }
    if (all().size() >= Mail.MAX_MESSAGES || bytes > Mail.MAX_TOTAL_BYTES) {
      // A mailbox that unread messages have filled is full, by whichever limit.
      return notRecorded(unread > 0 ? State.FULL : State.EXHAUSTED);
    }
    return unread >= Mail.MAX_UNREAD ? notRecorded(State.FULL) : null;
  }

  /** The answer that the message would be if it were recorded now. */
  public Answer asAnswer(Send send) {
    var envelope =
        Envelope.newBuilder()
            .setMailbox(send.getMailbox())
            .setId(send.getId())
            .setNumber((int) all().stream().filter(it -> isIn(it, send.getMailbox())).count())
            .setWallMillis(send.getWallMillis());
    var answer = Answer.newBuilder().setCall(keyOf(send)).setBody(send.getBody());
    if (send.hasCameAt()) {
      answer.setCameAt(send.getCameAt());
    }
    return answer.setEnvelope(envelope).build();
  }

  /** Applies the command. */
  public MessageStatus record(Send send, long time) {
    var verdict = verdictOn(send);
    if (verdict != null) {
      return verdict;
    } else if (!send.getProgram().equals(workflow.start().getProgram())) {
      return notRecorded(State.MIGRATED);
    }
    if (table().stopwatch.runOn()) {
      table().expire(time, send.hasCameAt() ? send.getCameAt() : null);
    }
    var answer = asAnswer(send);
    var intent = Intent.newBuilder().setCall(answer.getCall()).setKind(Intent.Kind.MESSAGE);
    table().answers.put(table().add(intent.build(), time), answer);
    return statusOf(answer.getCall()).toBuilder().setFresh(true).build();
  }

  public MessageStatus statusOf(ByteString key) {
    var entry = table().find(key);
    if (entry == null) {
      return notRecorded(State.FORGOTTEN);
    }
    var status = MessageStatus.newBuilder().setKey(key).setEnded(workflow.hasEnded());
    if (entry.reply.isEmpty()) {
      return status.setState(entry.read ? State.READ : State.UNREAD).build();
    }
    var reply = table().answerOf(Objects.requireNonNull(table().find(entry.reply)));
    var state = reply.getStatus() == Mail.REFUSED ? State.REFUSED : State.REPLIED;
    return status.setState(state).setReply(reply.getBody()).build();
  }

  /** Whether the message with this key may still get a reply. */
  public boolean awaitsReply(ByteString key) {
    var entry = table().find(key);
    return entry != null && entry.reply.isEmpty() && !workflow.hasEnded();
  }

  /** The latest messages, oldest first. */
  public List<MessageReport> reports() {
    return all().subList(Math.max(0, all().size() - MAX_REPORTS), all().size()).stream()
        .map(this::report)
        .toList();
  }

  /** Records a reply, which is a new entry of the table. */
  static void reply(CallTable table, CallEntry entry, Intent reply) {
    var answer = Answer.newBuilder().setCall(entry.call).setBody(reply.getRequest());
    table.answers.put(entry, answer.setStatus(reply.getRefuses() ? Mail.REFUSED : 0).build());
    entry.labelAs(reply);
    var message = table.find(reply.getReplyTo());
    if (message != null && message.reply.isEmpty()) {
      message.reply = entry.call;
      table.changed(message);
    }
  }

  /**
   * Whether the worker has had a timer before a message that the log has first. That is all that
   * earlier releases refused, and their appends must still be judged as they were.
   */
  static boolean isOvertakenIn(CallTable table, Append append) {
    if (table.answers.messages().isEmpty()) {
      return false;
    }
    var missed = new LinkedHashSet<>(table.answers.unseen());
    missed.removeIf(entry -> entry.kind != Intent.Kind.MESSAGE);
    for (var seen : append.getSeenList()) {
      var entry = Objects.requireNonNull(table.find(seen.getCall()));
      missed.remove(entry);
      if (entry.kind == Intent.Kind.TIMER
          && !entry.seen
          && !missed.isEmpty()
          && missed.getFirst().answeredAs < entry.answeredAs) {
        return true;
      }
    }
    return false;
  }

  /** After a rewind, fewer may be taken than before. */
  static void noteTaken(CallTable table, TakenMessages taken) {
    for (var entry : table.answers.messages()) {
      boolean read = entry.answer().getEnvelope().getNumber() < taken.getMessages();
      if (entry.read != read && isIn(entry, taken.getMailbox())) {
        entry.read = read;
        table.changed(entry);
      }
    }
  }

  private MessageReport report(CallEntry entry) {
    var status = statusOf(entry.call);
    return MessageReport.newBuilder()
        .setEnvelope(entry.answer().getEnvelope())
        .setState(status.getState())
        .setBody(Descriptions.clip(table().answerOf(entry).getBody()))
        .setReply(Descriptions.clip(status.getReply()))
        .build();
  }

  private static boolean isIn(CallEntry message, String mailbox) {
    return message.answer().getEnvelope().getMailbox().equals(mailbox);
  }

  private static MessageStatus notRecorded(State why) {
    return MessageStatus.newBuilder().setState(why).build();
  }

  private ByteString keyOf(Send send) {
    return Mail.keyOf(workflow.start().getSecret(), send.getMailbox(), send.getId());
  }

  private List<CallEntry> all() {
    return table().answers.messages();
  }

  private CallTable table() {
    return workflow.calls();
  }
}
