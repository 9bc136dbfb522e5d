package dev.fermata.core.sandbox;

import com.google.protobuf.ByteString;
import dev.fermata.core.program.LoadResult;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.journal.SavedChannels.Grounded;
import dev.fermata.core.schema.sandbox.SandboxRequest;
import dev.fermata.core.schema.sandbox.SandboxResponse;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Pause;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.Review;
import dev.fermata.core.workflow.trial.MigrationCheck;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The server inside a sandbox process. It runs one program and one execution at a time. */
public final class SandboxServer {
  /** At a line where another workflow has just run away, the CPU limit is divided by this. */
  private static final int RUNAWAY_LINE_DIVISOR = 30;

  private final Guard guard;
  private final Function<ByteString, LoadResult> loader;
  private final long maxCpuMillis;

  private ByteString jar = ByteString.EMPTY;
  private @Nullable Program program;
  private @Nullable Execution execution;
  private @Nullable Review review;

  /** The CPU time that the execution has used here since its replay. */
  private long turnMillis;

  private boolean builtIn;

  public SandboxServer(Guard guard, Function<ByteString, LoadResult> loader, long maxCpuMillis) {
    this.guard = guard;
    this.loader = loader;
    this.maxCpuMillis = maxCpuMillis;
  }

  public SandboxResponse serve(SandboxRequest request) {
    var usage = new Usage(request.getHistory().getStart().getWorkflow());
    var response = SandboxResponse.newBuilder();
    if (!request.getJar().isEmpty()) {
      jar = request.getJar();
      program = null;
    }
    if (request.hasHistory()
        || request.hasMigration()
        || request.hasMessage()
        || request.getLoadOnly()) {
      execution = null;
      review = null;
      turnMillis = 0;
      builtIn = request.getHistory().getStart().getType().equals(Program.TRANSACTION);
    }
    try {
      if (program == null && execution == null && !builtIn) {
        var limits = new Guard.Limits(maxCpuMillis, Long.MAX_VALUE);
        program = guard.call(new Usage(usage.workflow()), limits, this::load).orElse(null);
      }
      if (request.getLoadOnly()) {
        response.setLoaded(
            true); // Even if the loader refused it, which the node will find out itself.
      } else {
        response = guard.call(usage, limitsFor(request), () -> run(request));
        if (execution != null && !execution.isReplaying()) {
          turnMillis += usage.cpuMillis();
        }
      }
    } catch (Overrun overrun) {
      response
          .getOverrunBuilder()
          .setMemory(overrun.isMemory())
          .setLocation(locationOf(overrun))
          .setLimit(overrun.isMemory() ? overrun.limit() : maxCpuMillis + " ms of CPU time")
          .setEarly(
              !overrun.isMemory() && request.getRunawayLinesList().contains(overrun.location()));
      addClaimsOfStopped(response);
    } catch (Execution.DamagedCheckpoint damage) {
      response.setDamaged(String.valueOf(damage.getMessage()));
    } catch (RuntimeException bug) {
      response.setBug(bug.toString());
    }
    if (!response.hasReading() && !response.hasYielded() && !response.hasPreempted()) {
      execution = null;
      review = null;
    }
    return response.setUsedMillis(usage.cpuMillis()).build();
  }

  /** Where the code was stopped. Between two steps no line of the program is on the stack. */
  private String locationOf(Overrun overrun) {
    return execution != null && overrun.location().equals(Overrun.NOWHERE)
        ? execution.location().toString()
        : overrun.location();
  }

  /** A stop may come at any instruction, so the claims may be beyond reading. */
  private void addClaimsOfStopped(SandboxResponse.Builder response) {
    try {
      if (execution != null) {
        response.addAllClaims(grounded(execution, execution.claims())).setHasAllClaims(true);
      }
    } catch (RuntimeException | OutOfMemoryError _) {
      response.clearClaims();
    }
  }

  private static List<Grounded> grounded(Execution execution, List<Claim> claims) {
    return claims.stream()
        .map(
            claim ->
                Grounded.newBuilder()
                    .setClaim(claim)
                    .setFirstEvent(execution.firstEventBehind(List.of(claim)))
                    .build())
        .toList();
  }

  private Optional<Program> load() {
    return loader.apply(jar) instanceof LoadResult.Accepted(var accepted)
        ? Optional.of(accepted)
        : Optional.empty();
  }

  private Program loaded() {
    return Objects.requireNonNull(program, "a deployed program was refused");
  }

  private Guard.Limits limitsFor(SandboxRequest request) {
    return new Guard.Limits(
        maxCpuMillis - request.getUsedMillis(),
        Long.MAX_VALUE,
        Set.copyOf(request.getRunawayLinesList()),
        maxCpuMillis / RUNAWAY_LINE_DIVISOR - request.getUsedMillis());
  }

  private SandboxResponse.Builder run(SandboxRequest request) {
    if (request.hasMigration()) {
      return SandboxResponse.newBuilder()
          .setMigration(MigrationCheck.of(loaded(), request.getMigration()));
    }
    if (request.hasMessage()) {
      var verdict = SandboxResponse.newBuilder().setFits(true);
      loaded().problemWithAnswer("", request.getMessage()).ifPresent(verdict::setMisfit);
      return verdict;
    }
    if (request.hasReview()) {
      review = new Review(loaded(), request.getHistory(), request.getReview());
    }
    if (review != null) {
      return goOnWith(review, request);
    }
    if (request.hasHistory()) {
      execution = Execution.resume(builtIn ? Program.TRANSACTIONS : loaded(), request.getHistory());
    }
    var running = Objects.requireNonNull(execution, "the sandbox has no execution");
    if (request.hasCheckedAt()) {
      running.checkedAfterTheDrain(request.getCheckedAt());
    }
    if (request.hasFound()) {
      running.found(request.getFound());
    }
    request.getAnswersList().forEach(running::answer);
    if (request.getReadAgain()) {
      running.readAgain();
    }
    var response = SandboxResponse.newBuilder();
    boolean turnOver = !builtIn && turnMillis >= maxCpuMillis;
    if (turnOver) {
      running.endSlice();
    }
    switch (running.run(request.getWallMillis(), () -> !builtIn && guard.shouldYield())) {
      case Pause.Reading reading -> {
        // If this process is then killed, the worker still knows where the reads began.
        var claims = running.firstClaims(1);
        var namespace = Namespace.of(running.workflow());
        if (!namespace.owns(reading.find().getPattern().getChannel().getName())) {
          // A missing grant may stop the run at this read, and it may then need a review.
          response.setUnsent(running.unsent()).setReviewBefore(running.reviewBefore());
        }
        return response.setReading(reading.find()).addAllClaims(grounded(running, claims));
      }
      case Pause.Yielded _ -> response.setYielded(true).setTurnOver(turnOver);
      case Pause.Waiting(var blockedOn) -> {
        response.getWaitingBuilder().addAllBlockedOn(blockedOn);
        running.checkpointSoon(); // Or the next load would repeat the heavy work.
      }
      case Pause.Returned(var ending, var deltas) ->
          response.getReturnedBuilder().setEnding(ending).addAllDeltas(deltas);
      case Pause.Aborted(var ending) -> response.setAborted(ending);
      case Pause.Rewinding(long event) -> response.setRewinding(event);
      case Pause.Ruled _ -> throw new IllegalStateException("only a review rules");
      case Pause.Preempted _ -> {
        return response.setPreempted(true);
      }
    }
    response.addAllClaims(grounded(running, running.claims()));
    response
        .setNeedsCheck(running.needsCheck())
        .setCheckNeedsPosition(running.checkNeedsPosition());
    response.setUnsent(running.unsent()).setProgress(running.drain());
    return response.setReviewBefore(running.reviewBefore());
  }

  private SandboxResponse.Builder goOnWith(Review running, SandboxRequest request) {
    if (request.hasFound()) {
      running.found(request.getFound());
    }
    var response = SandboxResponse.newBuilder();
    return switch (running.run(request.getWallMillis(), guard::shouldYield)) {
      case Pause.Reading reading -> response.setReading(reading.find());
      case Pause.Ruled(var ruling) -> response.setRuling(ruling);
      default -> response.setPreempted(true);
    };
  }
}
