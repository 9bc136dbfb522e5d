package dev.fermata.core.home.children;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Budgets;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.home.tables.SuspendedIndex;
import dev.fermata.core.home.tables.SuspendedIndex.Due;
import dev.fermata.core.home.task.HomeLog;
import dev.fermata.core.home.task.LeaderTask;
import dev.fermata.core.port.Sequencer;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse.Refusal;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Start;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts the child workflows that commits have promised. A child's id is fixed, and the {@link
 * StartGuard} of its home makes a repeated start harmless.
 *
 * <p>Children can multiply faster than they run, so the children in memory are bounded for each
 * type of parent. A parent that finds no room stays in the store until a scan finds it.
 *
 * <p>Invariant: each parent with children to start is in memory here, or is ahead of the scan's
 * cursor, or another scan is due.
 */
public final class ChildStarter implements LeaderTask {
  /** The most start requests that one parent has in flight. */
  private static final int WINDOW = 64;

  /** The approximate memory of a start in flight, besides its message. */
  private static final int START_BYTES = 2_048;

  private static final int HEAP_DIVISOR = 64;

  private static final int SCAN_PAGE = 256;

  /** How much one tick of a scan loads in vain, beyond one workflow. */
  private static final int SCAN_BYTES = 1 << 20;

  private static final Set<Refusal> ID_IS_NOT_FREE = Set.of(Refusal.ID_TAKEN, Refusal.ID_USED);

  private static final Due FIRST = new Due(SuspendedIndex.NOW, "");

  /**
   * One parent's children: those whose start is not sent yet, and those whose start is not answered
   * yet, by their secrets.
   */
  private record Starts(
      String parent,
      String type,
      boolean restored,
      boolean sharesKeys,
      long bytes,
      Iterator<Start> unsent,
      Map<ByteString, PendingRequest> open) {}

  private final WorkflowTable workflows;
  private final Router router;
  private final HomeLog homeLog;
  private final Sequencer positions;
  private final long maxBytesOfAType;
  private final Map<String, Starts> starting = new LinkedHashMap<>();
  private final Map<String, Long> bytesByType = new HashMap<>();

  /** The types of the parents that have found no room since the last scan began. */
  private final Set<String> dueTypes = new HashSet<>();

  /** Those that the current scan looks for. It rests while none has room. */
  private final Set<String> soughtTypes = new HashSet<>();

  /** The last of the active workflows that the scan has read; null between scans. */
  private @Nullable Due cursor;

  private boolean closed;

  public ChildStarter(
      WorkflowTable workflows,
      Router router,
      HomeLog homeLog,
      Sequencer positions,
      Budgets budgets) {
    this.positions = positions;
    this.workflows = workflows;
    this.router = router;
    this.homeLog = homeLog;
    this.maxBytesOfAType = Math.min(budgets.queueBytes() / 2, budgets.heapBytes() / HEAP_DIVISOR);
  }

  @Override
  public void onChange(WorkflowState parent) {
    if (parent.children().isEmpty()) {
      var done = starting.remove(parent.id());
      if (done != null) {
        bytesByType.merge(done.type, -done.bytes, (a, b) -> a + b == 0 ? null : a + b);
      }
    } else if (!starting.containsKey(parent.id())) {
      begin(parent);
    }
  }

  @Override
  public void tick() {
    if (cursor == null && !dueTypes.isEmpty()) {
      soughtTypes.clear();
      soughtTypes.addAll(dueTypes);
      dueTypes.clear();
      cursor = FIRST;
      workflows.unwritten().forEach(this::onChange);
    }
    if (cursor != null && isWorthScanning()) {
      var page = workflows.due(cursor, SuspendedIndex.NOW + 1, SCAN_PAGE);
      cursor = page.size() == SCAN_PAGE ? page.getLast() : null;
      long bytes = 0;
      for (var entry : page) {
        var workflow =
            starting.containsKey(entry.workflow()) ? null : workflows.find(entry.workflow());
        if (workflow != null) {
          onChange(workflow);
          bytes += starting.containsKey(workflow.id()) ? 0 : workflow.historyBytes();
        }
        if (bytes >= SCAN_BYTES || !isWorthScanning()) {
          cursor = entry;
          return;
        }
      }
    }
  }

  private boolean isWorthScanning() {
    return Stream.concat(soughtTypes.stream(), dueTypes.stream()).anyMatch(this::hasRoom);
  }

  private boolean hasRoom(String type) {
    return bytesByType.getOrDefault(type, 0L) <= maxBytesOfAType;
  }

  private void begin(WorkflowState parent) {
    var type = parent.status().getType();
    if (!hasRoom(type)) {
      dueTypes.add(type);
      return;
    }
    var children = List.copyOf(parent.children());
    long bytes = children.stream().mapToLong(it -> START_BYTES + it.getSerializedSize()).sum();
    boolean restored = workflows.restores().marks(parent);

    var starts =
        new Starts(
            parent.id(),
            type,
            restored,
            workflows.restores().sharesKeys(parent),
            bytes,
            children.iterator(),
            new LinkedHashMap<>());
    bytesByType.merge(type, bytes, Long::sum);
    starting.put(parent.id(), starts);
    positions.nextBatched(afterTheEnding -> sendMore(starts, afterTheEnding));
  }

  @Override
  public void close() {
    starting.values().forEach(starts -> starts.open.values().forEach(PendingRequest::cancel));
    closed = true;
  }

  /**
   * @param promisedAt was taken after the parent's ending was applied, so a backup above it has
   *     that ending. The ending's own position will not do, since a report's is its old snapshot
   */
  private void sendMore(Starts starts, Position promisedAt) {
    while (!closed && starts.open.size() < WINDOW && starts.unsent.hasNext()) {
      send(starts, starts.unsent.next().toBuilder().setPromisedAt(promisedAt).build());
    }
  }

  private void send(Starts starts, Start child) {
    var id = child.getWorkflow();
    var request = HomeRequest.newBuilder().setChild(child);
    request
        .getChildBuilder()
        .setRestored(starts.restored)
        .setHasRestoredKeys(starts.sharesKeys)
        .getStarterBuilder()
        .setParent(starts.parent);
    starts.open.put(
        child.getSecret(),
        router.askHome(
            id,
            request,
            response -> {
              if (response.getRefusal() == Refusal.OVERLOADED) {
                send(starts, child);
              } else if (ID_IS_NOT_FREE.contains(response.getRefusal())
                  && !child.getSpareId().isEmpty()) {
                var spare = child.toBuilder().setWorkflow(child.getSpareId()).setTakenId(id);
                send(starts, spare.clearSpareId().build());
              } else {
                onStarted(starts, child);
              }
            }));
  }

  private void onStarted(Starts starts, Start child) {
    starts.open.remove(child.getSecret());
    sendMore(starts, child.getPromisedAt());
    if (starts.open.isEmpty()) {
      tickOff(starts.parent);
    }
  }

  /** The position tells a backup whether it has all the starts that this command speaks of. */
  private void tickOff(String parent) {
    var command = HomeCommand.newBuilder().setChildrenStarted(parent);
    positions.nextBatched(at -> homeLog.propose(command.setChildrenStartedAt(at).build()));
  }
}
