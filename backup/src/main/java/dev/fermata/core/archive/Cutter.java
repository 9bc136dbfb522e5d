package dev.fermata.core.archive;

import dev.fermata.core.backup.Backups;
import dev.fermata.core.port.Formats;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Sequencer;
import dev.fermata.core.port.timing.ShardTimings;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.ArchiveMark;
import dev.fermata.core.schema.ArchiveRequest;
import dev.fermata.core.schema.ArchiveResponse;
import dev.fermata.core.schema.ArchiveSettings;
import dev.fermata.core.schema.ArchiveSettings.State;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.OpenCut;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.SealCut;
import dev.fermata.core.schema.ShardCut;
import dev.fermata.core.service.DeedRules;
import dev.fermata.core.view.ControlRequests;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the archive's cuts, one after the other. It runs on the leader of shard 0. Each is opened
 * on every shard, gets its position, is sealed, and is then appended to the chain.
 *
 * <p>Invariant: a cut is opened only after the one before it is known to be in the archive, and
 * flushes are told that it is written only once this very try has created it.
 *
 * <p>Invariant: shards begin or cease to hold their output only once a cut has been written under
 * the settings that ask for it. So nothing waits for a first image, and the archive says that it is
 * no standby before anything leaves without it.
 *
 * <p>Invariant: a fenced cluster adds only cuts that were opened with every shard at rest, and each
 * has fewer calls out than the one before.
 */
final class Cutter {
  private static final Logger LOG = LoggerFactory.getLogger(Cutter.class);
  private static final long WARN_EVERY_MILLIS = 10_000;
  private static final long REMIND_EVERY_MILLIS = 60_000;

  /** A promotion needs a gap between two cuts to end the chain, however far away it is. */
  private static final long BETWEEN_COMPLETE_CUTS_MILLIS = 4_000;

  /** Each cut is a file in one folder, and ext4 indexes only about 30 million of such names. */
  private static final long MAX_KEPT_CUTS = 20_000_000;

  /** An earlier control group would take the record of a release for a change of the settings. */
  private static final int RELEASE_FORMAT = 12;

  private final Router router;
  private final Loop loop;
  private final Sequencer positions;
  private final ArchiveAccess access;
  private final ArchiveLeader.Host host;
  private final BooleanSupplier holdsOutput;
  private final FlushQueue flushes;
  private final CutClock clock;
  private final Pruner pruner;
  private final List<PendingRequest> requests = new ArrayList<>();

  /** The shards that have yet to answer. */
  private final BitSet awaited = new BitSet();

  /** Null if it must be read from the archive. */
  private @Nullable ArchiveCut latest;

  private ArchiveSettings settings = ArchiveSettings.getDefaultInstance();
  private ArchiveScrubber scrubber;
  private String storeIdentity = "";
  private String problem = "";
  private boolean busy;
  private Loop.@Nullable Timer pause;
  private long remindAtMillis = Long.MIN_VALUE;
  private long scrubAtMillis = Long.MIN_VALUE;
  private long beganAtMillis = Long.MIN_VALUE / 2;
  private long warnAtMillis;
  private long appendedAtMillis;
  private long settingsKnownAtMillis;

  Cutter(
      Router router,
      Loop loop,
      Sequencer positions,
      ArchiveAccess access,
      ArchiveLeader.Host host,
      BooleanSupplier holdsOutput) {
    this.router = router;
    this.loop = loop;
    this.positions = positions;
    this.access = access;
    this.host = host;
    this.holdsOutput = holdsOutput;
    this.flushes = new FlushQueue(host);
    this.scrubber = new ArchiveScrubber(access, loop);
    this.clock = new CutClock(host.agreedClock(), loop);
    this.pruner = new Pruner(access, clock, loop);
    this.warnAtMillis = loop.millis() + WARN_EVERY_MILLIS;
  }

  /** Says what is wrong, or else which cut is the latest. */
  ArchiveResponse explain() {
    var response = ArchiveResponse.newBuilder().setProblem(problem());
    if (latest != null && problem().isEmpty() && settings.equals(router.view().getArchive())) {
      response.setLatest(latest.toBuilder().clearShards());
    }
    return response.build();
  }

  /**
   * Why the present try at a cut is overdue, why the last one failed, or what is damaged; or "".
   */
  private String problem() {
    boolean overdue = loop.millis() - beganAtMillis > ShardTimings.MAX_OPEN_CUT_MILLIS;
    return overdue && !awaited.isEmpty()
        ? "shard %d has no leader, or waits for the store".formatted(awaited.nextSetBit(0))
        : problem.isEmpty() ? scrubber.problem() : problem;
  }

  /**
   * How long ago the scrubber last finished a round. Before the first round it counts from when
   * this leader learnt the settings.
   */
  long uncheckedMillis() {
    if (!isWanted(router.view().getArchive()) || latest == null) {
      return 0;
    }
    long checked = latest.getCheckedWallMillis();
    return Math.max(
        0, checked == 0 ? loop.millis() - settingsKnownAtMillis : loop.wallMillis() - checked);
  }

  void flush(Consumer<ArchiveResponse> reply) {
    flushes.add(reply);
    tick();
  }

  void tick() {
    if (access.isClosed()) {
      return;
    }
    flushes.answerUnlessHolding();
    remindOfTheChoice();
    if (pause != null) {
      pause.cancel();
      pause = null;
    }
    if (busy || !hasWork(router.view().getArchive())) {
      return;
    }
    long leftMillis = beganAtMillis + gapMillis() - loop.millis();
    if (leftMillis > 0) {
      pause = loop.after(leftMillis, this::tick);
      return;
    }
    busy = true;
    beganAtMillis = loop.millis();
    requests.clear();
    clock.refresh();
    // A deposed cutter may know a cut so old that its successor has been pruned.
    host.confirm(
        () -> {
          flushes.onCutBegun();
          requests.add(ControlRequests.refresh(router, this::begin));
        });
  }

  /** The least time from the beginning of one try to that of the next. */
  private long gapMillis() {
    if (flushes.isEmpty() || settings.getState() != State.RUNNING) {
      return settings.getCutMillis();
    }
    long least = problem.isEmpty() ? ShardTimings.BETWEEN_FLUSHES_MILLIS : ShardTimings.TICK_MILLIS;
    return Math.min(
        settings.getCutMillis(), Math.max(least, settings.getRetentionMillis() / MAX_KEPT_CUTS));
  }

  private void remindOfTheChoice() {
    if (ArchiveModes.isUnchosen(router.view().getArchive()) && loop.millis() >= remindAtMillis) {
      remindAtMillis = loop.millis() + REMIND_EVERY_MILLIS;
      LOG.warn(ArchiveModes.CHOOSE);
    }
  }

  void close() {
    requests.forEach(PendingRequest::cancel);
    if (pause != null) {
      pause.cancel();
    }
  }

  static boolean isWanted(ArchiveSettings settings) {
    return settings.getState() == State.RUNNING || settings.getState() == State.STOPPING;
  }

  private boolean hasWork(ArchiveSettings wanted) {
    return wanted.getState() == State.FENCED
        ? !wanted.equals(settings) || latest == null || !isLast(latest)
        : isWanted(wanted);
  }

  /** The responses to a fenced cluster's last calls are of use for as long as a promotion waits. */
  private boolean isLast(ArchiveCut cut) {
    boolean awaitsResponses =
        cut.getCallsOut() > 0
            && isFenced()
            && loop.millis() - settingsKnownAtMillis < Promotion.WAIT.toMillis();
    return (cut.getComplete() && !awaitsResponses) || cut.getEnd() != ArchiveCut.End.NONE;
  }

  private boolean isWorthAnother(ArchiveCut complete, long callsOut) {
    return callsOut == 0
        || (callsOut < complete.getCallsOut()
            && loop.millis() - appendedAtMillis >= BETWEEN_COMPLETE_CUTS_MILLIS);
  }

  private boolean isFenced() {
    return settings.getState() == State.FENCED;
  }

  private void begin() {
    var wanted = router.view().getArchive();
    if (!wanted.equals(settings)) {
      if (!wanted.getUrl().equals(settings.getUrl())) {
        scrubber = new ArchiveScrubber(access, loop);
      }
      latest = null;
      settings = wanted;
      settingsKnownAtMillis = loop.millis();
    }
    if (!hasWork(settings)) {
      end("");
    } else if (settings.getState() == State.STOPPING) {
      use(Archive::stop, this::report);
    } else if (latest == null) {
      findLatest();
    } else {
      goOnFrom(latest);
    }
  }

  private void findLatest() {
    record Found(ArchiveCut latest, String identity) {}
    var mark = host.mark();
    long known = mark.getSettingsSince() == settings.getSince() ? mark.getWrittenCut() : 0;
    use(
        archive -> {
          archive.keepASpareOwner();
          return new Found(archive.latestNear(known), archive.identity());
        },
        found -> {
          storeIdentity = found.identity;
          goOnFrom(found.latest);
        });
  }

  private void goOnFrom(ArchiveCut previous) {
    latest = previous;
    if (!isLast(previous)) {
      clock
          .date()
          .ifPresentOrElse(
              date -> open(previous, date),
              () -> end("no majority of the control group has told its time"));
    } else if (isFenced() || previous.getComplete()) {
      end("");
    } else {
      report(previous.getEnd());
    }
  }

  private void report(ArchiveCut.End how) {
    requests.add(FenceWatch.report(router, settings, how, () -> end("")));
  }

  private void open(ArchiveCut previous, long wallMillis) {
    var mark = ArchiveMark.newBuilder().setSettingsSince(settings.getSince()).setRunning(true);
    boolean keepsRule = previous.getSettingsSince() != settings.getSince();
    if (!keepsRule && ArchiveModes.isStandby(settings)) {
      mark.setRule(DeedRules.ALL_CALLS);
    }
    // Until shard 0 holds its output, it answers flushes at once, also about the other shards.
    boolean mayBeStandby = ArchiveModes.isStandby(settings) && holdsOutput.getAsBoolean();
    var open =
        OpenCut.newBuilder()
            .setRound(loop.random().nextLong())
            .setUrl(settings.getUrl())
            .setKeepsRule(keepsRule)
            .setNumber(previous.getNumber() + 1)
            .setMark(mark.setWallMillis(previous.getWallMillis()))
            .setWallMillis(wallMillis)
            .setKeepFromWallMillis(wallMillis - settings.getRetentionMillis())
            .build();
    askAll(
        Groups.shardCount(router.view()),
        shard -> {
          var request = ArchiveRequest.newBuilder().setOpen(open);
          if (shard < previous.getShardsCount()) {
            request
                .getOpenBuilder()
                .setPrevious(previous.getShards(shard).toBuilder().clearSpans())
                .setReplaceImage(scrubber.isSpoiled(previous.getShards(shard).getImage()));
          }
          return request;
        },
        opened -> {
          if (isFenced()
              && opened.stream().anyMatch(it -> it.getQuietSince() < settings.getSince())) {
            end("the cluster is fenced, and has yet to come to rest");
            return;
          }
          long callsOut =
              isFenced() ? opened.stream().mapToLong(ArchiveResponse::getCallsOut).sum() : 0;
          if (previous.getComplete() && !isWorthAnother(previous, callsOut)) {
            end("");
            return;
          }

          boolean isStandby =
              mayBeStandby && opened.stream().allMatch(ArchiveResponse::getHoldsOutput);
          var cut =
              ArchiveCut.newBuilder()
                  .setComplete(isFenced())
                  .setCallsOut(callsOut)
                  .setNumber(open.getNumber())
                  .setManifest(Backups.manifest(router.view()))
                  .setStoreIdentity(storeIdentity)
                  .setCheckedWallMillis(
                      Math.max(previous.getCheckedWallMillis(), scrubber.checkedWallMillis()))
                  .setOldest(pruner.oldestToKeep(settings, previous))
                  .setSettingsSince(settings.getSince())
                  .setStandby(isStandby || isFenced());
          positions.next(access.whileOpen(position -> seal(cut, opened, position)));
        });
  }

  private void seal(ArchiveCut.Builder cut, List<ArchiveResponse> opened, Position position) {
    cut.getManifestBuilder().getOriginBuilder().setPosition(position);
    var seal = SealCut.newBuilder().setPosition(position);
    askAll(
        opened.size(),
        shard -> ArchiveRequest.newBuilder().setSeal(seal.setTicket(opened.get(shard).getTicket())),
        parts -> {
          // Only now is it later than all that the cut has.
          cut.setWallMillis(clock.date().orElseThrow());
          parts.forEach(response -> cut.addShards(response.getSealed()));
          requests.add(ControlRequests.refresh(router, () -> append(cut, opened)));
        });
  }

  private void append(ArchiveCut.Builder draft, List<ArchiveResponse> opened) {
    var view = router.view();
    if (draft.getManifest().getShards() != opened.size()
        || opened.stream().anyMatch(shard -> shard.getShards() > opened.size())) {
      end("a shard is splitting");
    } else if (view.getArchive().getState() != State.RUNNING && !draft.getComplete()) {
      end(""); // Its lease could outlast the wait before a stop by force.
    } else if (view.getDeployedIn() != draft.getManifest().getDeployedIn()) {
      end("a program was deployed just then"); // A tail could need a program that the cut lacks.
    } else {
      // During an upgrade, some shards are ahead of the view.
      var formats = draft.getShardsList().stream().mapToInt(ShardCut::getFormat);
      draft.getManifestBuilder().setFormat(formats.reduce(view.getRequiredFormat(), Math::max));
      var cut = draft.build();
      use(archive -> archive.append(cut), created -> onAppended(cut, opened, created));
    }
  }

  private void onAppended(ArchiveCut cut, List<ArchiveResponse> opened, boolean created) {
    if (!created) {
      latest = null;
      end("another writer was first");
      return;
    }
    latest = cut;
    appendedAtMillis = loop.millis();
    flushes.onCutWritten();
    if (beganAtMillis >= scrubAtMillis) {
      scrubAtMillis = beganAtMillis + settings.getCutMillis(); // Flushes do not speed it up.
      scrubber.step(settings.getUrl(), cut);
    }
    if (opened.stream().noneMatch(ArchiveResponse::getHoldsOutput)) {
      tellOfTheRelease();
    }
    end("");
  }

  /**
   * Records in the view that a former standby holds nothing any more. Each lane would otherwise
   * have to ask shard 0 for that after its start, and answer nothing meanwhile.
   */
  private void tellOfTheRelease() {
    if (ArchiveModes.mayHoldOutput(settings)
        && !ArchiveModes.isStandby(settings)
        && settings.getState() == State.RUNNING
        && !host.mark().hasRule()
        && Formats.isOn(RELEASE_FORMAT, router.view())) {
      var released = settings.toBuilder().setReleasedSince(settings.getSince());
      requests.add(
          ControlRequests.control(
              router, ControlRequest.newBuilder().setArchive(released), _ -> {}));
    }
  }

  /** Goes on once every shard has answered, unless one has a problem. */
  private void askAll(
      int shards,
      IntFunction<ArchiveRequest.Builder> request,
      Consumer<List<ArchiveResponse>> then) {
    var responses = new TreeMap<Integer, ArchiveResponse>();
    awaited.set(0, shards);
    for (int shard = 0; shard < shards; shard++) {
      int asked = shard;
      ask(
          shard,
          request.apply(shard),
          response -> {
            responses.put(asked, response);
            awaited.clear(asked);
            if (responses.size() == shards) {
              responses.entrySet().stream()
                  .filter(it -> !it.getValue().getProblem().isEmpty())
                  .findFirst()
                  .ifPresentOrElse(
                      it -> end("shard " + it.getKey() + ": " + it.getValue().getProblem()),
                      () -> then.accept(List.copyOf(responses.values())));
            }
          });
    }
  }

  private void ask(int shard, ArchiveRequest.Builder request, Consumer<ArchiveResponse> then) {
    var wrapped = Request.newBuilder().setArchive(request).build();
    requests.add(router.ask(Groups.ofShard(shard), wrapped, it -> then.accept(it.getArchive())));
  }

  private <T> void use(Function<Archive, T> work, Consumer<T> then) {
    access.use(settings.getUrl(), work, then, this::end);
  }

  private void end(String why) {
    problem = why;
    long now = loop.millis();
    if (!why.isEmpty() && now >= warnAtMillis) {
      var effect = host.mark().hasRule() ? ", so answers and calls wait" : "";
      LOG.warn("The archive is not advancing{}: {}", effect, why);
    }
    if (why.isEmpty() || now >= warnAtMillis) {
      warnAtMillis = now + WARN_EVERY_MILLIS;
    }
    busy = false;
    loop.soon(this::tick);
  }
}
