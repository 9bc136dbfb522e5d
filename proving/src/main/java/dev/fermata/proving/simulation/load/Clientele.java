package dev.fermata.proving.simulation.load;

import com.google.protobuf.ByteString;
import dev.fermata.core.lane.Admin;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.workflow.Program;
import dev.fermata.examples.classics.probes.Conflicts;
import dev.fermata.examples.classics.probes.Histories;
import dev.fermata.examples.classics.probes.Waiting;
import dev.fermata.proving.history.Event;
import dev.fermata.proving.history.Json;
import dev.fermata.proving.simulation.programs.Accounts;
import dev.fermata.proving.simulation.programs.Counters;
import dev.fermata.proving.simulation.programs.Errands;
import dev.fermata.proving.simulation.programs.Marker;
import dev.fermata.proving.simulation.programs.Queues;
import dev.fermata.proving.simulation.programs.Rooms;
import dev.fermata.proving.simulation.programs.Rota;
import dev.fermata.proving.simulation.world.Clients;
import dev.fermata.proving.simulation.world.Dice;
import dev.fermata.proving.simulation.world.Fleet;
import dev.fermata.proving.simulation.world.Path;
import dev.fermata.proving.simulation.world.Shape;
import dev.fermata.proving.simulation.world.World;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A run's clients: workflows in bursts, cancels at awkward times, and readers at every node. */
public final class Clientele {
  private static final long POLL_MILLIS = 200;
  private static final int WORKFLOWS_AFTERWARDS = 10;
  private static final ByteString TIDEWELL =
      Program.pack(List.of(dev.fermata.examples.tidewell.Purchase.class));
  private static final ByteString CLASSICS = Program.pack(List.of(Conflicts.class, Waiting.class));
  private static final ByteString MORE_CLASSICS =
      Program.pack(List.of(Conflicts.class, Waiting.class, Histories.class));
  private static final List<Class<?>> TRIAL_CLASSES =
      List.of(Accounts.class, Counters.class, Errands.class, Queues.class, Rooms.class, Rota.class);
  private static final ByteString TRIALS = Program.pack(TRIAL_CLASSES);

  // These behave as those above, but one more class makes them other programs.
  private static final ByteString NEXT_TIDEWELL =
      Program.pack(List.of(dev.fermata.examples.tidewell.Purchase.class, Marker.class));
  private static final ByteString NEXT_TRIALS =
      Program.pack(Stream.concat(TRIAL_CLASSES.stream(), Stream.of(Marker.class)).toList());

  private static final Map<String, String> SERVICES =
      Stream.of("supplier", "credit", "approver", "auditor", "oracle")
          .collect(Collectors.toMap(name -> name, name -> "http://" + name));

  private final World world;
  private final Fleet fleet;
  private final Clients clients;
  private final Services services;
  private final Dice dice;
  private final Catalogue catalogue;
  private final Repairs repairs;
  private final double cancelRate;
  private final Map<String, Integer> limits;
  private final List<Order> orders = new ArrayList<>();
  private final List<Order> children = new ArrayList<>();

  public Clientele(Fleet fleet, Clients clients, Services services) {
    this(
        fleet,
        clients,
        services,
        new Catalogue(Dice.of(fleet.world), !fleet.shape.checkpointsAlways()));
  }

  private Clientele(Fleet fleet, Clients clients, Services services, Catalogue catalogue) {
    this.world = fleet.world;
    this.fleet = fleet;
    this.clients = clients;
    this.services = services;
    this.dice = Dice.of(world);
    this.catalogue = catalogue;
    this.limits = dice.chance(0.3) ? new TreeMap<>(Map.of("supplier", 6, "oracle", 6)) : Map.of();
    this.cancelRate = dice.pick(List.of(0.0, 0.05, 0.2));
    this.repairs = new Repairs(world, clients);
    services.replyThrough(clients);
  }

  /** Deploys the programs, and fills the space. */
  public void open() {
    List.of(TIDEWELL, CLASSICS).forEach(this::deploy);
    deploy(TRIALS, Map.of("oracle", "http://oracle"));
    repairs.open();
    for (var key : catalogue.keys) {
      fleet
          .shape
          .fixedShardOf(key)
          .ifPresent(shard -> world.record(new Event.Placement(false, key, shard)));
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
    repairs.deployWithin(millis);
    for (var jar : dice.some(List.of(NEXT_TIDEWELL, NEXT_TRIALS, TIDEWELL))) {
      clients.later("a deploy", dice.between(0, millis), () -> repairs.rollOut(jar));
    }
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
    if (!isPurging()) {
      orders.forEach(Order::submit);
    }
    new Look(world, clients, catalogue.everything(), dice.between(20, 500)).insist();
  }

  /** The same clients at a restored cluster. They submit all that they ever had once more. */
  public Clientele movedTo(Fleet restored, Clients newClients) {
    var moved = new Clientele(restored, newClients, services, catalogue);
    for (var order : orders) {
      moved.place(order.submission);
      order.cancelledAt().ifPresent(at -> world.record(new Event.Cancellation(order.id, at)));
    }
    // The backup may predate this address.
    moved.deploy(TRIALS, Map.of("archive", "http://archive"));
    services.repeatReplies();
    return moved;
  }

  /** The outcome that each workflow and child was first seen with. */
  public Map<Event.Submission, Event.Outcome> outcomes() {
    var outcomes = new LinkedHashMap<Event.Submission, Event.Outcome>();
    for (var order : Stream.concat(orders.stream(), children.stream()).toList()) {
      outcomes.put(order.submission, Objects.requireNonNull(order.outcome()));
    }
    return outcomes;
  }

  /** Whether a backup above this outcome's position is sure to hold it. */
  public static boolean isExactInBackups(Event.Submission submission, Event.Outcome outcome) {
    return outcome.committed() && Catalogue.alwaysChangesTuples(submission.type());
  }

  private void deploy(ByteString jar) {
    deploy(jar, SERVICES);
  }

  private void deploy(ByteString jar, Map<String, String> addresses) {
    clients.<Admin.Deployed>demand(
        "a deploy",
        (lane, then) ->
            lane.admin().deploy(jar, new ServiceSettings(addresses, limits, limits.keySet()), then),
        _ -> {});
  }

  private void arrive() {
    var items = catalogue.next();
    var order = place(items.getFirst());
    repairs.perhapsMeddle(order);
    if (dice.chance(cancelRate)) {
      clients.later("a cancel", dice.scale(2, 500), order::cancel);
    }
    for (var item : items.subList(1, items.size())) {
      clients.later("a job", dice.scale(1, 4_000), () -> place(item));
    }
  }

  private Order place(Catalogue.Item item) {
    return place("w" + orders.size(), item);
  }

  private Order place(String name, Catalogue.Item item) {
    var input = Json.canonical(Json.write(item.input()));
    return place(new Event.Submission(name, item.type(), input, world.micros()));
  }

  private Order place(Event.Submission submission) {
    var order = new Order(fleet, clients, dice, submission, this::onEnded);
    order.whenPaused(paused -> repairs.onPaused(order, paused));
    orders.add(order);
    order.submit();
    return order;
  }

  /**
   * A late cancel would rightly end the new workflow, so such an id is left alone. So is the first,
   * which may end before the deploys do.
   */
  private void perhapsReuse(Order purged) {
    if (!purged.equals(orders.getFirst())
        && purged.cancelledAt().isEmpty()
        && purged.id.equals(purged.submission.workflow())
        && dice.chance(0.3)) {
      world.reach(Path.ID_REUSED);
      fleet.purges.reuse(purged.id);
      place(purged.id + "'", catalogue.certainty());
    }
  }

  /** A read straight after an ack is the one most likely to miss it. */
  private void onEnded(Order order, Event.Outcome outcome) {
    var submission = order.submission;
    repairs.onEnded(order);
    if (isPurging()) {
      services.onReleased(order.id);
    }
    if (isPurging() && submission.type().equals("promise")) {
      order.release(() -> {}); // It stays for as long as a call of its is undelivered.
    } else if (isPurging()) {
      order.release(() -> order.awaitPurge(() -> perhapsReuse(order)));
    }
    if (dice.chance(0.5)) {
      look();
    }
    if (outcome.result() != null && submission.type().equals("promise")) {
      var key = Json.parse(submission.input(), Errands.Promise.class).key();
      var child = Json.parse(outcome.result(), Errands.Promised.class).child();
      var note = Json.write(new Errands.Note(key, submission.workflow()));
      var sequel = new Event.Submission(child, "note", note, submission.beganAt());
      children.add(new Order(fleet, clients, dice, sequel, (it, _) -> releaseChild(it, order.id)));
      children.getLast().expect();
      new Deliveries(clients, submission.workflow()).watch();
    }
  }

  private boolean isPurging() {
    return fleet.shape.theme() == Shape.Theme.PURGING;
  }

  /** A child's client is its parent's home, which may send the start until it has logged that. */
  private void releaseChild(Order child, String parent) {
    if (isPurging() && fleet.purges.hasStartedChildren(parent)) {
      child.release(() -> child.awaitPurge(() -> {}));
    } else if (isPurging()) {
      clients.later("the home of " + parent, POLL_MILLIS, () -> releaseChild(child, parent));
    }
  }

  private void look() {
    int limit = dice.chance(0.3) ? dice.between(3, 10) : 1_000;
    new Look(world, clients, catalogue.someQueries(), limit).tryOnce();
  }
}
