package dev.fermata.verification.simulation.load;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.Intervention;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Runs generated {@link Dialogues} among changes of their data, pauses and migrations. Each has a
 * {@link Customer} and a {@link DialogueJudge}. In a conflict, an operator accepts the new fare or
 * cancels.
 */
public final class DialogueLoad {
  /** From this far from 0 on, a seed has a crowd of dialogues, so it finds more for its CPU. */
  private static final long FIRST_CROWDED_SEED = 500_000_000_000L;

  private static final int CROWD = 60;
  private static final int DIALOGUES = 5;
  private static final int POLL_MILLIS = 400;
  private static final ByteString PROGRAM = Program.pack(List.of(Dialogues.class));
  private static final ByteString NEXT_PROGRAM =
      Program.pack(List.of(Dialogues.class, Marker.class));

  private final World world;
  private final Clients clients;
  private final SeededRandom random;
  private final Map<String, Customer> customers = new TreeMap<>();

  private final Set<String> accepted = new HashSet<>();
  private boolean isRestored;

  public DialogueLoad(SimulatedCluster fleet, Clients clients, Services services, long seed) {
    this.world = fleet.world;
    this.clients = clients;
    random = SeededRandom.of(world);
    services.add(Dialogues.SERVICE, this::serve);
    boolean isCrowded = Math.abs(seed) >= FIRST_CROWDED_SEED;
    if (fleet.shape.theme() != ClusterShape.Theme.PURGING && random.chance(isCrowded ? 1 : 0.4)) {
      for (int number = 0; number < (isCrowded ? CROWD : DIALOGUES); number++) {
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
      clients.later(
          customer.id,
          random.between(0, millis / 2),
          () -> customer.prepare(() -> start(customer)));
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
      return customer.onRequest(words.text(), post);
    }
    return new CallTransport.Responded(200, post.body());
  }

  private void start(Customer customer) {
    var id = customer.id;
    var script = LargeChannel.canonical(customer.script);
    clients.<Status>expectSuccess(
        id,
        (lane, then) -> lane.clientService().start(id, "dialogue", script, "", then),
        _ -> {
          customer.beginChanges();
          follow(customer);
          if (random.chance(0.5)) {
            Clients.Request<Status> pause = (lane, then) -> lane.clientService().pause(id, then);
            clients.later("a pause", random.scale(5, 1_500), () -> clients.ask(pause, _ -> {}));
          }
        });
  }

  private void follow(Customer customer) {
    clients.<Status>expectSuccess(
        customer.id,
        (lane, then) -> lane.clientService().status(customer.id, POLL_MILLIS, then),
        status -> {
          if (status.hasEnding()) {
            judge(customer, status);
            return;
          } else if (status.hasPaused()) {
            onPaused(customer, status.getPaused());
          } else {
            customer.leaveIfDone();
          }
          clients.later(customer.id, 1, () -> follow(customer));
        });
  }

  private void onPaused(Customer customer, Paused paused) {
    if (paused.getReason().equals(Conflicts.REASON)) {
      world.reach(CoveragePoint.PAUSED_DIALOGUE);
      customer.judge.onConflict(paused.getDetail());
      if (customer.script.use() == Dialogues.Use.BOUGHT && !paused.getAcceptance().isEmpty()) {
        accept(customer);
      } else {
        clients.<Status>ask(
            (lane, then) -> lane.clientService().cancel(customer.id, then), _ -> {});
      }
    } else {
      clients.<Status>ask((lane, then) -> lane.clientService().resume(customer.id, then), _ -> {});
    }
  }

  private void accept(Customer customer) {
    accepted.add(customer.id);
    var accept = Intervention.accept(customer.id);
    clients.<Status>ask((lane, then) -> lane.clientService().intervene(accept, then), _ -> {});
  }

  private void judge(Customer customer, Status status) {
    var ending = status.getEnding();
    if (ending.getCommitted()) {
      var minutes = Json.parse(ending.getResult().toStringUtf8(), Dialogues.Minutes.class);
      customer.judge.onCommit(minutes, accepted.contains(customer.id));
      if (accepted.contains(customer.id)) {
        world.reach(CoveragePoint.ACCEPTED_DIALOGUE);
      }
    } else if (!ending.getReason().equals("cancelled")) {
      customer.judge.onAbort(ending.getReason());
    }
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
}
