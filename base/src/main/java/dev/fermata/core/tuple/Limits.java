package dev.fermata.core.tuple;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.values.ValueLimits;
import java.math.BigDecimal;
import java.time.Duration;

/**
 * What the space accepts. It is checked where data enters the system, so that shards need not. Each
 * check throws an {@link IllegalArgumentException} whose message is meant for the sender.
 */
public final class Limits {
  /** The most copies of one tuple: up to here, every JSON reader counts exactly. */
  public static final long MAX_COPIES = 1L << 53;

  public static final int MAX_TUPLE_BYTES = 1 << 20;

  /**
   * The total size of the answers that one workflow keeps. Its home enforces this as each arrives.
   */
  public static final int MAX_ANSWER_BYTES = 8 << 20;

  /**
   * The same for a rewound workflow. Its home also keeps what is cut off, and cannot tell which
   * that is. So its worker holds the present run to the limit, and evicts what is cut off beyond
   * one more.
   */
  public static final int MAX_REWOUND_ANSWER_BYTES = 4 * MAX_ANSWER_BYTES;

  public static final int MAX_ID_BYTES = 256;
  public static final String RULE_FOR_IDS =
      "An id has 1 to " + MAX_ID_BYTES + " bytes, and no control characters.";

  public static final int MAX_NAME_BYTES = 256;
  public static final int MAX_KEY_BYTES = 1_024;

  /**
   * This is limited because a shard prepares each field again for every slice of tuples that it
   * scans.
   */
  public static final int MAX_MATCH_FIELDS = 1_000;

  /** One JSON request of a client, and one answer of a service, in a response or posted later. */
  public static final int MAX_BODY_BYTES = 1 << 20;

  /** Beside its queries, a read brings a cursor that may hold a tuple's whole value in Base64. */
  public static final int MAX_READ_BYTES = 3 * MAX_BODY_BYTES;

  /**
   * The most that the counts of one request may cost, in fetches of a small tuple. That is about
   * 0.2 s.
   */
  public static final long MAX_SCAN_COST = 1 << 16;

  /** The channels whose names begin with this hold triggers. Only the cluster changes them. */
  public static final String TRIGGER_CHANNELS = "fermata.triggers";

  public static final Duration MAX_RESERVATION = Duration.ofDays(30);

  /** The different tuples in one reservation, which a shard grants in one step. */
  public static final int MAX_RESERVED_TUPLES = 256;

  private Limits() {}

  /** What counts towards a workflow's limit on answers: the body and the headers. */
  public static int bytesOf(Answer answer) {
    int bytes = answer.getBody().size();
    for (int i = 0; i < answer.getHeadersCount(); i++) {
      bytes += answer.getHeaders(i).getSerializedSize();
    }
    return bytes;
  }

  /** Checks that a client or a workflow may put on, or take from, the channels of this name. */
  public static void checkWritable(String name) {
    if (name.startsWith(TRIGGER_CHANNELS)) {
      throw new IllegalArgumentException(
          "The channels that hold triggers are changed only through /v1/admin/triggers.");
    }
  }

  public static boolean isId(String id) {
    for (int i = 0; i < id.length(); i++) {
      if (Character.isISOControl(id.charAt(i))) {
        return false;
      }
    }
    return !id.isEmpty()
        && ValueLimits.hasWholeCharacters(id)
        && id.getBytes(UTF_8).length <= MAX_ID_BYTES;
  }

  /** The channel with this name and key. The key may be empty. */
  public static ChannelId channel(String name, String key) {
    if (name.isEmpty()) {
      throw new IllegalArgumentException("A channel needs a name.");
    }
    checkLength("channel's name", wholeCharacters(name).getBytes(UTF_8).length, MAX_NAME_BYTES);
    checkLength("channel's key", wholeCharacters(key).getBytes(UTF_8).length, MAX_KEY_BYTES);
    return ChannelId.newBuilder().setName(name).setKey(key).build();
  }

  /** The stored bytes of a value that is to be a tuple. */
  public static ByteString tuple(Json value) {
    return tuple(value.withScale());
  }

  /** The same, for a value that is in that form already. */
  public static ByteString tuple(ByteString tuple) {
    if (tuple.byteAt(0) != '{') {
      throw new IllegalArgumentException("A tuple must be a JSON object.");
    }
    checkLength("tuple", tuple.size(), MAX_TUPLE_BYTES);
    return tuple;
  }

  /** A number of copies to put or take. */
  public static long copies(long count) {
    if (count < 1 || count > MAX_COPIES) {
      throw new IllegalArgumentException("A count must be from 1 to 2^53, but is " + count + ".");
    }
    return count;
  }

  static void checkNumber(BigDecimal number) {
    if (!ValueLimits.admits(number)) {
      throw new Json.Malformed(ValueLimits.RULE_FOR_NUMBERS);
    }
  }

  /**
   * Rejects half a surrogate pair. It has no UTF-8, so two different strings would get the same
   * bytes.
   */
  static String wholeCharacters(String text) {
    if (!ValueLimits.hasWholeCharacters(text)) {
      throw new Json.Malformed(ValueLimits.HALF_A_CHARACTER);
    }
    return text;
  }

  static void checkLength(String what, int bytes, int most) {
    if (bytes > most) {
      throw new IllegalArgumentException(
          "A %s may have %d bytes at most, but this has %d.".formatted(what, most, bytes));
    }
  }
}
