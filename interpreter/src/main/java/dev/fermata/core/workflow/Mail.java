package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.tuple.Json;

/** The limits and keys of messages, on which homes and workers must agree. */
public final class Mail {
  public static final int MAX_MESSAGE_BYTES = 64 << 10;

  /** How many messages may wait unread in one mailbox. */
  public static final int MAX_UNREAD = 1_000;

  /** All messages of one workflow, read or not. It keeps them, for replays and to know repeats. */
  public static final int MAX_MESSAGES = 5_000;

  public static final int MAX_TOTAL_BYTES = 4 << 20;

  /** The status of a reply that refuses its message. */
  public static final int REFUSED = 422;

  /** A message that does not fit would throw in its workflow, so none is let in on trust. */
  public static final String NOT_CHECKED =
      "The program's code is taking too long, so the message could not be checked. Send it again.";

  private Mail() {}

  /** The key of a message in its workflow's call table, from which it is never evicted. */
  public static ByteString keyOf(ByteString secret, String mailbox, String id) {
    return Keys.lasting(Keys.derive(secret, 0, "message " + mailbox, ByteString.copyFromUtf8(id)));
  }

  /** A refusal's reason is kept as a JSON string, which no reply can equal. */
  public static String reasonIn(ByteString refusal) {
    return ((Json.Text) Json.parse(refusal)).value();
  }
}
