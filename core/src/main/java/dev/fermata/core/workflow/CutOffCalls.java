package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.journal.CallNote;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Decides what becomes of the calls and timers that a rewind has cut off, which are those in the
 * call table that this run has not asked for.
 *
 * <ul>
 *   <li>A call whose key is new takes over one with the same operation and request. It does so only
 *       when that answer is next in the order of answers. So races keep their winners, and the
 *       branch that first made the call has had its chance to make it again.
 *   <li>A timer counts only for the same wait at the same line, and only if it was started after
 *       every call and timer that its branch has since waited for. Otherwise a new one is started.
 * </ul>
 */
final class CutOffCalls {
  /** The branch is to wait under another key. */
  record Move(Branch branch, ByteString key) {}

  /** A branch whose call or timer is held back until its key is settled. */
  private record Held(Branch branch, Wait asked, CallNote note) {
    boolean stillWaits() {
      return branch.parkedAs > 0 && branch.waitingFor == asked;
    }
  }

  private record Offer(ByteString key, long request, int answeredAs) {}

  private final KnownCalls calls;
  private final Notes notes;
  private final Names names;
  private final ByteString secret;
  private final Map<Long, List<ByteString>> cutOffByRequest = new HashMap<>();
  private final Map<Long, Deque<Held>> heldCalls = new LinkedHashMap<>();
  private final Deque<Held> heldTimers = new ArrayDeque<>();
  private final PriorityQueue<Offer> offers =
      new PriorityQueue<>(Comparator.comparingInt(Offer::answeredAs));

  CutOffCalls(KnownCalls calls, Names names, ByteString secret) {
    this.calls = calls;
    this.notes = calls.notes();
    this.names = names;
    this.secret = secret;
  }

  /** Attaches a branch to the call or timer that it waits for. */
  void attach(Branch branch, Wait wait, Intent intent) {
    if (!notes.isEnabled()) {
      calls.attach(intent, branch, false, () -> {});
      return;
    }
    var key = intent.getCall();
    var note = note(branch, wait, intent);
    boolean held;
    if (intent.getKind() == Intent.Kind.TIMER) {
      held = isOfAnotherWait(key, note, branch) && heldTimers.add(new Held(branch, wait, note));
    } else {
      held = !calls.isRecorded(key) && hold(new Held(branch, wait, note));
    }
    if (calls.isRecorded(key)) {
      names.use(key);
      if (!held) {
        noteIfUnknown(note);
      }
    }
    calls.attach(
        intent,
        branch,
        held,
        () -> {
          names.use(key);
          notes.started(note);
        });
  }

  /** Notes that the branch has had the answer to this call or timer. */
  void answered(Branch branch, ByteString key) {
    var note = notes.call(key);
    branch.follow(note == null ? 0 : note.getOrder());
    names.lastAnswer = key;
  }

  /** Returns the place of the next answer that a branch can get, or the largest int if none can. */
  int nextAnswer() {
    var offer = firstOffer();
    var intent = awaitedBy(calls.nextAnswered());
    return Math.min(
        offer == null ? Integer.MAX_VALUE : offer.answeredAs(),
        intent == null ? Integer.MAX_VALUE : calls.answeredAs(intent.getCall()));
  }

  /** Returns the move that must come before the next answer is delivered, if there is one. */
  @Nullable Move nextMove() {
    while (!heldTimers.isEmpty() && !heldTimers.peek().stillWaits()) {
      heldTimers.remove();
    }
    if (!heldTimers.isEmpty()) {
      var timer = heldTimers.peek();
      return toSuccessor(timer.branch(), timer.note().getCall());
    }
    var offer = firstOffer();
    while (true) {
      var branch = calls.nextAnswered();
      var intent = awaitedBy(branch);
      int next = intent == null ? Integer.MAX_VALUE : calls.answeredAs(intent.getCall());
      if (offer != null && offer.answeredAs() <= next) {
        var waiting = Objects.requireNonNull(heldCalls.get(offer.request()));
        return new Move(waiting.getFirst().branch(), offer.key());
      } else if (branch == null || intent == null || !isWantedAgain(intent)) {
        return null;
      } else if (isWithdrawn(intent.getCall())) {
        return toSuccessor(branch, intent.getCall());
      }
      calls.reopen(intent.getCall());
    }
  }

  private static @Nullable Intent awaitedBy(@Nullable Branch branch) {
    return branch == null || branch.waitingFor == null ? null : branch.waitingFor.awaitedCall();
  }

  /** Whether this is a keyed call that an earlier run cancelled, and that this run still needs. */
  private boolean isWantedAgain(Intent intent) {
    return notes.isEnabled()
        && intent.getKind() == Intent.Kind.KEYED
        && isCancelled(intent.getCall());
  }

  private Move toSuccessor(Branch branch, ByteString key) {
    var next = key;
    do {
      next = names.untaken(names.successor(next));
    } while (names.isUsed(next));
    return new Move(branch, next);
  }

  /** Returns the earliest cut-off call that a branch wants. With none, all held calls are new. */
  private @Nullable Offer firstOffer() {
    for (Offer offer; (offer = offers.peek()) != null; offers.remove()) {
      if (!names.isUsed(offer.key()) && isWanted(offer.request())) {
        return offer;
      }
    }
    for (var waiting : heldCalls.values()) {
      waiting.stream().filter(Held::stillWaits).forEach(it -> calls.release(it.note().getCall()));
    }
    heldCalls.clear();
    return null;
  }

  private boolean isWanted(long request) {
    var waiting = heldCalls.get(request);
    while (waiting != null && !waiting.isEmpty() && !waiting.peek().stillWaits()) {
      waiting.remove();
    }
    return waiting != null && !waiting.isEmpty();
  }

  /** Holds a new call back if a cut-off call asked the same. */
  private boolean hold(Held call) {
    long request = call.note().getRequest();
    if (notes.callsAsking(request).isEmpty()) {
      return false;
    }
    var cutOff =
        cutOffByRequest.computeIfAbsent(request, it -> new ArrayList<>(notes.callsAsking(it)));
    cutOff.removeIf(key -> names.isUsed(key) || !calls.isRecorded(key) || isWithdrawn(key));
    if (cutOff.isEmpty()) {
      return false;
    }
    if (!isWanted(request)) {
      cutOff.forEach(key -> offers.add(new Offer(key, request, calls.answeredAs(key))));
    }
    return heldCalls.computeIfAbsent(request, _ -> new ArrayDeque<>()).add(call);
  }

  /** A cancelled timer is of no other wait, since it starts afresh anyway. */
  private boolean isOfAnotherWait(ByteString key, CallNote wanted, Branch branch) {
    var known = notes.call(key);
    return known != null
        && !isCancelled(key)
        && (known.getRequest() != wanted.getRequest()
            || (known.getProgram() == wanted.getProgram() && known.getLine() != wanted.getLine())
            || known.getOrder() < branch.latestCall);
  }

  private void noteIfUnknown(CallNote note) {
    var known = notes.call(note.getCall());
    if (known == null) {
      notes.started(note);
    } else if (known.getProgram() != note.getProgram()) {
      notes.add(note.toBuilder().setOrder(known.getOrder()).build());
    }
  }

  private boolean isCancelled(ByteString key) {
    var answer = calls.answerTo(key);
    return answer != null && answer.getKind() == Answer.Kind.CANCELLED;
  }

  private boolean isWithdrawn(ByteString key) {
    var answer = calls.answerTo(key);
    return answer != null && answer.getWithdrawn();
  }

  private CallNote note(Branch branch, Wait wait, Intent intent) {
    var note = CallNote.newBuilder().setCall(intent.getCall());
    if (intent.getKind() != Intent.Kind.TIMER) {
      var request = Keys.derive(secret, 0, Requests.signature(intent), intent.getRequest());
      return note.setRequest(Keys.number(request)).build();
    }
    int match = wait instanceof Wait.Matching ? wait.event().getDigest() : 0;
    return note.setRequest(Keys.mix(intent.getTimeoutMillis(), match))
        .setProgram(names.program())
        .setLine(branch.location().toString().hashCode())
        .build();
  }
}
