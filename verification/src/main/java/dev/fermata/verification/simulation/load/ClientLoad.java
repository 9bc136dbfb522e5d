package dev.fermata.verification.simulation.load;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.port.timing.ShardTimings;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.rpc.ShardMap;
import dev.fermata.core.workflow.Program;
import dev.fermata.examples.classics.probes.Conflicts;
import dev.fermata.examples.classics.probes.Histories;
import dev.fermata.examples.classics.probes.Waiting;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.simulation.programs.Accounts;
import dev.fermata.verification.simulation.programs.Correspondence;
import dev.fermata.verification.simulation.programs.Counters;
import dev.fermata.verification.simulation.programs.Improvisations;
import dev.fermata.verification.simulation.programs.Marker;
import dev.fermata.verification.simulation.programs.Queues;
import dev.fermata.verification.simulation.programs.Reports;
import dev.fermata.verification.simulation.programs.Rooms;
import dev.fermata.verification.simulation.programs.Rota;
import dev.fermata.verification.simulation.programs.Seats;
import dev.fermata.verification.simulation.programs.SideEffects;
import dev.fermata.verification.simulation.programs.Trades;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.ClusterShape;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import dev.fermata.verification.simulation.world.World;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A run's clients: workflows in bursts, cancels at awkward times, and readers at every node. */
public final class ClientLoad {
  private static final int WORKFLOWS_AFTERWARDS = 10;
  private static final int WORKFLOWS_IN_A_RUSH = 80;
  private static final int RUSH_MILLIS = 700;
  private static final ByteString TIDEWELL =
      Program.pack(List.of(dev.fermata.examples.tidewell.Purchase.class));
  private static final ByteString CLASSICS = Program.pack(List.of(Conflicts.class, Waiting.class));
  private static final ByteString MORE_CLASSICS =
      Program.pack(List.of(Conflicts.class, Waiting.class, Histories.class));
  private static final List<Class<?>> TRIAL_CLASSES =
      List.of(
          Accounts.class,
          Counters.class,
          SideEffects.class,
          Queues.class,
          Reports.class,
          Rooms.class,
          Rota.class);
  private static final ByteString IMPROVISATIONS =
      Program.pack(List.of(Improvisations.class, Correspondence.class));
  private static final ByteString TRADES = Program.pack(List.of(Trades.class));
  private static final ByteString SEATS = Program.pack(List.of(Seats.class));
  private static final ByteString TRIALS = Program.pack(TRIAL_CLASSES);

  // These behave as those above, but one more class makes them other programs.
  private static final ByteString NEXT_TIDEWELL =
      Program.pack(List.of(dev.fermata.examples.tidewell.Purchase.class, Marker.class));
  private static final ByteString NEXT_IMPROVISATIONS =
      Program.pack(List.of(Improvisations.class, Correspondence.class, Marker.class));
  private static final ByteString NEXT_TRADES = Program.pack(List.of(Trades.class, Marker.class));
  private static final ByteString NEXT_SEATS = Program.pack(List.of(Seats.class, Marker.class));
  private static final ByteString NEXT_TRIALS =
      Program.pack(Stream.concat(TRIAL_CLASSES.stream(), Stream.of(Marker.class)).toList());

  private static final Map<String, String> SERVICES =
      Stream.of(
              "supplier", "credit", "approver", "auditor", "oracle", "issuer", "ledger", "daybook")
          .collect(Collectors.toMap(name -> name, name -> "http://" + name));

  private final World world;
  private final SimulatedCluster fleet;
  private final Clients clients;
  private final Services services;
  private final SeededRandom random;
  private final InputGenerator inputs;
  private final Repairs repairs;
  private final Correspondents correspondents;
  private final double cancelRate;
  private final Map<String, Integer> limits;
  private final List<Submission> orders = new ArrayList<>();
  private final List<Submission> children = new ArrayList<>();
  private final List<FeedReader> feedReaders = new ArrayList<>();

  public ClientLoad(SimulatedCluster fleet, Clients clients, Services services) {
    services.add(Seats.USHER, new Usher(fleet.appliedLog.tickets)::serve);
    this(
        fleet,
        clients,
        services,
        new InputGenerator(SeededRandom.of(fleet.world), !fleet.shape.checkpointsAlways()));
  }

  private ClientLoad(
      SimulatedCluster fleet, Clients clients, Services services, InputGenerator inputs) {
    this.world = fleet.world;
    this.fleet = fleet;
    this.clients = clients;
    this.services = services;
    this.random = SeededRandom.of(world);
    this.inputs = inputs;
    this.limits = random.chance(0.3) ? new TreeMap<>(Map.of("supplier", 6, "oracle", 6)) : Map.of();
    this.cancelRate = random.pick(List.of(0.0, 0.05, 0.2));
    this.repairs = new Repairs(world, clients, services, () -> fleet.view().hasOrigin());
    this.correspondents = new Correspondents(world, clients, random);
    services.replyThrough(clients);
  }

  /** Deploys the programs, and fills the space. */
  public void open() {
    List.of(TIDEWELL, CLASSICS, TRADES).forEach(this::deploy);
    deploy(IMPROVISATIONS, Map.of("oracle", "http://oracle"));
    deploy(TRIALS, Map.of("oracle", "http://oracle"));
    deploy(SEATS, Map.of("oracle", "http://oracle", Seats.USHER, "http://usher"));
    repairs.open();
    inputs.keys.forEach(fleet::placeKey);
    place(inputs.opening());
  }

  /**
   * Spreads bursts of workflows, reads and perhaps a new version of a program over the time to
   * come.
   */
  public void flowFor(int millis) {
    if (random.chance(0.2)) {
      clients.later("a deploy", random.between(0, millis), () -> deploy(MORE_CLASSICS));
    }
    clients.later(
        "the archive's address",
        random.between(0, millis),
        () -> deploy(TRIALS, Map.of("archive", "http://archive")));
    repairs.deployWithin(millis);
    for (var jar :
        random.some(
            List.of(
                NEXT_TIDEWELL,
                NEXT_TRIALS,
                TIDEWELL,
                NEXT_SEATS,
                NEXT_IMPROVISATIONS,
                NEXT_TRADES))) {
      clients.later("a deploy", random.between(0, millis), () -> repairs.rollOut(jar));
    }
    for (var channel : inputs.someBusyChannels()) {
      feedReaders.add(new FeedReader(world, clients, channel));
      feedReaders.getLast().followFor(millis);
    }
    if (random.chance(0.05)) {
      clients.later("a slow report", random.between(0, millis / 2), () -> reportSlowly(millis));
    }
    int largestBurst = (int) random.scale(1, 30);
    for (int left = random.between(40, 100); left > 0; ) {
      int at = random.between(0, millis);
      for (int burst = random.between(1, largestBurst); burst > 0; burst--, left--) {
        clients.later("a workflow", at + random.between(0, 5), this::arrive);
      }
      clients.later("a read", at + random.between(0, 60), this::look);
      clients.later("a read", random.between(0, millis), this::look);
    }
    if (world.scheduler.timings().rpc().hotChannelPerSecond < WORKFLOWS_IN_A_RUSH
        && random.chance(0.25)) {
      rush(random.between(0, Math.max(0, millis - RUSH_MILLIS)));
    }
  }

  /** Makes one channel ever hotter, so that its requests are combined. */
  private void rush(int at) {
    for (int i = 0; i < WORKFLOWS_IN_A_RUSH; i++) {
      clients.later(
          "a rush",
          at + RUSH_MILLIS - random.scale(RUSH_MILLIS / 20, RUSH_MILLIS),
          this::arriveInRush);
    }
  }

  /** Transfers after the pause make the shards archive the changes that the report must undo. */
  private void reportSlowly(int flowMillis) {
    long pause = ShardTimings.KEEP_DELTAS_MILLIS + flowMillis;
    place(inputs.report(pause + 2_000));
    for (int i = 0; i < 4; i++) {
      clients.later("a late transfer", pause, () -> place(inputs.transfer()));
    }
  }

  /** Shows that new work commits after the faults have ended. */
  public void tail() {
    for (int n = 0; n < WORKFLOWS_AFTERWARDS; n++) {
      place(inputs.alwaysCommitting());
    }
  }

  /** Sends every start again, which must change nothing, and reads all that there is. */
  public void audit() {
    if (!isPurging()) {
      orders.forEach(Submission::submit);
    }
    new SnapshotRead(world, clients, inputs.everything(), random.between(20, 500)).insist();
    inputs.someBusyChannels().forEach(it -> new FeedReader(world, clients, it).followFor(0));
  }

  /** The same clients at a restored cluster. They submit all that they ever had once more. */
  public ClientLoad movedTo(SimulatedCluster restored, Clients newClients) {
    var moved = new ClientLoad(restored, newClients, services, inputs);
    moved.repairs.takeOverFrom(repairs);
    for (var order : orders) {
      moved.place(order.submission);
      order.cancelledAt().ifPresent(at -> world.record(new Event.Cancellation(order.id, at)));
    }
    // The backup may predate this address.
    moved.deploy(TRIALS, Map.of("archive", "http://archive"));
    services.repeatReplies();
    boolean purgesJournals = fleet.shape.homes().journalRetention().toDays() == 0;
    correspondents.askAgain(newClients, services.lostAt(), purgesJournals);
    feedReaders.forEach(it -> it.resumeIn(newClients, restored.view().getOrigin().getPosition()));
    return moved;
  }

  /** Checks what these clients were told against how their workflows ended after the move. */
  public void judgeReplies(ClientLoad moved) {
    correspondents.judgeForgotten(moved.outcomes());
  }

  /** The outcome that each workflow and child was first seen with. */
  public Map<Event.Submission, Event.Outcome> outcomes() {
    var outcomes = new LinkedHashMap<Event.Submission, Event.Outcome>();
    for (var order : Stream.concat(orders.stream(), children.stream()).toList()) {
      outcomes.put(order.submission, Objects.requireNonNull(order.outcome()));
    }
    return outcomes;
  }

  /** Whether it is ordered at its snapshot, however much later it ends. */
  public static boolean isReadOnly(Event.Submission submission) {
    return submission.type().equals("summarize");
  }

  private void deploy(ByteString jar) {
    deploy(jar, SERVICES);
  }

  private void deploy(ByteString jar, Map<String, String> addresses) {
    clients.<Admin.Deployed>expectSuccess(
        "a deploy",
        (lane, then) ->
            lane.admin().deploy(jar, new ServiceSettings(addresses, limits, limits.keySet()), then),
        _ -> {});
  }

  /** Only the prepares of one home are combined, so all of a rush have the same. */
  private void arriveInRush() {
    var shards = ShardMap.of(fleet.view());
    var ids = IntStream.iterate(0, n -> n + 1).mapToObj(n -> "w" + orders.size() + "r" + n);
    var id = ids.filter(it -> shards.shardOf(it) == 0).findFirst().orElseThrow();
    var order = place(id, inputs.inRush());
    if (random.chance(cancelRate)) {
      clients.later("a cancel", random.scale(2, 500), order::cancel);
    }
  }

  private void arrive() {
    var items = inputs.next();
    var order = place(items.getFirst());
    repairs.perhapsIntervene(order);
    if (order.submission.type().equals(CorrespondenceModel.TYPE)) {
      correspondents.writeTo(order);
    }
    if (random.chance(cancelRate)) {
      clients.later("a cancel", random.scale(2, 500), order::cancel);
    }
    for (var item : items.subList(1, items.size())) {
      clients.later("a job", random.scale(1, 4_000), () -> place(item));
    }
  }

  private Submission place(InputGenerator.Item item) {
    return place("w" + orders.size(), item);
  }

  private Submission place(String name, InputGenerator.Item item) {
    var value =
        item.input() instanceof InputGenerator.Dated it ? it.at(world.micros()) : item.input();
    var input = Json.canonical(Json.write(value));
    return place(new Event.Submission(name, item.type(), input, world.micros()));
  }

  private Submission place(Event.Submission submission) {
    var order = new Submission(fleet, clients, random, submission, this::onEnded);
    order.whenPaused(paused -> repairs.onPaused(order, paused));
    orders.add(order);
    repairs.onSubmitted(order);
    order.submit();
    return order;
  }

  private void perhapsRepeat(Submission purged) {
    if (random.chance(0.3)) {
      purged.repeatTooLate();
    }
  }

  /** A read straight after an ack is the one most likely to miss it. */
  private void onEnded(Submission order, Event.Outcome outcome) {
    var submission = order.submission;
    repairs.onEnded(order);
    if (submission.type().equals(Participants.TYPE)) {
      services.participants.onEnded(order.id, outcome);
    }
    if (isPurging()) {
      services.onReleased(order.id);
    }
    if (isPurging() && submission.type().equals("promise")) {
      order.release(
          () -> {}); // The outcome is kept for as long as one of its calls is undelivered.
    } else if (isPurging()) {
      order.release(() -> order.awaitPurge(() -> perhapsRepeat(order)));
    }
    if (random.chance(0.5)) {
      look();
    }
    if (outcome.result() != null && submission.type().equals("promise")) {
      var key = Json.parse(submission.input(), SideEffects.Promise.class).key();
      var child = Json.parse(outcome.result(), SideEffects.Promised.class).child();
      var note = Json.write(new SideEffects.Note(key, submission.workflow()));
      var childSubmission = new Event.Submission(child, "note", note, submission.beganAt());
      children.add(
          new Submission(fleet, clients, random, childSubmission, (it, _) -> releaseChild(it)));
      children.getLast().expect();
      new Deliveries(clients, submission.workflow()).watch();
    }
  }

  private boolean isPurging() {
    return fleet.shape.theme() == ClusterShape.Theme.PURGING;
  }

  private void releaseChild(Submission child) {
    if (isPurging()) {
      child.release(() -> child.awaitPurge(() -> {}));
    }
  }

  private void look() {
    int limit = random.chance(0.3) ? random.between(3, 10) : 1_000;
    new SnapshotRead(world, clients, inputs.someQueries(), limit).tryOnce();
  }
}
