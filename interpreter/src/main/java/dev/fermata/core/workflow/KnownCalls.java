package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.CallFacts;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.service.OnceDeeds;
import dev.fermata.core.workflow.format.OldNotes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A worker's copy of a workflow's call table: its calls, timers and memos, and their answers. The
 * table is separate from the journal and survives a rewind. A call that is made again attaches to
 * its existing entry, and answers are delivered in their original order.
 *
 * <p>The limits count only the entries that the present run has <em>used</em>. Of the others, the
 * oldest that are neither deeds, prepares nor {@linkplain Keys#lasting lasting} memos are evicted
 * when they grow too many.
 */
public final class KnownCalls {

  private final Map<ByteString, KnownCall> entries = new LinkedHashMap<>();

  /** The keys of the timers that restart each timer. */
  private Map<ByteString, List<ByteString>> restarts = Map.of();

  private final AnswerQueue deliverable = new AnswerQueue();
  private final List<KnownCall> unrecorded = new ArrayList<>();
  private final List<KnownCall> abandoned = new ArrayList<>();
  private UndrainedRecords undrained = new UndrainedRecords();
  private final KnownMessages messages = new KnownMessages();

  private int answers;
  private int waiters;
  private int used;
  private int lastingMemos;
  private long answerBytes;
  private long usedAnswerBytes;
  private long awaitedBytes;
  private ByteString latestDeed = ByteString.EMPTY;
  private ByteString latestFiring = ByteString.EMPTY;
  private boolean hasMarkedTimers;
  private boolean hasMemos;

  /** Null until there is a prepare. */
  private @Nullable KnownPrepares prepares;

  private KnownCalls() {}

  public static KnownCalls of(History history) {
    var calls = new KnownCalls();
    var oldRequests = OldNotes.requests(history.getAnswersList());
    for (var facts : history.getFactsList()) {
      var old = facts.getKind() == Intent.Kind.TIMER ? null : oldRequests.get(facts.getCall());
      calls.setFacts(
          calls.entry(facts.getCall()),
          old == null ? facts : facts.toBuilder().setIdentity(old).build());
      if (facts.hasPrepare()) {
        calls.prepares().add(facts.getCall(), facts.getPrepare());
      }
    }
    history.getAnswersList().forEach(calls::answer);
    history.getOpenCallsList().forEach(key -> calls.entry(key).recorded = true);
    for (int i = 0; i < history.getOpenTimeoutsMillisCount(); i++) {
      calls.entry(history.getOpenCalls(i)).timeoutMillis = history.getOpenTimeoutsMillis(i);
    }
    history.getUnsentMemosList().forEach(it -> calls.replaceMemo(it.getCall(), it.getRequest()));
    calls.evictUndrainedMemos();
    return calls;
  }

  /** Whether a service gave this answer. Such an answer is never replaced. */
  static boolean isResponse(Answer answer) {
    return answer.getKind() == Answer.Kind.VALUE || answer.getKind() == Answer.Kind.FAILED;
  }

  /** The same calls and answers, for another run. */
  KnownCalls detachedCopy() {
    var copy = new KnownCalls();
    for (var entry : entries.values()) {
      if (entry.recorded) {
        var same = copy.entry(entry.key);
        same.recorded = true;
        copy.setFacts(same, entry.labelledFacts());
        same.answer = entry.answer;
        same.place = entry.place;
        same.timeoutMillis = entry.timeoutMillis;
      }
    }
    copy.undrained = undrained.copy();
    copy.messages.addAll(messages);
    copy.answers = answers;
    copy.hasMemos = hasMemos;
    copy.lastingMemos = lastingMemos;
    copy.answerBytes = answerBytes;
    copy.latestDeed = latestDeed;
    copy.latestFiring = latestFiring;
    copy.prepares = prepares == null ? null : prepares.copy();
    copy.evictUndrainedMemos();
    return copy;
  }

  void answer(Answer answer) {
    if (answer.getKind() == Answer.Kind.ACCEPTED) {
      return;
    }
    var entry = entry(answer.getCall());
    var old = entry.answer;
    // A reopened call or timer may hear again that it was given up. Its answer then replaces that.
    boolean outdated =
        old != null
            && (old.getKind() == Answer.Kind.CANCELLED || old.getKind() == Answer.Kind.TIMED_OUT)
            && !old.getWithdrawn()
            && !old.equals(answer);
    if (outdated) {
      deliverable.remove(entry);
    }
    if (old == null || outdated) {
      entry.wantedAgain = false;
      entry.recorded = true;
      setAnswer(entry, answer);
      if (answer.hasEnvelope()) {
        messages.add(answer);
      }
      if (isResponse(answer) && entry.facts != null && Ledger.isDeed(entry.facts)) {
        latestDeed = entry.key;
      } else if (entry.hasFired()) {
        latestFiring = entry.key;
      }
      enqueue(entry);
    }
  }

  public @Nullable Answer answerTo(ByteString key) {
    var entry = entries.get(key);
    return entry == null ? null : entry.answer;
  }

  /** Returns the place of the call's answer in the order of answers, from 1. 0 if it has none. */
  int placeOf(ByteString key) {
    var entry = key.isEmpty() ? null : entries.get(key);
    return entry == null || entry.answer == null ? 0 : entry.place;
  }

  boolean hasFired(ByteString timer) {
    var entry = entries.get(timer);
    return entry != null && entry.hasFired();
  }

  /** This timer or a restart of it, whichever fired first after that place among the answers. */
  Optional<KnownCall> firstFired(ByteString timer, int after) {
    return Stream.concat(Stream.of(timer), restartsOf(timer).stream())
        .map(entries::get)
        .filter(it -> it != null && it.hasFiredFor(timer) && it.place > after)
        .min(Comparator.comparingInt(it -> it.place));
  }

  List<ByteString> restartsOf(ByteString timer) {
    return restarts.getOrDefault(timer, List.of());
  }

  /** Returns the key whose answer came later. */
  ByteString later(ByteString one, ByteString other) {
    return !other.isEmpty() && placeOf(other) > placeOf(one) ? other : one;
  }

  /** False only if no memo is recorded, so that their keys need not be derived. */
  boolean hasMemos() {
    return hasMemos;
  }

  boolean isWaived(ByteString key) {
    var facts = factsOf(key);
    return facts != null && facts.getWaived();
  }

  /** The key of the deed whose response came last, or empty. */
  ByteString latestDeed() {
    return latestDeed;
  }

  /** The key of the timer that fired last, or empty. */
  ByteString latestFiring() {
    return latestFiring;
  }

  public boolean isRecorded(ByteString key) {
    var entry = entries.get(key);
    return entry != null && entry.recorded;
  }

  public boolean isUsed(ByteString key) {
    var entry = entries.get(key);
    return entry != null && entry.used;
  }

  boolean isAwaited(ByteString key) {
    var entry = entries.get(key);
    return entry != null && entry.waiter != null;
  }

  boolean hasPrepares() {
    return prepares != null;
  }

  KnownPrepares prepares() {
    prepares = prepares == null ? new KnownPrepares() : prepares;
    return prepares;
  }

  boolean isReleased(ByteString key) {
    return prepares != null && prepares.isReleased(key);
  }

  /** Returns the facts of a call or timer that the home has, or null. */
  @Nullable CallFacts factsOf(ByteString key) {
    var entry = entries.get(key);
    return entry == null || !entry.recorded ? null : entry.facts;
  }

  /** Returns the facts of all calls and timers that the home has. */
  public List<CallFacts> facts() {
    var all = new ArrayList<CallFacts>(entries.size());
    for (var entry : entries.values()) {
      if (entry.recorded && entry.facts != null) {
        all.add(entry.facts);
      }
    }
    return all;
  }

  /**
   * Returns the value recorded under this key. The first time, records and returns {@code fresh}.
   */
  ByteString memo(ByteString key, ByteString fresh) {
    var known = answerTo(key);
    if (known == null) {
      replaceMemo(key, fresh);
    }
    markUsed(entry(key));
    return known == null ? fresh : known.getBody();
  }

  /**
   * Records a value, which takes the next place among the answers. It counts towards no limit, and
   * may be evicted unless its key is a lasting one.
   */
  void replaceMemo(ByteString key, ByteString value) {
    var entry = entry(key);
    var memo = Intent.newBuilder().setCall(key).setKind(Intent.Kind.MEMO).setRequest(value);
    undrained.addMemo(memo.setReopen(entry.recorded).build());
    entry.recorded = true;
    setAnswer(entry, Answer.newBuilder().setCall(key).setBody(value).build());
  }

  /** Like {@link #replaceMemo}, unless the memo has this value already. */
  void updateMemo(ByteString key, ByteString value) {
    var known = answerTo(key);
    if (known == null || !known.getBody().equals(value)) {
      replaceMemo(key, value);
    }
  }

  /** Makes the branch wait under this key. Nothing follows from that until {@link #use}. */
  void attach(Intent intent, Branch waiter) {
    var entry = entry(intent.getCall());
    entry.waiter = waiter;
    entry.intent = intent;
    waiters++;
    entry.awaitedBytes = intent.getRequest().size() + intent.getHttp().getSerializedSize();
    awaitedBytes += entry.awaitedBytes;
    prepares = intent.hasPrepares() ? prepares() : prepares;
  }

  /** Gives an entry to this run, so that its waiter's call is sent or its answer delivered. */
  void use(ByteString key) {
    var entry = entry(key);
    markUsed(entry);
    enqueue(entry);
  }

  void waive(ByteString deed) {
    var facts = factsOf(deed);
    if (facts != null) {
      replaceFacts(facts.toBuilder().setWaived(true).build());
    }
  }

  void replaceFacts(CallFacts facts) {
    var entry = entry(facts.getCall());
    if (!facts.equals(entry.facts)) {
      undrained.addFacts(facts);
      count(entry, -1);
      setFacts(entry, facts);
      count(entry, 1);
    }
  }

  /** Has a keyed call sent again, in place of delivering the news that it was given up. */
  void reopen(ByteString key) {
    var entry = entry(key);
    deliverable.remove(entry);
    entry.wantedAgain = true;
    enqueue(entry);
  }

  void detach(ByteString key) {
    var entry = entry(key);
    waiters--;
    awaitedBytes -= entry.awaitedBytes;
    entry.awaitedBytes = 0;
    entry.waiter = null;
    entry.intent = null;
    if (!entry.recorded) {
      used -= entry.used ? 1 : 0;
      entries.remove(key);
    } else if (entry.answer == null && entry.used) {
      abandoned.add(entry);
    }
  }

  AnswerQueue deliverable() {
    return deliverable;
  }

  /** The names of the mailboxes that have messages. */
  Set<String> mailboxes() {
    return messages.mailboxes();
  }

  @Nullable Answer message(String mailbox, int number) {
    return messages.find(mailbox, number);
  }

  int waiters() {
    return waiters;
  }

  boolean anyAwaited() {
    return waiters > 0;
  }

  void checkBudget(Branch latest) {
    Budget.CALLS.check(used, latest);
    Budget.UNSENT_BYTES.check(awaitedBytes, latest);
  }

  /** A home allows a rewound workflow more, since it cannot tell which answers are cut off. */
  void checkAnswerBytes(Branch receiver) {
    Budget.ANSWER_BYTES.check(usedAnswerBytes, receiver);
  }

  /** Returns the branch of the first call or timer of the next drain that passes the test. */
  public @Nullable Branch firstSender(Predicate<Intent> test) {
    for (var entry : unrecorded) {
      if (entry.needsIntent() && test.test(Objects.requireNonNull(entry.intent))) {
        return entry.waiter;
      }
    }
    return null;
  }

  /**
   * Returns the pause for a new call that breaks the rule of {@link OnceDeeds}, or null. The
   * program gets no exception, since it might take that for its service's refusal.
   */
  @Nullable Stop refusedOnceDeed() {
    for (var entry : unrecorded) {
      var call = entry.needsIntent() && !entry.recorded ? entry.intent : null;
      if (call != null && OnceDeeds.isRefused(call)) {
        return new Stop(
            Stop.REPEATABLE_METHOD,
            "%s: The call was not sent. %s Then deploy, and migrate this workflow."
                .formatted(
                    Objects.requireNonNull(entry.waiter).location(),
                    OnceDeeds.explain(call.getHttp().getMethod())));
      }
    }
    return null;
  }

  boolean hasUrgentChanges() {
    return firstSender(_ -> true) != null || hasCancels();
  }

  boolean cancelsADeed() {
    return !abandoned.isEmpty()
        && abandoned.stream()
            .anyMatch(it -> it.answer == null && it.facts != null && Ledger.isDeed(it.facts));
  }

  /** Whether the next drain would send no call, and cancel nothing. */
  boolean onlyStartsTimers() {
    return firstSender(it -> it.getKind() != Intent.Kind.TIMER) == null && !hasCancels();
  }

  /**
   * Drains the new calls and timers but for deeds that a debt holds back, and the cancellations.
   *
   * @param factsOfNew says what later runs must know of one
   */
  void drainCalls(
      Progress.Builder progress, Ledger ledger, BiFunction<Branch, Intent, CallFacts> factsOfNew) {
    var heldBack = ledger.heldBack();
    int waiting = 0;
    for (int i = 0; i < unrecorded.size(); i++) {
      var entry = unrecorded.get(i);
      var intent = entry.needsIntent() ? entry.intent : null;
      if (intent != null && heldBack.test(intent)) {
        unrecorded.set(waiting++, entry);
      } else if (intent != null) {
        if (!entry.recorded) {
          setFacts(entry, factsOfNew.apply(Objects.requireNonNull(entry.waiter), intent));
          entry.sent = Ledger.isDeed(intent) ? Descriptions.enoughForALabel(intent) : null;
          progress.addFacts(Objects.requireNonNull(entry.facts));
        }
        progress.addIntents(BusinessKeys.asFirstSent(drain(entry, intent), entry.facts));
      }
    }
    unrecorded.subList(waiting, unrecorded.size()).clear();
    for (var entry : abandoned) {
      if (entry.answer == null) {
        progress.addCancels(entry.key);
      }
    }
    abandoned.clear();
  }

  /**
   * Notes that the timers which this run has not used are another run's. Once is enough, since a
   * run uses all that it adds.
   */
  void markCutOffTimers() {
    if (hasMarkedTimers) {
      return;
    }
    hasMarkedTimers = true;
    for (var entry : entries.values()) {
      var facts = entry.facts;
      if (!entry.used
          && facts != null
          && facts.getKind() == Intent.Kind.TIMER
          && !facts.getCutOff()) {
        entry.facts = facts.toBuilder().setCutOff(true).build();
        undrained.addFacts(entry.facts);
      }
    }
  }

  /** Adds the new memos and facts. */
  void addRecordsTo(Progress.Builder progress) {
    undrained.addTo(progress);
  }

  void drainRecords(Progress.Builder progress) {
    addRecordsTo(progress);
    undrained.clear();
  }

  /**
   * Once the unused entries are half again as many as one run may have, evicts the oldest down to
   * that limit. An open one is cancelled, and can go the next time. Must not be called in a replay,
   * which has yet to use some.
   *
   * @return the requests of the evicted questions that could not simply be sent again
   */
  List<Long> evict(Progress.Builder progress) {
    if (!hasSpare(1.5)) {
      return List.of();
    }
    var questions = new ArrayList<Long>();
    boolean overCount = spareEntries() > Budget.CALLS.most();
    for (var each = entries.values().iterator(); each.hasNext() && hasSpare(1); ) {
      var entry = each.next();
      boolean stays =
          Keys.isLasting(entry.key)
              || (prepares != null && prepares.has(entry.key))
              || (entry.facts != null && Ledger.isDeed(entry.facts));
      if (entry.used || entry.waiter != null || stays || !(overCount || entry.bytes() > 0)) {
        continue;
      }
      if (entry.answer == null) {
        progress.addCancels(entry.key);
      } else {
        count(entry, -1);
        each.remove();
        progress.addEvictions(entry.key);
        if (entry.facts != null
            && (isResponse(entry.answer) || entry.facts.getKind() == Intent.Kind.ONCE)) {
          questions.add(entry.facts.getIdentity());
        }
      }
    }
    return questions;
  }

  /** Returns the keys that this run has used. */
  long[] save() {
    return entries.values().stream()
        .filter(entry -> entry.used && entry.recorded)
        .mapToLong(entry -> Keys.number(entry.key))
        .toArray();
  }

  void restore(long[] saved) {
    var numbers = Arrays.stream(saved).boxed().collect(Collectors.toSet());
    for (var entry : entries.values()) {
      if (numbers.contains(Keys.number(entry.key))) {
        markUsed(entry);
      }
    }
  }

  private Intent drain(KnownCall entry, Intent asked) {
    // A call that comes from a checkpoint of format 8 does not say that it keeps its timeout.
    boolean keepsTimeout = !entry.isTimer() && asked.getTimeoutMillis() > 0;
    var intent =
        entry.recorded || keepsTimeout != asked.getKeepsTimeout()
            ? asked.toBuilder().setReopen(entry.recorded).setKeepsTimeout(keepsTimeout).build()
            : asked;
    if (!entry.isTimer()) {
      entry.timeoutMillis = intent.getTimeoutMillis();
    }
    entry.recorded = true;
    entry.wantedAgain = false;
    setAnswer(entry, null);
    return intent;
  }

  /** A run can be rewound any number of times without a drain. Nothing rests on these yet. */
  private void evictUndrainedMemos() {
    undrained.evictMemos().forEach(entries::remove);
  }

  private int spareEntries() {
    return entries.size() - used - lastingMemos;
  }

  private boolean hasSpare(double limits) {
    return spareEntries() > limits * Budget.CALLS.most()
        || answerBytes - usedAnswerBytes > limits * Budget.ANSWER_BYTES.most();
  }

  private boolean hasCancels() {
    if (prepares != null && prepares.hasUnwanted()) {
      return true;
    }
    return !abandoned.isEmpty() && abandoned.stream().anyMatch(entry -> entry.answer == null);
  }

  private void markUsed(KnownCall entry) {
    if (!entry.used) {
      entry.used = true;
      used++;
      usedAnswerBytes += entry.bytes();
    }
  }

  private void setAnswer(KnownCall entry, @Nullable Answer answer) {
    count(entry, -1);
    lastingMemos += entry.answer == null && answer != null && Keys.isLasting(entry.key) ? 1 : 0;
    entry.answer = answer;
    // A memo has facts only once it is waived.
    hasMemos |=
        answer != null && (entry.facts == null || entry.facts.getKind() == Intent.Kind.MEMO);
    entry.place = answer == null ? 0 : ++answers;
    count(entry, 1);
  }

  private void setFacts(KnownCall entry, @Nullable CallFacts facts) {
    entry.facts = facts;
    var origin = entry.origin();
    if (origin != null && !origin.equals(entry.key)) {
      restarts = restarts.isEmpty() ? new HashMap<>() : restarts;
      restarts.computeIfAbsent(origin, _ -> new ArrayList<>(1)).add(entry.key);
    }
  }

  private void count(KnownCall entry, int sign) {
    long bytes = sign * entry.bytes();
    answerBytes += bytes;
    usedAnswerBytes += entry.used ? bytes : 0;
  }

  private void enqueue(KnownCall entry) {
    if (entry.needsIntent()) {
      unrecorded.add(entry);
    } else if (entry.waiter != null && entry.used && entry.answer != null) {
      deliverable.add(entry);
    }
  }

  private KnownCall entry(ByteString key) {
    return entries.computeIfAbsent(key, KnownCall::new);
  }
}
