package dev.fermata.testkit;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.core.frontend.Intervention;
import dev.fermata.core.inspect.Replay;
import dev.fermata.core.inspect.WorkflowExport;
import dev.fermata.core.migration.MigrationResult;
import dev.fermata.core.migration.Migrator;
import dev.fermata.core.program.Jars;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.Paused;
import dev.fermata.core.schema.SelfReport;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.Digests;
import dev.fermata.core.tuple.Labels;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.view.Stamps;
import dev.fermata.core.workflow.binding.Decoder;
import dev.fermata.core.workflow.binding.TypeMismatch;
import dev.fermata.memory.SoloCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** One workflow in a {@link TestCluster}. Asking how it ends lets time pass until it has. */
public final class Run {
  private static final Duration TIMEOUT = Duration.ofDays(3_650);

  private final String storedId;
  private final String id;
  private final SoloCluster cluster;
  private final SkippedTime time;
  private final Runnable conflictCheck;
  private boolean isChecked;

  Run(String storedId, SoloCluster cluster, SkippedTime time, Runnable conflictCheck) {
    this.conflictCheck = conflictCheck;
    this.storedId = storedId;
    this.id = Namespace.localName(storedId);
    this.cluster = cluster;
    this.time = time;
  }

  /** The workflow's id. */
  public String id() {
    return id;
  }

  /** Its status now. Fails if one of its checkpoints was refused. */
  public Status status() {
    Status status = cluster.done(then -> cluster.lane().clientService().status(storedId, 0, then));
    if (!status.getWarning().isEmpty()) {
      throw new AssertionError(id + " cannot be checkpointed. " + status.getWarning());
    }
    return status.toBuilder()
        .setWorkflow(id)
        .setType(Namespace.localName(status.getType()))
        .build();
  }

  /** What it has published last, once it waits. Fails if it has published nothing, or has ended. */
  public <P extends Record> P progress(Class<P> type) {
    var progress = report().getProgress();
    if (progress.isEmpty()) {
      throw new AssertionError(id + (isRunning() ? " has published nothing." : " has ended."));
    }
    return decode("published", progress, type);
  }

  /** Its labels' values by their names, once it waits or has ended. */
  public Map<String, List<String>> labels() {
    return Labels.byName(report().getLabelsList());
  }

  private SelfReport report() {
    time.settle();
    return status().getReport();
  }

  /** Whether it has not ended yet. */
  public boolean isRunning() {
    return !status().hasEnding();
  }

  /** Fails unless it commits. */
  public Run committed() {
    var ending = ending();
    if (!ending.getCommitted()) {
      throw new AssertionError(id + " aborted: " + ending.getReason() + ". " + ending.getDetail());
    }
    return this;
  }

  /** What it returned: a record, a string, a boxed number or the like. Fails unless it commits. */
  public <R> R result(Class<R> type) {
    return decode("returned", committed().ending().getResult(), type);
  }

  private <R> R decode(String verb, ByteString json, Class<R> type) {
    try {
      return Decoder.TUPLE.decode(json, type);
    } catch (TypeMismatch mismatch) {
      throw new AssertionError(
          "%s %s %s, which is no %s: %s."
              .formatted(
                  id, verb, json.toStringUtf8(), type.getSimpleName(), mismatch.describe("it")),
          mismatch);
    }
  }

  /** What it returned, as a client gets it. Fails unless it commits. */
  public String resultJson() {
    return committed().ending().getResult().toStringUtf8();
  }

  /** Why it aborted. Fails if it commits. */
  public String abortReason() {
    var ending = ending();
    if (ending.getCommitted()) {
      throw new AssertionError(id + " committed, with " + ending.getResult().toStringUtf8());
    }
    return ending.getReason();
  }

  /** How it ended, with a commit or an abort. Lets time pass until it has. */
  public Ending ending() {
    var status = endedOrPaused();
    if (status.hasPaused()) {
      var paused = status.getPaused();
      throw new AssertionError(
          id + " is paused: " + paused.getReason() + ". " + paused.getDetail());
    }
    if (!isChecked) {
      conflictCheck.run();
      isChecked = true;
    }
    return status.getEnding();
  }

  /** Why it was paused. Fails if it ends instead. */
  public Paused paused() {
    var status = endedOrPaused();
    if (!status.hasPaused()) {
      throw new AssertionError(id + " was not paused: it " + Replay.fate(status.getEnding()));
    }
    return status.getPaused();
  }

  /** Moves it to the latest deploy, as {@code fermata migrate} would. Fails if that is refused. */
  public void migrate() {
    migrate(new Migrator.Options(false, false));
  }

  /** The same to a version that is the default or has a {@link TestCluster#ramp}. */
  public void migrateTo(Class<?>... workflows) {
    var to = Jars.name(Digests.sha256(TestCluster.pack(List.of(workflows))));
    migrate(new Migrator.Options(false, false, Stamps.NONE, List.of(), to));
  }

  void migrate(Migrator.Options options) {
    List<MigrationResult> results =
        cluster.done(then -> cluster.lane().migrator().migrate(List.of(storedId), options, then));
    var result = results.getFirst();
    if (result.kind() != MigrationResult.Kind.MIGRATED) {
      throw new AssertionError(id + " is not migrated: " + result.kind() + ". " + result.detail());
    }
  }

  /** Sends it a message, as a client would. Fails if that is not recorded. */
  public <I extends Record, O extends Record> Sent<O> send(
      Mailbox<I, O> mailbox, String messageId, I body) {
    return new Sent<>(cluster, time, storedId, mailbox, messageId, TestCluster.json(body));
  }

  /** As an operator's {@code fermata resume} would. */
  public void resume() {
    cluster.<Status>done(then -> cluster.lane().clientService().resume(storedId, then));
  }

  /**
   * Lets it commit with the changed values that its pause names, as {@code fermata resume --accept}
   * would. Fails unless its pause offers that.
   */
  public void accept() {
    var status =
        cluster.<Status>done(
            then -> cluster.lane().clientService().intervene(Intervention.accept(storedId), then));
    if (!status.getTookEffect()) {
      throw new AssertionError("There is nothing to accept: " + status.getPaused().getDetail());
    }
  }

  /** Lets it go on in spite of its conflict, as {@code fermata resume --waive} would. */
  public void waive() {
    cluster.<Status>done(
        then -> cluster.lane().clientService().intervene(Intervention.waive(storedId), then));
  }

  /**
   * Sends a call again that has used up its attempts, as {@code fermata retry} would. Fails unless
   * the workflow is paused, and has such a call.
   */
  public void retry(Operation<?, ?> operation) {
    retry(operation.service() + "/" + operation.name());
  }

  /** The same for what {@code --call} takes: a service, its operation, or one call's key. */
  public void retry(String call) {
    var _ = paused();
    var retry = Intervention.retry(storedId, call);
    cluster.<Status>done(then -> cluster.lane().clientService().intervene(retry, then));
  }

  void pause() {
    cluster.<Status>done(then -> cluster.lane().clientService().pause(storedId, then));
  }

  void pauseAs(String reason) {
    var request = HomeRequest.newBuilder();
    request.getPauseBuilder().setWorkflow(storedId).getPausedBuilder().setReason(reason);
    var _ = cluster.lane().router().askHome(storedId, request, _ -> {});
  }

  private Status endedOrPaused() {
    BooleanSupplier stopped =
        () -> {
          var status = status();
          return status.hasEnding() || status.hasPaused();
        };
    if (!time.passUntil(stopped, TIMEOUT)) {
      throw new AssertionError(id + " never ends. It waits at:" + waits());
    }
    return status();
  }

  /**
   * Lets time pass until none of its after-commit calls is pending, for a day at most. Fails unless
   * it commits and they are all delivered.
   */
  public Run delivered() {
    committed();
    time.passUntil(() -> status().getAfterCommit().getPending() == 0, Duration.ofDays(1));
    if (status().hasAfterCommit()) {
      WorkflowExport workflowExport =
          cluster.done(then -> cluster.lane().inspector().inspect(storedId, then));
      throw new AssertionError(
          workflowExport.calls().stream()
              .map(
                  call ->
                      "%s/%s: %s"
                          .formatted(
                              Namespace.localName(call.getService()),
                              call.getOperation(),
                              call.getLastError()))
              .collect(joining("; ", id + " has after-commit calls that are not delivered. ", "")));
    }
    return this;
  }

  /** The last 20 lines that it has logged, each after its level: "INFO shipped". */
  public List<String> log() {
    WorkflowExport workflowExport =
        cluster.done(then -> cluster.lane().inspector().inspect(storedId, then));
    return workflowExport.log().stream()
        .map(line -> line.getLevel() + " " + line.getText())
        .toList();
  }

  /** Its journal so far, for a later version of the code to be replayed against. */
  public Recording recording() {
    return new Recording(cluster.done(then -> cluster.lane().inspector().export(storedId, then)));
  }

  /** As a client's {@code DELETE} would. */
  public void cancel() {
    cluster.<Status>done(then -> cluster.lane().clientService().cancel(storedId, then));
  }

  private String waits() {
    WorkflowExport workflowExport =
        cluster.done(then -> cluster.lane().inspector().inspect(storedId, then));
    return Objects.requireNonNull(workflowExport.summarize()).branches().stream()
        .flatMap(branch -> Stream.ofNullable(branch.waitingFor()))
        .map(need -> "\n  %s: %s %s".formatted(need.at(), need.verb(), need.subject()))
        .collect(joining());
  }
}
