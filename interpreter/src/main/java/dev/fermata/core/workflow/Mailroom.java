package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Message;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.binding.Decoder;
import dev.fermata.core.workflow.matching.Want;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives one run its messages. See journal/messages.md.
 *
 * <p>A message is an answer in the call table, so it outlasts rewinds and keeps its place among the
 * other answers. Its <em>delivery</em> is an event, which puts its number on a private channel.
 * From there any match takes it. A reply is a deed that the home answers at once.
 *
 * <p>Invariant: a run is given a prefix of each mailbox's messages, each once.
 */
public final class Mailroom {
  /**
   * @param delivered by mailbox, how many of its messages
   * @param answered the {@link Keys#number} of each message that the run has answered
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared or changed.
  record Saved(Map<String, Integer> delivered, long[] answered) {}

  private final Interpreter interpreter;
  private final KnownCalls calls;
  private final Map<String, Integer> delivered = new LinkedHashMap<>(0);
  private Set<Long> answered = Set.of();

  Mailroom(Interpreter interpreter, KnownCalls calls) {
    this.interpreter = interpreter;
    this.calls = calls;
  }

  static boolean isMailbox(Want want) {
    return !want.shared() && want.channel().getName().equals(Mailbox.CHANNEL);
  }

  /** The number of the message that a tuple of a mailbox's channel stands for. */
  static int numberOf(ByteString tuple) {
    return Integer.parseInt(tuple.toStringUtf8());
  }

  /** Matches any message of this mailbox. */
  static Pattern patternOf(String mailbox) {
    return Patterns.any(ChannelId.newBuilder().setName(Mailbox.CHANNEL).setKey(mailbox).build());
  }

  /** The first message of each mailbox that this run has not been given, earliest first. */
  List<Answer> undelivered() {
    return calls.mailboxes().isEmpty()
        ? List.of()
        : calls.mailboxes().stream()
            .map(this::nextOf)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparingInt(it -> calls.placeOf(it.getCall())))
            .toList();
  }

  int deliveredTo(String mailbox) {
    return delivered.getOrDefault(mailbox, 0);
  }

  /** Null also if a later one has overtaken it on the way to this worker. */
  public @Nullable Answer nextOf(String mailbox) {
    return calls.message(mailbox, deliveredTo(mailbox));
  }

  /**
   * Returns the message that is next among the answers, or null if another answer or none is. It
   * also tells the call table where the next message stands.
   */
  @Nullable Answer due() {
    if (calls.mailboxes().isEmpty()) {
      return null;
    }
    var first = undelivered().stream().findFirst().orElse(null);
    int place = first == null ? Integer.MAX_VALUE : calls.placeOf(first.getCall());
    calls.deliverable().nextMessageIsAt(place);
    return calls.deliverable().nextPlace() == place ? first : null;
  }

  /** Whether a message for one of the match's mailboxes has been recorded, but not delivered. */
  boolean hasMailFor(Wait.Matching match) {
    return match.hasMailbox()
        && match.wants().stream()
            .anyMatch(it -> isMailbox(it) && nextOf(it.channel().getKey()) != null);
  }

  /** Follows the event that records this. No wait gets a message that a waiver has dropped. */
  void deliver(Answer message, boolean isDropped) {
    var envelope = message.getEnvelope();
    delivered.put(envelope.getMailbox(), envelope.getNumber() + 1);
    if (isDropped) {
      return;
    }
    var channel = patternOf(envelope.getMailbox()).getChannel();
    var number = ByteString.copyFromUtf8(Integer.toString(envelope.getNumber()));
    interpreter.channels().put(0, channel, false, number, 1);
    interpreter.queues().signalPrivatePut(channel);
  }

  /** Returns the message that a tuple of the mailbox's channel stands for. */
  Message<?, ?> open(String mailbox, ByteString number) {
    var message = Objects.requireNonNull(calls.message(mailbox, numberOf(number)));
    var type = interpreter.program().mailboxes().bodyOf(mailbox);
    var body = Decoder.INPUT.decode(message.getBody(), type);
    return new Message<Record, Record>(mailbox, message.getEnvelope().getId(), body);
  }

  /**
   * Returns the record of a message that the program holds. Throws if the program has made it up.
   *
   * @param isRestoring whether it comes from a checkpoint, which may not have said yet what was
   *     delivered
   */
  Answer received(String mailbox, String id, boolean isRestoring) {
    var key = Mail.keyOf(interpreter.start().getSecret(), mailbox, id);
    var known = calls.answerTo(key);
    if (known == null
        || (!isRestoring && known.getEnvelope().getNumber() >= deliveredTo(mailbox))) {
      throw new IllegalArgumentException("No message '" + id + "' has been received.");
    }
    return known;
  }

  /** Returns the deed that answers a message, without its key. */
  Intent.Builder reply(Message<?, ?> message, ByteString json, boolean refuses) {
    var key = received(message.mailbox(), message.id(), false).getCall();
    answered = answered.isEmpty() ? new LinkedHashSet<>() : answered;
    if (!answered.add(Keys.number(key))) {
      throw new IllegalStateException("The message '" + message.id() + "' is answered already.");
    }
    return Intent.newBuilder()
        .setKind(Intent.Kind.REPLY)
        .setService("reply to " + message.mailbox())
        .setOperation(message.id())
        .setRequest(json)
        .setReplyTo(key)
        .setRefuses(refuses);
  }

  /** Whether a branch waits for a message, so that the workflow is in no deadlock. */
  boolean isAwaited() {
    return interpreter.tree().branches().stream()
        .anyMatch(
            branch ->
                branch.waitingFor instanceof Wait.Matching it
                    && it.wants().stream().anyMatch(Mailroom::isMailbox));
  }

  /** Tells the home how many messages of each mailbox the run has taken. */
  void drainInto(Progress.Builder progress) {
    for (var mailbox : calls.mailboxes()) {
      progress.addTakenBuilder().setMailbox(mailbox).setMessages(takenFrom(mailbox));
    }
  }

  int takenFrom(String mailbox) {
    return (int) (deliveredTo(mailbox) - interpreter.channels().privateCopies(patternOf(mailbox)));
  }

  Saved save() {
    return new Saved(delivered, answered.stream().mapToLong(Long::longValue).toArray());
  }

  void restore(Saved saved) {
    delivered.putAll(saved.delivered());
    answered = new LinkedHashSet<>(Arrays.stream(saved.answered()).boxed().toList());
  }
}
