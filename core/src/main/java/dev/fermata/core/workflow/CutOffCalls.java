package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.journal.CallNote;
import dev.fermata.core.schema.journal.MatchNote;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what becomes of the calls and timers that a rewind has cut off, which are those in the
 * call table that this run has not asked for.
 *
 * <ul>
 *   <li>A call whose key is new takes over one with the same operation and request. It does so only
 *       when that answer is next in the order of answers. So races keep their winners, and the
 *       branch that first made the call has had its chance to make it again. While that branch
 *       waits for another call, the answer is kept for it, unless a rehearsal shows that it will
 *       not ask.
 *   <li>A timer counts only for the same wait at the same line, and only if it was started after
 *       every call and timer that its branch has since waited for. Otherwise a new one is started.
 *       If the old one had won a race, the losers wait for the new one. A timer that has expired
 *       also starts again if it would leave a new branch no time, or if it was for another item of
 *       a loop.
 *   <li>A timer that had beaten a call which nobody cancelled does not start again if that call
 *       would then overtake it. {@link Bystanders} cannot.
 *   <li>A sleep that was for other {@link LoopItems} starts again, unless it may be in a race.
 *   <li>A call that had lost a race waits while one of the {@link Winners} is on its way.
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

  /** How many more reads than usual may go before answers, while calls are still cut off. */
  private static final int MAX_EXTRA_READS = 20_000;

  private final KnownCalls calls;
  private final Notes notes;
  private final Names names;
  private final ByteString secret;
  private final Map<Long, List<ByteString>> cutOffByRequest = new HashMap<>();
  private final Map<Long, Deque<Held>> heldCalls = new LinkedHashMap<>();
  private final Deque<Held> heldTimers = new ArrayDeque<>();

  /** Sleeps that have found the timer of another item. */
  private final Deque<Held> inherited = new ArrayDeque<>();

  private final BooleanSupplier hasPrivateChannels;

  /** Offers that are kept back for the branches that made those calls. */
  private final List<Offer> reserved = new ArrayList<>();

  /** For each timer that is being waited out again, the calls that had lost to it. */
  private final Map<ByteString, List<Held>> losers = new HashMap<>();

  private final Winners winners;
  private final Bystanders bystanders;

  /** The calls that wait for the winners of their races. */
  private final List<Held> outrun = new ArrayList<>();

  private final PriorityQueue<Offer> offers =
      new PriorityQueue<>(Comparator.comparingInt(Offer::answeredAs));

  /** The calls that this run may not have made yet. Null until that is first asked. */
  private @Nullable Deque<CallNote> unclaimed;

  /** The timers whose waits began before the rewind's cut. They keep their deadlines. */
  private final Set<ByteString> uncutTimers = new HashSet<>(0);

  /** The timers that had expired when a rewound workflow came to wait for them. */
  private final Set<ByteString> expiredTimers = new HashSet<>(0);

  private int extraReads;

  CutOffCalls(
      KnownCalls calls, Names names, ByteString secret, BooleanSupplier hasPrivateChannels) {
    this.hasPrivateChannels = hasPrivateChannels;
    this.calls = calls;
    this.notes = calls.notes();
    this.names = names;
    this.secret = secret;
    winners = new Winners(calls, names);
    bystanders = new Bystanders(notes);
  }

  Bystanders bystanders() {
    return bystanders;
  }

  Winners winners() {
    return winners;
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
      held =
          isOfAnotherWait(key, note, branch.latestCall)
              && heldTimers.add(new Held(branch, wait, note));
      if (held && isSameWait(Objects.requireNonNull(notes.call(key)), note)) {
        branch.replacedTimers =
            Stream.concat(branch.replacedTimers.stream(), Stream.of(key)).toList();
      }
      branch.replacedTimers.forEach(old -> losers.putIfAbsent(old, new ArrayList<>()));
      if (!held && notes.isFull()) {
        names.waitsForTimer(branch, note);
      }
      if (names.isReplaying() && calls.wasAnsweredBeforeTheRewind(key)) {
        uncutTimers.add(key);
      } else if (!names.isReplaying() && calls.wasEverRewound() && hasExpired(key)) {
        expiredTimers.add(key);
      }
      held = held || (isOfOtherItems(key, note) && inherited.add(new Held(branch, wait, note)));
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

  /** Called when a branch's wait for a call or timer has ended. */
  void detached(Branch branch, Intent intent, boolean cancelled) {
    for (var timer : branch.replacedTimers) {
      release(Objects.requireNonNullElse(losers.remove(timer), List.of()));
    }
    branch.replacedTimers = List.of();
    var key = intent.getCall();
    winners.heldBack.remove(key);
    if (cancelled && intent.getKind() != Intent.Kind.TIMER && notes.call(key) != null) {
      var note = MatchNote.newBuilder().setMatch(Keys.number(key)).setCancelled(true);
      note.setAfterARead(notes.isFull() && winners.afterARead);
      notes.add(note.setAfter(names.lastAnswer).build());
    }
  }

  /** Whether a wait was cancelled when a timer ended, and that timer has been started again. */
  boolean lostToARunningTimer(MatchNote wait) {
    return wait.getCancelled() && losers.containsKey(wait.getAfter());
  }

  /**
   * Whether a long row of reads may go on. It may lead to a cut-off call that had won a race, which
   * an answer in between would take from it.
   */
  boolean allowsAnotherRead(int readsInARow) {
    if (unclaimed == null) {
      unclaimed = new ArrayDeque<>(notes.calls());
    }
    while (!unclaimed.isEmpty()
        && (names.isUsed(unclaimed.element().getCall())
            || !calls.isRecorded(unclaimed.element().getCall()))) {
      unclaimed.remove();
    }
    return !unclaimed.isEmpty() && readsInARow < MAX_EXTRA_READS && extraReads++ < MAX_EXTRA_READS;
  }

  /** Makes every later wait under this key take its whole time. */
  void retire(ByteString timer) {
    var _ = calls.memo(keyOfMemo("retired", timer), ByteString.EMPTY);
  }

  /** The calls whose answers are kept back for the branches that made them. */
  List<ByteString> reserved() {
    return reserved.stream().map(Offer::key).toList();
  }

  /** Lets any branch have the answer to this call. */
  void unreserve(ByteString call) {
    var _ = calls.memo(keyOfMemo("unreserved", call), ByteString.EMPTY);
  }

  private ByteString keyOfMemo(String purpose, ByteString key) {
    return Keys.derive(secret, 0, purpose, key);
  }

  /** Notes that the branch has had the answer to this call or timer. */
  void answered(Branch branch, ByteString key) {
    var note = notes.call(key);
    // The later timers keep their deadlines after a new item's sleep, as they may be in races.
    if (note != null
        && (note.getLoopItems() == 0 || calls.answerTo(keyOfMemo("new item", key)) == null)) {
      branch.follow(note.getOrder());
    }
    names.lastAnswer = key;
    boolean isTimer = !(branch.waitingFor instanceof Wait.Calling);
    if (isTimer && notes.isFull() && calls.severalAwaited() && notes.match(endOf(key)) == null) {
      notes.add(
          MatchNote.newBuilder().setMatch(endOf(key)).setLastOrder(notes.lastOrder()).build());
    }
  }

  /** Identifies the note on a timer that ended while other calls or timers were awaited. */
  private static long endOf(ByteString timer) {
    return Keys.mix(Keys.number(timer), "ended".hashCode());
  }

  /** Whether the call or timer had started when this timer ended, and went on after that. */
  private boolean outlasted(CallNote call, ByteString timer) {
    var end = notes.match(endOf(timer));
    var key = call.getCall();
    return end != null
        && call.getOrder() <= end.getLastOrder()
        && calls.isRecorded(key)
        && calls.answeredAs(key) > calls.answeredAs(timer)
        && !lostTo(key, timer)
        && !(call.getProgram() != 0 && isCancelled(key));
  }

  private List<CallNote> outlasting(ByteString timer) {
    return notes.match(endOf(timer)) == null
        ? List.of()
        : notes.calls().stream().filter(call -> outlasted(call, timer)).toList();
  }

  /** Whether nobody heeds the call, and no parent of its branch can end before this one does. */
  private boolean isOfABystander(CallNote call, Branch waiter) {
    var maker = call.getProgram() == 0 ? names.living(call.getPath()) : null;
    return maker != null
        && maker.parent != null
        && waiter.isWithin(maker.parent.number())
        && bystanders.isUnheeded(call);
  }

  private boolean lostTo(ByteString call, ByteString timer) {
    var earlier = notes.match(Keys.number(call));
    return earlier != null && earlier.getCancelled() && earlier.getAfter().equals(timer);
  }

  /**
   * Whether a timer that only a new call before it would start again must stay expired. So it is if
   * it had won a race on a private channel, and a rival that also begins after the new call would
   * get its old, late answer at once.
   */
  private boolean mustStayAhead(Held timer) {
    var key = timer.note().getCall();
    var known = Objects.requireNonNull(notes.call(key));
    var end = notes.match(endOf(key));
    if (end == null
        || !hasPrivateChannels.getAsBoolean()
        || !hasExpired(key)
        || isOfAnotherWait(key, timer.note(), 0)
        || isOfOtherItems(key, timer.note())) {
      return false;
    }
    var root = timer.branch();
    boolean isHeard = isOnAPrivateChannel(root.waitingFor);
    while (root.parent != null) {
      root = root.parent;
      isHeard |= isOnAPrivateChannel(root.waitingFor);
    }
    Predicate<Branch> isOldRival =
        it -> {
          var awaited = awaitedBy(it);
          var call = awaited == null ? null : notes.call(awaited.getCall());
          return it != timer.branch()
              && it.latestCall > known.getOrder()
              && call != null
              && call.getProgram() == 0
              && call.getOrder() <= end.getLastOrder()
              && !lostTo(call.getCall(), key);
        };
    if (!isHeard || !anyWithin(root, isOldRival)) {
      return false;
    }
    // Nothing says whether a match has outlasted the timer too, also one that follows an old call.
    Predicate<Branch> matches =
        it -> it.waitingFor instanceof Wait.Matching match && match.involvesSpace();
    boolean mayMatch =
        anyWithin(root, it -> it != timer.branch() && matches.test(it))
            || anyWithin(root, isOldRival.and(this::goesOnAfterItsCall));
    return outlasting(key).stream().anyMatch(it -> mayMatch || !isOfABystander(it, timer.branch()));
  }

  private boolean goesOnAfterItsCall(Branch branch) {
    var key = Objects.requireNonNull(awaitedBy(branch)).getCall();
    return !bystanders.isUnheeded(Objects.requireNonNull(notes.call(key)));
  }

  private boolean hasExpired(ByteString timer) {
    return calls.answerTo(timer) != null && !isCancelled(timer);
  }

  /** Returns the place of the next answer that a branch can get, or the largest int if none can. */
  int nextAnswer() {
    if (first(heldTimers) != null || first(inherited) != null) {
      return 0;
    }
    var offer = firstOffer();
    var intent = awaitedBy(calls.nextAnswered());
    return Math.min(
        offer == null ? Integer.MAX_VALUE : offer.answeredAs(),
        intent == null ? Integer.MAX_VALUE : calls.answeredAs(intent.getCall()));
  }

  /** Returns the move that must come before the next answer is delivered, if there is one. */
  @Nullable Move nextMove() {
    for (Held timer; (timer = first(heldTimers)) != null; heldTimers.remove()) {
      if (!mustStayAhead(timer)) {
        return toSuccessor(timer.branch(), timer.note().getCall());
      }
      calls.release(timer.note().getCall());
    }
    var restart = settleInheritedSleeps();
    if (restart != null) {
      return restart;
    }
    var offer = firstOffer();
    for (Branch branch; (branch = calls.nextAnswered()) != null; ) {
      var wait = Objects.requireNonNull(branch.waitingFor);
      var intent = Objects.requireNonNull(wait.awaitedCall());
      var key = intent.getCall();
      var earlier = notes.match(Keys.number(key));
      if (offer != null && offer.answeredAs() <= calls.answeredAs(key)) {
        return accept(offer);
      } else if (intent.getKind() == Intent.Kind.TIMER && leavesNoTime(branch, wait, key)) {
        retire(key);
        branch.replacedTimers =
            Stream.concat(branch.replacedTimers.stream(), Stream.of(key)).toList();
        return toSuccessor(branch, key);
      } else if (earlier != null && lostToARunningTimer(earlier)) {
        calls.hold(key);
        var loser = new Held(branch, wait, note(branch, wait, intent));
        Objects.requireNonNull(losers.get(earlier.getAfter())).add(loser);
      } else if (earlier != null && winners.outrun(branch, earlier)) {
        calls.hold(key);
        winners.heldBack.add(key);
        outrun.add(new Held(branch, wait, note(branch, wait, intent)));
      } else if (isRepeated(intent, key)) {
        return toSuccessor(branch, key);
      } else if (!isWantedAgain(intent)) {
        return null;
      } else if (isWithdrawn(key)) {
        return toSuccessor(branch, key);
      } else {
        calls.reopen(key);
      }
    }
    var move = offer == null ? settleHeldCalls() : accept(offer);
    return move == null && releaseLosers() ? nextMove() : move;
  }

  /** Starts one such sleep again. Those that it passes keep their timers for good. */
  private @Nullable Move settleInheritedSleeps() {
    for (Held sleep; (sleep = first(inherited)) != null; ) {
      inherited.remove();
      var key = sleep.note().getCall();
      if (!hasSlept(sleep.note()) && !mayRace(sleep.branch())) {
        retire(key);
        var move = toSuccessor(sleep.branch(), key);
        var _ = calls.memo(keyOfMemo("new item", move.key()), ByteString.EMPTY);
        return move;
      }
      int order = Objects.requireNonNull(notes.call(key)).getOrder();
      notes.add(sleep.note().toBuilder().setOrder(order).build());
      calls.release(key);
    }
    return null;
  }

  /** Whether an earlier run has waited out this sleep for the same items, under another key. */
  private boolean hasSlept(CallNote sleep) {
    return notes.sleepsLike(sleep).stream().anyMatch(key -> !names.isUsed(key) && hasExpired(key));
  }

  /**
   * Whether another branch could overtake this one. That may always matter, since they can race for
   * a shared tuple, or their parent can ask later which was first.
   */
  private static boolean mayRace(Branch branch) {
    var root = branch;
    while (root.parent != null) {
      root = root.parent;
    }
    return anyWithin(root, it -> it != branch && !onlyJoins(it));
  }

  private static boolean onlyJoins(Branch branch) {
    return branch.waitingFor instanceof Wait.Joining || branch.waitingFor instanceof Wait.Closing;
  }

  /**
   * Whether a cut-off timer that has long expired would end a wait that a new branch might end
   * first: one beneath its branch, or in a race with it, or any if the wait is on a private
   * channel. Nothing older may be able to overtake the timer, or a race would get another winner.
   */
  private boolean leavesNoTime(Branch branch, Wait wait, ByteString timer) {
    if (!notes.isFull()
        || !(calls.wasAnsweredBeforeTheRewind(timer) || expiredTimers.contains(timer))
        || uncutTimers.contains(timer)) {
      return false;
    }
    boolean hearsAll = isOnAPrivateChannel(wait);
    var top = branch;
    for (var above = branch.parent; above != null; above = above.parent) {
      if (hearsAll
          || isOnAPrivateChannel(above.waitingFor)
          || (above.waitingFor instanceof Wait.Joining it && it.enough() < it.members().size())) {
        top = above;
      }
    }
    var root = top;
    while (root.parent != null) {
      root = root.parent;
    }
    return anyWithin(top, it -> it != branch && isNewAndCalling(it))
        && !anyWithin(root, it -> it != branch && mayOvertake(it, timer))
        && outlasting(timer).isEmpty();
  }

  private static boolean anyWithin(Branch top, Predicate<Branch> test) {
    var pending = new ArrayDeque<>(List.of(top));
    for (Branch branch; (branch = pending.poll()) != null; pending.addAll(branch.children())) {
      if (branch.outcome == null && test.test(branch)) {
        return true;
      }
    }
    return false;
  }

  /** Whether it waits for a service, and has made no call in an earlier run. */
  private boolean isNewAndCalling(Branch branch) {
    return branch.parkedAs > 0
        && branch.waitingFor instanceof Wait.Calling(var intent, _)
        && intent.getKind() != Intent.Kind.TIMER
        && calls.isNewAndOpen(intent.getCall())
        && notes.callsOf(branch.path).stream().allMatch(calls::isNew);
  }

  /** Whether it could go on while the timer runs again, for a reason that is not new. */
  private boolean mayOvertake(Branch branch, ByteString timer) {
    if (branch.waitingFor instanceof Wait.Calling(var intent, _)) {
      return !lostTo(intent.getCall(), timer) && !isNewAndCalling(branch);
    }
    return branch.waitingFor instanceof Wait.Matching it
        ? it.involvesSpace() || it.timer() != null
        : !(branch.waitingFor instanceof Wait.Joining);
  }

  private static boolean isOnAPrivateChannel(@Nullable Wait wait) {
    return wait instanceof Wait.Matching it && it.wants().stream().anyMatch(want -> !want.shared());
  }

  /**
   * Releases the calls whose winners are no longer on their way. Returns whether there were any.
   */
  private boolean releaseLosers() {
    return outrun.removeIf(
        loser -> {
          var key = loser.note().getCall();
          var earlier = Objects.requireNonNull(notes.match(Keys.number(key)));
          if (loser.stillWaits() && winners.outrun(loser.branch(), earlier)) {
            return false;
          }
          winners.heldBack.remove(key);
          release(List.of(loser));
          return true;
        });
  }

  private Move accept(Offer offer) {
    var waiting = Objects.requireNonNull(heldCalls.get(offer.request()));
    return new Move(waiting.getFirst().branch(), offer.key());
  }

  /** Looks at the reserved offers again. A held call that has none left is new. */
  private @Nullable Move settleHeldCalls() {
    offers.addAll(reserved);
    reserved.clear();
    var offer = firstOffer();
    if (offer != null) {
      return accept(offer);
    }
    if (!heldCalls.isEmpty()) {
      var undecided = new HashSet<Long>();
      reserved.forEach(it -> undecided.add(it.request()));
      heldCalls.forEach((request, held) -> release(undecided.contains(request) ? List.of() : held));
      heldCalls.keySet().retainAll(undecided);
    }
    return null;
  }

  private void release(Collection<Held> held) {
    held.stream().filter(Held::stillWaits).forEach(it -> calls.release(it.note().getCall()));
  }

  private static @Nullable Held first(Deque<Held> held) {
    while (!held.isEmpty() && !held.peek().stillWaits()) {
      held.remove();
    }
    return held.peek();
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

  /** Whether a once call must take a new key, since a migration has given this one up. */
  private boolean isRepeated(Intent intent, ByteString key) {
    var answer = calls.answerTo(key);
    return intent.getKind() == Intent.Kind.ONCE && answer != null && answer.getRepeatable();
  }

  private Move toSuccessor(Branch branch, ByteString key) {
    var next = key;
    do {
      next = names.untaken(names.successor(next));
    } while (names.isUsed(next));
    return new Move(branch, next);
  }

  /** Returns the earliest cut-off call that a branch wants and may have. */
  private @Nullable Offer firstOffer() {
    for (Offer offer; (offer = offers.peek()) != null; offers.remove()) {
      if (!names.isUsed(offer.key()) && isWanted(offer.request())) {
        if (!isReserved(offer)) {
          return offer;
        }
        reserved.add(offer);
      }
    }
    return null;
  }

  /** Whether the branch that made the call may get there again, once a service has answered it. */
  private boolean isReserved(Offer offer) {
    var maker = names.living(Objects.requireNonNull(notes.call(offer.key())).getPath());
    if (maker == null || calls.answerTo(keyOfMemo("unreserved", offer.key())) != null) {
      return false;
    }
    var asker = Objects.requireNonNull(heldCalls.get(offer.request())).getFirst().branch();
    var pending = new ArrayDeque<>(List.of(maker));
    for (Branch branch; (branch = pending.poll()) != null; ) {
      if (branch.waitingFor instanceof Wait.Calling(var intent, _)
          && !calls.isHeld(intent.getCall())) {
        return true;
      } else if (!asker.isWithin(branch.number())) {
        pending.addAll(branch.children());
      }
    }
    return false;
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
    cutOff.removeIf(key -> isRepeated(Objects.requireNonNull(call.asked().awaitedCall()), key));
    if (cutOff.isEmpty()) {
      return false;
    }
    if (!isWanted(request)) {
      cutOff.forEach(key -> offers.add(new Offer(key, request, calls.answeredAs(key))));
    }
    return heldCalls.computeIfAbsent(request, _ -> new ArrayDeque<>()).add(call);
  }

  /** A cancelled timer is of no other wait, since it starts afresh anyway. */
  private boolean isOfAnotherWait(ByteString key, CallNote wanted, int latestCall) {
    var known = notes.call(key);
    return known != null
        && !isCancelled(key)
        && (!isSameWait(known, wanted)
            || (known.getProgram() == wanted.getProgram() && known.getItem() != wanted.getItem())
            || known.getOrder() < latestCall
            || (notes.isFull() && calls.answerTo(keyOfMemo("retired", key)) != null));
  }

  private boolean isOfOtherItems(ByteString key, CallNote wanted) {
    var known = notes.call(key);
    return known != null
        && known.getLoopItems() != 0
        && wanted.getLoopItems() != 0
        && known.getLoopItems() != wanted.getLoopItems()
        && known.getProgram() == wanted.getProgram()
        && !isCancelled(key);
  }

  private static boolean isSameWait(CallNote known, CallNote wanted) {
    return known.getRequest() == wanted.getRequest()
        && (known.getProgram() != wanted.getProgram() || known.getLine() == wanted.getLine());
  }

  private void noteIfUnknown(CallNote note) {
    var known = notes.call(note.getCall());
    if (known == null) {
      notes.started(note);
    } else if (known.getProgram() != note.getProgram()
        || known.getPath() != note.getPath()
        || (known.getOperation() == 0 && note.getOperation() != 0)) {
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
      note.setOperation(notes.isFull() ? Requests.operation(intent) : 0);
      note.addAllDraws(branch.recentDraws.asList());
      return note.setRequest(Keys.request(secret, intent)).setPath(branch.path).build();
    }
    if (notes.isFull() && wait instanceof Wait.Sleeping) {
      note.setLoopItems(LoopItems.of(branch));
    }
    int match = wait instanceof Wait.Matching ? wait.event().getDigest() : 0;
    return note.setRequest(Keys.mix(intent.getTimeoutMillis(), match))
        .setProgram(names.program())
        .setLine(branch.timerStack)
        .setItem(branch.item)
        .build();
  }
}
