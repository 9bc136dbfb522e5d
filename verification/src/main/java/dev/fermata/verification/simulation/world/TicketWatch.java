package dev.fermata.verification.simulation.world;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Prepare;
import dev.fermata.core.schema.TicketId;
import dev.fermata.core.schema.TicketRequest;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.tuple.Member;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Checks {@link Check#RESERVATIONS} on books of its own. A program keeps the seats that it has said
 * it has reserved, until it sets out to end, whatever has become of its tickets. Nothing here knows
 * how tickets add up.
 *
 * <p>No program can tell when a short reservation runs out. So each ticket also keeps its own
 * copies here, until its release or the end of its time at the shard.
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
  private final Map<String, Map<Tuple, Long>> told = new HashMap<>();
  private final Set<String> ending = new HashSet<>();
  private Consumer<TicketRequest> listener = _ -> {};

  /** A restored cluster has tuples that no command has put. */
  private boolean isRestored;

  TicketWatch(World world) {
    this.world = world;
  }

  public void onGrant(Consumer<TicketRequest> granted) {
    listener = granted;
  }

  /** A program says that it has all these copies reserved, for longer than the simulation lasts. */
  public void told(String workflow, ChannelId channel, List<ByteString> copies) {
    var most = told.computeIfAbsent(workflow, _ -> new HashMap<>());
    for (var copy : copies) {
      var tuple = new Tuple(channel, copy);
      most.merge(tuple, (long) Collections.frequency(copies, copy), Math::max);
      check(tuple, Long.MAX_VALUE);
    }
  }

  void onApplied(int group, Object applied, Object result) {
    if (!(applied instanceof Command command)) {
      return;
    }
    isRestored |= command.hasRestore();
    long time = shardTimes.merge(group, command.getTime(), Math::max);
    if (result instanceof HomeResponse response) {
      onHomeCommand(command.getHome(), response);
    }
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

  private void onHomeCommand(HomeCommand command, HomeResponse response) {
    var append = command.getAppend();
    if (command.hasCancel()) {
      ending.add(command.getCancel());
    } else if (response.getAppended().getAccepted() && append.hasEnding()) {
      ending.add(append.getWorkflow());
    } else if (response.getAppended().getAccepted()) {
      ending.remove(append.getWorkflow());
    } else if (ending.contains(command.getStart().getWorkflow())) {
      told.remove(command.getStart().getWorkflow()); // The id may name another workflow now.
    }
  }

  private void onTicket(TicketRequest request, boolean isGranted, long time) {
    var id = request.getId();

    if (request.getRowsCount() == 0) {
      tickets.remove(id);
    } else if (isGranted && !request.getAddsUp() && !tickets.containsKey(id)) {
      var other = tickets.get(id.toBuilder().setCall(request.getEndsWith()).build());
      long own = time + request.getMillis();
      long deadline = other != null && other.deadline > time ? other.deadline : own;
      tickets.put(id, new Granted(request, deadline));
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

  private void check(Tuple tuple, long time) {
    var promised = new HashMap<String, Long>();
    told.forEach((workflow, most) -> promised.put(workflow, most.getOrDefault(tuple, 0L)));
    promised.keySet().removeIf(ending::contains);
    tickets.forEach(
        (id, ticket) -> {
          if (id.getChannel().equals(tuple.channel) && ticket.deadline > time) {
            ticket.request.getRowsList().stream()
                .filter(row -> row.getTuple().equals(tuple.bytes))
                .forEach(row -> promised.merge(id.getWorkflow(), row.getCount(), Math::max));
          }
        });
    promised.values().removeIf(copies -> copies == 0);
    long reserved = promised.values().stream().mapToLong(it -> it).sum();
    long count = counts.getOrDefault(tuple, 0L);
    if (!isRestored && reserved > 0 && reserved > count) {
      world.fail(
          Check.RESERVATIONS,
          "%s/%s has %d of %s, but these are reserved: %s"
              .formatted(
                  tuple.channel.getName(),
                  tuple.channel.getKey(),
                  count,
                  tuple.bytes.toStringUtf8(),
                  new TreeMap<>(promised)));
    }
  }
}
