package dev.fermata.core.worker;

import dev.fermata.core.rpc.Callback;
import dev.fermata.core.sandbox.ExecutionHandle;
import dev.fermata.core.sandbox.ReviewHandle;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.CallFacts;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Load;
import dev.fermata.core.schema.Loaded;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.ReviewRequest;
import dev.fermata.core.schema.Ruling;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Pause;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.Review;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has one {@link Review} made of a run whose claims have turned false, and carries out its ruling.
 * The review replays the history that the home has, so it works alike from a checkpoint and in a
 * sandbox. The run's own execution stands still meanwhile.
 */
final class Reviewer {
  /** What the run was about to do if its claims had been true. */
  interface Next {
    Next NOTHING = (_, _) -> {};

    void goOn(Position position, List<Claim> trueClaims);
  }

  /** A run that goes on with false claims replays at most about so many events for each append. */
  private static final int EVENTS_FOR_AN_APPEND = 1_000;

  private final Run run;
  private final ExecutionHandle execution;
  private final ClaimChecker.Purpose purpose;
  private final Next next;
  private final List<Claim> stale;
  private final ReviewRequest.Builder request;
  private @Nullable ReviewHandle review;
  private long checkpointAt;

  Reviewer(
      Run run,
      ExecutionHandle execution,
      Progress unsent,
      List<Claim> stale,
      ClaimChecker.Purpose purpose,
      Next next) {
    this.run = run;
    this.execution = execution;
    this.stale = stale;
    this.purpose = purpose;
    this.next = next;
    request =
        Review.requestFor(stale, execution::firstEventBehind, unsent, execution.hasEnded())
            .toBuilder();
  }

  /** Returns what {@link Execution#unsent} had been before this drain. */
  static Progress withoutEffects(Progress drained) {
    var unsent = Progress.newBuilder().setSegment(drained.getSegment()).setObserved(true);
    unsent.setConversation(drained.getConversation()).addAllLog(drained.getLogList());
    if (drained.hasLatestTuple()) {
      unsent.setLatestTuple(drained.getLatestTuple());
    }
    drained.getIntentsList().stream()
        .filter(it -> it.getKind() == Intent.Kind.MEMO)
        .forEach(unsent::addIntents);
    drained.getFactsList().stream().filter(CallFacts::getCutOff).forEach(unsent::addFacts);
    return unsent.build();
  }

  void begin() {
    execution.close(); // The review may need the same sandbox.
    load(firstEvent() + 1);
  }

  void close() {
    if (review != null) {
      review.close();
      review = null;
    }
  }

  /** Takes the review one step further. */
  void step() {
    var running = review;
    if (running == null) {
      load(firstEvent() + 1);
    } else if (!running.isReady()) {
      Consumer<Boolean> ready = run.then(_ -> proceed(running));
      running.prepare(run.worker.loop.wallMillis(), () -> ready.accept(true));
    } else {
      proceed(running);
    }
  }

  private void load(long checkpointBefore) {
    var load = Load.newBuilder().setWorkflow(run.id).setWorker(run.worker.router.self().getNode());
    load.setUntil(request.getUnsent().getSegment().getFrom()).setCheckpointBefore(checkpointBefore);
    loadPage(new HistoryAssembly(load.build()));
  }

  private void loadPage(HistoryAssembly assembly) {
    Consumer<HomeResponse> onPage =
        response -> {
          var whole = assembly.add(response.getLoaded());
          run.memory.loadingBytes = assembly.checkpointBytes();
          if (whole == null) {
            loadPage(assembly);
          } else {
            onLoaded(whole);
          }
        };
    var page = HomeRequest.newBuilder().setLoad(assembly.nextRequest());
    run.cancelRequest = run.worker.router.askHome(run.id, page, run.then(onPage))::cancel;
  }

  private void onLoaded(Loaded loaded) {
    if (!loaded.hasHistory() || loaded.getRevision() != run.home.revision()) {
      run.drop(); // Somebody else has changed the workflow.
      return;
    }
    var history = loaded.getHistory();
    checkpointAt = history.getCheckpoint().getAt();
    Consumer<Program> open =
        program ->
            skippingDamage(
                () -> review = run.supervision.review(program, history, request.build()));
    var opening = new Callback<Program>(run.then(open));
    run.cancelRequest = opening::cancel;
    run.worker.programLoader.accept(history.getStart().getProgram(), opening);
  }

  private void proceed(ReviewHandle running) {
    run.memory.loadingBytes = 0;
    skippingDamage(
        () -> {
          switch (running.run(run.worker.loop.wallMillis())) {
            case Pause.Ruled(var ruling) -> carryOut(ruling);
            case Pause.Reading(var finds) ->
                run.readForAReview(finds, pages -> pages.forEach(running::found));
            default -> run.yieldLane();
          }
        });
  }

  private void skippingDamage(Runnable restoring) {
    try {
      restoring.run();
    } catch (Execution.DamagedCheckpoint _) {
      close();
      load(checkpointAt);
    }
  }

  private void carryOut(Ruling ruling) {
    close();
    switch (ruling.getKindCase()) {
      case GO_ON -> {
        var claims = ruling.getGoOn().getClaimsList();
        check(purpose, claims, position -> goOn(position, claims));
      }
      case ABORT -> abort(ruling.getAbort());
      case ADOPT -> replaceJournal(ruling.getAdopt(), Append.newBuilder());
      case PAUSE -> {
        var pause = ruling.getPause();
        run.conflictRetry.leave();
        replaceJournal(pause.getProgress(), Append.newBuilder().setPaused(pause.getPaused()));
      }
      case BLOCKED -> {
        run.conflictRetry.leave();
        run.park(ownJournal(), BlockedReplay.waitOf(ruling.getBlocked(), stale));
      }
      case RETRY -> {
        run.endReview();
        if (firstEvent() < ruling.getRetry().getEvent()) {
          run.conflictRetry.retriesInPart();
        }
        run.retry(execution, ruling.getRetry().getEvent(), stale, ruling.getRetry().getTerms());
      }
      case RELOAD, KIND_NOT_SET -> {
        run.drop();
        run.continueAfterAPause();
      }
    }
  }

  private void goOn(Position position, List<Claim> claims) {
    run.endReview();
    execution.checked(position);
    var unsent = request.getUnsent().getSegment();
    run.appendsUntilAReview =
        (unsent.getFrom() + unsent.getCount() - checkpointAt) / EVENTS_FOR_AN_APPEND;
    next.goOn(position, claims);
  }

  /** An archive's cuts may refuse an ending that has only been checked. See {@link Finish}. */
  private void abort(Ruling.Abort abort) {
    var claims = abort.getClaimsList();
    if (claims.isEmpty() || !run.keepsBeingRefused()) {
      check(
          ClaimChecker.Purpose.ENDING,
          claims,
          position -> {
            run.conflictRetry.leave();
            run.supervision.ended();
            var ending = Append.newBuilder().setEnding(Endings.at(position, abort.getEnding()));
            replaceJournal(abort.getProgress(), ending);
          });
      return;
    }
    // The attempt may fail, so the run keeps its own journal.
    var parts = run.conflictRetry.parts(claims, List.of());
    var attempt = Append.newBuilder().setEnding(abort.getEnding()).addAllParts(parts);
    attempt.setContender(run.conflictRetry.attempt(parts, run.worker.loop.wallMillis()));
    replaceJournal(ownJournal(), attempt);
  }

  /** The home swaps the events, and drops the checkpoints after them, in this one append. */
  private void replaceJournal(Progress progress, Append.Builder append) {
    run.home.pending.rewound(firstEvent(), stale);
    run.checker.forgetView();
    run.conflictRetry.takeConflict();
    run.drop();
    run.append(append.setProgress(progress));
  }

  private Progress ownJournal() {
    return request.getUnsent();
  }

  /** The replay has read the space like any run, so its claims may be false too. */
  private void check(ClaimChecker.Purpose why, List<Claim> claims, Consumer<Position> ifTrue) {
    run.check(
        claims,
        why,
        ifTrue,
        more -> {
          long event = firstEvent();
          for (var claim : more) {
            request.addFalseClaimsBuilder().setPattern(claim.getPattern());
            int last = request.getFalseClaimsCount() - 1;
            boolean isOwn = execution.claims().stream().anyMatch(it -> hasPatternOf(it, claim));
            request
                .getFalseClaimsBuilder(last)
                .setEvent(isOwn ? execution.firstEventBehind(List.of(claim)) : event);
          }
          var distinct = request.getFalseClaimsList().stream().distinct().toList();
          request.clearFalseClaims().addAllFalseClaims(distinct);
        });
  }

  private static boolean hasPatternOf(Claim one, Claim other) {
    return one.getPattern().equals(other.getPattern());
  }

  private long firstEvent() {
    return Review.firstEventOf(request.build());
  }
}
