package dev.fermata.verification.simulation.stories;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A cluster, and a client who lets time pass until each request is answered. */
record Site(SimulatedCluster fleet, Clients clients) {
  private static final long TIMEOUT_MILLIS = 180_000;

  Site(SimulatedCluster fleet) {
    this(fleet, new Clients(fleet));
  }

  /** The template has single quotes in place of double ones. */
  static ByteString json(String template) {
    return ByteString.copyFromUtf8(template.replace('\'', '"'));
  }

  static Clients.Request<Status> put(
      String id, String channel, String key, String tuple, int copies) {
    var body =
        json(
            "{'put': [{'channel': '%s', 'key': '%s', 'tuple': %s, 'count': %d}]}"
                .formatted(channel, key, tuple, copies));
    return (lane, then) -> lane.clientService().transact(id, body, then);
  }

  static Clients.Request<Status> start(String id, String type, String input) {
    return (lane, then) -> lane.clientService().start(id, type, json(input), "", then);
  }

  static Clients.Request<Status> status(String id) {
    return (lane, then) -> lane.clientService().status(id, 0, then);
  }

  void await(String what, BooleanSupplier condition) {
    if (!fleet.world.runUntil(condition, TIMEOUT_MILLIS)) {
      fleet.world.fail(Check.FINISHES, "clients still wait for " + what);
    }
    if (fleet.world.hasFailed()) {
      throw new IllegalStateException("the story ends before " + what);
    }
  }

  void pass(long millis) {
    fleet.world.runUntil(() -> false, millis);
  }

  <T> T done(String what, Clients.Request<T> request) {
    var answers = new ArrayList<T>();
    clients.expectSuccess(what, request, answers::add);
    await(what, () -> !answers.isEmpty());
    return answers.getFirst();
  }

  <T> Outcome<T> outcome(String what, Clients.Request<T> request) {
    var answers = new ArrayList<Outcome<T>>();
    clients.retryUntilKnown(what, request, answers::add);
    await(what, () -> !answers.isEmpty());
    return answers.getFirst();
  }

  void found(ByteString program, Map<String, String> services) {
    fleet.bootstrap(clients, null);
    await("the founding", clients::allAnswered);
    this.<Admin.Deployed>done(
        "a deploy", (lane, then) -> lane.admin().deploy(program, services, then));
  }

  void define(String trigger, String spec) {
    var stamp = stamp();
    this.<Json>done(
        trigger,
        (lane, then) -> lane.triggers().define(trigger, Json.parse(json(spec)), stamp, then));
  }

  void setPaused(String trigger, boolean paused) {
    var stamp = stamp();
    this.<Json>done(
        trigger, (lane, then) -> lane.triggers().setPaused(trigger, paused, stamp, then));
  }

  void delete(String trigger) {
    var stamp = stamp();
    this.<Json>done(trigger, (lane, then) -> lane.triggers().delete(trigger, stamp, then));
  }

  Stamp stamp() {
    return done("a stamp", (lane, then) -> lane.admin().newStamp(then));
  }

  long copiesOn(String channel) {
    return copiesOn(channel, null);
  }

  private long copiesOn(String channel, @Nullable String after) {
    var query = List.of(Patterns.everyKeyOf(channel));
    Snapshots.Reading page =
        done(channel, (lane, then) -> lane.clientService().read(query, 1_000, after, then));
    long copies = page.results().getFirst().stream().mapToLong(Row::getCount).sum();
    return page.next() == null ? copies : copies + copiesOn(channel, page.next());
  }
}
