package dev.fermata.core.sandbox;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.WorkflowTimings;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.MigrationQuestion;
import dev.fermata.core.schema.MigrationVerdict;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.StartOrBuilder;
import dev.fermata.core.schema.sandbox.SandboxRequest;
import dev.fermata.core.schema.sandbox.SandboxResponse;
import dev.fermata.core.workflow.CheckpointPieces;
import dev.fermata.core.workflow.Mail;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.trial.FirstStep;
import dev.fermata.core.workflow.trial.MigrationCheck;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only way by which a lane calls a user's code.
 *
 * <p>Runaways come in large numbers, since a bug affects every workflow of its type. So each
 * overrun is a <em>strike</em> against the type, and halves the time that its workflows get on the
 * lane. A workflow that ends on the lane removes one strike, and so does each second without an
 * overrun.
 */
public final class Supervisor {
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);

  /** As many events as a load may replay. */
  private static final int MAX_EVENTS_REPLAYED_ON_LANE = 1_000;

  private static final int MAX_STRIKES = 4;

  private static final int MAX_RECENT_OVERRUNS = 256;

  /** So many messages may wait for a sandbox. The senders of others are told to come again. */
  private static final int MAX_QUEUED_MESSAGES = 16;

  private static final Optional<String> NOT_CHECKED = Optional.of(Mail.NOT_CHECKED);

  final Isolation isolation;
  final CrashSuspects suspects;
  final Loop loop;

  private record Strikes(int count, long lastAt) {}

  /** By the name of a deployed type. */
  private final Map<String, Strikes> strikes = new HashMap<>();

  /**
   * When each workflow last overran, oldest first. An overrun on a busy machine can cost the node
   * its leads. The workflow then comes back as a new run, and must not cost them again.
   */
  private final SequencedMap<String, Long> recentOverruns = new LinkedHashMap<>();

  private final TrialBudget trials = new TrialBudget();
  private int queuedMessages;

  public Supervisor(Isolation isolation, CrashSuspects suspects, Loop loop) {
    this.isolation = isolation;
    this.suspects = suspects;
    this.loop = loop;
  }

  public Supervision supervise(String workflow) {
    return new Supervision(workflow, this);
  }

  /** Records that the workflow was blocking a lane when its node died. */
  public void suspect(String workflow) {
    if (suspects.add(workflow)) {
      LOG.warn("{}: was running when a node died, so it will run in a sandbox", workflow);
    }
  }

  public boolean isHeapLow() {
    return isolation.guard().isHeapLow();
  }

  /**
   * Checks an input with {@link Program#problemWith}, which runs the constructors of its records.
   * If those overrun, or are likely to, it reports no problem and leaves the check to the
   * workflow's worker.
   */
  public Optional<String> problemWith(Program program, StartOrBuilder start) {
    return program.jar().isEmpty()
        ? program.problemWith(start)
        : check(start, "input", Optional.empty(), () -> program.problemWith(start));
  }

  /**
   * See {@link FirstStep}. Null if the type's code has lately overrun or does so now, or if such
   * trials have used up their share of the lane.
   */
  public @Nullable List<String> keysOfFirstStep(Program program, Start start, int enough) {
    var type = start.getType();
    long beganAt = loop.micros();
    if (suspects.contains(start.getWorkflow())
        || hasStrikes(type)
        || !trials.allowsTrial(beganAt)) {
      return null;
    }
    try {
      return onTheLane(start, type, () -> FirstStep.keysOf(program, start, enough));
    } catch (Overrun _) {
      addStrike(type);
      return null;
    } catch (RuntimeException bug) {
      LOG.error("{}: the interpreter failed in the trial of a start", start.getWorkflow(), bug);
      return null;
    } finally {
      trials.charge(beganAt, loop.micros());
    }
  }

  /**
   * Checks a reply as it does an input, with {@link Program#problemWithAnswer}. A message is never
   * let in on trust: what the lane cannot check is checked in a sandbox.
   */
  public void checkAnswer(
      Program program,
      StartOrBuilder start,
      String answerType,
      Answer answer,
      Consumer<Optional<String>> then) {
    Supplier<Optional<String>> check = () -> program.problemWithAnswer(answerType, answer);
    if (!answer.hasEnvelope()) {
      then.accept(check(start, "reply", Optional.empty(), check));
      return;
    }
    var problem = check(start, "message", NOT_CHECKED, check);
    var sandbox = isolation.sandbox();
    if (!problem.equals(NOT_CHECKED) || sandbox == null || queuedMessages == MAX_QUEUED_MESSAGES) {
      then.accept(problem);
      return;
    }
    queuedMessages++;
    var session = sandbox.open(false);
    session.ask(
        SandboxRequest.newBuilder().setJar(program.jar()).setMessage(answer).build(),
        response -> {
          session.close();
          queuedMessages--;
          then.accept(problemWithMessageIn(response));
        });
  }

  private static Optional<String> problemWithMessageIn(SandboxResponse response) {
    var overrun = response.getOverrun();
    return switch (response.getOutcomeCase()) {
      case FITS -> Optional.empty();
      case MISFIT -> Optional.of(response.getMisfit());
      case OVERRUN ->
          overrun.getEarly()
              ? NOT_CHECKED
              : Optional.of(
                  "%s: reading it used more than %s."
                      .formatted(overrun.getLocation(), overrun.getLimit()));
      case BUG -> Optional.of("A bug in Fermata stopped its check: " + response.getBug());
      default -> NOT_CHECKED;
    };
  }

  private Optional<String> check(
      StartOrBuilder start,
      String what,
      Optional<String> ifNotRun,
      Supplier<Optional<String>> check) {
    var type = start.getType();
    if (suspects.contains(start.getWorkflow()) || strikesOf(type) == MAX_STRIKES) {
      return ifNotRun;
    }
    try {
      return onTheLane(start, type, check);
    } catch (Overrun overrun) {
      LOG.warn(
          "{}: its {} is not checked on the lane. {}.",
          start.getWorkflow(),
          what,
          overrun.getMessage());
      addStrike(type);
      return ifNotRun;
    } catch (RuntimeException bug) {
      LOG.error("{}: the check of its {} failed", start.getWorkflow(), what, bug);
      return Optional.of("A bug in Fermata stopped the check of this " + what + ": " + bug);
    }
  }

  /** Runs a program's code within the limits that the subject's strikes have left it. */
  private <T> T onTheLane(StartOrBuilder start, String subject, Supplier<T> code) {
    var limits = new Guard.Limits(cpuLimit(subject), isolation.maxBytes());
    return isolation.guard().call(new Usage(start.getWorkflow()), limits, code);
  }

  /** The largest checkpoint that this node has room to pass between a sandbox and a home. */
  public int maxCheckpointBytes() {
    return Math.clamp(isolation.maxCheckpointBytes(), 0, CheckpointPieces.MAX_TOTAL_BYTES);
  }

  /**
   * See {@link MigrationCheck}. A short history is replayed on the lane, and a long or a costly one
   * in a sandbox. There is no verdict if the sandbox was lost.
   */
  public void checkMigration(
      Program program, MigrationQuestion question, Consumer<Optional<MigrationVerdict>> then) {
    var sandbox = isolation.sandbox();
    var verdict =
        sandbox == null
            ? MigrationCheck.of(program, question)
            : checkMigrationOnLane(program, question);
    if (verdict != null || sandbox == null) {
      then.accept(Optional.ofNullable(verdict));
      return;
    }
    var session = sandbox.open(false);
    session.ask(
        SandboxRequest.newBuilder().setJar(program.jar()).setMigration(question).build(),
        response -> {
          session.close();
          then.accept(verdictIn(response));
        });
  }

  private @Nullable MigrationVerdict checkMigrationOnLane(
      Program program, MigrationQuestion question) {
    var start = question.getHistory().getStart();
    if (question.getHistory().getUntil() > MAX_EVENTS_REPLAYED_ON_LANE
        || suspects.contains(start.getWorkflow())) {
      return null;
    }
    // The new program's strikes are counted apart, so that they do not slow unmigrated workflows.
    var subject = "migration of " + start.getType();
    try {
      return onTheLane(start, subject, () -> MigrationCheck.of(program, question));
    } catch (Overrun _) {
      addStrike(subject);
      return null;
    } catch (RuntimeException bug) {
      LOG.error("{}: the interpreter failed in the check of a migration", start.getWorkflow(), bug);
      return refusal("A bug in Fermata stopped the replay: " + bug);
    }
  }

  private static Optional<MigrationVerdict> verdictIn(SandboxResponse response) {
    var overrun = response.getOverrun();
    return switch (response.getOutcomeCase()) {
      case MIGRATION -> Optional.of(response.getMigration());
      case OVERRUN ->
          Optional.of(
              refusal(
                  "%s: the replay used more than %s."
                      .formatted(overrun.getLocation(), overrun.getLimit())));
      case BUG -> Optional.of(refusal("A bug in Fermata stopped the replay: " + response.getBug()));
      default -> Optional.empty();
    };
  }

  private static MigrationVerdict refusal(String why) {
    return MigrationVerdict.newBuilder().setDifference(why).build();
  }

  /** Loads a JAR in a sandbox, and reports why it is unsafe to load in a node, if it is. */
  public void tryLoading(ByteString jar, Consumer<Optional<String>> then) {
    var sandbox = isolation.sandbox();
    if (sandbox == null) {
      then.accept(Optional.empty());
      return;
    }
    var session = sandbox.open(true);
    session.ask(
        SandboxRequest.newBuilder().setJar(jar).setLoadOnly(true).build(),
        response -> {
          session.close();
          var overrun = response.getOverrun();
          then.accept(
              switch (response.getOutcomeCase()) {
                case OVERRUN ->
                    Optional.of(
                        "%s: loading the program took more than %s. Compute less in static fields."
                            .formatted(overrun.getLocation(), overrun.getLimit()));
                case CRASHED ->
                    Optional.of(
                        "The process that tries a program failed: " + response.getCrashed());
                default -> Optional.empty();
              });
        });
  }

  void noteOverrun(String workflow) {
    recentOverruns.putLast(workflow, loop.millis());
    if (recentOverruns.size() > MAX_RECENT_OVERRUNS) {
      recentOverruns.pollFirstEntry();
    }
  }

  boolean needsSandbox(String workflow) {
    Long overranAt = recentOverruns.get(workflow);
    return suspects.contains(workflow)
        || (overranAt != null && loop.millis() - overranAt < WorkflowTimings.RECENT_OVERRUN_MILLIS);
  }

  long cpuLimit(String type) {
    return WorkflowTimings.MAX_STEP_MILLIS >> strikesOf(type);
  }

  boolean hasStrikes(String type) {
    return strikesOf(type) > 0;
  }

  void addStrike(String type) {
    strikes.put(type, new Strikes(Math.min(strikesOf(type) + 1, MAX_STRIKES), loop.millis()));
  }

  void removeStrike(String type) {
    strikes.computeIfPresent(type, (_, old) -> new Strikes(old.count - 1, old.lastAt));
  }

  private int strikesOf(String type) {
    var record = strikes.isEmpty() ? null : strikes.get(type);
    if (record == null) {
      return 0;
    }
    long left = record.count - (loop.millis() - record.lastAt) / WorkflowTimings.STRIKE_MILLIS;
    if (left <= 0) {
      strikes.remove(type);
    }
    return (int) Math.max(0, left);
  }
}
