package dev.fermata.replication;

import com.google.protobuf.MessageLite;
import dev.fermata.replication.schema.Entry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A leader's commands that are not yet applied: those that wait, and the entries in flight. */
final class Proposals<C extends MessageLite, R> {
  record Proposal<C, R>(C command, Consumer<R> applied) {}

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
    waiting.add(new Proposal<>(command, applied));
    bytes += countedBytes(command);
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
      batchBytes += proposal.command().getSerializedSize();
      counted += countedBytes(proposal.command());
      entry.addCommands(proposal.command().toByteString());
    }
    inFlight.add(new Batch<>(index, batch, counted, nowMillis));
    return entry;
  }

  private static int countedBytes(MessageLite command) {
    return Math.min(command.getSerializedSize(), MAX_COUNTED_BYTES);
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
