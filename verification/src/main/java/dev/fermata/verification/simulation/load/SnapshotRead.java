package dev.fermata.verification.simulation.load;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Query;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.History;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One snapshot read. Each of its pages may come from another node. */
final class SnapshotRead {
  private static final long SNAPSHOT_MICROS = 30_000_000;

  private final World world;
  private final History history;
  private final Clients clients;
  private final List<Event.Query> queries;
  private final int limit;
  private final long beganAt;
  private final List<List<Event.Row>> results = new ArrayList<>();
  private @Nullable Position position;

  SnapshotRead(World world, Clients clients, List<Event.Query> queries, int limit) {
    this.world = world;
    this.history = world.history();
    this.clients = clients;
    this.queries = queries;
    this.limit = limit;
    this.beganAt = world.micros();
    queries.forEach(_ -> results.add(new ArrayList<>()));
  }

  /** Asks one node once, so that even a late answer from an isolated node is recorded. */
  void tryOnce() {
    clients.ask(page(null), this::onOutcome);
  }

  void insist() {
    clients.retryUntilKnown("a read", page(null), this::onOutcome);
  }

  private Clients.Request<Snapshots.Reading> page(@Nullable String after) {
    var asked = queries.stream().map(SnapshotRead::toSchema).toList();
    return (lane, then) -> lane.clientService().read(asked, limit, after, then);
  }

  private void onOutcome(Outcome<Snapshots.Reading> outcome) {
    if (outcome instanceof Outcome.Done<Snapshots.Reading>(var reading)) {
      onPage(reading);
    } else if (outcome instanceof Outcome.Refused<Snapshots.Reading>(var why, _)
        && why == Outcome.Why.OVERLOADED) {
      world.reach(CoveragePoint.REFUSED_READ);
    } else if (outcome instanceof Outcome.Refused<Snapshots.Reading>(var why, _)
        && (why != Outcome.Why.GONE || world.micros() - beganAt < SNAPSHOT_MICROS)) {
      world.fail(Check.HONEST_ANSWERS, "the read begun at %d met %s".formatted(beganAt, outcome));
    }
  }

  private void onPage(Snapshots.Reading page) {
    if (position != null && !position.equals(page.position())) {
      world.fail(
          Check.HONEST_ANSWERS, "the read begun at %d changed its position".formatted(beganAt));
    }
    position = page.position();
    for (int i = 0; i < queries.size(); i++) {
      for (var row : page.results().get(i)) {
        results
            .get(i)
            .add(new Event.Row(row.getKey(), row.getTuple().toStringUtf8(), row.getCount()));
      }
    }
    if (page.next() == null) {
      world.record(
          history,
          new Event.Read(queries, SerialOrder.text(position), results, beganAt, world.micros()));
    } else {
      world.reach(CoveragePoint.NEXT_PAGE);
      clients.retryUntilKnown("a further page", page(page.next()), this::onOutcome);
    }
  }

  private static Query toSchema(Event.Query query) {
    var channel =
        ChannelId.newBuilder().setName(query.channel()).setKey(Objects.toString(query.key(), ""));
    var match = dev.fermata.core.tuple.Json.parse(ByteString.copyFromUtf8(query.match()));
    return Query.newBuilder()
        .setPattern(Patterns.ofMatch(channel.build(), match))
        .setEveryKey(query.key() == null)
        .build();
  }
}
