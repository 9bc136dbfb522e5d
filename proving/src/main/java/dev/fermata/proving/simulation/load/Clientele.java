package dev.fermata.proving.simulation.load;

import com.google.protobuf.ByteString;
import dev.fermata.core.lane.Admin;
import dev.fermata.core.route.Groups;
import dev.fermata.core.workflow.Program;
import dev.fermata.examples.classics.probes.Conflicts;
import dev.fermata.examples.classics.probes.Histories;
import dev.fermata.examples.classics.probes.Waiting;
import dev.fermata.proving.history.Event;
import dev.fermata.proving.history.Json;
import dev.fermata.proving.simulation.programs.Accounts;
import dev.fermata.proving.simulation.programs.Counters;
import dev.fermata.proving.simulation.programs.Errands;
import dev.fermata.proving.simulation.programs.Queues;
import dev.fermata.proving.simulation.programs.Rooms;
import dev.fermata.proving.simulation.programs.Rota;
import dev.fermata.proving.simulation.world.Clients;
import dev.fermata.proving.simulation.world.Dice;
import dev.fermata.proving.simulation.world.Fleet;
import dev.fermata.proving.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A run's clients: workflows in bursts, cancels at awkward times, and readers at every node. */
public final class Clientele {
  private static final int WORKFLOWS_AFTERWARDS = 10;
  private static final ByteString TIDEWELL =
      Program.pack(List.of(dev.fermata.examples.tidewell.Purchase.class));
  private static final ByteString CLASSICS = Program.pack(List.of(Conflicts.class, Waiting.class));
  private static final ByteString MORE_CLASSICS =
      Program.pack(List.of(Conflicts.class, Waiting.class, Histories.class));
  private static final ByteString TRIALS =
      Program.pack(
          List.of(
              Accounts.class,
              Counters.class,
              Errands.class,
              Queues.class,
              Rooms.class,
              Rota.class));
  private static final Map<String, String> SERVICES =
      Stream.of("supplier", "credit", "approver", "auditor", "oracle")
          .collect(Collectors.toMap(name -> name, name -> "http://" + name));

  private final World world;
  private final Fleet fleet;
  private final Clients clients;
  private final Dice dice;
  private final Catalogue catalogue;
  private final double cancelRate;
  private final List<Order> orders = new ArrayList<>();

  public Clientele(Fleet fleet, Clients clients, Services services) {
    this.world = fleet.world;
    this.fleet = fleet;
    this.clients = clients;
    this.dice = Dice.of(world);
    this.catalogue = new Catalogue(dice, !fleet.shape.checkpointsAlways());
    this.cancelRate = dice.pick(List.of(0.0, 0.05, 0.2));
    services.replyThrough(clients);
  }

  /** Deploys the programs, and fills the space. */
  public void open() {
    List.of(TIDEWELL, CLASSICS).forEach(this::deploy);
    deploy(TRIALS, Map.of("oracle", "http://oracle"));
    for (var key : catalogue.keys) {
      world.record(new Event.Placement(false, key, Groups.shardOf(key, fleet.shape.shards())));
    }
    place(catalogue.opening());
  }

  /**
   * Spreads bursts of workflows, reads and perhaps a new version of a program over the time to
   * come.
   */
  public void flowFor(int millis) {
    if (dice.chance(0.2)) {
      clients.later("a deploy", dice.between(0, millis), () -> deploy(MORE_CLASSICS));
    }
    clients.later(
        "the archive's address",
        dice.between(0, millis),
        () -> deploy(TRIALS, Map.of("archive", "http://archive")));
    int largestBurst = (int) dice.scale(1, 30);
    for (int left = dice.between(40, 100); left > 0; ) {
      int at = dice.between(0, millis);
      for (int burst = dice.between(1, largestBurst); burst > 0; burst--, left--) {
        clients.later("a workflow", at + dice.between(0, 5), this::arrive);
      }
      clients.later("a read", at + dice.between(0, 60), this::look);
      clients.later("a read", dice.between(0, millis), this::look);
    }
  }

  /** Shows that new work commits, whatever the storm has left behind. */
  public void tail() {
    for (int n = 0; n < WORKFLOWS_AFTERWARDS; n++) {
      place(catalogue.certainty());
    }
  }

  /** Sends every start again, which must change nothing, and reads all that there is. */
  public void audit() {
    orders.forEach(Order::submit);
    new Look(world, clients, catalogue.everything(), dice.between(20, 500)).insist();
  }

  private void deploy(ByteString jar) {
    deploy(jar, SERVICES);
  }

  private void deploy(ByteString jar, Map<String, String> addresses) {
    clients.<Admin.Deployed>demand(
        "a deploy", (lane, then) -> lane.admin().deploy(jar, addresses, then), _ -> {});
  }

  private void arrive() {
    var items = catalogue.next();
    var order = place(items.getFirst());
    if (dice.chance(cancelRate)) {
      clients.later("a cancel", dice.scale(2, 500), order::cancel);
    }
    for (var item : items.subList(1, items.size())) {
      clients.later("a job", dice.scale(1, 4_000), () -> place(item));
    }
  }

  private Order place(Catalogue.Item item) {
    var input = Json.canonical(Json.write(item.input()));
    var submission = new Event.Submission("w" + orders.size(), item.type(), input, world.micros());
    var order =
        new Order(fleet, clients, dice, submission, outcome -> onEnded(submission, outcome));
    orders.add(order);
    order.submit();
    return order;
  }

  /** A read straight after an ack is the one most likely to miss it. */
  private void onEnded(Event.Submission submission, Event.Outcome outcome) {
    if (dice.chance(0.5)) {
      look();
    }
    if (outcome.result() != null && submission.type().equals("promise")) {
      var key = Json.parse(submission.input(), Errands.Promise.class).key();
      var child = Json.parse(outcome.result(), Errands.Promised.class).child();
      var note = Json.write(new Errands.Note(key, submission.workflow()));
      var sequel = new Event.Submission(child, "note", note, submission.beganAt());
      new Order(fleet, clients, dice, sequel, _ -> {}).expect();
      new Deliveries(clients, submission.workflow()).watch();
    }
  }

  private void look() {
    int limit = dice.chance(0.3) ? dice.between(3, 10) : 1_000;
    new Look(world, clients, catalogue.someQueries(), limit).tryOnce();
  }
}
