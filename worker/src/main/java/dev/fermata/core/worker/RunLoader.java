package dev.fermata.core.worker;

import dev.fermata.core.admission.Flows;
import dev.fermata.core.rpc.Callback;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Load;
import dev.fermata.core.schema.Loaded;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.RetryTerms;
import dev.fermata.core.schema.Wake;
import dev.fermata.core.workflow.Conversation;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Program;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a {@link Run} its execution: from its first wake, or from the history that its home has.
 */
final class RunLoader {
  private static final Logger LOG = LoggerFactory.getLogger(RunLoader.class);
  private static final Origin FIRST_WAKE = new Origin(Load.getDefaultInstance(), 0);

  /** How the execution's history was asked for, and the event of its checkpoint. */
  private record Origin(Load load, long checkpointAt) {}

  private final Run run;

  /** What the execution before a rewind leaves to the next one, while that is loaded. */
  private @Nullable History handover;

  private Origin origin = FIRST_WAKE;

  RunLoader(Run run) {
    this.run = run;
  }

  void begin(Wake wake) {
    run.home.openAt(wake.getRevision(), wake.getStartNonce(), wake.getStart());
    open(History.newBuilder().setStart(wake.getStart()), false);
  }

  /** For a rewind that goes back further than the execution can by itself. */
  void loadUntil(long event, Progress unsent, @Nullable RetryTerms terms) {
    var left = History.newBuilder().addAllUnsentMemos(unsent.getIntentsList());
    if (unsent.hasConversation()) {
      left.setConversation(Conversation.forARewind(unsent));
    }
    handover = (terms == null ? left : left.setRetryTerms(terms)).build();
    load(Load.newBuilder().setUntil(event));
  }

  void load(Load.Builder load) {
    run.drop();
    // Discard earlier wakes, since the history will have every answer recorded so far.
    run.inbox.takeAnswers();
    run.inbox.takeWoken();
    long heardOf = run.inbox.newest().getRevision();
    run.retrial.cut().ifPresent(load::setUntil);
    load.setWorkflow(run.id).setWorker(run.worker.router.self().getNode());
    loadPage(new HistoryAssembly(load.build()), heardOf);
  }

  private void loadPage(HistoryAssembly assembly, long heardOf) {
    Consumer<HomeResponse> onPage =
        response -> {
          var whole = assembly.add(response.getLoaded());
          run.memory.loadingBytes =
              assembly.checkpointBytes(); // Without room, it gives way at once.
          if (whole == null) {
            loadPage(assembly, heardOf);
          } else {
            onLoaded(assembly.load, heardOf, whole);
          }
        };
    var request = HomeRequest.newBuilder().setLoad(assembly.nextRequest());
    run.cancelRequest = run.worker.router.askHome(run.id, request, run.then(onPage))::cancel;
  }

  private void onLoaded(Load load, long heardOf, Loaded loaded) {
    if (!loaded.hasHistory()) {
      if (!run.inbox.takeWoken()) {
        run.worker.forget(run);
      }
      return;
    }
    if (loaded.getRevision() < heardOf) {
      // The answer came from a deposed leader, so ask again shortly.
      run.continueAfterAPause();
      return;
    }
    if (loaded.getRevision() != run.home.revision()) {
      // Another worker may have rewound it.
      run.checker.forgetView();
      run.retrial.abandon();
      handover = null;
      if (load.hasUntil()) {
        return;
      }
    }
    run.home.openAt(loaded.getRevision(), 0, loaded.getHistory().getStart());
    run.home.pending.sawInstead(loaded.getUnseenList());
    run.conflictRetry.restore(loaded.getContender());
    if (loaded.hasConflict() && !load.hasUntil()) {
      run.conflictRetry.met(loaded.getConflict());
    }
    origin = new Origin(load, loaded.getHistory().getCheckpoint().getAt());
    open(loaded.getHistory().toBuilder(), true);
  }

  /** Builds the execution. */
  private void open(History.Builder loaded, boolean resumes) {
    var start = loaded.getStart();
    if (run.worker.converter.isNeededFor(start)) {
      Consumer<Boolean> loadAgain = run.then(_ -> {});
      run.worker.converter.convert(run.id, run.home.revision(), () -> loadAgain.accept(true));
      return;
    }
    if (handover != null) {
      (handover.hasConversation() ? loaded.clearConversation() : loaded).mergeFrom(handover);
    }
    var history = loaded.setMaxCheckpointBytes(run.supervision.maxCheckpointBytes()).build();
    run.memory.opened(history);
    run.parkNow |= resumes && Flows.isLarge(history.getSerializedSize());
    var opening =
        new Callback<Program>(
            run.then(program -> skippingDamage(() -> open(program, history, resumes))));
    run.cancelRequest = opening::cancel;
    run.worker.programLoader.accept(start.getProgram(), opening);
  }

  private void open(Program program, History history, boolean resumes) {
    if (history.getUntil() > 0 && !program.isReadOnly(history.getStart().getType())) {
      run.retrial.loadedEvents();
    }
    var execution = run.supervision.open(program, history);
    run.opened(execution);
    run.cancelRequest = () -> {};
    handover = null;
    if (resumes) {
      run.home.pending.resumed(execution.replayed());
    }
  }

  void skippingDamage(Runnable restoring) {
    try {
      restoring.run();
    } catch (Execution.DamagedCheckpoint damage) {
      long at = origin.checkpointAt();
      LOG.warn("{}: the checkpoint at event {} is damaged, so it is skipped", run.id, at, damage);
      load(origin.load().toBuilder().setCheckpointBefore(at));
    }
  }
}
