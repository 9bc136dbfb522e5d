package dev.fermata.verification.simulation;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.AutoSplit;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.Manifest;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.core.view.Stamps;
import dev.fermata.verification.checker.Checker;
import dev.fermata.verification.checker.Limits;
import dev.fermata.verification.history.History;
import dev.fermata.verification.simulation.faults.FaultInjector;
import dev.fermata.verification.simulation.faults.RollingUpgrade;
import dev.fermata.verification.simulation.load.ArchiveClient;
import dev.fermata.verification.simulation.load.AuctionLoad;
import dev.fermata.verification.simulation.load.BackupClient;
import dev.fermata.verification.simulation.load.ClientLoad;
import dev.fermata.verification.simulation.load.DialogueLoad;
import dev.fermata.verification.simulation.load.DossierLoad;
import dev.fermata.verification.simulation.load.JobLoad;
import dev.fermata.verification.simulation.load.LargeChannel;
import dev.fermata.verification.simulation.load.Models;
import dev.fermata.verification.simulation.load.PatchLoad;
import dev.fermata.verification.simulation.load.ReadOnlyPeriod;
import dev.fermata.verification.simulation.load.Services;
import dev.fermata.verification.simulation.load.TenantLoad;
import dev.fermata.verification.simulation.load.TicketThief;
import dev.fermata.verification.simulation.load.TriggerLoad;
import dev.fermata.verification.simulation.stories.Story;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.ClusterShape;
import dev.fermata.verification.simulation.world.Computer;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.LogWatch;
import dev.fermata.verification.simulation.world.RandomTimings;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import dev.fermata.verification.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run of the deterministic simulation, in the style of FoundationDB's. A seed decides all of
 * it: a cluster starts, serves clients under faults, recovers, and is checked.
 */
public final class Simulation {
  private static final long TIMEOUT_MILLIS = 180_000;
  private static final int MIN_COMMITS = 15;
  private static final int RESHARD_POLL_MILLIS = 500;
  private static final int WAITS_SHOWN = 8;

  private final World world;
  private final History history;
  private final SeededRandom random;
  private final SimulatedCluster fleet;
  private final Clients clients;
  private final ClientLoad clientLoad;
  private final LargeChannel largeChannel;
  private final TriggerLoad triggers;
  private final DossierLoad dossiers;
  private final TenantLoad tenants;
  private final JobLoad jobs;
  private final AuctionLoad auctions;
  private final PatchLoad patches;
  private final DialogueLoad dialogues;
  private final FaultInjector injector;
  private final FinalStateCheck finalStateCheck;
  private final Services services;
  private final BackupClient backup;
  private final @Nullable ArchiveClient archive;
  private final ReadOnlyPeriod readOnly;
  private final boolean upgrades;

  private Simulation(World world, ClusterShape shape, long seed) {
    this.upgrades = RollingUpgrade.isPartOf(seed);
    this.services = new Services(world);
    this.world = world;
    this.history = world.history();
    this.random = SeededRandom.of(world);
    this.fleet = new SimulatedCluster(world, shape, services::seenFrom);
    this.clients = new Clients(fleet);
    this.clientLoad = new ClientLoad(fleet, clients, services);
    this.injector = new FaultInjector(fleet, clients);
    this.finalStateCheck = new FinalStateCheck(fleet);
    this.largeChannel = new LargeChannel(fleet, clients);
    this.triggers = new TriggerLoad(fleet, clients, services);
    this.dossiers = new DossierLoad(fleet, clients, services);
    this.tenants = new TenantLoad(fleet, clients, services);
    this.dialogues = new DialogueLoad(fleet, clients, services, seed);
    this.jobs = new JobLoad(fleet, clients);
    this.patches = new PatchLoad(fleet, clients, services);
    this.auctions = new AuctionLoad(fleet, clients);
    this.backup = new BackupClient(fleet, clients);
    this.readOnly = new ReadOnlyPeriod(fleet, clients);
    fleet.appliedLog.tickets.onGrant(new TicketThief(fleet, clients));
    this.archive =
        shape.theme() == ClusterShape.Theme.ARCHIVE
            ? new ArchiveClient(fleet, clients, services)
            : null;
  }

  public static Report run(long seed) {
    return run(seed, null);
  }

  /** Runs a seed, and tells the trace of every fault, request, command and event. */
  public static Report run(long seed, @Nullable Consumer<String> trace) {
    var world = new World(seed, trace);
    world.scheduler.setTimings(RandomTimings.draw(seed));
    var story = Story.of(seed);
    if (story.isPresent()) {
      var script = story.get().in(world);
      LogWatch.over(world, script);
      return new Report(
          seed,
          script.shape(),
          world.failures(),
          world.digest(),
          world.scheduler.millis(),
          script.commits(),
          script.hits(),
          world.counts());
    }
    var simulation =
        new Simulation(world, ClusterShape.draw(SeededRandom.of(world), seed < 0), seed);
    LogWatch.over(world, simulation::runPhases);
    return simulation.judge(seed);
  }

  private void runPhases() {
    finish(() -> fleet.bootstrap(clients, null));
    finish(this::open);
    finish(largeChannel::fill);
    finish(triggers::define);
    finish(dossiers::open);
    finish(tenants::open);
    finish(jobs::open);
    finish(auctions::open);
    finish(patches::open);
    finish(dialogues::open);
    if (archive != null) {
      finish(archive::start);
    }
    finish(this::work);
    finish(auctions::judge);
    finish(clientLoad::tail);
    finish(clientLoad::audit);
    if (archive != null) {
      finish(archive::verifyAndStop);
    }
    if (!world.hasFailed()) {
      clientLoad.outcomes().forEach(readOnly::check);
      finalStateCheck.check(random.chance(0.05));
    }
    if (!world.hasFailed() && fleet.shape.theme() == ClusterShape.Theme.BACKUP) {
      judgeJournals(backup.manifest(), backup.tails());
      restore(
          backup.manifest(), backup.manifest(), backup.positionAskedAt(), backup::restoreThrough);
    }
    if (archive != null && !world.hasFailed()) {
      judgeJournals(archive.manifest(), archive.tails());
      restore(
          archive.firstManifest(),
          archive.manifest(),
          archive.positionAskedAt(),
          archive::takeOverThrough);
    }
  }

  private void judgeJournals(Manifest manifest, List<ByteString> tails) {
    new JournalCheck(world, fleet.appliedLog.puts, manifest.getOrigin().getPosition()).judge(tails);
  }

  /**
   * Discards the cluster, and restores another from its backup, perhaps under faults. The clients
   * go on there.
   */
  private void restore(
      Manifest first, Manifest last, long positionAskedAt, Consumer<Clients> load) {
    fleet.all().forEach(Computer::retire);
    world.beginAnotherHistory();
    var origin = last.getOrigin();
    var restored =
        new SimulatedCluster(world, fleet.shape, services::seenFrom, fleet.releases.usual());
    var newClients = new Clients(restored);
    services.moveTo(newClients);
    tenants.beforeRestore();
    dialogues.beforeRestore();
    patches.beforeRestore();
    var newCheck = new FinalStateCheck(restored);
    Consumer<Runnable> finish = phase -> finish(phase, newClients, newCheck);
    finish.accept(() -> restored.bootstrap(newClients, first.getShards(), first.getOrigin()));
    finish.accept(
        () -> {
          load.accept(newClients);
          if (random.chance(0.4)) {
            injectFaults(new FaultInjector(restored, newClients), random.between(200, 2_000));
          }
        });
    var moved = clientLoad.movedTo(restored, newClients);
    finish.accept(fleet.shape.reshards() ? () -> reshard(newClients) : () -> {});
    finish.accept(() -> dossiers.closeAt(newClients));
    finish.accept(() -> triggers.closeAt(newClients));
    finish.accept(() -> tenants.closeAt(newClients));
    finish.accept(() -> jobs.closeAt(newClients));
    finish.accept(() -> auctions.closeAt(newClients));
    finish.accept(() -> patches.closeAt(newClients));
    finish.accept(() -> dialogues.closeAt(newClients));
    finish.accept(moved::audit);
    if (!world.hasFailed()) {
      newCheck.check(false);
    }
    if (!world.hasFailed()) {
      new RestoreCheck(world, SerialOrder.text(origin.getPosition()), positionAskedAt)
          .judge(history, clientLoad.outcomes(), moved.outcomes());
      clientLoad.judgeReplies(moved);
      if (archive != null) {
        new PromotionCheck(world, SerialOrder.text(origin.getPosition()), services.lostAt())
            .judge(history, archive.pagesBeforeLoss(), clientLoad.outcomes(), moved.outcomes());
      }
    }
  }

  /** Some clusters have their first faults before their first election. */
  private void open() {
    clientLoad.open();
    if (random.chance(0.15)) {
      injectFaults(injector, random.between(200, 2_000));
    }
  }

  private void work() {
    int millis = random.between(3_000, 10_000);
    clientLoad.flowFor(millis);
    largeChannel.useWithin(millis);
    triggers.useWithin(millis);
    dossiers.useWithin(millis);
    tenants.useWithin(millis);
    jobs.useWithin(millis);
    auctions.useWithin(millis);
    patches.useWithin(millis);
    dialogues.useWithin(millis);
    if (fleet.shape.theme() == ClusterShape.Theme.BACKUP) {
      backup.backUpAfter(random.between(0, millis));
    }
    if (archive != null) {
      archive.useWithin(millis);
    }
    if (fleet.shape.reshards()) {
      clients.later(
          "the resharding",
          random.between(0, millis / 2),
          millis % 2 == 0 ? () -> reshard(clients) : this::splitByItself);
    }
    if (fleet.shape.becomesReadOnly()) {
      readOnly.beginAfter(random.between(0, millis));
    }
    if (upgrades) {
      new RollingUpgrade(fleet, clients).beginWithin(millis);
    }
    injectFaults(injector, millis);
  }

  /** Makes any shard too large, and waits for the splits. No operator helps with them. */
  private void splitByItself() {
    int shards = fleet.shape.finalShards();
    var policy = AutoSplit.newBuilder().setShardBytes(1).setMaxShards(shards);
    clients.<Integer>retryUntilKnown(
        "the policy for splits",
        (lane, then) ->
            lane.admin()
                .reshard(ControlRequest.newBuilder().setAutoSplit(policy), Stamps.NONE, then),
        outcome -> {
          if (outcome instanceof Outcome.Done<Integer>(var serving) && serving == shards) {
            world.reach(CoveragePoint.SPLIT_BY_ITSELF);
          } else {
            clients.later("the splits", RESHARD_POLL_MILLIS, this::splitByItself);
          }
        });
  }

  /** Asks until it is done. It is refused while too few nodes are up. */
  private void reshard(Clients clients) {
    int shards = fleet.shape.finalShards();
    clients.<Integer>retryUntilKnown(
        "the resharding",
        (lane, then) -> lane.admin().reshard(shards, then),
        outcome -> {
          if (outcome instanceof Outcome.Done<Integer>(var serving) && serving == shards) {
            world.reach(CoveragePoint.RESHARDED);
          } else {
            clients.later("the resharding", RESHARD_POLL_MILLIS, () -> reshard(clients));
          }
        });
  }

  private void injectFaults(FaultInjector injector, int millis) {
    injector.begin();
    world.runUntil(() -> false, millis);
    injector.end();
  }

  /** Begins something, and lets time pass until no client waits any more. */
  private void finish(Runnable phase) {
    finish(phase, clients, finalStateCheck);
  }

  private void finish(Runnable phase, Clients clients, FinalStateCheck finalStateCheck) {
    if (world.hasFailed()) {
      return;
    }
    phase.run();
    if (!world.runUntil(clients::allAnswered, TIMEOUT_MILLIS)) {
      var waits = clients.unanswered().stream().limit(WAITS_SHOWN).toList();
      world.fail(
          Check.FINISHES,
          "clients still wait for %s. %s".formatted(waits, finalStateCheck.problems()));
    }
  }

  private Report judge(long seed) {
    if (!world.hasFailed() && injector.hits().isEmpty()) {
      world.fail(Check.FAULTS_HIT, "no fault met any work");
    }
    var failures = new ArrayList<>(world.failures());
    long commits = 0;
    // A run that was cut short has workflows without an outcome, whose violations would hide the
    // cause.
    if (failures.isEmpty()) {
      try {
        var verdict = Checker.check(history, Limits.atLeast(MIN_COMMITS), Models.byType());
        verdict.violations().forEach(violation -> failures.add(violation.toString()));
        commits = verdict.commits();
      } catch (RuntimeException e) {
        failures.add("a model cannot make sense of an outcome: " + e);
      }
    }
    return new Report(
        seed,
        fleet.shape,
        failures,
        world.digest(),
        world.scheduler.millis(),
        commits,
        injector.hits(),
        world.counts());
  }
}
