package dev.fermata.api;

/**
 * Where clients leave messages for one running workflow. It gets each once, in the order of their
 * arrival.
 *
 * <pre>{@code
 * static final Mailbox<Amend, Total> AMEND = Mailbox.of("amend", Amend.class, Total.class);
 * }</pre>
 */
public record Mailbox<I extends Record, O extends Record>(
    String name, Class<I> body, Class<O> reply) {
  /**
   * The name of the private channels on which messages wait. Their keys are the mailboxes' names.
   */
  public static final String CHANNEL = "fermata.mailbox";

  /**
   * A mailbox for messages of one record, and replies of another. All three arguments must be
   * literals, since the cluster checks a message before any workflow asks for it.
   */
  public static <I extends Record, O extends Record> Mailbox<I, O> of(
      String name, Class<I> body, Class<O> reply) {
    return new Mailbox<>(name, body, reply);
  }

  /** The take of the next message, as part of a join or a choice. */
  @SuppressWarnings("unchecked") // The runtime makes each message from this mailbox's record.
  public Match.Want<Message<I, O>> next() {
    var type = (Class<Message<I, O>>) (Class<?>) Message.class;
    return new Channel<>(CHANNEL, name, type, false).take();
  }

  /** Leaves out the classes, whose hash codes differ between JVMs. */
  @Override
  public int hashCode() {
    return name.hashCode();
  }
}
