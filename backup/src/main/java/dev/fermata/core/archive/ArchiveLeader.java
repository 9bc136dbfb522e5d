package dev.fermata.core.archive;

import dev.fermata.core.backup.Cuts;
import dev.fermata.core.backup.FrozenShard;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.ObjectStores;
import dev.fermata.core.port.Sequencer;
import dev.fermata.core.port.timing.ShardTimings;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.ArchiveMark;
import dev.fermata.core.schema.ArchiveRequest;
import dev.fermata.core.schema.ArchiveResponse;
import dev.fermata.core.schema.ArchiveSettings;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.LetGo;
import dev.fermata.core.schema.OpenCut;
import dev.fermata.core.schema.Reclaim;
import dev.fermata.core.schema.SealCut;
import dev.fermata.core.service.DeedRules;
import dev.fermata.core.view.AgreedClock;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A shard leader's part in the archive. It is made when it is first needed. */
public final class ArchiveLeader {
  /** The shard, as the archive uses it. Nothing calls back once its leader has ended. */
  public interface Host {
    /** The mark that was last logged. */
    ArchiveMark mark();

    void log(ArchiveMark mark, Runnable applied);

    void confirm(Runnable confirmed);

    void letGo(LetGo grant, Runnable applied);

    long shardTime();

    AgreedClock agreedClock();

    FrozenShard freeze();

    /** The number of shards just after its last split, or 0. */
    int shardsAtLastSplit();

    List<Intent> callsGivenBy(String workflow, long nonce);

    /** Whether the shard may act: it is not read-only, and holds the {@link ArchiveLease}. */
    boolean isOpen();

    boolean isReadOnly();

    /** The version of the view that made it read-only, once it is at rest; or else 0. */
    long quietSince();

    /** How many of its calls await a response. */
    long callsOut();

    /** Calls back once their services' rates allow these calls. */
    void pace(List<Intent> calls, Runnable then);
  }

  private record Round(
      OpenCut request,
      long ticket,
      long index,
      Cuts.Cut cut,
      long atMillis,
      long quietSince,
      long callsOut,
      boolean holdsOutput) {}

  private final int shard;
  private final Host host;
  private final Log<?, ?> log;
  private final Cuts cuts;
  private final Router router;
  private final Loop loop;
  private final ArchiveAccess access;
  private final DeedGate gate;

  /**
   * Ends a stall with the very first cut. The shard would otherwise hear of it only a cut later.
   */
  private final Flushes afterAStall;

  private final ArchiveLease lease;
  private final @Nullable Cutter cutter;
  private final @Nullable AbandonedArchives abandoned;
  private @Nullable LogShipper shipper;
  private @Nullable Round round;

  /** The mark once all that this leader has proposed is applied. */
  private ArchiveMark proposed;

  /** The ticket of the last cut that was opened. It starts at random, so no two leaders agree. */
  private long lastTicket;

  private long markedAtMillis = Long.MIN_VALUE;

  /** When this leader last heard of a new cut, or saw that nothing waits for one. */
  private long advancedAtMillis;

  public ArchiveLeader(
      int shard,
      Host host,
      Log<?, ?> log,
      Cuts cuts,
      Router router,
      Loop loop,
      Sequencer positions,
      ObjectStores stores,
      ArchiveLease lease) {
    this.shard = shard;
    this.host = host;
    this.proposed = host.mark();
    this.advancedAtMillis = loop.millis();
    this.log = log;
    this.cuts = cuts;
    this.router = router;
    this.loop = loop;
    this.access = new ArchiveAccess(stores, () -> router.view().getCluster());
    this.lease = lease;
    this.afterAStall = new Flushes(router, loop, () -> advancedAtMillis = loop.millis());
    this.gate = new DeedGate(host, router, loop);
    this.lastTicket = loop.random().nextLong(Long.MAX_VALUE / 2);
    this.cutter =
        shard == 0 ? new Cutter(router, loop, positions, access, host, this::holdsOutput) : null;
    this.abandoned = shard == 0 ? new AbandonedArchives(router, loop, access) : null;
  }

  public void serve(ArchiveRequest request, Consumer<ArchiveResponse> reply) {
    switch (request.getKindCase()) {
      case OPEN -> open(request.getOpen(), reply);
      case SEAL -> seal(request.getSeal(), reply);
      case AWAIT -> gate.await(request.getAwait(), reply);
      case FLUSH -> {
        if (cutter == null) {
          reply.accept(problem("only shard 0 makes recovery points"));
        } else {
          cutter.flush(reply);
        }
      }
      case EXPLAIN, KIND_NOT_SET ->
          host.confirm(() -> reply.accept(cutter == null ? problem("") : cutter.explain()));
    }
  }

  public void tick() {
    var settings = router.view().getArchive();
    if (settings.getState() == ArchiveSettings.State.OFF
        && settings.getSince() > host.mark().getSettingsSince()) {
      logMark(ArchiveMark.newBuilder().setSettingsSince(settings.getSince()).build(), this::rest);
    }
    if (round != null && loop.millis() - round.atMillis > ShardTimings.MAX_OPEN_CUT_MILLIS) {
      round.cut.abandon();
    }
    if (!host.mark().hasRule()) {
      advancedAtMillis = loop.millis();
    } else if (cutDelayMillis() > loop.timings().admission().lateCutMillis) {
      var _ = afterAStall.next();
    }
    gate.tick();

    if (cutter != null) {
      cutter.tick();
    }
    if (abandoned != null) {
      abandoned.tick(settings);
    }
  }

  /** By how much a standby's next cut is overdue, or 0. No call leaves before it is made. */
  public long cutDelayMillis() {
    var settings = router.view().getArchive();
    long lateMillis = loop.millis() - advancedAtMillis - settings.getCutMillis();
    return host.mark().hasRule() && Cutter.isWanted(settings)
        ? Math.max(lateMillis, gate.waitedMillis())
        : 0;
  }

  /** How long ago all of the archive was last checked for damage. Only shard 0 knows that. */
  public long uncheckedMillis() {
    return cutter == null ? 0 : cutter.uncheckedMillis();
  }

  /** Whether the shard's mark has a rule, which nothing that has been proposed will end. */
  private boolean holdsOutput() {
    return host.mark().hasRule() && proposed.hasRule();
  }

  public void close() {
    access.close();
    gate.close();
    afterAStall.close();
    rest();
    if (cutter != null) {
      cutter.close();
    }
    if (abandoned != null) {
      abandoned.close();
    }
  }

  /** Tells the home which of a lost sender's deeds cannot have left. Propose it at once. */
  public Reclaim withHeldDeeds(Reclaim loss) {
    return MarkTimes.withHeldDeeds(loss, proposed);
  }

  private void logMark(ArchiveMark mark, Runnable applied) {
    if (mark.getSettingsSince() >= proposed.getSettingsSince()) {
      proposed = MarkTimes.following(proposed, mark, host.shardTime());
    }
    host.log(proposed, applied);
  }

  private void rest() {
    if (shipper != null) {
      shipper.close();
      shipper = null;
    }
  }

  private void open(OpenCut request, Consumer<ArchiveResponse> reply) {
    var known = host.mark();
    if (request.getMark().getSettingsSince() < known.getSettingsSince()) {
      reply.accept(problem("the archive's settings have changed"));
    } else if (shipper == null || !shipper.url.equals(request.getUrl()) || !hasLease(request)) {
      checkStore(request, reply);
    } else {
      var mark = request.getMark().toBuilder().setKeepAbove(shipper.needsAbove(request));
      if (request.getKeepsRule() && proposed.hasRule()) {
        mark.setRule(DeedRules.ALL_CALLS);
      }
      boolean same = known.getSettingsSince() == mark.getSettingsSince();
      mark.setWrittenCut(Math.max(same ? known.getWrittenCut() : 0, request.getNumber() - 1));
      if (mark.getWallMillis() == 0) {
        mark.setWallMillis(
            StoredMark.isRunning(known) ? known.getWallMillis() : request.getWallMillis());
      }
      if (!request.hasPrevious()
          && known.getFirstImage().getSettingsSince() == mark.getSettingsSince()) {
        mark.setFirstImage(known.getFirstImage());
      }
      // The rest of the present entry is applied first.
      Runnable marked = () -> loop.soon(() -> onMarked(request, reply));
      if (canWait(mark.build())) {
        marked.run();
      } else {
        markedAtMillis = loop.millis();
        logMark(mark.build(), marked);
      }
    }
  }

  /**
   * Whether this mark only tells of the archive's progress, which a recent one has done too. That
   * saves a standby's cuts a write to the log. Their seals still prove that this node leads.
   */
  private boolean canWait(ArchiveMark next) {
    var known = host.mark();
    return known.equals(proposed)
        && known.getRule().getAllCalls()
        && next.hasRule()
        && next.getSettingsSince() == known.getSettingsSince()
        && next.getKeepAbove() >= known.getKeepAbove()
        && next.getFirstImage().equals(known.getFirstImage())
        && loop.millis() < markedAtMillis + router.view().getArchive().getCutMillis();
  }

  /**
   * Without it, logging the request's mark would close the shard. A fenced one is closed anyway.
   */
  private boolean hasLease(OpenCut request) {
    return router.view().getArchive().getState() == ArchiveSettings.State.FENCED
        || lease.covers(request.getMark().getSettingsSince(), loop.millis());
  }

  /** This node may see another folder at that path, or have another key. */
  private void checkStore(OpenCut request, Consumer<ArchiveResponse> reply) {
    var url = request.getUrl();
    var node = router.self().getNode();
    lease.renew(
        access,
        url,
        request.getMark().getSettingsSince(),
        loop.millis(),
        fenced -> {
          if (!hasLease(request)) {
            reply.accept(problem(fenced ? "the archive is fenced" : "the store is too slow"));
            return;
          }
          if (shipper == null || !shipper.url.equals(url)) {
            rest();
            shipper = new LogShipper(url, shard, host, log, access, loop);
          }
          open(request, reply);
        },
        why -> reply.accept(problem("on " + node + ": " + why)));
  }

  private void onMarked(OpenCut request, Consumer<ArchiveResponse> reply) {
    if (access.isClosed()) {
      return;
    }
    if (shipper == null || !shipper.url.equals(request.getUrl()) || isOvertaken(request)) {
      reply.accept(problem("a later recovery point has been opened"));
      return;
    }
    if (round == null || !round.request.equals(request)) {
      if (round != null) {
        round.cut.abandon();
      }
      if (round != null && round.request.getNumber() != request.getNumber()) {
        advancedAtMillis = loop.millis();
      }
      shipper.prepare(request, router.format());
      round =
          new Round(
              request,
              ++lastTicket,
              log.appliedIndex(),
              cuts.open(),
              loop.millis(),
              host.quietSince(),
              host.callsOut(),
              holdsOutput());
    }
    var opened =
        ArchiveResponse.newBuilder()
            .setTicket(round.ticket)
            .setQuietSince(round.quietSince)
            .setCallsOut(round.callsOut)
            .setHoldsOutput(round.holdsOutput);
    reply.accept(opened.setShards(host.shardsAtLastSplit()).build());
  }

  private boolean isOvertaken(OpenCut request) {
    return round != null
        && round.request.getMark().getSettingsSince() == request.getMark().getSettingsSince()
        && round.request.getNumber() > request.getNumber();
  }

  private void seal(SealCut seal, Consumer<ArchiveResponse> reply) {
    var opened = round;
    if (opened == null || opened.ticket != seal.getTicket()) {
      reply.accept(problem("its leader changed during the recovery point"));
      return;
    }
    opened.cut.seal(
        seal.getPosition(),
        access.whileOpen(
            tail -> {
              if (tail.isEmpty()
                  || shipper == null
                  || !shipper.url.equals(opened.request.getUrl())) {
                reply.accept(
                    problem("the recovery point took too long, as when some shard has no leader"));
              } else {
                shipper.ship(
                    opened.request,
                    opened.index,
                    tail.get(),
                    part ->
                        reply.accept(
                            ArchiveResponse.newBuilder()
                                .setSealed(part.toBuilder().setFormat(router.format()))
                                .setWallMillis(loop.wallMillis()) // For a cutter of format 11.
                                .build()),
                    why -> reply.accept(problem(why)));
              }
            }));
  }

  private static ArchiveResponse problem(String why) {
    return ArchiveResponse.newBuilder().setProblem(why).build();
  }
}
