package dev.fermata.core.migration;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.tables.Answers;
import dev.fermata.core.home.tables.Phase;
import dev.fermata.core.inspect.HistoryExporter;
import dev.fermata.core.migration.MigrationResult.Kind;
import dev.fermata.core.port.Formats;
import dev.fermata.core.program.Jars;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Checkpoint;
import dev.fermata.core.schema.Extract;
import dev.fermata.core.schema.Extracted;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Migrate;
import dev.fermata.core.schema.MigrationQuestion;
import dev.fermata.core.schema.MigrationVerdict;
import dev.fermata.core.schema.PauseWorkflow;
import dev.fermata.core.tuple.Labels;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.view.Stamps;
import dev.fermata.core.workflow.CheckpointPieces;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.binding.Encoder;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Migrates one workflow by optimistic concurrency: it reads the history, checks it against the new
 * program, and changes the program by a compare-and-set on the revision that it read. Any append in
 * between makes it start again. So does a message or a success, which the new program may be unable
 * to read.
 *
 * <p>Invariant: a workflow changes its program only at the very revision whose history was checked
 * against that program.
 *
 * <p>A failed compare-and-set does not show that nothing was changed: the request may be a repeat
 * of one whose reply was lost. So the result then follows from the program that the next read
 * finds.
 */
final class Migration {
  private static final Logger LOG = LoggerFactory.getLogger(Migration.class);

  /**
   * After this many failed compare-and-sets the workflow is paused, or it could starve the
   * migration.
   */
  private static final int MAX_LOST_RACES = 3;

  private final Migrator migrator;
  private final String id;
  private final Migrator.Options options;
  private final Consumer<MigrationResult> then;
  private Runnable stopWaiting = () -> {};
  private int lostRaces;

  /** The program of the last compare-and-set that was sent, if any. */
  private @Nullable ByteString proposed;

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
    if (equals(migrator.senderOfPieces)) {
      migrator.senderOfPieces = null;
    }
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
      case Outcome.Refused<Extracted>(var _, var detail) when proposed != null ->
          end(Kind.UNKNOWN, detail);
      case Outcome.Refused<Extracted>(var why, var detail) ->
          end(
              switch (why) {
                case NOT_FOUND, FORGOTTEN -> Kind.NOT_FOUND;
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
    var status = found.getStatus();
    var current =
        status.hasEnding() ? status.getProgram() : found.getHistory().getStart().getProgram();
    var latest = targetFor(status.getType(), current);
    if (proposed != null && (current.equals(proposed) || current.equals(latest))) {
      release(found, () -> end(Kind.MIGRATED, ""));
    } else if (status.hasEnding()) {
      reportEnded(current, latest);
    } else if (latest == null && !current.isEmpty() && !options.to().isEmpty()) {
      var why =
          "No single program %s is deployed for the type '%s'. Deploy its JAR, with --ramp 0 if it is to get no new workflows."
              .formatted(options.to(), Namespace.localName(status.getType()));
      release(found, () -> end(Kind.REFUSED, why));
    } else if (latest == null || current.isEmpty() || latest.equals(current)) {
      boolean byHand = status.getPaused().getReason().equals("operator");
      var detail = byHand ? "It needs no migration, and is still paused. Resume it." : "";
      release(found, () -> end(Kind.CURRENT, detail));
    } else if (!Labels.haveAll(status.getReport().getLabelsList(), options.ifLabelled())) {
      release(found, () -> end(Kind.SKIPPED, ""));
    } else if (Stamps.isDeployedAfter(migrator.router.view(), status.getType(), options.stamp())) {
      release(found, () -> end(Kind.UNKNOWN, "Its type was deployed after this request began."));
    } else if (Formats.named(found.getFormat()) != migrator.router.format()) {
      release(found, () -> end(Kind.UNKNOWN, "Its home runs an earlier release than this node."));
    } else if (found.getCommitting() && !options.dryRun()) {
      migrator.loop.after(migrator.loop.timings().rpc().retryPauseMillis, this::attempt);
    } else {
      migrator.programLoader.load(latest, program -> check(found, program));
    }
  }

  /**
   * Unless a target is named, a workflow of a ramp stays there. Null if there is no such program.
   */
  private @Nullable ByteString targetFor(String type, ByteString current) {
    var view = migrator.router.view();
    var ramp = view.getRampsMap().get(type);
    var ramped = ramp == null ? null : ramp.getProgram();
    if (options.to().isEmpty()) {
      return current.equals(ramped) ? ramped : view.getTypesMap().get(type);
    } else if (Jars.name(current).startsWith(options.to())) {
      return current;
    }
    var named =
        Stream.of(view.getTypesMap().get(type), ramped)
            .filter(it -> it != null && Jars.name(it).startsWith(options.to()))
            .toList();
    return named.size() == 1 ? named.getFirst() : null;
  }

  /**
   * Says on which program the workflow ended, since this request may repeat one that migrated it.
   * The program is empty once the journal has been purged.
   */
  private void reportEnded(ByteString endedOn, @Nullable ByteString latest) {
    if (endedOn.isEmpty()) {
      var detail = "It has ended, and the program that it ended on is not recorded.";
      end(proposed == null ? Kind.ENDED : Kind.UNKNOWN, detail);
    } else {
      var deploy = endedOn.equals(latest) ? "the latest deploy" : "an earlier deploy";
      deploy = options.to().isEmpty() ? deploy : "the program " + Jars.name(endedOn);
      end(Kind.ENDED, "It ended on " + deploy + ".");
    }
  }

  private void check(Extracted found, Program program) {
    if (abandoned) {
      return;
    }

    var question =
        MigrationQuestion.newBuilder()
            .setHistory(
                found.getHistory().toBuilder()
                    .setMaxCheckpointBytes(migrator.supervisor.maxCheckpointBytes()))
            .setFacts(found.getMigrationFacts())
            .addAllPosted(postedAnswersOf(found))
            .setAllowRepeats(options.allowRepeats())
            .setPausedAs(found.getStatus().getPaused().getReason())
            .setWallMillis(migrator.loop.wallMillis());
    Runnable interrupted =
        () -> release(found, () -> end(Kind.UNKNOWN, "Its replay was interrupted."));
    Consumer<MigrationVerdict> decide =
        old ->
            replay(
                program,
                question.setBaseline(old.getBaseline()).build(),
                verdict -> onVerdict(found, program, verdict),
                interrupted);
    // An old program that is too costly to replay gives no baseline. All that is amiss then counts
    // against the new one.
    migrator.programLoader.load(
        found.getHistory().getStart().getProgram(),
        old -> replay(old, question.clone().setBaselineOnly(true).build(), decide, interrupted));
  }

  private static List<ByteString> postedAnswersOf(Extracted found) {
    var receipts = Set.copyOf(found.getMigrationFacts().getReceiptsList());
    return found.getHistory().getAnswersList().stream()
        .filter(it -> !receipts.isEmpty() && receipts.contains(Answers.receipt(it)))
        .map(Answer::getCall)
        .toList();
  }

  /** The replay comes after all the lane's work for running workflows. */
  private void replay(
      Program program,
      MigrationQuestion question,
      Consumer<MigrationVerdict> then,
      Runnable interrupted) {
    migrator.scheduler.slice(
        program.hash().hashCode(),
        () -> {
          if (!abandoned) {
            migrator.supervisor.checkMigration(
                program, question, verdict -> verdict.ifPresentOrElse(then, interrupted));
          }
        });
  }

  private void onVerdict(Extracted found, Program program, MigrationVerdict verdict) {
    if (!verdict.getDifference().isEmpty()) {
      refuse(found, verdict.getDifference());
    } else if (options.dryRun()) {
      end(Kind.MIGRATED, "");
    } else if (CheckpointPieces.areNeededFor(verdict.getCheckpoint()) && !takesTurnForPieces()) {
      migrator.loop.after(migrator.loop.timings().rpc().retryPauseMillis, this::attempt);
    } else {
      proposed = program.hash();
      var migrate =
          Migrate.newBuilder()
              .setWorkflow(id)
              .setRevision(found.getMigrationFacts().getRevision())
              .setUnseenValues(found.getMigrationFacts().getUnseenValues())
              .setProgram(program.hash())
              .setOnEnd(program.onEnd(found.getStatus().getType()))
              .setEncoding(Encoder.VERSION)
              .setVerdict(verdict);
      send(migrate, CheckpointPieces.of(verdict.getCheckpoint()).iterator());
    }
  }

  /** A lane has room to hold one large checkpoint while it waits for a home. */
  private boolean takesTurnForPieces() {
    if (migrator.senderOfPieces == null && !abandoned) {
      migrator.senderOfPieces = this;
    }
    return equals(migrator.senderOfPieces);
  }

  /**
   * The first request changes the program. If the checkpoint has more pieces, the workflow is then
   * paused until the last of them, so that no worker replays it from its start.
   */
  private void send(Migrate.Builder migrate, Iterator<Checkpoint> pieces) {
    var piece = pieces.next();
    if (piece.getPieces() > 0) {
      migrate.getVerdictBuilder().setCheckpoint(piece);
    }
    ask(
        HomeRequest.newBuilder().setMigrate(migrate),
        response -> {
          if (response.getMigrated() && pieces.hasNext()) {
            var rest = MigrationVerdict.newBuilder().setUntil(piece.getAt());
            rest.setMessages(migrate.getVerdict().getMessages());
            migrate.clearUnseenValues(); // The new program has checked any post since.
            send(migrate.setRevision(migrate.getRevision() + 1).setVerdict(rest), pieces);
          } else {
            onApplied(migrate.getProgram(), response);
          }
        });
  }

  /** Records the refusal first, since another try of this request may pass the check later. */
  private void refuse(Extracted found, String difference) {
    Runnable tell = () -> end(Kind.REFUSED, difference);
    if (options.dryRun() || options.stamp().equals(Stamps.NONE)) {
      release(found, tell);
      return;
    }
    var program = found.getHistory().getStart().getProgram();
    var refusal = Migrate.newBuilder().setWorkflow(id).setProgram(program).setRefused(true);
    ask(
        HomeRequest.newBuilder().setMigrate(refusal),
        response -> {
          if (response.hasStatus()) {
            release(found.toBuilder().setStatus(response.getStatus()).build(), tell);
          } else {
            attempt(); // It has been migrated meanwhile, or has ended.
          }
        });
  }

  private void onApplied(ByteString program, HomeResponse response) {
    if (response.getMigrated()) {
      end(Kind.MIGRATED, "");
    } else if (++lostRaces < MAX_LOST_RACES) {
      attempt();
    } else {
      var pause =
          PauseWorkflow.newBuilder()
              .setWorkflow(id)
              .setPaused(Phase.MIGRATING)
              .setUnlessProgram(program);
      ask(HomeRequest.newBuilder().setPause(pause), _ -> attempt());
    }
  }

  /** Resumes a workflow that will not be migrated, if it was paused only for the migration. */
  private void release(Extracted found, Runnable then) {
    if (!options.dryRun() && found.getStatus().getPaused().equals(Phase.MIGRATING)) {
      ask(HomeRequest.newBuilder().setResume(id), _ -> then.run());
    } else {
      then.run();
    }
  }

  private void ask(HomeRequest.Builder request, Consumer<HomeResponse> then) {
    if (abandoned) {
      return;
    }
    if (!options.stamp().equals(Stamps.NONE)) {
      request.setStamp(options.stamp().toBuilder().setStep(true));
    }
    Consumer<HomeResponse> answered =
        response -> {
          if (response.getRefusal() == HomeResponse.Refusal.OVERTAKEN) {
            end(
                Kind.UNKNOWN,
                "It was paused, resumed or refused after this request began, or the request has no stamp.");
          } else {
            then.accept(response);
          }
        };
    stopWaiting = migrator.router.askHome(id, request, answered)::cancel;
  }

  private void end(Kind kind, String detail) {
    if (abandoned) {
      return;
    }
    if (kind == Kind.REFUSED && !options.dryRun()) {
      LOG.info("{}: is not migrated. {}", id, detail);
      migrator.monitor.migration(false);
    }
    abandon();
    then.accept(new MigrationResult(id, kind, detail));
  }
}
