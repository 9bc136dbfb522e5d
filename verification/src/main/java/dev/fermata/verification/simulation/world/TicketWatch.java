package dev.fermata.verification.simulation.world;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Prepare;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.TicketId;
import dev.fermata.core.schema.TicketRequest;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.tuple.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Checks {@link Check#RESERVATIONS} on books of its own, which it keeps from the shards' commands
 * and verdicts. A ticket counts here until its time is up, whatever its shard has done with it. So
 * one that has expired early, or was lost in a split, shows once a rival gets its copies.
 */
public final class TicketWatch {
  private record Tuple(ChannelId channel, ByteString bytes) {}

  private record Attempt(int group, AttemptId id) {}

  private record Held(String workflow, List<Delta> deltas) {}

  private record Granted(TicketRequest request, long deadline) {}

  private final World world;
  private final Map<Tuple, Long> counts = new HashMap<>();
  private final Map<Attempt, Held> holds = new HashMap<>();
  private final Map<TicketId, Granted> tickets = new LinkedHashMap<>();
  private final Map<Integer, Long> shardTimes = new HashMap<>();
  private Consumer<TicketRequest> listener = _ -> {};
  private boolean isRestored;

  TicketWatch(World world) {
    this.world = world;
  }

  public void onGrant(Consumer<TicketRequest> granted) {
    listener = granted;
  }

  /** A restored cluster has tuples that no command has put, and may have tickets without owners. */
  public boolean isRestored() {
    return isRestored;
  }

  void onApplied(int group, Object applied, Object result) {
    if (!(applied instanceof Command command)) {
      return;
    }
    isRestored |= command.hasRestore();
    long time = shardTimes.merge(group, command.getTime(), Math::max);
    var space = command.getSpace();
    if (space.hasTicket()) {
      onTicket(space.getTicket(), result == Verdict.GRANTED, time);
    } else if (space.hasPrepare() && result == Verdict.GRANTED) {
      onHold(group, space.getPrepare());
    }
    for (var decision : space.getSettle().getDecisionsList()) {
      var held = holds.remove(new Attempt(group, decision.getAttempt()));
      if (held != null && decision.hasPosition()) {
        onCommit(held, time);
      }
    }
  }

  private void onTicket(TicketRequest request, boolean isGranted, long time) {
    var id = request.getId();
    if (request.getRowsCount() == 0) {
      tickets.remove(id);
    } else if (isGranted && !request.getAddsUp() && !tickets.containsKey(id)) {
      tickets.put(id, new Granted(request, time + request.getMillis()));
      request.getRowsList().forEach(it -> check(new Tuple(id.getChannel(), it.getTuple()), time));
      listener.accept(request);
    }
  }

  private void onHold(int group, Prepare prepare) {
    if (prepare.getMembersCount() > 0) {
      for (var member : Member.allOf(prepare)) {
        holds.put(
            new Attempt(group, member.attempt()), new Held(member.workflow(), member.deltas()));
      }
      return;
    }
    var held = new Held(prepare.getContender().getWorkflow(), prepare.getPart().getDeltasList());
    holds.put(new Attempt(group, prepare.getAttempt()), held);
  }

  private void onCommit(Held held, long time) {
    for (var delta : held.deltas) {
      var tuple = new Tuple(delta.getChannel(), delta.getTuple());
      counts.merge(tuple, delta.getChange(), Long::sum);
      if (delta.getChange() < 0) {
        tickets
            .keySet()
            .removeIf(
                id ->
                    id.getWorkflow().equals(held.workflow)
                        && id.getChannel().equals(tuple.channel));
        check(tuple, time);
      }
    }
  }

  /** The tickets of one workflow may be for the same copies. */
  private static long promised(List<Row> rows) {
    return rows.stream().mapToLong(Row::getCount).max().orElse(0);
  }

  private void check(Tuple tuple, long time) {
    var rows = new HashMap<String, List<Row>>();
    tickets.forEach(
        (id, ticket) -> {
          if (id.getChannel().equals(tuple.channel) && ticket.deadline > time) {
            ticket.request.getRowsList().stream()
                .filter(row -> row.getTuple().equals(tuple.bytes))
                .forEach(rows.computeIfAbsent(id.getWorkflow(), _ -> new ArrayList<>())::add);
          }
        });
    long reserved = rows.values().stream().mapToLong(TicketWatch::promised).sum();
    long count = counts.getOrDefault(tuple, 0L);
    if (!isRestored && reserved > 0 && reserved > count) {
      world.fail(
          Check.RESERVATIONS,
          "%s/%s has %d of %s, but %d are reserved"
              .formatted(
                  tuple.channel.getName(),
                  tuple.channel.getKey(),
                  count,
                  tuple.bytes.toStringUtf8(),
                  reserved));
    }
  }
}
