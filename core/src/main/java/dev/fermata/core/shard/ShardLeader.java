package dev.fermata.core.shard;

import dev.fermata.core.archive.ArchiveLeader;
import dev.fermata.core.archive.StoredMark;
import dev.fermata.core.backup.BackupLeader;
import dev.fermata.core.backup.Cuts;
import dev.fermata.core.home.leader.HomeLeader;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.ShardTimings;
import dev.fermata.core.program.JarCollector;
import dev.fermata.core.program.JarStoreLeader;
import dev.fermata.core.rpc.Server;
import dev.fermata.core.schema.Census;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.ProgramRequest;
import dev.fermata.core.schema.ProgramResponse;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.SpaceCommand;
import dev.fermata.core.service.DeedRules;
import dev.fermata.core.space.leader.SpaceLeader;
import dev.fermata.core.view.KnownNamespaces;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Leads one shard: dispatches each request to the space, the home, the JAR store or the backup. */
final class ShardLeader implements Server {
  /** A shard whose space gets a command this often needs none just for trimming. */
  private static final long TRIM_SLACK_MILLIS = 10_000;

  private static final int TICKS_BETWEEN_REPORTS = 10;

  private final Shard shard;
  private final Term term;
  private final SpaceLeader space;
  private final HomeLeader home;
  private final JarStoreLeader jarStore;
  private final ProgramFence programs;
  private final @Nullable JarCollector collector;
  private final Cuts cuts;
  private final BackupLeader backup;
  private final SplitCleaner cleaner;
  private final StrayTickets strayTickets;
  private final IdExpiry idExpiry;
  private final ShardAdmission admission;
  private final WriteGate gate;
  private final Server front;
  private final Loop.Timer ticker;
  private @Nullable ArchiveLeader archive;
  private boolean isTrimming;
  private long ticks;
  private boolean hasLoggedRetention;

  ShardLeader(Shard shard, long termNumber) {
    this.shard = shard;
    term = new Term(shard);
    space =
        new SpaceLeader(
            shard.space, shard.loop, shard.scheduler, shard.router, shard.positions, term);
    jarStore = new JarStoreLeader(shard.jarStore, term);
    home =
        new HomeLeader(
            shard.number,
            termNumber,
            shard.home,
            term,
            shard.settings.homes(),
            shard.router,
            shard.loop,
            shard.scheduler,
            shard.settings.monitor(),
            shard.positions,
            shard.triggerRuns,
            shard.replyCheck,
            this::cutDelayMillis);
    programs = new ProgramFence(shard, term, home);
    collector = shard.number == 0 ? new JarCollector(shard.router, shard.loop) : null;
    cuts =
        new Cuts(
            shard.number, new CutHost(shard, term, space), shard.loop, shard.scheduler.memory());
    backup = new BackupLeader(shard.number, shard.images, cuts, shard::freeze, shard.loop);
    cleaner = new SplitCleaner(shard, term);
    strayTickets = new StrayTickets(shard);
    idExpiry = new IdExpiry(shard, term);
    admission =
        new ShardAdmission(
            shard.scheduler, new KnownNamespaces(shard.router), shard.log, home, this::dispatch);
    gate = new WriteGate(shard, term, admission);
    front = new ReleaseFilter(shard.router, home.guarding(gate));
    ticker = shard.loop.every(ShardTimings.TICK_MILLIS, this::tick);
  }

  /**
   * Starts the leader. This is separate from the constructor, so that the leader can be closed if
   * these reads of the store fail.
   */
  void open() {
    shard.cuts = cuts;
    shard.router.see(shard.space.recent.highest());
    logChangeRetention();
    gate.open();
    programs.open();
    home.open();
    space.tick(term.now());
    cleaner.resume();
  }

  @Override
  public void serve(Request request, Consumer<Response> reply) {
    front.serve(request, reply);
  }

  private void dispatch(Request request, Consumer<Response> reply) {
    switch (request.getKindCase()) {
      case SPACE ->
          space.serve(
              request.getSpace(),
              request.getTimeoutMillis(),
              r -> reply.accept(Response.newBuilder().setSpace(r).build()));
      case HOME ->
          programs.serve(
              withHeldDeeds(request.getHome()),
              r -> reply.accept(Response.newBuilder().setHome(withDeedRule(r)).build()));
      case PROGRAM ->
          servePrograms(
              request.getProgram(), r -> reply.accept(Response.newBuilder().setProgram(r).build()));
      case INQUIRY ->
          reply.accept(
              Response.newBuilder().setDecisions(home.answer(request.getInquiry())).build());
      case INSPECT ->
          home.inspect(
              request.getInspect(), r -> reply.accept(Response.newBuilder().setInspect(r).build()));
      case BACKUP ->
          backup.serve(
              request.getBackup(), r -> reply.accept(Response.newBuilder().setBackup(r).build()));
      case ARCHIVE ->
          archive()
              .serve(
                  request.getArchive(),
                  r -> reply.accept(Response.newBuilder().setArchive(r).build()));
      case CENSUS -> reply.accept(Response.newBuilder().setCensus(census()).build());
      case CONTROL, COPY, KIND_NOT_SET -> reply.accept(Response.getDefaultInstance());
    }
  }

  private long cutDelayMillis() {
    return archive == null ? 0 : archive.cutDelayMillis();
  }

  private void servePrograms(ProgramRequest request, Consumer<ProgramResponse> reply) {
    if (request.hasSurvey()) {
      programs.survey(request, reply);
    } else {
      jarStore.serve(request, reply);
    }
  }

  /** The sender of calls hears of the archive with their grant, since its own view may be old. */
  private HomeResponse withDeedRule(HomeResponse response) {
    return shard.archiveMark.get().hasRule()
            && (response.hasSends() || response.getAppended().getCallsCount() > 0)
        ? response.toBuilder().setDeedRule(DeedRules.ALL_CALLS).build()
        : response;
  }

  private HomeRequest withHeldDeeds(HomeRequest request) {
    return request.getReclaim().hasLost() && shard.archiveMark.get().hasRule()
        ? request.toBuilder().setReclaim(archive().withHeldDeeds(request.getReclaim())).build()
        : request;
  }

  private ArchiveLeader archive() {
    if (archive == null) {
      archive =
          new ArchiveLeader(
              shard.number,
              new ArchiveHost(shard, term, home, gate),
              shard.log,
              cuts,
              shard.router,
              shard.loop,
              shard.positions,
              shard.settings.stores().apply(shard.loop),
              shard.lease);
    }
    return archive;
  }

  boolean hasSettledItsAttempts() {
    return home.hasSettledItsAttempts();
  }

  void close() {
    admission.close();
    term.end();
    ticker.cancel();
    home.close();
    shard.settings.monitor().deposed(shard.number);
    space.close();
    shard.cuts = null;
    cuts.close();
    backup.close();
    if (archive != null) {
      archive.close();
    }
    cleaner.close();
    strayTickets.close();
    idExpiry.close();
    programs.close();
    if (collector != null) {
      collector.close();
    }
  }

  private Census census() {
    var mark = shard.archiveMark.get();
    var services = home.services();

    return Census.newBuilder()
        .setQuietSince(gate.quietSince(home.committing(), services))
        .setCommitting(home.committing())
        .setRestores(shard.home.restores().since())
        .setActive(home.active())
        .setRunning(home.running())
        .setPaused(home.paused())
        .addAllServices(services)
        .setJournalBytes(shard.home.retention().journalBytes())
        .setOutcomeBytes(shard.home.retention().outcomeBytes())
        .setChangeBytes(shard.space.recent.archive.bytes())
        .setArchiveLagMillis(
            StoredMark.isRunning(mark) ? shard.loop.wallMillis() - mark.getWallMillis() : 0)
        .setArchiveUncheckedMillis(archive == null ? 0 : archive.uncheckedMillis())
        .setHolds(shard.space.holds())
        .setReservations(shard.space.tickets.table.live())
        .setReplicationLag(shard.log.replicationLag())
        .build();
  }

  /**
   * Logs this node's change retention if it differs from the shard's. The first such entry switches
   * the change feed on.
   */
  private void logChangeRetention() {
    if (hasLoggedRetention) {
      return;
    }
    hasLoggedRetention = true;
    var archive = shard.space.recent.archive;
    var wanted = shard.settings.changes();
    if (!archive.isOn() || !archive.retention().equals(wanted)) {
      term.propose(SpaceCommand.newBuilder().setRetainChanges(wanted).build(), _ -> {});
    }
  }

  /**
   * Only a command for the space trims its changes, so a quiet shard logs one that does no more.
   */
  private void trimChangesIfQuiet() {
    var recent = shard.space.recent;
    if (!isTrimming && recent.archive.isOn() && recent.isTrimDue(term.now() - TRIM_SLACK_MILLIS)) {
      isTrimming = true;
      var command = SpaceCommand.newBuilder().setRetainChanges(shard.settings.changes());
      term.propose(command.build(), _ -> isTrimming = false);
    }
  }

  private void tick() {
    logChangeRetention();
    gate.tick();
    if (gate.isOpen()) {
      home.tick();
      strayTickets.tick();
      idExpiry.tick();
      trimChangesIfQuiet();
    } else {
      home.tickReadOnly();
    }
    if (gate.isReadOnly() && shard.archiveMark.get().hasRule()) {
      home.takeBackHeldLeases(archive()::withHeldDeeds);
    }
    programs.tick();
    if (archive != null || shard.router.view().hasArchive()) {
      archive().tick();
    }
    if (ticks++ % TICKS_BETWEEN_REPORTS == 0) {
      shard.settings.monitor().leading(shard.number, census());
    }
    space.tick(term.now());
    if (home.hasDeadlines() || shard.space.tickets.table.live() > 0) {
      term.markTimeAfter(shard.loop.timings().shard().markTimeMillis);
    }
  }
}
