package dev.fermata.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.fermata.replication.schema.Entry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A leader's commands that are not yet applied: those that wait, and the entries in flight. */
final class Proposals<C extends MessageLite, R> {
  record Proposal<C, R>(C command, ByteString encoded, Consumer<R> applied) {}

  /** The commands of one entry, which was appended at the given time. */
  record Batch<C, R>(long index, List<Proposal<C, R>> proposals, long bytes, long sentAtMillis) {}

  /**
   * The most that one command counts in the backlog, so that one large commit is not taken for
   * overload.
   */
  private static final int MAX_COUNTED_BYTES = 1 << 20;

  private final ArrayDeque<Proposal<C, R>> waiting = new ArrayDeque<>();
  private final ArrayDeque<Batch<C, R>> inFlight = new ArrayDeque<>();
  private long bytes;

  void add(C command, Consumer<R> applied) {
    // It is encoded now, while its parts are still in the processor's cache.
    ByteString encoded = command.toByteString();
    waiting.add(new Proposal<>(command, encoded, applied));
    bytes += countedBytes(encoded);
  }

  boolean hasWaiting() {
    return !waiting.isEmpty();
  }

  long bytes() {
    return bytes;
  }

  int entriesInFlight() {
    return inFlight.size();
  }

  /** Builds the entry for an index from the oldest waiting commands. */
  Entry.Builder nextEntry(long index, int maxBytes, long nowMillis) {
    var entry = Entry.newBuilder();
    var batch = new ArrayList<Proposal<C, R>>();
    long batchBytes = 0;
    long counted = 0;
    while (!waiting.isEmpty() && batchBytes < maxBytes) {
      Proposal<C, R> proposal = waiting.remove();
      batch.add(proposal);
      batchBytes += proposal.encoded().size();
      counted += countedBytes(proposal.encoded());
      entry.addCommands(proposal.encoded());
    }
    inFlight.add(new Batch<>(index, batch, counted, nowMillis));
    return entry;
  }

  private static int countedBytes(ByteString command) {
    return Math.min(command.size(), MAX_COUNTED_BYTES);
  }

  /** Null if the entry at this index holds no commands of this leader. */
  @Nullable Batch<C, R> take(long index) {
    if (inFlight.isEmpty() || inFlight.getFirst().index != index) {
      return null;
    }
    bytes -= inFlight.getFirst().bytes;
    return inFlight.remove();
  }
}
