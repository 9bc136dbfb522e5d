package dev.fermata.verification.simulation.stories;

import com.google.protobuf.ByteString;
import dev.fermata.core.archive.Archive;
import dev.fermata.core.archive.Promotion;
import dev.fermata.core.cluster.ArchiveAdmin;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.ArchiveSettings;
import dev.fermata.core.schema.BackupResponse;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.MessageStatus;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.core.workflow.Program;
import dev.fermata.verification.simulation.faults.Fault;
import dev.fermata.verification.simulation.faults.FaultInjector;
import dev.fermata.verification.simulation.load.ArchiveLoader;
import dev.fermata.verification.simulation.programs.Estate;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.ClusterShape;
import dev.fermata.verification.simulation.world.Computer;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import dev.fermata.verification.simulation.world.World;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A promotion or a restore beside an old cluster that lives on, with clients who have not moved.
 * The two disagree about the time. Their acks are judged here, and their deeds by the {@link
 * Notary}.
 */
final class Succession implements Script {
  private static final ByteString PROGRAM = Program.pack(List.of(Estate.class));
  private static final String CLERK =
      "{'kind': 'consumer', 'type': 'attest', 'channel': 'matters'}";
  private static final Set<String> CALLS_OF_BRANCHES = Set.of("wire", "charge", "hold", "vote");
  private static final int PLOTS = 1_000;
  private static final int MAX_SKEW_MILLIS = 60_000;

  private enum Way {
    PROMOTION,

    /** The old cluster cannot reach the store. */
    BLIND_PROMOTION,

    /** The old cluster is not told. */
    RESTORE
  }

  private final World world;
  private final SeededRandom random;
  private final Loop trueClock;
  private final Notary notary;
  private final Site old;
  private final Archive archive;
  private final FaultInjector injector;
  private final Map<String, Clients.Request<Status>> requests = new LinkedHashMap<>();

  // What the old cluster has told its clients, by workflow.
  private final Map<String, Status> told = new LinkedHashMap<>();
  private final Map<String, ByteString> replies = new LinkedHashMap<>();

  private boolean isFenced;
  private boolean isRestored;
  private long commits;

  Succession(World world) {
    this.world = world;
    this.random = SeededRandom.of(world);
    this.trueClock = world.scheduler.newLoop();
    this.notary = new Notary(world);
    this.old = skewed(new SimulatedCluster(world, ClusterShape.draw(random, true), this::fromOld));
    this.archive = new Archive(old.fleet().objects());
    this.injector = new FaultInjector(old.fleet(), old.clients());
  }

  @Override
  public void run() {
    var way = random.pick(List.of(Way.values()));
    boolean isBackup = way == Way.RESTORE && random.chance(0.5);
    open(isBackup ? ArchiveSettings.Mode.BACKUP : ArchiveSettings.Mode.STANDBY);
    tradeFor(random.between(2_000, 5_000), 300);
    old.clients().later("the trade", 8_000, () -> {});
    injector.begin();
    tradeFor(random.between(1_000, 4_000), 300);
    world.scheduler.after(random.between(0, 4_000), injector::end);

    var cut = archive.latest();
    var heir = skewed(new SimulatedCluster(world, shape(), this::fromHeir));
    heir.fleet().bootstrap(heir.clients(), cut.getShardsCount(), cut.getManifest().getOrigin());
    tradeFor(1_000, 300);
    heir.await("the standby", heir.clients()::allAnswered);
    var loader =
        new ArchiveLoader(
            archive,
            (step, then) ->
                heir.clients()
                    .<BackupResponse>expectSuccess(
                        "a step of the restore",
                        (lane, it) -> lane.admin().backup(step, it),
                        then));
    world.trace(() -> way);
    if (way == Way.RESTORE) {
      restore(heir, loader, cut);
    } else {
      loader.follow(cut, () -> {});
      promote(heir, loader, way == Way.BLIND_PROMOTION);
    }
  }

  private Site skewed(SimulatedCluster fleet) {
    int offset = random.between(0, MAX_SKEW_MILLIS);
    fleet.all().forEach(it -> it.jumpWallClock(offset + random.scale(1, MAX_SKEW_MILLIS)));
    return new Site(fleet);
  }

  private void open(ArchiveSettings.Mode mode) {
    old.found(PROGRAM, Map.of(Estate.SERVICE, "http://notary"));
    old.done("the plots", Site.put("plots", "plots", "", "{}", PLOTS));
    var stamp = old.stamp();
    old.<ArchiveAdmin.Status>done(
        "the archive",
        (lane, then) ->
            lane.admin().archive().start("memory:", it -> it.setMode(mode), stamp, then));
    old.await(
        "a cut",
        () ->
            mode == ArchiveSettings.Mode.BACKUP
                ? archive.latest().getNumber() > 0
                : archive.latest().getStandby());
    old.define("clerk", CLERK);
    old.define(
        "diary",
        "{'kind': 'expiry', 'channel': 'deferred', 'field': 'until', 'unit': 'milliseconds', 'moveTo': 'matters'}");
    old.define(
        "rent",
        "{'kind': 'schedule', 'type': 'attest', 'cron': '*/3 * * * * *', 'timeField': 'subject', 'overlap': 'allow'}");
    long latest = archive.latest().getNumber();
    old.await("a cut of the triggers", () -> archive.latest().getNumber() > latest + 1);
  }

  /**
   * The old cluster goes on with all that the heir has, so any deed of the heir's own is a second.
   */
  private void restore(Site heir, ArchiveLoader loader, ArchiveCut cut) {
    isRestored = true;
    loader.restore(cut, Piece.getDefaultInstance(), () -> {});
    heir.await("the restore", heir.clients()::allAnswered);
    if (random.chance(0.5)) {
      heir.delete("clerk");
      heir.define("clerk", CLERK);
    }
    tradeFor(20_000, 4_000);
    requireAcks(heir, cut, false);
  }

  private void promote(Site heir, ArchiveLoader loader, boolean blind) {
    old.fleet().objects().setConditions(20, 1);
    tradeFor(random.between(0, 2_000), 300);
    var word = new Promotion.Word(true, false);
    Promotion.begin(archive, "standby", 0, word);
    long fencedAt = world.scheduler.millis();
    old.fleet().objects().setConditions(20, blind ? 1 : 0);
    tradeFor(3_000, 300);
    tradeFor(fencedAt + Promotion.WAIT.toMillis() - world.scheduler.millis(), 4_000);
    // The faults may have left it without a majority for longer than that.
    old.await("the old cluster's last cut", () -> blind || archive.latest().getComplete());
    var promotion = Promotion.fence(archive, "standby", 0, word);
    isFenced = true;
    heir.await("the standby", heir.clients()::allAnswered);
    loader.restore(promotion.last(), Promotion.CLOSING, () -> {});
    tradeFor(3_000, 1_000);
    old.fleet().objects().setConditions(20, 0);
    tradeFor(3_000, 1_000);
    old.fleet().all().forEach(Computer::retire);
    heir.await("the promotion", heir.clients()::allAnswered);
    requireAcks(heir, promotion.last(), true);
    requireReplies(heir);
    finishAll(heir);
  }

  private void tradeFor(long millis, int longestGapMillis) {
    long until = world.scheduler.millis() + millis;
    while (world.scheduler.millis() < until && !world.hasFailed()) {
      submit("m" + requests.size());
      var plots = List.of(Patterns.everyKeyOf("plots"));
      this.<Snapshots.Reading>askOld(
          (lane, then) -> lane.clientService().read(plots, 1, null, then), _ -> {});
      old.pass(Math.min(until - world.scheduler.millis(), random.between(1, longestGapMillis)));
    }
  }

  private void submit(String id) {
    var matter =
        "{'subject': '%s', 'until': %d}"
            .formatted(id, trueClock.wallMillis() + random.between(0, 2 * MAX_SKEW_MILLIS));
    var request =
        switch (random.between(0, 3)) {
          case 0 -> Site.put(id, "matters", id, matter, 1);
          case 1 -> Site.put(id, "deferred", id, matter, 1);
          default -> Site.start(id, "convey", "{'subject': '" + id + "'}");
        };
    requests.put(id, request);
    askOld(
        request,
        status -> {
          told.put(id, status);
          if (!status.hasEnding()) {
            askOld(inquiry(id, 8_000), it -> replies.put(id, it.getReply()));
            this.<Status>askOld(
                (lane, then) -> lane.clientService().status(id, 20_000, then),
                it -> told.put(id, it));
          }
        });
  }

  private static Clients.Request<MessageStatus> inquiry(String id, long waitMillis) {
    var body = Site.json("{'subject':'" + id + "'}");
    return (lane, then) ->
        lane.clientService()
            .messages()
            .send(id, Estate.INQUIRIES.name(), "i", body, waitMillis, then);
  }

  private <T> void askOld(Clients.Request<T> request, Consumer<T> then) {
    boolean isTooLate = isFenced;
    old.clients()
        .ask(
            request,
            outcome -> {
              if (outcome instanceof Outcome.Done<T>(var value)) {
                then.accept(value);
                if (isTooLate) {
                  world.fail(Check.ONE_CLUSTER, "the fenced cluster answered " + value);
                }
              }
            });
  }

  private CallTransport fromOld(Loop loop) {
    return (post, then) -> {
      if (isFenced) {
        world.fail(Check.ONE_CLUSTER, "the fenced cluster sent " + post);
      }
      notary.seenFrom(loop).send(post, then);
    };
  }

  private CallTransport fromHeir(Loop loop) {
    return (post, then) -> {
      if (isRestored && CALLS_OF_BRANCHES.contains(post.operation())) {
        world.fail(Check.ONE_DEED, "the restored cluster sent this unasked: " + post);
      }
      notary.seenFrom(loop).send(post, then);
    };
  }

  private void requireAcks(Site heir, ArchiveCut cut, boolean all) {
    for (var status : List.copyOf(told.values())) {
      Ending ending = status.getEnding();
      if (all
          || (ending.getCommitted()
              && SerialOrder.isBefore(ending.getPosition(), Archive.positionOf(cut)))) {
        var now = heir.outcome(status.getWorkflow(), Site.status(status.getWorkflow()));
        commits += ending.getCommitted() ? 1 : 0;
        if (!(now instanceof Outcome.Done<Status>(var kept))
            || (status.hasEnding()
                && !(kept.getEnding().getReason().equals(ending.getReason())
                    && kept.getEnding().getPosition().equals(ending.getPosition())))) {
          world.fail(Check.EXACT_BACKUP, "the heir has turned %s into %s".formatted(status, now));
        }
      }
    }
  }

  private void requireReplies(Site heir) {
    new LinkedHashMap<>(replies)
        .forEach(
            (id, reply) -> {
              if (reply.isEmpty()) {
                return;
              }
              var now = heir.outcome("the reply of " + id, inquiry(id, 0));
              boolean agrees =
                  now instanceof Outcome.Done<MessageStatus>(var it)
                      ? it.getReply().equals(reply)
                      : now instanceof Outcome.Refused<MessageStatus>(var why, _)
                          && why == Outcome.Why.FORGOTTEN;
              if (!agrees) {
                world.fail(
                    Check.EXACT_BACKUP, "the heir lacks the reply of %s: %s".formatted(id, now));
              }
            });
  }

  /** The clients move, and repeat all their requests. */
  private void finishAll(Site heir) {
    requests.forEach((id, request) -> heir.clients().expectSuccess(id, request, _ -> {}));
    heir.await("the repeats", heir.clients()::allAnswered);
    boolean keysMayHaveExpired = world.clockJumpsMillis() > Duration.ofHours(1).toMillis();
    long sold = 0;
    for (var id : requests.keySet()) {
      var status = endOf(heir, id);
      if (status.getType().equals("convey") && status.getEnding().getCommitted()) {
        heir.await(
            "the deeds of " + id,
            () ->
                (notary.has("file", id) || keysMayHaveExpired)
                    && notary.has("hold/confirm", id)
                    && notary.has("vote/confirm", id));
        sold++;
      } else if (notary.has("file", id) || notary.has("hold/confirm", id)) {
        world.fail(Check.ONE_DEED, "the notary has a sale that the heir lacks: " + status);
      }
    }
    heir.await("an ending for each prepare", () -> notary.unended().isEmpty());
    if (sold == 0
        || heir.copiesOn("plots.sold") != sold
        || heir.copiesOn("plots") != PLOTS - sold) {
      world.fail(Check.EXACT_BACKUP, "the heir's plots do not bear out " + sold + " sales");
    }
  }

  private Status endOf(Site heir, String id) {
    var status = heir.done(id, Site.status(id));
    for (int second = 0; !status.hasEnding() && second < 180; second++) {
      // A vote can time out in the fenced cluster, and a clock that jumps can end a key's life.
      if (Set.of("no-vote", "key-expired").contains(status.getPaused().getReason())) {
        heir.clients().<Status>ask((lane, then) -> lane.clientService().resume(id, then), _ -> {});
      }
      heir.pass(1_000);
      status = heir.done(id, Site.status(id));
    }
    if (!status.hasEnding()) {
      world.fail(Check.FINISHES, "it does not end: " + status);
    }
    return status;
  }

  @Override
  public ClusterShape shape() {
    return old.fleet().shape;
  }

  @Override
  public long commits() {
    return commits;
  }

  @Override
  public Map<Fault, Long> hits() {
    return injector.hits();
  }
}
