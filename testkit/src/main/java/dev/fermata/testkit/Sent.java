package dev.fermata.testkit;

import com.google.protobuf.ByteString;
import dev.fermata.api.Mailbox;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.MessageStatus;
import dev.fermata.core.schema.MessageStatus.State;
import dev.fermata.core.workflow.Mail;
import dev.fermata.core.workflow.binding.Decoder;
import dev.fermata.memory.SoloCluster;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * A message that a test has sent. Asking about it fails if its workflow has ended without an
 * answer.
 */
public final class Sent<O extends Record> {
  private static final Duration PATIENCE = Duration.ofDays(365);

  private final SoloCluster cluster;
  private final SkippedTime time;
  private final String name;
  private final Class<O> replyType;
  private final Consumer<Consumer<Outcome<MessageStatus>>> request;

  Sent(
      SoloCluster cluster,
      SkippedTime time,
      String workflow,
      Mailbox<?, O> mailbox,
      String id,
      ByteString body) {
    this.cluster = cluster;
    this.time = time;
    name = mailbox.name() + "/" + id;
    replyType = mailbox.reply();
    request =
        then ->
            cluster
                .lane()
                .clientService()
                .messages()
                .send(workflow, mailbox.name(), id, body, 0, then);
    var _ = status();
  }

  /** Whether the workflow has replied or refused by now. */
  public boolean isAnswered() {
    return !status().getReply().isEmpty();
  }

  /** Lets time pass until it is answered. Fails if it is refused. */
  public O reply() {
    return Decoder.TUPLE.decode(answered(State.REPLIED), replyType);
  }

  /** Lets time pass until it is answered, and returns the reason. Fails unless it is refused. */
  public String refusal() {
    return Mail.reasonIn(answered(State.REFUSED));
  }

  private ByteString answered(State expected) {
    if (!time.passUntil(this::isAnswered, PATIENCE)) {
      throw new AssertionError("The message " + name + " is never answered.");
    }
    var status = status();
    if (status.getState() != expected) {
      var how = expected == State.REPLIED ? " is refused: " : " has the reply ";
      throw new AssertionError("The message " + name + how + status.getReply().toStringUtf8());
    }
    return status.getReply();
  }

  private MessageStatus status() {
    return cluster.done(request);
  }
}
