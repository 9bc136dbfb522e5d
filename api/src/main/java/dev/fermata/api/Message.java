package dev.fermata.api;

/**
 * What a client has sent to a {@link Mailbox}. Any branch may answer it, once.
 *
 * @param <O> the record of its reply
 * @param id chosen by the client, and unique within the mailbox
 */
@SuppressWarnings("UnusedTypeParameter") // Flow.reply accepts only that record.
public record Message<I extends Record, O extends Record>(String mailbox, String id, I body) {}
