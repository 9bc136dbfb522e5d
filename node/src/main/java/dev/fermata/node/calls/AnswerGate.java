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
 * up, as if its connection had broken.
 */
final class AnswerGate {
  /** This much of each answer is read without asking. */
  static final int FREE_BYTES = 16 << 10;

  /** Other lanes and the homes give memory back without telling. */
  private static final long POLL_MILLIS = 5;

  /** Ten seconds. They are counted in polls, so that a pause of this process is no stall. */
  private static final long MAX_SILENT_POLLS = 10_000 / POLL_MILLIS;

  private static final class Service {
    final Set<PendingCall> reading = new HashSet<>();
    final SequencedMap<PendingCall, Runnable> waiting = new LinkedHashMap<>();
  }

  private final LaneLoop loop;
  private final MemoryBudget.Account beingRead;
  private final MemoryBudget.Account unlogged;
  private final Map<String, Service> services = new HashMap<>();
  private boolean pollIsDue;

  AnswerGate(LaneLoop loop, MemoryBudget budget) {
    this.loop = loop;
    this.beingRead = budget.open(MemoryBudget.Use.ANSWERS_BEING_READ);
    this.unlogged = budget.open(MemoryBudget.Use.UNLOGGED_ANSWERS);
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
    if (service.reading.remove(call)) {
      beingRead.add(-PendingCall.MAX_ANSWER_BYTES);
    }
    if (service.reading.isEmpty() && service.waiting.isEmpty()) {
      services.remove(call.post.service());
    }
  }

  private void admit(Service service) {
    while (!service.waiting.isEmpty()
        && !unlogged.isSpent()
        && (service.reading.isEmpty() || !beingRead.isSpent())) {
      var next = service.waiting.pollFirstEntry();
      service.reading.add(next.getKey());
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
