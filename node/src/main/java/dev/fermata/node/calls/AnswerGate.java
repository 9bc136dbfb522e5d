package dev.fermata.node.calls;

import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.node.loop.LaneLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Decides when the rest of a large answer is read. Until then it waits in its service's socket. So
 * answers come no faster than their homes log them.
 *
 * <p>Each service may always have one answer being read, so that one which stalls in the middle of
 * its answers holds up no other. An answer that stalls while others of its service wait is given
 * up, as if its connection had broken. So is one whose beginning finds no room, since a service
 * cannot be kept from sending that.
 *
 * <p>The answer to a once call cannot be had again, so room for its beginning is reserved before it
 * is sent. If there is none, it goes over a <i>narrow</i> connection, on which an answer waits
 * after {@link #UNCHARGED_BYTES}.
 */
final class AnswerGate {
  /** This much of each answer is read without asking. */
  static final int FREE_BYTES = 16 << 10;

  /** This much of each answer is not even charged. */
  static final int UNCHARGED_BYTES = 2 << 10;

  /** How much of an answer an HTTP/2 service may send unasked. */
  static final int STREAM_BYTES = 2 * FREE_BYTES;

  /** The same for HTTP/1.1, where one more read of the socket may come on top. */
  static final int SOCKET_BYTES = FREE_BYTES + (64 << 10);

  /** Other lanes and the homes give memory back without telling. */
  private static final long POLL_MILLIS = 5;

  /** Ten seconds. They are counted in polls, so that a pause of this process is no stall. */
  private static final long MAX_SILENT_POLLS = 10_000 / POLL_MILLIS;

  private final class Service {
    final MemoryBudget.Account memory = budget.open(MemoryBudget.Use.BEGUN_ANSWERS);

    /** What each answer is charged until it is being read. */
    final Map<PendingCall, Integer> begun = new HashMap<>();

    final Set<PendingCall> reading = new HashSet<>();
    final SequencedMap<PendingCall, Runnable> waiting = new LinkedHashMap<>();

    void refund(PendingCall call) {
      var bytes = begun.remove(call);
      memory.add(bytes == null ? 0 : -bytes);
    }
  }

  private final LaneLoop loop;
  private final MemoryBudget budget;
  private final MemoryBudget.Account beingRead;
  private final MemoryBudget.Account unlogged;
  private final MemoryBudget.Account reserved;
  private final Map<String, Service> services = new HashMap<>();
  private boolean pollIsDue;

  AnswerGate(LaneLoop loop, MemoryBudget budget) {
    this.loop = loop;
    this.budget = budget;
    this.beingRead = budget.open(MemoryBudget.Use.ANSWERS_BEING_READ);
    this.unlogged = budget.open(MemoryBudget.Use.UNLOGGED_ANSWERS);
    this.reserved = budget.open(MemoryBudget.Use.RESERVED_ANSWERS);
  }

  /** Reserves room for the beginning of an answer, or returns false. */
  boolean reserve(int bytes) {
    boolean hasRoom = !reserved.isSpent() && mayPass();
    reserved.add(hasRoom ? bytes : 0);
    return hasRoom;
  }

  void release(int reservedBytes) {
    reserved.add(-reservedBytes);
  }

  /** Charges a usual beginning for an answer on a narrow connection, if there is ample room. */
  boolean mayWiden(PendingCall call) {
    var use = MemoryBudget.Use.BEGUN_ANSWERS;
    return budget.used(use) < budget.share(use) / 2 && mayPass() && mayHold(call, STREAM_BYTES);
  }

  /** Charges an answer that has grown to this size, or returns false if it has no room. */
  boolean mayHold(PendingCall call, int bytes) {
    var service = services.computeIfAbsent(call.post.service(), _ -> new Service());
    if (service.reading.contains(call)) {
      return true;
    }
    service.refund(call);
    if (service.memory.room() < bytes) {
      return false;
    }
    service.begun.put(call, bytes);
    service.memory.add(bytes);
    return true;
  }

  /** Whether an answer that is whole without having waited here may wait for its home's log. */
  boolean mayPass() {
    return budget.used(MemoryBudget.Use.UNLOGGED_ANSWERS)
        < budget.share(MemoryBudget.Use.BEGUN_ANSWERS);
  }

  /**
   * Calls back when the answer may be read on, which may be at once, unless it has left by then.
   */
  void enter(PendingCall call, Runnable readOn) {
    var service = services.computeIfAbsent(call.post.service(), _ -> new Service());
    service.waiting.put(call, readOn);
    admit(service);
  }

  /** The call has its result. */
  void leave(PendingCall call) {
    var service = services.get(call.post.service());
    if (service == null) {
      return;
    }
    service.waiting.remove(call);
    service.refund(call);
    if (service.reading.remove(call)) {
      beingRead.add(-PendingCall.MAX_ANSWER_BYTES);
    }
    if (service.reading.isEmpty() && service.waiting.isEmpty() && service.begun.isEmpty()) {
      services.remove(call.post.service());
    }
  }

  private void admit(Service service) {
    while (!service.waiting.isEmpty()
        && !unlogged.isSpent()
        && (service.reading.isEmpty() || !beingRead.isSpent())) {
      var next = service.waiting.pollFirstEntry();
      service.reading.add(next.getKey());
      service.refund(next.getKey());
      beingRead.add(PendingCall.MAX_ANSWER_BYTES);
      next.getValue().run();
    }
    if (!service.waiting.isEmpty() && !pollIsDue) {
      pollIsDue = true;
      loop.after(POLL_MILLIS, this::poll);
    }
  }

  private void poll() {
    pollIsDue = false;
    services.values().forEach(AnswerGate::failStalled);
    List.copyOf(services.values()).forEach(this::admit);
  }

  private static void failStalled(Service service) {
    if (!service.waiting.isEmpty()) {
      for (var call : service.reading) {
        if (call.countSilentPoll() > MAX_SILENT_POLLS) {
          call.fail("its answer stalled, while others waited to be read");
        }
      }
    }
  }
}
