package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.schema.journal.LateTakes.Take;
import dev.fermata.core.schema.journal.Lateness;
import dev.fermata.core.schema.journal.Silence;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.TimeoutLog.Missed;
import dev.fermata.core.workflow.TimeoutLog.Timeout;
import dev.fermata.core.workflow.matching.Fit;
import dev.fermata.core.workflow.matching.OwnChannels;
import dev.fermata.core.workflow.matching.PageCache.PageWanted;
import dev.fermata.core.workflow.matching.Want;
import dev.fermata.core.workflow.matching.Withheld;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a rewind from giving a tuple to a wait that had timed out before it came. It never asks
 * which wait of a new run is which of the old. See journal/timed-out-waits.md.
 *
 * <p>A copy that is taken after timeouts which it could have ended is <em>late</em>. In another run
 * a match gets it only with proof that it is none of the waits that timed out: this run has had
 * those very timeouts, or the match follows the same call as the take did, and none of them did. A
 * copy that no run has taken needs proof too, while one of the {@link FollowUps} is open.
 *
 * <p>Without proof, a wait passes over the copy as long as its turn is plainly still to come. After
 * that the workflow is paused, and a waiver stands in for the proof. So it is if such a timeout
 * would lead to a new deed before the copy has found its wait.
 */
final class LateTuples {
  /**
   * A timeout that only passing over a late tuple has brought about.
   *
   * @param taken how many copies of it the run had taken by then
   */
  record Oversight(int branch, long timer, Pattern tuple, long taken) {}

  record Saved(List<Timeout> timeouts, List<Oversight> oversights) {
    static final Saved NOTHING = new Saved(List.of(), List.of());
  }

  private final KnownCalls calls;
  private final Ledger ledger;
  private final JournalTail journal;
  private final OwnChannels channels;
  private final LateMemos memos;
  private final TimeoutLog timeouts = new TimeoutLog();
  private final FollowUps followUps;

  /** The patterns that have timed out since the last drain. Nothing outside knows of that yet. */
  private final Set<Pattern> undrained = new LinkedHashSet<>(0);

  private final List<Oversight> oversights = new ArrayList<>(0);

  private boolean mustDrain;
  private boolean mustAppend;
  private @Nullable Branch inDoubt;

  LateTuples(
      KnownCalls calls,
      Ledger ledger,
      JournalTail journal,
      OwnChannels channels,
      ByteString secret) {
    this.calls = calls;
    this.ledger = ledger;
    this.journal = journal;
    this.channels = channels;
    memos = new LateMemos(calls, secret);
    followUps = new FollowUps(calls, timeouts, memos, secret);
  }

  /**
   * Reads the space for a match. Returns null if the match does not end: then its branch is either
   * blocked or {@link #inDoubt}.
   */
  @Nullable Finding read(Branch branch, Wait.Matching matching, Fit fit) throws PageWanted {
    var wants = matching.wants();
    if (matching.form() != Wait.Form.COUNT && anyTimedOut(wants)) {
      return new Read(branch, matching).decide(fit);
    }
    var finding = channels.match(wants, fit, Withheld.NOTHING);
    return unlessBlocked(branch, matching, finding, Withheld.NOTHING);
  }

  /** The branch whose match would get a late tuple without proof, if there is one. */
  @Nullable Branch inDoubt() {
    return inDoubt;
  }

  ByteString askForWaiver() {
    return memos.askForWaiver();
  }

  /** Returns the timeouts whose tuple is still to find its wait, and that nobody has waived. */
  List<Oversight> openOversights() {
    oversights.removeIf(it -> taken(it.tuple()) > it.taken() || memos.isTimeoutWaived(it.timer()));
    oversights.removeIf(it -> isFree(it.tuple().getChannel(), it.tuple().getExact()));
    return oversights;
  }

  boolean hasOversights() {
    return !oversights.isEmpty();
  }

  List<ByteString> askForWaiverOfOversights() {
    return oversights.stream().map(it -> memos.askForWaiverOfTimeout(it.timer())).toList();
  }

  /** Notes a match that has ended after its timer fired, in a replay too. */
  void expired(Branch branch, Wait.Matching matching, Fit fit, Finding finding) {
    long timer = Keys.number(Objects.requireNonNull(matching.timer()).getCall());
    var patterns = new LinkedHashSet<Pattern>();
    for (int i = 0; i < matching.wants().size(); i++) {
      if (matching.wants().get(i).shared()) {
        var filter = fit.filterOf(i);
        patterns.add(filter == null ? matching.wants().get(i).pattern() : filter.coarse());
      }
    }
    undrained.addAll(patterns);
    for (var pattern : patterns) {
      add(new Timeout(pattern, timer, branch.past.latestDeed(), branch.lastCall, branch.number()));
    }
    if (finding.hasPassedOver()) {
      var tuple = finding.getPassedOver();
      oversights.add(new Oversight(branch.number(), timer, tuple, taken(tuple)));
    }
  }

  /** Copies whose takes were dropped with their branch are spare, and no longer late. */
  void returned(ChannelId channel, ByteString tuple, long copies) {
    if (journal.expected() != null) {
      return;
    }
    var missed = timeouts.by(channel, tuple);
    long kept = channels.taken(channel, tuple);
    var takes = new ArrayList<>(memos.takesOf(channel, tuple));
    takes.replaceAll(
        it ->
            missed.include(it.getLateness()) && it.getBefore() < kept + copies
                ? withCopies(it, Math.min(it.getCopies(), kept - it.getBefore()))
                : it);
    if (!takes.isEmpty()) {
      memos.write(channel, tuple, takes);
      mustDrain = true;
    }
  }

  /**
   * Whether the home must have the memos before the run goes on to its end. A rewind that loads the
   * history would otherwise undo them, and could come again for ever.
   */
  boolean mustDrain() {
    return mustDrain;
  }

  /** Whether nothing but an undrained memo shows that some tuple is late. */
  boolean mustAppend() {
    return mustAppend;
  }

  /** The workflow goes on past its timeouts, which a check has confirmed. */
  void drained(Tree tree) {
    mustDrain = mustAppend = false;
    if (!undrained.isEmpty() && journal.expected() == null) {
      undrained.forEach(this::noteSilence);
      undrained.clear();
    }
    followUps.draining(tree, ledger);
  }

  void returned() {
    followUps.returned();
  }

  Saved save() {
    return new Saved(timeouts.save(), List.copyOf(oversights));
  }

  void restore(Saved saved) {
    saved.timeouts().forEach(this::add);
    oversights.addAll(saved.oversights());
  }

  private void add(Timeout timeout) {
    timeouts.add(timeout);
    followUps.timedOut(timeout);
  }

  private List<FollowUps.Open> openFollowUps(ChannelId channel, ByteString tuple) {
    return memos.silencesBrokenBy(channel, tuple).stream()
        .flatMap(it -> followUps.open(it.getPattern()).stream())
        .toList();
  }

  /** Whether neither another run's take nor a call that is cut off has a claim on the tuple. */
  private boolean isFree(ChannelId channel, ByteString tuple) {
    var missed = timeouts.by(channel, tuple);
    long taken = channels.taken(channel, tuple);
    return openFollowUps(channel, tuple).isEmpty()
        && memos.takesOf(channel, tuple).stream()
            .allMatch(it -> ownCopies(it, missed, taken) == it.getCopies());
  }

  private long taken(Pattern tuple) {
    return channels.taken(tuple.getChannel(), tuple.getExact());
  }

  private boolean anyTimedOut(List<Want> wants) {
    for (var want : wants) {
      if (want.shared()
          && (timeouts.anyOn(want.channel()) || !memos.silencesOn(want.channel()).isEmpty())) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Finding unlessBlocked(
      Branch branch, Wait.Matching matching, Finding finding, Withheld withheld) {
    if (!matching.isBlockedBy(finding)) {
      return finding;
    }
    branch.blockedOn = channels.blockedOn(finding, matching.wants(), withheld);
    return null;
  }

  private void noteSilence(Pattern pattern) {
    var missed = timeouts.of(pattern);
    var earlier = memos.silenceOf(pattern);
    if (earlier == null) {
      channels.forEachTaken(pattern, (tuple, copies) -> noteTimely(pattern, tuple, copies));
    } else if (memos.isFull() && isUndone(earlier)) {
      return; // It stands in for the memos that there was no room for.
    }
    var lateness = missed.named().setWaivers(memos.waivers());
    memos.write(Silence.newBuilder().setPattern(pattern).setLateness(lateness).build());
  }

  /** Whether a rewind has undone those timeouts, and no waiver has come since. */
  private boolean isUndone(Silence silence) {
    var lateness = silence.getLateness();
    return !timeouts.of(silence.getPattern()).include(lateness)
        && lateness.getWaivers() == memos.waivers();
  }

  /** Notes the copies that were taken before there was a reason to note any. */
  private void noteTimely(Pattern pattern, ByteString tuple, long taken) {
    var takes = new ArrayList<>(memos.takesOf(pattern.getChannel(), tuple));
    long copies = taken - takes.stream().mapToLong(Take::getCopies).sum();
    if (copies > 0) {
      takes.addFirst(Take.newBuilder().setCopies(copies).build());
      memos.write(pattern.getChannel(), tuple, takes);
    }
  }

  /** How many of its copies this run has taken, if it has taken so many in all. */
  private static long ownCopies(Take take, Missed missed, long taken) {
    return missed.include(take.getLateness())
        ? Math.clamp(taken - take.getBefore(), 0, take.getCopies())
        : 0;
  }

  private static Take withCopies(Take take, long copies) {
    return take.toBuilder().setCopies(Math.max(0, copies)).build();
  }

  /** One read of channels on which a wait has timed out. */
  private final class Read {
    private final Branch branch;
    private final Wait.Matching matching;
    private final int waivers = memos.waivers();

    /** The key of the wait's timer, if a rewind may have gone to this very read. */
    private final @Nullable ByteString rewoundTo;

    /** What it has passed over was left at the end twice, so no later match will take that. */
    private final boolean isLastChance;

    private boolean lacksProof;
    private boolean keepsAReply;

    /** The first tuple that it passes over only since an earlier run had more timeouts. */
    private @Nullable Pattern passedOver;

    Read(Branch branch, Wait.Matching matching) {
      this.branch = branch;
      this.matching = matching;
      var timer = matching.timer();
      rewoundTo = timer == null || journal.hasGrown() ? null : timer.getCall();
      isLastChance = rewoundTo != null && memos.wasRewoundInVain(rewoundTo);
    }

    @Nullable Finding decide(Fit fit) throws PageWanted {
      for (var want : matching.wants()) {
        memos.silencesOn(want.channel()).forEach(it -> followUps.listening(it.getPattern()));
      }
      var withheld = new Withheld(this::withheld);
      var finding = channels.match(matching.wants(), fit, withheld);
      if (finding.getOverlooks() && lacksProof) {
        inDoubt = branch;
        return null;
      }
      var overlooked = finding.getOverlooks() ? withheld : Withheld.NOTHING;
      if (unlessBlocked(branch, matching, finding, overlooked) == null) {
        return null;
      }
      if (finding.getOverlooks() && matching.timer() == null) {
        inDoubt = branch; // Only a timed wait may claim less of an alternative that it passes over.
        return null;
      }
      mustDrain |= finding.getOverlooks();
      if (finding.getOverlooks() && rewoundTo != null && keepsAReply) {
        memos.keptInVain(rewoundTo);
      } else if (finding.getOverlooks() && rewoundTo != null) {
        memos.rewoundInVain(rewoundTo);
      }
      noteTakes(finding);
      return finding.getOverlooks() && passedOver != null
          ? finding.toBuilder().setPassedOver(passedOver).build()
          : finding;
    }

    /** Returns how many of the committed copies that are left the match may not have. */
    private long withheld(ChannelId channel, ByteString tuple, long left) {
      var missed = timeouts.by(channel, tuple);
      long late = 0;
      long allowed = -channels.taken(channel, tuple);
      for (var take : memos.takesOf(channel, tuple)) {
        if (mayHave(take, missed) || ownCopies(take, missed, channels.taken(channel, tuple)) > 0) {
          allowed += take.getCopies();
        } else {
          late += take.getCopies();
          boolean deedIsToCome = deedIsToCome(take);
          lacksProof |= !deedIsToCome && !timeoutsAreToCome(take.getLateness(), missed);
          if (!deedIsToCome && passedOver == null) {
            passedOver = Patterns.exactly(channel, tuple);
          }
        }
      }
      long untaken = left - late - Math.max(0, allowed);
      return untaken > 0 && (mayLackItsMemo(channel, tuple) || mayBeAReply(channel, tuple, missed))
          ? late + untaken
          : late;
    }

    private boolean mayLackItsMemo(ChannelId channel, ByteString tuple) {
      boolean may =
          memos.isFull()
              && memos.silencesBrokenBy(channel, tuple).stream()
                  .anyMatch(LateTuples.this::isUndone);
      lacksProof |= may;
      return may;
    }

    private boolean mayHave(Take take, Missed missed) {
      var lateness = take.getLateness();
      // Equal questions are common, so following one is proof only after as many timeouts.
      return (missed.include(lateness) && !take.getNeedsCall())
          || (!take.getDeed().isEmpty() && take.getDeed().equals(branch.past.latestDeed()))
          || (take.hasCall() && take.getCall() == branch.lastCall && !missed.areFewerThan(lateness))
          || isWaived(take, missed);
    }

    private boolean mayBeAReply(ChannelId channel, ByteString tuple, Missed missed) {
      if (rewoundTo != null && memos.wasKeptInVain(rewoundTo)) {
        return false; // No later wait has taken it.
      }
      boolean may = false;
      for (var followUp : openFollowUps(channel, tuple)) {
        // After a newer call it may as well be the reply to that, so passing over is a guess too.
        boolean canPassOver =
            timeoutsAreToCome(followUp.lateness(), missed)
                && !followUp.isOlderThanLastCallOf(branch, calls);
        if (canPassOver || followUp.lateness().getWaivers() == waivers) {
          may = true;
          lacksProof |= !canPassOver;
        }
      }
      keepsAReply |= may;
      if (may && passedOver == null) {
        passedOver = Patterns.exactly(channel, tuple);
      }
      return may;
    }

    /** A waiver frees no copy whose turn is plainly still to come. */
    private boolean isWaived(Take take, Missed missed) {
      return take.getLateness().getWaivers() < waivers
          && !deedIsToCome(take)
          && !timeoutsAreToCome(take.getLateness(), missed);
    }

    private boolean deedIsToCome(Take take) {
      return canWait() && ledger.owes(take.getDeed());
    }

    private boolean timeoutsAreToCome(Lateness lateness, Missed missed) {
      return canWait() && matching.timer() != null && missed.areFewerThan(lateness);
    }

    private boolean canWait() {
      return (matching.blocking() || matching.timer() != null) && !isLastChance;
    }

    private void noteTakes(Finding finding) {
      var picked = new LinkedHashMap<Pattern, Long>();
      for (var pick : finding.getPicksList()) {
        var want = matching.wants().get(pick.getWant());
        if (want.takes() && want.shared()) {
          picked.merge(
              Patterns.exactly(want.channel(), pick.getTuple()), pick.getCopies(), Long::sum);
        }
      }
      picked.forEach((tuple, copies) -> noteTake(tuple.getChannel(), tuple.getExact(), copies));
    }

    private void noteTake(ChannelId channel, ByteString tuple, long picked) {
      long before = channels.taken(channel, tuple);
      long copies = picked - channels.staged(channel, tuple) - before;
      var missed = timeouts.by(channel, tuple);
      if (copies <= 0
          || (missed.all().isEmpty() && memos.silencesBrokenBy(channel, tuple).isEmpty())) {
        return;
      }
      // This take replaces as many that a rewind has cut off.
      var takes = new ArrayList<Take>();
      long again = copies;
      boolean wasLater = false;
      for (var take : memos.takesOf(channel, tuple)) {
        long own = ownCopies(take, missed, before);
        long replaced = mayHave(take, missed) ? Math.min(again, take.getCopies() - own) : 0;
        takes.add(withCopies(take, take.getCopies() - replaced));
        again -= replaced;
        wasLater |= replaced > 0 && (take.getNeedsCall() || !missed.include(take.getLateness()));
      }
      var take = takeAfter(missed).setBefore(before).setCopies(copies);
      takes.add(
          take.setNeedsCall(wasLater && (take.hasCall() || !take.getDeed().isEmpty())).build());
      memos.write(channel, tuple, takes);
      mustAppend |= !missed.all().isEmpty() && take.getDeed().isEmpty();
    }

    /** A call that a wait which timed out had followed too proves nothing, and is left out. */
    private Take.Builder takeAfter(Missed missed) {
      var take = Take.newBuilder().setLateness(missed.named().setWaivers(waivers));
      var deed = branch.past.latestDeed();
      if (missed.all().stream().noneMatch(it -> it.deed().equals(deed))) {
        take.setDeed(deed);
      }
      if (branch.lastCall != 0
          && missed.all().stream().noneMatch(it -> it.call() == branch.lastCall)) {
        take.setCall(branch.lastCall);
      }
      return take;
    }
  }
}
