package dev.fermata.core.snapshot;

import dev.fermata.core.admission.Flows;
import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.admission.Priority;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.ReadCursor;
import dev.fermata.core.schema.Row;
import dev.fermata.core.tuple.ChannelHashes;
import dev.fermata.core.tuple.Namespace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Queues clients' reads in the lane's scheduler, and coalesces equal ones: they wait as one task
 * and get one answer. So a backlog of reads of popular keys costs the shards less for each read,
 * the longer it is.
 *
 * <p>Invariant: a read joins only a task that has not started. Its snapshot is therefore taken
 * after it arrived, and shows every commit that its client has seen.
 */
final class ReadQueue {
  /** What a client asks for. */
  record Request(Namespace reader, List<Query> queries, int limit, @Nullable ReadCursor cursor) {}

  /** Reads one page from the shards. */
  interface Reader {
    void read(Request request, long deadlineMillis, Consumer<Outcome<Snapshots.Reading>> then);
  }

  /** With {@link #MAX_SHARED_BYTES}, this bounds the task that writes all of a group's answers. */
  private static final int MAX_GROUP_SIZE = 64;

  private static final int MAX_SHARED_BYTES = 4 << 10;

  private record Client(long deadlineMillis, Consumer<Outcome<Snapshots.Reading>> then) {}

  private final Loop loop;
  private final LaneScheduler scheduler;
  private final Party party;
  private final Priority priority;
  private final Reader reader;

  /** The groups that have not started and are not full. */
  private final Map<Request, List<Client>> open = new HashMap<>();

  ReadQueue(Loop loop, LaneScheduler scheduler, Party party, Reader reader) {
    this.loop = loop;
    this.scheduler = scheduler;
    this.party = party;
    this.priority = Priority.READ.readBy(party);
    this.reader = reader;
  }

  void add(Request request, Consumer<Outcome<Snapshots.Reading>> then) {
    var group = open.computeIfAbsent(request, _ -> new ArrayList<>(1));
    group.add(new Client(loop.millis() + loop.timings().request().timeoutMillis, then));
    if (group.size() == 1) {
      submit(request, group);
    } else if (group.size() == MAX_GROUP_SIZE) {
      open.remove(request);
    }
  }

  private void submit(Request request, List<Client> group) {
    var queries = request.queries();
    long deadline = group.getFirst().deadlineMillis();
    var tenant = scheduler.tenantOfRequest(request.reader(), party);
    tenant.submit(
        priority,
        // Not the flow of its scans. A trigger's are in the same class, and would wait for it.
        queries.isEmpty() ? Flows.NONE : ~ChannelHashes.of(queries.getFirst()),
        Math.max(1, deadline - loop.millis()),
        queries.stream().mapToInt(Query::getSerializedSize).sum(),
        permit -> {
          close(request, group);
          reader.read(
              request,
              deadline,
              permit.releasing(it -> tenant.share().charge(() -> answer(request, group, it))));
        },
        _ -> {
          close(request, group);
          answer(request, group, Snapshots.overloaded());
        });
  }

  @SuppressWarnings("ReferenceEquality") // A full group may have a successor with equal contents.
  private void close(Request request, List<Client> group) {
    open.computeIfPresent(request, (_, current) -> current == group ? null : current);
  }

  /**
   * A large page goes only to the first client, and the others queue again one by one. Writing it
   * is most of its cost, so that must stay under the scheduler's control.
   */
  private void answer(Request request, List<Client> group, Outcome<Snapshots.Reading> outcome) {
    boolean isShared = group.size() > 1 && !isLarge(outcome);
    group.getFirst().then().accept(outcome);
    for (var client : group.subList(1, group.size())) {
      if (isShared) {
        client.then().accept(outcome);
      } else {
        submit(request, List.of(client));
      }
    }
  }

  private static boolean isLarge(Outcome<Snapshots.Reading> outcome) {
    return outcome instanceof Outcome.Done<Snapshots.Reading>(var page)
        && page.results().stream().flatMap(List::stream).mapToLong(Row::getSerializedSize).sum()
                + page.results().size()
            > MAX_SHARED_BYTES;
  }
}
