package dev.fermata.core.frontend;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Door;
import java.util.function.IntConsumer;

/**
 * What the {@link Door} needs to know of a start or a transaction.
 *
 * @param input that of a workflow. A transaction's is not looked at, and may be left empty
 * @param flow the client's name for the line in which it waits, or empty
 * @param isRepeat whether the client says that an earlier try had no answer
 * @param bytes what it is charged while it waits
 * @param retryAfter is told the seconds for which to stay away, just before a refusal
 */
public record Arrival(
    String id,
    String type,
    ByteString input,
    String flow,
    boolean isRepeat,
    int bytes,
    IntConsumer retryAfter) {
  static Arrival of(String id, String type, ByteString input) {
    return new Arrival(id, type, input, "", false, Door.bytesOf(input.size()), _ -> {});
  }
}
