package dev.fermata.core.migration;

import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.inspect.HistoryExporter;
import dev.fermata.core.port.Loop;
import dev.fermata.core.program.ProgramLoader;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.sandbox.Supervisor;
import dev.fermata.core.schema.Extract;
import dev.fermata.core.schema.Extracted;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.Migrate;
import dev.fermata.core.schema.MigrationVerdict;
import dev.fermata.core.schema.PauseWorkflow;
import dev.fermata.core.schema.Paused;
import dev.fermata.core.schema.Start;
import dev.fermata.core.worker.Worker;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.binding.Encoder;
import dev.fermata.core.workflow.trial.ConversionCheck;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;

/**
 * Converts a workflow that began under an earlier release's rules for values, when a worker of this
 * lane first has to run it. That is a migration onto its own program: one log entry records today's
 * rules, and drops its checkpoints. If its {@link ConversionCheck} fails, it is paused instead.
 *
 * <p>Invariant: no worker runs such a workflow. Both outcomes are a compare-and-set on the revision
 * that was checked, so a conversion may be lost or repeated at any point.
 */
public final class WorkflowConverter implements Worker.Converter {

  private static final String REASON = "upgrade";
  private static final String WAYS_OUT =
      "Nothing was changed, and its answers are still recorded. Migrate it to code that does what the earlier release did, or cancel it.";

  /** Each holds a history in memory. Those that wait hold only what the worker knows anyway. */
  private static final int MAX_AT_ONCE = 8;

  private final Router router;
  private final Loop loop;
  private final ProgramLoader programLoader;
  private final Supervisor supervisor;
  private final LaneScheduler scheduler;
  private final Map<String, Conversion> conversions = new HashMap<>();
  private final Queue<Conversion> waiting = new ArrayDeque<>();

  public WorkflowConverter(
      Router router,
      Loop loop,
      ProgramLoader programLoader,
      Supervisor supervisor,
      LaneScheduler scheduler) {
    this.router = router;
    this.loop = loop;
    this.programLoader = programLoader;
    this.supervisor = supervisor;
    this.scheduler = scheduler;
  }

  /** A transaction has no code whose values could differ. */
  @Override
  public boolean isNeededFor(Start start) {
    return start.getEncoding() < Encoder.VERSION && !start.getProgram().isEmpty();
  }

  @Override
  public void convert(String workflow, long revision, Runnable tried) {
    var conversion = conversions.get(workflow);
    if (conversion != null) {
      conversion.tried = tried; // The run that asked before has been dropped.
      return;
    }
    conversion = new Conversion(workflow, revision, tried);
    conversions.put(workflow, conversion);
    waiting.add(conversion);
    beginNext();
  }

  private void beginNext() {
    if (!waiting.isEmpty() && conversions.size() - waiting.size() < MAX_AT_ONCE) {
      waiting.remove().begin();
    }
  }

  private final class Conversion {
    private final String id;
    private final long revision;
    private Runnable tried;
    private Loop.Timer timeout = () -> {};

    Conversion(String id, long revision, Runnable tried) {
      this.id = id;
      this.revision = revision;
      this.tried = tried;
    }

    void begin() {
      var extract = Extract.newBuilder().setWorkflow(id).setForMigration(true).build();
      var exporter = new HistoryExporter<Extracted>(router, loop, extract, this::onExtracted);
      exporter.fetch(found -> exporter.end(new Outcome.Done<>(found)));
    }

    private void onExtracted(Outcome<Extracted> outcome) {
      switch (outcome) {
        case Outcome.Done<Extracted>(var found)
            when found.getMigrationFacts().getRevision() == revision ->
            programLoader.load(
                found.getHistory().getStart().getProgram(), program -> check(found, program));
        case Outcome.Refused<Extracted>(var why, var detail) when why == Outcome.Why.CONFLICT ->
            pause(detail);
        default -> endAfterAPause();
      }
    }

    private void check(Extracted found, Program program) {
      var question = ConversionCheck.questionAbout(found, loop.wallMillis());
      scheduler.slice(
          program.hash().hashCode(),
          () -> supervisor.checkMigration(program, question, it -> onVerdict(program, it)));
    }

    private void onVerdict(Program program, Optional<MigrationVerdict> verdict) {
      if (verdict.isEmpty()) {
        endAfterAPause();
      } else if (verdict.get().getDifference().isEmpty()) {
        var migrate =
            Migrate.newBuilder()
                .setWorkflow(id)
                .setRevision(revision)
                .setProgram(program.hash())
                .setEncoding(Encoder.VERSION)
                .setVerdict(verdict.get());
        ask(HomeRequest.newBuilder().setMigrate(migrate));
      } else {
        pause(verdict.get().getDifference());
      }
    }

    private void pause(String difference) {

      var paused = Paused.newBuilder().setReason(REASON).setDetail(difference + " " + WAYS_OUT);
      var pause = PauseWorkflow.newBuilder().setWorkflow(id).setRevision(revision);
      ask(HomeRequest.newBuilder().setPause(pause.setPaused(paused)));
    }

    /** A home that is down must not keep the workflows of other homes waiting. */
    private void ask(HomeRequest.Builder request) {
      var pending = router.askHome(id, request, _ -> end());
      Runnable giveUp =
          () -> {
            pending.cancel();
            end();
          };
      timeout = loop.after(loop.timings().request().timeoutMillis, giveUp);
    }

    private void endAfterAPause() {
      loop.after(loop.timings().rpc().retryPauseMillis, this::end);
    }

    private void end() {
      timeout.cancel();
      if (conversions.remove(id, this)) {
        tried.run();
        beginNext();
      }
    }
  }
}
