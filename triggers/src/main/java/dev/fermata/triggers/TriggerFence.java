package dev.fermata.triggers;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.core.view.Stamps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Keeps a late request from changing a trigger: see {@link Stamps}. A request first <i>claims</i>
 * the trigger's name, by storing its stamp in a tuple that outlives the trigger. Each of its
 * transactions then requires that tuple.
 */
record TriggerFence(String name, Stamp stamp) {
  private static final ChannelId CHANNEL = Limits.channel(Definition.CHANNEL + ".stamps", "");
  private static final List<Query> ALL =
      List.of(Query.newBuilder().setPattern(Patterns.any(CHANNEL)).build());

  /**
   * Beyond this, the older half gives way to the floor, which stands for all names that have none.
   * If each claim dropped only one, all claims of new names would compete for that one.
   */
  private static final int MAX_NAMES = 512;

  /** The floor is stored under this, which is no trigger's name. */
  private static final String FLOOR = "*";

  /** Runs {@code claimed} unless a later request has the name. It reads again after a lost race. */
  void claim(Session session, long deadline, Runnable claimed, Runnable overtaken) {
    if (stamp.equals(Stamps.NONE)) {
      claimed.run();
      return;
    }
    var stored = new TreeMap<String, Position>();
    Runnable decide =
        () -> {
          var floor = stored.getOrDefault(FLOOR, Position.getDefaultInstance());
          if (Stamps.mayPrecede(stamp, stored.getOrDefault(name, floor))) {
            overtaken.run();
          } else if (Objects.equals(stamp.getPosition(), stored.get(name))) {
            claimed.run();
          } else {
            session.transact(
                claimIn(stored),
                committed -> {
                  if (committed) {
                    claimed.run();
                  } else if (session.loop().millis() < deadline) {
                    claim(session, deadline, claimed, overtaken);
                  } else {
                    session.failed().accept("Other changes of triggers came first. Ask again.");
                  }
                });
          }
        };
    session.scan(
        ALL,
        MAX_NAMES,
        row -> {
          var tuple = JsonObject.of(Json.parse(row.getTuple()));
          stored.put(tuple.text("name"), SerialOrder.parse(tuple.text("stamp")));
          return true;
        },
        decide);
  }

  private TransactionBody claimIn(Map<String, Position> stored) {
    var body = new TransactionBody();
    var own = stored.get(name);
    var floor = stored.get(FLOOR);
    if (own != null) {
      body.take(CHANNEL, tuple(name, own));
    } else if (stored.size() >= MAX_NAMES) {
      body.requireAbsent(CHANNEL, named(name));
      dropOldest(stored, body);
    } else if (floor != null) {
      body.requireAbsent(CHANNEL, named(name)).requirePresent(CHANNEL, tuple(FLOOR, floor));
    } else {
      body.requireAbsent(CHANNEL, named(name)).requireAbsent(CHANNEL, named(FLOOR));
    }
    return body.put(CHANNEL, tuple(name, stamp.getPosition()).json(), 1);
  }

  private static void dropOldest(Map<String, Position> stored, TransactionBody body) {
    var names = new TreeMap<>(stored);
    var floor = names.remove(FLOOR);
    var dropped =
        names.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(SerialOrder::compare))
            .limit(MAX_NAMES / 2)
            .toList();
    dropped.forEach(it -> body.take(CHANNEL, tuple(it.getKey(), it.getValue())));
    var latest = dropped.getLast().getValue();
    if (floor == null) {
      body.requireAbsent(CHANNEL, named(FLOOR));
    } else {
      body.take(CHANNEL, tuple(FLOOR, floor));
    }
    var raised = floor == null ? latest : SerialOrder.later(floor, latest);
    body.put(CHANNEL, tuple(FLOOR, raised).json(), 1);
  }

  /** Begins a transaction that commits only while this request has the name. */
  TransactionBody transaction() {
    var body = new TransactionBody();
    return stamp.equals(Stamps.NONE)
        ? body
        : body.requirePresent(CHANNEL, tuple(name, stamp.getPosition()));
  }

  /** Like {@link #transaction}, and notes that this request has deleted the trigger. */
  TransactionBody deletion() {
    var body = new TransactionBody();
    if (!stamp.equals(Stamps.NONE)) {
      body.take(CHANNEL, tuple(name, stamp.getPosition()));
      body.put(CHANNEL, tuple(name, stamp.getPosition()).with("deleted", true).json(), 1);
    }
    return body;
  }

  /** Says whether an earlier try of this request has deleted the trigger. */
  void whetherDeleted(Session session, Consumer<Boolean> then) {
    if (stamp.equals(Stamps.NONE)) {
      then.accept(false);
      return;
    }
    var noted = tuple(name, stamp.getPosition()).with("deleted", true).json().withScale();
    var all = new ArrayList<ByteString>();
    session.scan(
        ALL, MAX_NAMES, row -> all.add(row.getTuple()), () -> then.accept(all.contains(noted)));
  }

  private static JsonObject named(String name) {
    return new JsonObject().with("name", name);
  }

  private static JsonObject tuple(String name, Position stamp) {
    return named(name).with("stamp", SerialOrder.text(stamp));
  }
}
