package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Claim;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The run queue and wait queues of a workflow's branches. A branch is either ready or parked: on a
 * call, on the space, or on signals that its siblings raise. Every queue is first in, first out,
 * and its order survives a checkpoint.
 */
final class Queues {
  /** An event within the workflow that may wake a parked branch. */
  sealed interface Signal {
    record PrivatePut(ChannelId channel) implements Signal {}

    record Staged(ChannelId channel) implements Signal {}

    record ChildEnded(int parent) implements Signal {}
  }

  record Saved(List<Branch> ready, List<Branch> parked, List<Signal> raised) {}

  /** The branches that are parked on one signal. */
  static final class Listeners {
    final Signal signal;
    final ArrayDeque<Branch> branches = new ArrayDeque<>(1);
    private boolean isRaised;
    private long raisedAt;

    private Listeners(Signal signal) {
      this.signal = signal;
    }
  }

  private final KnownCalls calls;
  private final Ledger ledger;
  private final Inputs inputs;
  private final ArrayDeque<Branch> ready = new ArrayDeque<>();
  private final Map<Signal, Listeners> listeners = new HashMap<>();
  private final ArrayDeque<Listeners> raised = new ArrayDeque<>(1);
  private final Set<Branch> onSpace = new LinkedHashSet<>();
  private long parkings;
  private long raises;

  Queues(KnownCalls calls, Ledger ledger, Inputs inputs) {
    this.inputs = inputs;
    this.calls = calls;
    this.ledger = ledger;
  }

  void makeReady(Branch branch) {
    ready.add(branch);
  }

  /** Undoes {@link #nextReady}. */
  void putBack(Branch branch) {
    ready.addFirst(branch);
  }

  /** Returns the next ready branch. Cancelled branches are skipped here, not removed earlier. */
  @Nullable Branch nextReady() {
    Branch next;
    do {
      next = ready.poll();
    } while (next != null && next.outcome != null);
    return next;
  }

  void park(Branch branch, Wait wait) {
    branch.parkedAs = ++parkings;
    inputs.parked(wait);
    for (int i = 0; i < signalsOf(wait); i++) {
      var parked = listeners.computeIfAbsent(signal(branch, wait, i), Listeners::new).branches;
      if (!branch.equals(parked.peekLast())) {
        parked.add(branch);
      }
    }
    if (wait instanceof Wait.Matching matching && matching.involvesSpace()) {
      onSpace.add(branch);
    }
    var intent = wait.awaitedCall();
    if (intent != null) {
      ledger.attach(branch, wait, intent);
    }
  }

  /** Makes a parked branch wait under another key. It keeps its place in the other queues. */
  void rekey(Branch branch, Wait wait, ByteString key) {
    calls.detach(Objects.requireNonNull(wait.awaitedCall()).getCall());
    var moved = wait.under(key);
    branch.waitingFor = moved;
    ledger.attach(branch, moved, Objects.requireNonNull(moved.awaitedCall()));
  }

  /** Unparks a branch, if it is parked. */
  void remove(Branch branch) {
    var wait = branch.waitingFor;
    if (branch.parkedAs == 0 || wait == null) {
      return;
    }
    branch.blockedOn = null;
    for (int i = 0; i < signalsOf(wait); i++) {
      var parked = listeners.get(signal(branch, wait, i));
      if (parked != null && parked.branches.remove(branch)) {
        forgetIfIdle(parked);
      }
    }
    onSpace.remove(branch);
    inputs.unparked(wait);

    branch.wasBlocked = false;
    branch.tuplesCameAt = null;
    branch.parkedAs = 0;
    var intent = wait.awaitedCall();
    if (intent != null) {
      calls.detach(intent.getCall());
    }
  }

  void signalPrivatePut(ChannelId channel) {
    raise(new Signal.PrivatePut(channel));
  }

  void signalStaged(ChannelId channel) {
    raise(new Signal.Staged(channel));
  }

  void signalJoinersOf(Branch ended) {
    raise(new Signal.ChildEnded(ended.parentNumber));
  }

  /**
   * Returns the oldest raised signal. It stays raised until none of its listeners can continue, so
   * no wake-up is lost.
   */
  @Nullable Listeners firstRaised() {
    return raised.peek();
  }

  /** Whether one of a parked branch's signals has been raised since this was last asked. */
  boolean takeNews(Branch branch, Wait wait) {
    long heardAt = branch.heardAt;
    branch.heardAt = raises;
    for (int i = 0; heardAt < raises && i < signalsOf(wait); i++) {
      if (Objects.requireNonNull(listeners.get(signal(branch, wait, i))).raisedAt > heardAt) {
        return true;
      }
    }
    return false;
  }

  void clearFirstRaised() {
    var first = raised.remove();
    first.isRaised = false;
    forgetIfIdle(first);
  }

  /** Returns the first such branch that waits on the space and is not known to be blocked. */
  @Nullable Branch nextToRead(Predicate<Branch> test) {
    if (onSpace.isEmpty()) {
      return null;
    }
    for (var branch : onSpace) {
      if (branch.blockedOn == null && test.test(branch)) {
        return branch;
      }
    }
    return null;
  }

  Collection<Branch> onSpace() {
    return onSpace;
  }

  void readAgain() {
    onSpace.forEach(branch -> branch.blockedOn = null);
  }

  boolean anyOnSpace() {
    return !onSpace.isEmpty();
  }

  List<Claim> blockedOn() {
    if (onSpace.isEmpty()) {
      return List.of();
    }
    var claims = new LinkedHashSet<Claim>();
    for (var branch : onSpace) {
      claims.addAll(branch.blockedOn == null ? List.of() : branch.blockedOn);
    }
    return List.copyOf(claims);
  }

  Saved save(Collection<Branch> branches) {
    return new Saved(
        ready.stream().filter(branch -> branch.outcome == null).toList(),
        branches.stream()
            .filter(branch -> branch.parkedAs > 0)
            .sorted(Comparator.comparingLong(branch -> branch.parkedAs))
            .toList(),
        raised.stream().map(it -> it.signal).toList());
  }

  void restore(Saved saved) {
    ready.addAll(saved.ready());
    for (var branch : saved.parked()) {
      park(branch, Objects.requireNonNull(branch.waitingFor));
    }
    saved.raised().forEach(it -> markRaised(listeners.computeIfAbsent(it, Listeners::new)));
  }

  private void raise(Signal signal) {
    var affected = listeners.get(signal);
    if (affected != null && !affected.branches.isEmpty()) {
      markRaised(affected);
      if (!onSpace.isEmpty()) {
        affected.branches.forEach(branch -> branch.blockedOn = null);
      }
    }
  }

  private void markRaised(Listeners affected) {
    affected.raisedAt = ++raises;
    if (!affected.isRaised) {
      affected.isRaised = true;
      raised.add(affected);
    }
  }

  private void forgetIfIdle(Listeners some) {
    if (some.branches.isEmpty() && !some.isRaised) {
      listeners.remove(some.signal);
    }
  }

  private static int signalsOf(Wait wait) {
    return switch (wait) {
      case Wait.Calling _, Wait.Sleeping _, Wait.ReadingClock _, Wait.Peeking _ -> 0;
      case Wait.Matching matching -> matching.wants().size();
      case Wait.Joining _, Wait.Closing _ -> 1;
    };
  }

  private static Signal signal(Branch branch, Wait wait, int index) {
    if (wait instanceof Wait.Matching matching) {
      var want = matching.wants().get(index);
      return want.shared()
          ? new Signal.Staged(want.channel())
          : new Signal.PrivatePut(want.channel());
    }
    return new Signal.ChildEnded(
        wait instanceof Wait.Joining it ? it.members().getFirst().parentNumber : branch.number());
  }
}
