package dev.fermata.core.worker;

import dev.fermata.core.admission.Holdings;
import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.port.IntrusiveList;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Tenancy;
import dev.fermata.core.schema.Wake;
import dev.fermata.core.tuple.FairLines;
import dev.fermata.core.tuple.Namespace;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Charges a worker's runs that are not idle to the node's memory, and queues the workflows for
 * which there is no room. Those are only an id here, and are later loaded from their homes, which
 * bound their number.
 *
 * <p>Invariant: the oldest run is never asked to give way, and one more may always run beside it.
 * So neither a lack of memory nor one run that is stuck can stop a lane. Nor can one namespace stop
 * another, which always has room for one run.
 */
final class ActiveRuns {
  /** Runs are charged in multiples of this, which also covers their fixed parts. */
  private static final int UNIT_BYTES = 16 << 10;

  /**
   * A workflow that waits for room.
   *
   * @param revision the highest that its home's log is known to have had
   * @param bytes what it needed when it last ran, if that is known
   */
  record Waiting(String workflow, long revision, boolean readAgain, long bytes, Tenancy tenancy) {
    Wake wake() {
      return Wake.newBuilder()
          .setWorkflow(workflow)
          .setRevision(revision)
          .setReadAgain(readAgain)
          .setTenancy(tenancy)
          .build();
    }

    private Waiting and(Waiting later) {
      return new Waiting(
          workflow,
          Math.max(revision, later.revision),
          readAgain || later.readAgain,
          Math.max(bytes, later.bytes),
          tenancy);
    }
  }

  private final MemoryBudget.Account memory;

  /** What each run is charged, oldest first. */
  private final IntrusiveList<Run> charges = new IntrusiveList<>();

  private final Holdings<Namespace> holdings = new Holdings<>();
  private final Map<String, Waiting> waiting = new HashMap<>();

  /** Clients, children and triggers get room in turn, and so do the namespaces of each. */
  private final SequencedMap<Party, FairLines<String>> lines = new LinkedHashMap<>();

  /** A child that waits here holds back the starts of its type, until its task is run. */
  private final Map<String, Runnable> placesOfChildren = new HashMap<>();

  private final LaneScheduler scheduler;

  ActiveRuns(LaneScheduler scheduler) {
    this.scheduler = scheduler;
    memory = scheduler.memory().open(MemoryBudget.Use.ACTIVE_RUNS);
  }

  boolean contains(Run run) {
    return run.asActive.isListed();
  }

  /** Charges a run what it holds now, and returns whether that has grown. */
  boolean charge(Run run) {
    long bytes = (1 + run.activeBytes() / UNIT_BYTES) * UNIT_BYTES;
    charges.add(run.asActive, 0);
    long more = bytes - run.asActive.value;
    run.asActive.value = bytes;
    if (more != 0) {
      memory.add(more);
      holdings.add(Namespace.of(run.id), more);
    }
    return more > 0;
  }

  void chargeOther(long bytes) {
    memory.add(bytes);
  }

  void remove(Run run) {
    if (run.asActive.remove()) {
      memory.add(-run.asActive.value);
      holdings.add(Namespace.of(run.id), -run.asActive.value);
    }
  }

  boolean isSpent() {
    return memory.isSpent();
  }

  boolean isHalfSpent() {
    return memory.isHalfSpent();
  }

  /** Whether the runs that were let in have grown so much that this one must give way at once. */
  boolean mustGiveWay(Run run) {
    return memory.isOverdrawn()
        && charges.size() > 2
        && charges.first().item != run
        && !isAssured(run);
  }

  /** This must agree with {@link #hasRoom}, or a run would be let in and sent back without end. */
  private boolean isAssured(Run run) {
    return holdings.isBelowItsPartWithout(chargeOf(run), Namespace.of(run.id), memory);
  }

  private long chargeOf(Run run) {
    return contains(run) ? run.asActive.value : 0;
  }

  /**
   * Whether the others leave this run no room for a step. Its own charge does not count, or it
   * would be let in again at once.
   */
  boolean leaveNoRoomFor(Run run) {
    return mustGiveWay(run) && memory.isOverdrawnWithout(chargeOf(run));
  }

  /** Whether the run is one of those {@link #thatMayGiveWay}. */
  boolean mayGiveWay(Run run) {
    return contains(run) && charges.first().item != run;
  }

  /** All runs but the oldest, youngest first. */
  List<Run> thatMayGiveWay() {
    return charges.toList().stream().skip(1).toList().reversed();
  }

  /** Whether a workflow that has no run may have one now. */
  boolean admits(String workflow, Tenancy tenancy) {
    var namespace = Namespace.of(workflow);
    return !linesOf(tenancy).namespaces().contains(namespace) && hasRoom(namespace);
  }

  /** A workflow that waits already keeps its place. */
  void enqueue(Waiting workflow) {
    var id = workflow.workflow;
    if (!waiting.containsKey(id)) {
      linesOf(workflow.tenancy).add(id);
      if (workflow.tenancy.getParty() == Party.CHILDREN) {
        placesOfChildren.put(
            id, scheduler.holdBackSiblings(Namespace.of(id), workflow.tenancy.getFlowOfSiblings()));
      }
    }
    waiting.merge(id, workflow, Waiting::and);
  }

  void dequeue(String workflow) {
    var removed = waiting.remove(workflow);
    if (removed != null) {
      linesOf(removed.tenancy).remove(workflow);
      Optional.ofNullable(placesOfChildren.remove(workflow)).ifPresent(Runnable::run);
    }
  }

  /** Leaves all that wait to their homes. */
  void dequeueAll() {
    waiting.keySet().stream().sorted().toList().forEach(this::dequeue);
  }

  boolean hasWaiting() {
    return !waiting.isEmpty();
  }

  /** Removes the next namespace's oldest workflow, if there is room for it. */
  @Nullable Waiting admitNext() {
    for (var party : lines.entrySet()) {
      var id = party.getValue().poll(this::hasRoom);
      if (id != null) {
        var next = waiting.get(id);
        lines.putLast(party.getKey(), party.getValue());
        dequeue(id);
        return next;
      }
    }
    return null;
  }

  private FairLines<String> linesOf(Tenancy tenancy) {
    return lines.computeIfAbsent(tenancy.getParty(), _ -> new FairLines<>(Namespace::of));
  }

  private boolean hasRoom(Namespace namespace) {
    return charges.size() < 2 || !memory.isSpent() || holdings.isBelowItsPart(namespace, memory);
  }
}
