package dev.fermata.api;

import dev.fermata.api.spi.MessageTimes;
import java.time.Instant;

/**
 * What a client has sent to a {@link Mailbox}. Any branch may answer it, once.
 *
 * @param <O> the record of its reply
 * @param id chosen by the client, and unique within the mailbox
 */
@SuppressWarnings("UnusedTypeParameter") // Flow.reply accepts only that record.
public record Message<I extends Record, O extends Record>(String mailbox, String id, I body) {
  /**
   * When the cluster accepted this message, by the clock of the node that the client sent it to. It
   * is the same in every run, however much later the workflow takes the message. Use it, and not
   * {@link Flow#now}, to record when somebody approved or to judge whether they met a deadline.
   */
  public Instant receivedAt() {
    return MessageTimes.of(mailbox, id);
  }
}
