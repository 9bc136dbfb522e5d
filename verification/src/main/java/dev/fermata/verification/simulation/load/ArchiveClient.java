package dev.fermata.verification.simulation.load;

import com.google.protobuf.ByteString;
import dev.fermata.core.archive.Archive;
import dev.fermata.core.archive.ArchiveReader;
import dev.fermata.core.archive.Promotion;
import dev.fermata.core.cluster.ArchiveAdmin;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.ArchiveSettings;
import dev.fermata.core.schema.ArchiveSettings.Mode;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.BackupResponse;
import dev.fermata.core.schema.Manifest;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.Stamp;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import dev.fermata.verification.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * An operator with an archive whose store has faults. The store is copied at two moments of the
 * run. At the end another cluster follows the first copy, and takes over from the second, as if the
 * old one had been lost just then. It is promoted if the archive allows that, and else restored. In
 * some runs the operator switches between a backup and a standby.
 */
public final class ArchiveClient {
  private static final long POLL_MILLIS = 50;

  /** How long deeds may still wait after a fault of the store. */
  private static final long RECOVERY_MICROS = 2_000_000;

  private final World world;
  private final SimulatedCluster fleet;
  private final Clients clients;
  private final Services services;
  private final SeededRandom random;

  /** For each cut, a time before it was written, and so before the next was opened. */
  private final NavigableMap<Long, Long> unwrittenAt = new TreeMap<>();

  private final List<Archive> copies = new ArrayList<>();
  private final boolean switchesMode;
  private Mode mode;
  private boolean isPromotable;
  private List<Event.ChangePage> pagesBeforeLoss = List.of();
  private boolean isStopped;

  public ArchiveClient(SimulatedCluster fleet, Clients clients, Services services) {
    this.world = fleet.world;
    this.fleet = fleet;
    this.clients = clients;
    this.services = services;
    this.random = SeededRandom.of(world);
    this.mode = random.chance(0.7) ? Mode.STANDBY : Mode.BACKUP;
    this.switchesMode = random.chance(0.25);
  }

  /**
   * Keeps the clients waiting until the archive can be restored, or promoted if it is a standby.
   */
  public void start() {
    var settings =
        ArchiveSettings.newBuilder()
            .setMode(mode)
            .setCutMillis(random.pick(List.of(50, 200, 500)))
            .setRetentionMillis(random.pick(List.of(10_000, 3_600_000)))
            .build();
    unwrittenAt.put(0L, world.micros());
    withStamp(
        stamp ->
            clients.<ArchiveAdmin.Status>expectSuccess(
                "the start of the archive",
                (lane, then) ->
                    lane.admin()
                        .archive()
                        .start("memory:", it -> it.mergeFrom(settings), stamp, then),
                _ -> awaitItsMode()));
    watch();
    timeTheWaitAfter(0, world.scheduler.millis());
  }

  private void awaitItsMode() {
    awaitACut(
        () -> {
          if (new Archive(fleet.objects()).latest().getStandby() != (mode == Mode.STANDBY)) {
            awaitItsMode();
          }
        });
  }

  private void switchModeWithin(int millis, int times) {
    clients.later(
        "the other mode",
        random.between(0, millis),
        () -> {
          var next = mode == Mode.STANDBY ? Mode.BACKUP : Mode.STANDBY;
          mode = next;
          withStamp(
              stamp ->
                  clients.<ArchiveAdmin.Status>expectSuccess(
                      "the change of the archive's mode",
                      (lane, then) ->
                          lane.admin()
                              .archive()
                              .start("memory:", it -> it.setMode(next), stamp, then),
                      _ -> {
                        if (times > 1) {
                          switchModeWithin(millis, times - 1);
                        }
                      }));
        });
  }

  public void useWithin(int millis) {
    if (switchesMode) {
      switchModeWithin(millis / 2, random.between(1, 3));
    }
    for (int at = random.between(0, millis); at < millis; at += random.between(0, millis)) {
      int lasts = random.between(100, 4_000);
      clients.later("a fault of the store", at, () -> disturb(lasts));
      at += lasts + 1;
    }
    int lostAt = random.between(0, 2 * millis);
    clients.later("the standby", random.between(0, lostAt), this::copy);
    clients.later("the loss", lostAt + 1L, this::lose);
  }

  private void lose() {
    copy();
    try {
      var _ = Promotion.foresee(copies.getLast(), 0, new Promotion.Word(true, false));
      isPromotable = true;
      pagesBeforeLoss = List.copyOf(world.history().all(Event.ChangePage.class));
      services.onLoss();
    } catch (IllegalArgumentException refusal) {
      world.trace(refusal::getMessage);
    }
    if (!switchesMode && isPromotable != (mode == Mode.STANDBY)) {
      world.fail(Check.EXACT_BACKUP, "a %s is promotable: %s".formatted(mode, isPromotable));
    }
  }

  /** The pages of the change feed that clients had before the loss, if a promotion follows it. */
  public List<Event.ChangePage> pagesBeforeLoss() {
    return pagesBeforeLoss;
  }

  /**
   * The archive must go on after the faults, and every cut that it keeps must be whole. It is then
   * stopped, since replicas can be compared only once their logs stand still.
   */
  public void verifyAndStop() {
    awaitACut(
        () -> {
          isStopped = true;
          var archive = new Archive(fleet.objects());
          var latest = archive.latest();
          for (int shard = 0; shard < latest.getShardsCount(); shard++) {
            new ArchiveReader(archive).verify(shard, latest);
          }
          withStamp(
              stamp ->
                  clients.<ArchiveAdmin.Status>expectSuccess(
                      "the stop of the archive",
                      (lane, then) -> lane.admin().archive().stop(false, stamp, then),
                      _ -> {}));
        });
  }

  /** What the standby is founded with. */
  public Manifest firstManifest() {
    return copies.getFirst().latest().getManifest();
  }

  public Manifest manifest() {
    return copies.getLast().latest().getManifest();
  }

  /** The commands that lead from the opening of the last cut to its position. */
  public List<ByteString> tails() {
    var archive = copies.getLast();
    var tails = new ArrayList<ByteString>();
    var last = archive.restorable(archive.latest());
    var _ = new ArchiveReader(archive).readLogAfter(last, tails::add, _ -> {});
    return tails;
  }

  /** The new cluster has all that was confirmed by this time. */
  public long positionAskedAt() {
    if (isPromotable) {
      return services.lostAt();
    }
    var archive = copies.getLast();
    long before = archive.restorable(archive.latest()).getNumber() - 1;
    return Objects.requireNonNull(unwrittenAt.floorEntry(before)).getValue();
  }

  public void takeOverThrough(Clients target) {
    BiConsumer<BackupRequest, Consumer<BackupResponse>> steps =
        (step, then) -> take(target, step, then);
    var last = new ArchiveLoader(copies.getLast(), steps);
    Runnable takeOver =
        isPromotable
            ? () -> last.promote(0, true, () -> world.reach(CoveragePoint.PROMOTED))
            : () -> last.restore(last.archive().latest(), Piece.getDefaultInstance(), () -> {});
    new ArchiveLoader(copies.getFirst(), steps).follow(copies.getFirst().latest(), takeOver);
  }

  /** New shards are refused while too few nodes are up. */
  private void take(Clients target, BackupRequest step, Consumer<BackupResponse> then) {
    target.<BackupResponse>retryUntilKnown(
        "a step of the promotion",
        (lane, answered) -> lane.admin().backup(step, answered),
        outcome -> {
          if (outcome instanceof Outcome.Done<BackupResponse>(var response)) {
            then.accept(response);
          } else if (step.hasGrow()) {
            target.later("more shards", 10 * POLL_MILLIS, () -> take(target, step, then));
          } else {
            world.fail(Check.HONEST_ANSWERS, "a promotion met " + outcome);
          }
        });
  }

  private void withStamp(Consumer<Stamp> request) {
    clients.expectSuccess("a stamp", (lane, then) -> lane.admin().newStamp(then), request);
  }

  private void disturb(int millis) {
    world.reach(CoveragePoint.FAILING_ARCHIVE);
    fleet
        .objects()
        .setConditions(random.pick(List.of(20, 1_000)), random.pick(List.of(0.0, 0.3, 1.0)));
    long until = world.micros() + 1_000L * millis + RECOVERY_MICROS;
    world.record(new Event.Fault(Event.Fault.Kind.FREEZE, "the store", world.micros(), until));
    clients.later("the store's return", millis, () -> fleet.objects().setConditions(20, 0));
  }

  private void copy() {
    copies.add(new Archive(fleet.objects().copy()));
  }

  private void awaitACut(Runnable then) {
    awaitCut(latestCut() + 1, then);
  }

  private void awaitCut(long number, Runnable then) {
    if (latestCut() < number) {
      clients.later("cut " + number + " of the archive", POLL_MILLIS, () -> awaitCut(number, then));
    } else {
      then.run();
    }
  }

  private void watch() {
    if (copies.size() < 2) {
      unwrittenAt.put(latestCut() + 1, world.micros());
      world.scheduler.after(POLL_MILLIS, this::watch);
    }
  }

  private void timeTheWaitAfter(long cut, long sinceMillis) {
    if (!isStopped) {
      long now = world.scheduler.millis();
      long latest = latestCut();
      world.noteWaitForACut(now - sinceMillis);
      world.scheduler.after(
          POLL_MILLIS, () -> timeTheWaitAfter(latest, latest == cut ? sinceMillis : now));
    }
  }

  private long latestCut() {
    return new Archive(fleet.objects()).latest().getNumber();
  }
}
