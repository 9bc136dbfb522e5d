package dev.fermata.core.worker;

import dev.fermata.core.admission.Gate;
import dev.fermata.core.admission.Holdings;
import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.port.IntrusiveList;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Tenancy;
import dev.fermata.core.schema.Wake;
import dev.fermata.core.tuple.Namespace;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Charges a worker's runs that are not idle to the node's memory. A workflow for which there is no
 * room waits in the lane's scheduler, behind a gate. It is only an id here, and is later loaded
 * from its home, which bounds their number.
 *
 * <p>Invariant: the oldest run is never asked to give way, and one more may always run beside it.
 * So neither a lack of memory nor one run that is stuck can stop a lane. Nor can one namespace stop
 * another, or a namespace's children its clients, since each always has room for one run.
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

  /** A workflow's task in the lane's scheduler, and its place among its siblings' starts. */
  private record Place(Waiting workflow, Runnable leave, Runnable withdraw) {}

  /** Each of these is assured of a part of the memory. */
  record Holder(Namespace namespace, Party party) {
    static Holder of(String workflow, Tenancy tenancy) {
      return new Holder(Namespace.of(workflow), tenancy.getParty());
    }
  }

  /** Open while there is room for one more run of a holder. */
  private record Room(ActiveRuns runs, Holder holder) implements Gate {
    @Override
    public boolean isOpen() {
      return runs.hasRoom(holder);
    }

    @Override
    public void passed() {}
  }

  private final MemoryBudget.Account memory;

  /** What each run is charged, oldest first. */
  private final IntrusiveList<Run> charges = new IntrusiveList<>();

  private final Holdings<Holder> holdings = new Holdings<>();

  /** Oldest first. */
  private final Map<String, Place> waiting = new LinkedHashMap<>();

  private final LaneScheduler scheduler;
  private final Consumer<Waiting> admitted;

  ActiveRuns(LaneScheduler scheduler, Consumer<Waiting> admitted) {
    this.scheduler = scheduler;
    this.admitted = admitted;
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
      holdings.add(run.holder, more);
    }
    return more > 0;
  }

  void chargeOther(long bytes) {
    memory.add(bytes);
  }

  void remove(Run run) {
    if (run.asActive.remove()) {
      memory.add(-run.asActive.value);
      holdings.add(run.holder, -run.asActive.value);
      if (hasWaiting()) {
        scheduler.askGatesAgain();
      }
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
    return holdings.isBelowItsPartWithout(chargeOf(run), run.holder, memory);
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
    var holder = Holder.of(workflow, tenancy);
    return hasRoom(holder)
        && (waiting.isEmpty()
            || !scheduler.tenant(holder.namespace, tenancy).hasWaitingBehind(roomOf(holder)));
  }

  /** A workflow that waits already keeps its place. A child holds back the starts of its type. */
  void enqueue(Waiting workflow) {
    var id = workflow.workflow;
    var earlier = waiting.get(id);
    if (earlier != null) {
      waiting.put(id, new Place(earlier.workflow.and(workflow), earlier.leave, earlier.withdraw));
      return;
    }
    var namespace = Namespace.of(id);
    Runnable leave =
        workflow.tenancy.getParty() == Party.CHILDREN
            ? scheduler.holdBackSiblings(namespace, workflow.tenancy.getFlowOfSiblings())
            : () -> {};
    var tenant = scheduler.tenant(namespace, workflow.tenancy);
    var room = roomOf(Holder.of(id, workflow.tenancy));
    waiting.put(id, new Place(workflow, leave, tenant.submitBehind(room, () -> admit(id))));
  }

  private void admit(String workflow) {
    var place = Objects.requireNonNull(waiting.remove(workflow));
    place.leave.run();
    admitted.accept(place.workflow);
  }

  void dequeue(String workflow) {
    var place = waiting.remove(workflow);
    if (place != null) {
      place.withdraw.run();
      place.leave.run();
    }
  }

  /** Leaves all that wait to their homes. */
  void dequeueAll() {
    List.copyOf(waiting.keySet()).forEach(this::dequeue);
  }

  boolean hasWaiting() {
    return !waiting.isEmpty();
  }

  private Room roomOf(Holder holder) {
    return new Room(this, holder);
  }

  private boolean hasRoom(Holder holder) {
    return charges.size() < 2 || !memory.isSpent() || holdings.isBelowItsPart(holder, memory);
  }
}
