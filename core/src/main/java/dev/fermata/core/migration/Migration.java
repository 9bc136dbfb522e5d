package dev.fermata.core.migration;

import com.google.protobuf.ByteString;
import dev.fermata.core.inspect.HistoryExporter;
import dev.fermata.core.migration.MigrationResult.Kind;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Extract;
import dev.fermata.core.schema.Extracted;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Migrate;
import dev.fermata.core.schema.MigrationQuestion;
import dev.fermata.core.schema.MigrationVerdict;
import dev.fermata.core.schema.PauseWorkflow;
import dev.fermata.core.schema.Paused;
import dev.fermata.core.workflow.Program;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Migrates one workflow by optimistic concurrency: it reads the history, checks it against the new
 * program, and changes the program by a compare-and-set on the revision that it read. Any append in
 * between makes it start again. An answer in between does not, since the new program finds it in
 * the call table.
 *
 * <p>Invariant: a workflow changes its program only at the very revision whose history was checked
 * against that program.
 */
final class Migration {
  private static final Logger LOG = LoggerFactory.getLogger(Migration.class);

  /**
   * After this many failed compare-and-sets the workflow is paused, or it could starve the
   * migration.
   */
  private static final int MAX_LOST_RACES = 3;

  private static final Paused MIGRATING =
      Paused.newBuilder()
          .setReason("migrating")
          .setDetail("It is being migrated. If that was interrupted, migrate or resume it.")
          .build();

  private final Migrator migrator;
  private final String id;
  private final Migrator.Options options;
  private final Consumer<MigrationResult> then;
  private Runnable stopWaiting = () -> {};
  private int lostRaces;
  private boolean abandoned;

  Migration(
      Migrator migrator, String id, Migrator.Options options, Consumer<MigrationResult> then) {
    this.migrator = migrator;
    this.id = id;
    this.options = options;
    this.then = then;
  }

  void abandon() {
    abandoned = true;
    stopWaiting.run();
  }

  void attempt() {
    if (abandoned) {
      return;
    }
    var extract = Extract.newBuilder().setWorkflow(id).setForMigration(true).build();
    var exporter =
        new HistoryExporter<Extracted>(migrator.router, migrator.loop, extract, this::onExtracted);
    exporter.fetch(found -> exporter.end(new Outcome.Done<>(found)));
  }

  private void onExtracted(Outcome<Extracted> outcome) {
    switch (outcome) {
      // A view from before the read could predate the workflow's own program, and move it back.
      case Outcome.Done<Extracted>(var found) -> migrator.refresher.refresh(() -> choose(found));
      case Outcome.Refused<Extracted>(var why, var detail) ->
          end(
              switch (why) {
                case NOT_FOUND -> Kind.NOT_FOUND;
                case OVERLOADED -> Kind.UNKNOWN;
                default -> Kind.REFUSED;
              },
              detail);
      case Outcome.Unknown<Extracted>(var detail) -> end(Kind.UNKNOWN, detail);
    }
  }

  private void choose(Extracted found) {
    if (abandoned) {
      return;
    }
    var start = found.getHistory().getStart();
    var latest = migrator.router.view().getTypesMap().get(start.getType());
    if (found.getStatus().hasEnding()) {
      end(Kind.ENDED, "");
    } else if (latest == null
        || start.getProgram().isEmpty()
        || latest.equals(start.getProgram())) {
      // After a lost race, the winner may have been a retry of this same migration.
      release(found, () -> end(lostRaces > 0 ? Kind.MIGRATED : Kind.CURRENT, ""));
    } else if (found.getCommitting() && !options.dryRun()) {
      migrator.loop.after(migrator.loop.timings().rpc().retryPauseMillis, this::attempt);
    } else {
      // The replay comes after all the lane's work for running workflows.
      migrator.programLoader.load(
          latest,
          program -> migrator.scheduler.slice(latest.hashCode(), () -> check(found, program)));
    }
  }

  private void check(Extracted found, Program program) {
    if (abandoned) {
      return;
    }
    var facts = found.getMigrationFacts();
    var question =
        MigrationQuestion.newBuilder()
            .setHistory(found.getHistory())
            .setFacts(options.allowRepeats() ? facts.toBuilder().clearCalls().build() : facts)
            .setFailed(found.getStatus().getPaused().getReason().equals("failed"))
            .setWallMillis(migrator.loop.wallMillis());
    migrator.supervisor.checkMigration(
        program,
        question.build(),
        verdict ->
            verdict.ifPresentOrElse(
                given -> onVerdict(found, program.hash(), given),
                () -> release(found, () -> end(Kind.UNKNOWN, "Its replay was interrupted."))));
  }

  private void onVerdict(Extracted found, ByteString program, MigrationVerdict verdict) {
    if (!verdict.getDifference().isEmpty()) {
      release(found, () -> end(Kind.REFUSED, verdict.getDifference()));
    } else if (options.dryRun()) {
      end(Kind.MIGRATED, "");
    } else {
      var migrate =
          Migrate.newBuilder()
              .setWorkflow(id)
              .setRevision(found.getMigrationFacts().getRevision())
              .setProgram(program)
              .setVerdict(verdict);
      ask(HomeRequest.newBuilder().setMigrate(migrate), response -> onApplied(program, response));
    }
  }

  private void onApplied(ByteString program, HomeResponse response) {
    if (response.getMigrated()) {
      end(Kind.MIGRATED, "");
    } else if (++lostRaces < MAX_LOST_RACES) {
      attempt();
    } else {
      var pause =
          PauseWorkflow.newBuilder().setWorkflow(id).setPaused(MIGRATING).setUnlessProgram(program);
      ask(HomeRequest.newBuilder().setPause(pause), _ -> attempt());
    }
  }

  /** Resumes a workflow that will not be migrated, if it was paused only for the migration. */
  private void release(Extracted found, Runnable then) {
    if (!options.dryRun() && found.getStatus().getPaused().equals(MIGRATING)) {
      ask(HomeRequest.newBuilder().setResume(id), _ -> then.run());
    } else {
      then.run();
    }
  }

  private void ask(HomeRequest.Builder request, Consumer<HomeResponse> then) {
    if (!abandoned) {
      stopWaiting = migrator.router.askHome(id, request, then)::cancel;
    }
  }

  private void end(Kind kind, String detail) {
    if (abandoned) {
      return;
    }
    if (kind == Kind.REFUSED && !options.dryRun()) {
      LOG.info("{}: is not migrated. {}", id, detail);
      migrator.monitor.migration(false);
    }
    then.accept(new MigrationResult(id, kind, detail));
  }
}
