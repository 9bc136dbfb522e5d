package dev.fermata.core.sandbox;

import dev.fermata.core.port.timing.WorkflowTimings;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.ReviewRequest;
import dev.fermata.core.schema.sandbox.SandboxResponse;
import dev.fermata.core.workflow.CheckpointPieces;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.Review;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides where one workflow runs, for as long as a worker has it in memory. */
public final class Supervision {
  private static final Logger LOG = LoggerFactory.getLogger(Supervision.class);

  /** While the heap is low, a workflow that has allocated more than this leaves the lane. */
  private static final long SMALL_BYTES = 1 << 20;

  /**
   * Several crashes are allowed, since one may have another cause, such as the kernel's OOM killer.
   */
  private static final int MAX_CRASHES = 3;

  final Usage usage;

  private final Supervisor supervisor;
  private final Guard guard;
  private String type = "";
  private boolean builtIn;
  private boolean pausesOnFailure;
  private boolean sandboxed;
  private boolean needsSecondTry;
  private int crashes;
  private long programBytes;
  private String lastLocation = "";

  /** The line at which it last ran out of CPU time, or empty if its last stop had another cause. */
  private String slowLine = "";

  Supervision(String workflow, Supervisor supervisor) {
    this.supervisor = supervisor;
    guard = supervisor.isolation.guard();
    usage = new Usage(workflow);
  }

  /** See {@link Execution#resume}. Throws {@link ExecutionHandle.Lost} if restoring overruns. */
  public ExecutionHandle open(Program program, History history) {
    type = history.getStart().getType();
    builtIn = program.jar().isEmpty();
    programBytes = program.heapBytes();
    pausesOnFailure = program.pausesOnFailure(type);
    usage.clearBytes();
    sandboxed |= supervisor.needsSandbox(usage.workflow());
    sandboxed |= CheckpointPieces.areNeededFor(history.getCheckpoint()); // Too slow for the lane.
    var sandbox = supervisor.isolation.sandbox();
    if (sandboxed && sandbox != null) {
      return new RemoteExecution(sandbox, this, program, history);
    }
    return new LocalExecution(guarded(() -> Execution.resume(program, history)), this);
  }

  /** See {@link Review}. It runs where the workflow does. */
  public ReviewHandle review(Program program, History history, ReviewRequest request) {
    usage.clearBytes();
    sandboxed |= CheckpointPieces.areNeededFor(history.getCheckpoint());
    var sandbox = supervisor.isolation.sandbox();
    if (sandboxed && sandbox != null) {
      return new RemoteExecution(sandbox, this, program, history).reviewing(request);
    }
    return new LocalReview(guarded(() -> new Review(program, history, request)), this);
  }

  /**
   * Whether the workflow's type has overrun recently, so that it should run only between other
   * work.
   */
  public boolean isLikelyToOverrun() {
    return !sandboxed && supervisor.hasStrikes(type);
  }

  /** The workflow's type, or the empty string until it has been opened. */
  public String type() {
    return type;
  }

  /** Whether a sandbox has stopped it early, so that it may have to wait long for another. */
  public boolean needsSecondTry() {
    return needsSecondTry;
  }

  /** Whether the workflow is a plain transaction, which has no code that a user could repair. */
  public boolean isBuiltIn() {
    return builtIn;
  }

  /** Whether its type asks for a pause in place of any end that its program did not ask for. */
  public boolean pausesOnFailure() {
    return pausesOnFailure;
  }

  /** Whether dropping the workflow's execution would help a heap that is low. */
  public boolean isLarge() {
    return Math.max(usage.bytes(), programBytes) > SMALL_BYTES;
  }

  /** An upper bound on what the workflow's code has made and still holds on this heap. */
  public long allocatedBytes() {
    return usage.bytes();
  }

  public int maxCheckpointBytes() {
    return supervisor.maxCheckpointBytes();
  }

  /** The workflow has reached its end. */
  public void ended() {
    if (!sandboxed) {
      supervisor.removeStrike(type);
    }
  }

  /** Its overrun stands. One that a false view led to says nothing about other workflows. */
  public void pausedAsRunaway() {
    var sandbox = supervisor.isolation.sandbox();
    if (sandbox != null && !slowLine.isEmpty()) {
      sandbox.ranAwayAt(slowLine);
    }
  }

  <T> T guarded(Supplier<T> code) {
    long cpuMillis =
        Math.min(supervisor.cpuLimit(type), WorkflowTimings.MAX_LANE_MILLIS - usedMillis());
    long maxBytes = guard.isHeapLow() ? SMALL_BYTES : supervisor.isolation.maxBytes();
    try {
      return guard.call(usage, new Guard.Limits(cpuMillis, maxBytes - usage.bytes()), code);
    } catch (Overrun overrun) {
      LOG.warn("{}: moves to a sandbox. {}.", usage.workflow(), overrun.getMessage());
      lastLocation = overrun.location();
      sandboxed = true;
      usage.clearBytes();
      supervisor.addStrike(type);
      supervisor.noteOverrun(usage.workflow());
      throw new ExecutionHandle.Lost();
    }
  }

  boolean shouldYield() {
    return guard.shouldYield();
  }

  boolean shouldShedGarbage() {
    return usage.bytes() > supervisor.isolation.maxBytes() / 4;
  }

  long usedMillis() {
    usage.decay(supervisor.loop.millis());
    return usage.cpuMillis();
  }

  /**
   * A second try lasts until it appends. Another early stop would lose a rewind that it has made.
   */
  void progressed() {
    needsSecondTry = false;
  }

  RuntimeException overranSandbox(SandboxResponse.Overrun overrun) {
    if (overrun.getEarly()) {
      needsSecondTry = true;
      LOG.warn(
          "{}: is slow at {}, where another workflow has run away, so it waits for a second try",
          usage.workflow(),
          overrun.getLocation());
      return new ExecutionHandle.Lost();
    }
    var advice =
        overrun.getMemory()
            ? "Look for a collection that only grows, or raise --sandbox-heap."
            : "Look for an endless or quadratic computation, or raise --sandbox-cpu.";
    var location = overrun.getLocation().equals(Overrun.NOWHERE) ? "" : overrun.getLocation();
    slowLine = overrun.getMemory() ? "" : location;
    return runaway(location, "the code used more than " + overrun.getLimit() + ". " + advice);
  }

  RuntimeException crashedSandbox(String why) {
    LOG.warn("{}: its sandbox failed: {}", usage.workflow(), why);
    slowLine = "";
    return ++crashes < MAX_CRASHES
        ? new ExecutionHandle.Lost()
        : runaway("", "its sandbox failed " + crashes + " times: " + why + ".");
  }

  private RuntimeException runaway(String location, String what) {
    var where = location.isEmpty() ? lastLocation : location;
    var detail = where.isEmpty() ? what : where + ": " + what;
    LOG.warn(
        "{}: is a runaway, and will be {}. {}",
        usage.workflow(),
        builtIn ? "aborted" : "paused",
        detail);
    return new ExecutionHandle.Runaway(detail);
  }
}
