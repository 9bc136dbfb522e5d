package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.CommitActions.Confirm;
import dev.fermata.core.schema.PrepareFacts;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.service.Prepares;
import dev.fermata.core.service.TicketCalls;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The prepares among a workflow's {@link KnownCalls}, and which of them are released before its
 * end. A branch <em>holds</em> a yes by staging its confirm, and so loses it if it is dropped.
 *
 * <p>Invariant: a run that holds a released yes sends nothing and does not commit. It is rewound to
 * before that answer, and prepares anew under another key. Only a ticket that is being replaced is
 * exempt, or one rewind would go back through all of a reservation's renewals.
 */
final class KnownPrepares {
  private final Map<ByteString, PrepareFacts> standing = new LinkedHashMap<>();
  private final Set<ByteString> released = new HashSet<>();

  /** What the next drain releases, as of the last {@link #review}. */
  private final List<ByteString> unwanted = new ArrayList<>();

  void add(ByteString key, PrepareFacts facts) {
    if (facts.getReleased()) {
      released.add(key);
    } else {
      standing.put(key, facts);
    }
  }

  boolean has(ByteString key) {
    return standing.containsKey(key) || released.contains(key);
  }

  KnownPrepares copy() {
    var copy = new KnownPrepares();
    copy.standing.putAll(standing);
    copy.released.addAll(released);
    return copy;
  }

  boolean isReleased(ByteString key) {
    return released.contains(key);
  }

  boolean hasUnwanted() {
    return !unwanted.isEmpty();
  }

  /**
   * Finds what a run no longer wants, once it has paused beyond its replay. Returns the event of
   * the first released yes that it holds.
   *
   * @param votes those that the {@link Vote} rests on, if the run has returned
   */
  OptionalLong review(KnownCalls calls, Collection<Branch> branches, List<Confirm> votes) {
    Budget.PREPARES.check(standing.size() + released.size(), branches.iterator().next());
    var confirms = new ArrayList<>(votes);
    branches.forEach(branch -> confirms.addAll(branch.commitActions.getConfirmsList()));
    var held = new HashSet<ByteString>();
    confirms.forEach(confirm -> held.add(confirm.getCall()));
    unwanted.clear();
    standing.forEach(
        (key, facts) -> {
          boolean wasGiven = calls.isUsed(key) && !calls.isAwaited(key) && mayBind(calls, key);
          if (!held.contains(key) && (wasGiven || facts.getAtCommit())) {
            unwanted.add(key);
          }
        });
    return confirms.stream()
        .filter(it -> isReleased(it.getCall()) && !it.getIsBeingReplaced())
        .mapToLong(Confirm::getEvent)
        .min();
  }

  /** Adds the releases to a drain that has its calls and its other cancels. */
  void drain(KnownCalls calls, Progress.Builder progress) {
    progress.addAllCancels(unwanted);
    unwanted.clear();
    var groups = new HashSet<String>();
    var lots = new HashSet<Long>();
    for (int i = 0; i < progress.getIntentsCount(); i++) {
      // A cut has its new ticket by now, and also frees what earlier runs have made of its lot.
      long lot = TicketCalls.lotCutBy(progress.getIntents(i));
      if (lot != 0 && lots.add(lot)) {
        progress.addAllCancels(cutOff(calls, it -> it.getLot() == lot));
      }
      if (progress.getIntents(i).hasPrepares()) {
        var facts = Prepares.factsOf(progress.getIntents(i));
        add(progress.getIntents(i).getCall(), facts);
        // A rewind frees no ticket, since the new run may yet come to its reservation.
        if (!progress.getIntents(i).getPrepares().getInternal() && groups.add(facts.getGroup())) {
          progress.addAllCancels(cutOff(calls, it -> it.getGroup().equals(facts.getGroup())));
        }
      }
    }
    // A yes may be on its way to a prepare that is cancelled, and the home then releases that.
    for (var key : progress.getCancelsList()) {
      if (standing.remove(key) != null) {
        released.add(key);
      }
    }
  }

  /** Those of earlier runs that this one has not made. */
  private List<ByteString> cutOff(KnownCalls calls, Predicate<PrepareFacts> which) {
    return standing.entrySet().stream()
        .filter(it -> which.test(it.getValue()))
        .map(Map.Entry::getKey)
        .filter(key -> !calls.isUsed(key) && !calls.isAwaited(key) && mayBind(calls, key))
        .toList();
  }

  /** The home has released any other by itself, and its answer stands. */
  private static boolean mayBind(KnownCalls calls, ByteString key) {
    var answer = calls.answerTo(key);
    return answer == null || answer.getKind() == Answer.Kind.VALUE;
  }
}
