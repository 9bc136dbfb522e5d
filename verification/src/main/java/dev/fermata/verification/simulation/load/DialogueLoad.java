package dev.fermata.verification.simulation.load;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.migration.MigrationResult;
import dev.fermata.core.migration.Migrator;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.schema.Paused;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Conflicts;
import dev.fermata.core.workflow.Program;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.simulation.programs.Dialogues;
import dev.fermata.verification.simulation.programs.Marker;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.ClusterShape;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import dev.fermata.verification.simulation.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Generated {@link Dialogues} among rewinds, pauses and migrations. Each {@link Customer} judges
 * its own. One whose calls and waits do not depend on its fare must never be in a conflict, and any
 * other is cancelled in one.
 */
public final class DialogueLoad {
  private static final int DIALOGUES = 5;
  private static final int POLL_MILLIS = 400;
  private static final ByteString PROGRAM = Program.pack(List.of(Dialogues.class));
  private static final ByteString NEXT_PROGRAM =
      Program.pack(List.of(Dialogues.class, Marker.class));

  private final World world;
  private final Clients clients;
  private final SeededRandom random;
  private final Map<String, Customer> customers = new TreeMap<>();

  /** The last fare of each dialogue that has had all its changes. */
  private final Map<String, Integer> lastFares = new HashMap<>();

  private boolean isRestored;

  public DialogueLoad(SimulatedCluster fleet, Clients clients, Services services) {
    this.world = fleet.world;
    this.clients = clients;
    random = SeededRandom.of(world);
    services.add(Dialogues.SERVICE, this::serve);
    if (fleet.shape.theme() != ClusterShape.Theme.PURGING && random.chance(0.4)) {
      for (int number = 0; number < DIALOGUES; number++) {
        var customer = new Customer(world, clients, random, number);
        customers.put(customer.id, customer);
      }
    }
  }

  public void open() {
    if (!customers.isEmpty()) {
      deploy(PROGRAM, () -> {});
    }
  }

  public void useWithin(int millis) {
    for (var customer : customers.values()) {
      int fare = random.between(0, 1);
      clients.later(
          customer.id,
          random.between(0, millis / 2),
          () ->
              customer.transact(
                  Map.of("put", fare(customer, "tuple", fare)), () -> start(customer, fare)));
    }
    if (!customers.isEmpty()) {
      clients.later(
          "a deploy", random.between(0, millis), () -> deploy(NEXT_PROGRAM, this::migrate));
    }
  }

  /** A restored dialogue has lost replies, so it is not judged. */
  public void closeAt(Clients restored) {
    for (var id : customers.keySet()) {
      restored.<Status>retryUntilKnown(
          id, (lane, then) -> lane.clientService().cancel(id, then), _ -> {});
    }
  }

  public void beforeRestore() {
    isRestored = true;
  }

  private CallTransport.Result serve(CallTransport.Post post) {
    var customer = customers.get(post.workflow());
    if (customer != null && !isRestored) {
      var words = Json.parse(post.body().toStringUtf8(), Dialogues.Words.class);
      customer.onRequest(words.text(), post.idempotencyKey());
    }
    return new CallTransport.Responded(200, post.body());
  }

  private void start(Customer customer, int fare) {
    var id = customer.id;
    var script = LargeChannel.canonical(customer.script);
    clients.<Status>expectSuccess(
        id,
        (lane, then) -> lane.clientService().start(id, "dialogue", script, "", then),
        _ -> {
          changeTheFare(customer, fare, fare + random.between(1, 3));
          follow(customer);
          if (random.chance(0.5)) {
            Clients.Request<Status> pause = (lane, then) -> lane.clientService().pause(id, then);
            clients.later("a pause", random.scale(5, 1_500), () -> clients.ask(pause, _ -> {}));
          }
        });
  }

  private void changeTheFare(Customer customer, int fare, int last) {
    if (fare == last) {
      lastFares.put(customer.id, last);
      return;
    }
    var change =
        Map.of("take", fare(customer, "match", fare), "put", fare(customer, "tuple", fare + 1));
    clients.later(
        "a fare",
        random.scale(30, 2_000),
        () -> customer.transact(change, () -> changeTheFare(customer, fare + 1, last)));
  }

  private void follow(Customer customer) {
    clients.<Status>expectSuccess(
        customer.id,
        (lane, then) -> lane.clientService().status(customer.id, 0, then),
        status -> {
          if (status.hasEnding()) {
            judge(customer, status);
            return;
          } else if (status.hasPaused()) {
            onPaused(customer, status.getPaused());
          } else if (lastFares.containsKey(customer.id)) {
            customer.leaveIfDone();
          }
          clients.later(customer.id, POLL_MILLIS, () -> follow(customer));
        });
  }

  private void onPaused(Customer customer, Paused paused) {
    if (paused.getReason().equals(Conflicts.REASON)) {
      customer.require(
          !customer.isSteady, "a harmless rewind has paused it: %s", paused.getDetail());
      clients.<Status>ask((lane, then) -> lane.clientService().cancel(customer.id, then), _ -> {});
    } else {
      clients.<Status>ask((lane, then) -> lane.clientService().resume(customer.id, then), _ -> {});
    }
  }

  private void judge(Customer customer, Status status) {
    var ending = status.getEnding();
    if (!ending.getCommitted()) {
      customer.require(ending.getReason().equals("cancelled"), "it ended as %s", ending);
      return;
    }
    var minutes = Json.parse(ending.getResult().toStringUtf8(), Dialogues.Minutes.class);
    customer.require(
        lastFares.getOrDefault(customer.id, -1) == minutes.fare().version(),
        "it committed at %s",
        minutes.fare());
    customer.judge(minutes);
    if (status.getRewinds() > 0) {
      world.reach(CoveragePoint.REWOUND_DIALOGUE);
    }
  }

  private void migrate() {
    var ids = List.copyOf(customers.keySet());
    clients.<List<MigrationResult>>ask(
        (lane, then) -> lane.migrator().migrate(ids, new Migrator.Options(false, false), then),
        _ -> {});
  }

  private void deploy(ByteString jar, Runnable done) {
    var address = Map.of(Dialogues.SERVICE, "http://customer");
    clients.<Admin.Deployed>expectSuccess(
        "a deploy", (lane, then) -> lane.admin().deploy(jar, address, then), _ -> done.run());
  }

  private static List<Map<String, Object>> fare(Customer customer, String field, int version) {
    return List.of(
        Map.of(
            "channel", "fares", "key", customer.script.key(), field, new Dialogues.Fare(version)));
  }
}
