package dev.fermata.core.workflow;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import dev.fermata.continuations.runtime.Location;
import dev.fermata.core.schema.Intent;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;

/** What a run's branches are doing, for messages and for the checks of migrations. */
public record BranchStates(Collection<Branch> branches) {
  /** Returns the line at which the oldest waiting branch waits. */
  Location firstWait() {
    return branches.stream()
        .map(Branch::location)
        .filter(location -> !location.equals(Location.UNKNOWN))
        .findFirst()
        .orElse(Location.UNKNOWN);
  }

  /** Returns the calls and timers that they wait for. */
  public List<Intent> awaitedCalls() {
    return branches.stream()
        .flatMap(
            it -> Stream.ofNullable(it.waitingFor == null ? null : it.waitingFor.awaitedCall()))
        .toList();
  }

  /** Describes what they wait for, leaving out joins and the given calls. */
  public List<WorkflowSummary.Need> waits(Set<ByteString> except) {
    var needs = new ArrayList<WorkflowSummary.Need>();
    for (var branch : branches) {
      var wait = branch.waitingFor;
      var call = wait == null ? null : wait.awaitedCall();
      if (wait != null
          && (call == null ? wait instanceof Wait.Matching : !except.contains(call.getCall()))) {
        needs.add(Descriptions.need(branch, wait));
      }
    }
    return needs;
  }

  /** Returns the failures that no join has passed on yet, by branch and class of exception. */
  public SequencedMap<String, Reply.Failure> failures() {
    var failures = new LinkedHashMap<String, Reply.Failure>();
    for (var branch : branches) {
      if (branch.outcome instanceof Reply.Failure failure) {
        failures.put(branch.number() + " " + failure.exception().getClass().getName(), failure);
      }
    }
    return failures;
  }

  /**
   * @param onSpace whether one of them waits for a tuple
   */
  Stop deadlock(boolean onSpace) {
    var why =
        onSpace
            ? "A read-only workflow waits for a tuple that its snapshot lacks. Use tryRead."
            : "Every branch waits for another, so none can go on.";
    var states = branches.stream().limit(20).map(BranchStates::describe).collect(joining("\n"));
    return new Stop(Stop.DEADLOCK, why + " Nothing was committed.\n" + states);
  }

  private static String describe(Branch branch) {
    return switch (branch.outcome) {
      case null -> branch + " waits at " + branch.location();
      case Reply.Failure(var exception, var where) ->
          "%s failed at %s: %s".formatted(branch, where, exception.getClass().getName());
      default -> branch + " has ended";
    };
  }
}
