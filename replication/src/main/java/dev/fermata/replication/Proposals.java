package dev.fermata.replication;

import com.google.protobuf.MessageLite;
import dev.fermata.replication.schema.Entry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A leader's commands that are not yet applied. One entry is in flight at a time, as MicroRaft
 * sends no second append before the first is answered; all that comes meanwhile shares the next.
 */
final class Proposals<C extends MessageLite, R> {
  record Proposal<C, R>(C command, Consumer<R> applied) {}

  private final ArrayDeque<Proposal<C, R>> waiting = new ArrayDeque<>();
  private List<Proposal<C, R>> inFlight = List.of();
  private long inFlightIndex;
  private long inFlightBytes;
  private long bytes;

  void add(C command, Consumer<R> applied) {
    waiting.add(new Proposal<>(command, applied));
    bytes += command.getSerializedSize();
  }

  boolean hasWaiting() {
    return !waiting.isEmpty();
  }

  long bytes() {
    return bytes;
  }

  /** Makes the entry for an index out of the oldest commands. */
  Entry.Builder nextEntry(long index, int maxBytes) {
    var entry = Entry.newBuilder();
    inFlight = new ArrayList<>();
    inFlightIndex = index;
    while (!waiting.isEmpty() && inFlightBytes < maxBytes) {
      Proposal<C, R> proposal = waiting.remove();
      inFlight.add(proposal);
      inFlightBytes += proposal.command().getSerializedSize();
      entry.addCommands(proposal.command().toByteString());
    }
    return entry;
  }

  boolean isInFlight(long index) {
    return index == inFlightIndex;
  }

  List<Proposal<C, R>> takeInFlight() {
    var taken = inFlight;
    bytes -= inFlightBytes;
    inFlight = List.of();
    inFlightIndex = 0;
    inFlightBytes = 0;
    return taken;
  }
}
