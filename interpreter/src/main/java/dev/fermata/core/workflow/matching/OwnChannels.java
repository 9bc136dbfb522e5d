package dev.fermata.core.workflow.matching;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.schema.journal.SavedChannels;
import dev.fermata.core.schema.journal.SeenCopies;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.matching.PageCache.PageWanted;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;

/** One workflow's tuples: those on its private channels, those it has staged, and its claims. */
public final class OwnChannels {
  /** The branch that makes a match. */
  public interface Observer {
    int number();

    /** Whether this branch is the given one or its descendant. */
    boolean isWithin(int branch);
  }

  /** Hears of changes to the counts of tuples. */
  public interface Visitor {
    void visit(ChannelId channel, ByteString tuple, long change);
  }

  private final SizeEstimate sizeEstimate = new SizeEstimate();
  private final Deltas privateTuples = new Deltas(sizeEstimate);
  private final Staging staging = new Staging(sizeEstimate);
  private final ExpiredWaits expiredWaits = new ExpiredWaits(staging, sizeEstimate);
  private final Claims claims = new Claims(sizeEstimate, expiredWaits);
  private final Lots lots = new Lots(claims);
  private final OldCounts oldCounts = new OldCounts(claims);
  private final PageCache pageCache;
  private boolean restoredOldCount;

  /** Each note stems from a claim or a staged tuple, so notes are not counted in the size again. */
  private final Staging notes = new Staging(new SizeEstimate());

  public OwnChannels(String workflow, boolean readOnly) {
    pageCache = new PageCache(workflow, staging, claims, readOnly);
  }

  /** Until a read-only workflow has its snapshot, it waits for tuples as any other does. */
  public boolean hasSnapshot() {
    return pageCache.snapshot() != null;
  }

  /** A read-only workflow reads one snapshot, and so makes no claims. */
  public boolean isReadOnly() {
    return pageCache.isReadOnly();
  }

  public Claims claims() {
    return claims;
  }

  public Lots lots() {
    return lots;
  }

  public PageCache pageCache() {
    return pageCache;
  }

  public long sizeBytes() {
    return sizeEstimate.bytes();
  }

  public long privateCopies(Pattern pattern) {
    return privateTuples.of(pattern);
  }

  public boolean holdsPrivately(ChannelId channel) {
    return privateTuples.addsTo(channel);
  }

  public void put(int branch, ChannelId channel, boolean shared, ByteString tuple, long change) {
    if (shared) {
      staging.stage(branch, channel, tuple, change);
    } else {
      privateTuples.change(channel, tuple, change);
    }
  }

  /** The net change that is staged for this tuple. */
  public long staged(ChannelId channel, ByteString tuple) {
    return staging.net.of(channel, tuple);
  }

  /** The same for all tuples that match. */
  public long staged(Pattern pattern) {
    return staging.net.of(pattern);
  }

  /** The staged change, less the puts of other branches that this pick's claim must do without. */
  public long stagedForGood(Observer observer, ChannelId channel, SeenCopies pick) {
    long puts = staging.droppablePuts(observer::isWithin, channel, pick.getTuple());
    return staged(channel, pick.getTuple()) - Math.min(puts, pick.getSeen() - pick.getCopies());
  }

  /** The most copies of a tuple that the reservations of others leave to a further take. */
  public long free(ChannelId channel, ByteString tuple) {
    return pageCache.free(Patterns.exactly(channel, tuple));
  }

  /** How many committed copies of this tuple the workflow needs for its takes. */
  public long taken(ChannelId channel, ByteString tuple) {
    return Math.max(-expiredWaits.taken.net.of(channel, tuple), -staged(channel, tuple));
  }

  /** How many committed copies it has taken from this channel, and not put back. */
  public long takenFrom(ChannelId channel) {
    return staging.net.removedOf(Patterns.any(channel));
  }

  public List<Delta> stagedPuts(ChannelId channel) {
    var puts = new ArrayList<Delta>();
    var put = Delta.newBuilder().setChannel(channel);
    staging
        .net
        .firstAdded(channel, Integer.MAX_VALUE)
        .forEach((tuple, count) -> puts.add(put.setTuple(tuple).setChange(count).build()));
    return puts;
  }

  public boolean hasStagedPuts(ChannelId channel) {
    return staging.net.addsTo(channel);
  }

  /**
   * Changes the count of a note. Notes pass to a branch's parent, or are dropped, together with its
   * staged effects. No match sees them, and they are never committed.
   */
  public void note(int branch, ChannelId place, ByteString note, long change) {
    notes.stage(branch, place, note, change);
  }

  public boolean hasNotes() {
    return !notes.net.isEmpty();
  }

  public List<Delta> notes() {
    return listOf(notes);
  }

  /** The oldest notes in this place that have a positive count. */
  public SequencedMap<ByteString, Long> firstNotes(ChannelId place, int most) {
    return notes.net.firstAdded(place, most);
  }

  /** Returns what these wants would find now. Nothing is claimed until {@link #apply}. */
  public Finding match(List<Want> wants, Fit fit) throws PageWanted {
    var finding = new Matcher(privateTuples, pageCache, wants, fit).match();
    pageCache.matchEnded();
    if (!isReadOnly() || Want.firstShared(wants) == null) {
      return finding;
    }
    // A match that its private channels decided may come before the first read of the space.
    var snapshot = pageCache.pagesAt();
    if (snapshot == null) {
      return finding;
    }
    var atSnapshot = finding.toBuilder().setSnapshot(snapshot);
    return (finding.getCount() > 0 ? atSnapshot.setHash(finding.getHash()) : atSnapshot).build();
  }

  /** Adds the claims that a finding depends on, and then takes the tuples that it picked. */
  public void apply(Finding finding, List<Want> wants, Observer observer, long event) {
    if (finding.hasSnapshot()) {
      pageCache.readAt(finding.getSnapshot());
    } else if (Want.firstShared(wants) != null) {
      var behind = claimsBehind(finding, wants, marginsOf(observer));
      behind.forEach(claim -> claims.add(claim, event));
      lots.claimed(behind);
    }
    for (var pick : finding.getPicksList()) {
      var want = wants.get(pick.getWant());
      if (want.takes()) {
        put(observer.number(), want.channel(), want.shared(), pick.getTuple(), -pick.getCopies());
        expiredWaits.took(observer.number(), want.channel(), pick.getTuple());
      }
    }
  }

  /**
   * Like {@link #apply}, for a wait that has timed out or has overlooked a late tuple.
   *
   * @param confirmed whether a check has found before that the wait is right to time out
   */
  public void applyAfterTimeout(
      Finding finding, List<Want> wants, Observer observer, long event, boolean confirmed) {
    if ((finding.getAlternative() > 0 && !finding.getOverlooks()) || finding.hasSnapshot()) {
      apply(finding, wants, observer, event);
      return;
    }
    for (var ceiling : finding.getCeilingsList()) {
      var want = wants.get(ceiling.getWant());
      if (want.shared()) {
        long most = ceiling.getCopies();
        var pattern = patternOf(ceiling, wants);
        var absence = atMost(pattern, most, ceiling.getSeen(), marginsOf(observer));
        expiredWaits.add(pattern, most, absence.getMax(), want.takes(), event);
        lots.claimed(List.of(absence));
        if (!confirmed) {
          claims.confirmTimeout(pattern, absence.getMax(), event);
        }
      }
    }
    apply(finding.toBuilder().clearCeilings().build(), wants, observer, event);
  }

  /** Sees each finding of a replay, before it is applied. */
  public void replaying(Finding finding, List<Want> wants, Supplier<Fit> fit, long event) {
    if (finding.hasSnapshot() && !hasSnapshot()) {
      oldCounts.snapshotEvent = event;
    }
    if (finding.hasSnapshot()
        && !finding.hasHash()
        && countsUnnamedTuples(finding, wants.getFirst())) {
      oldCounts.doubt(finding, wants, fit.get());
    }
  }

  /** See {@link OldCounts}. */
  public void confirmOldCounts() {
    try {
      oldCounts.confirm(this);
    } catch (PageWanted _) {
      // The page cache now holds the request.
    }
  }

  /** Whether a journaled finding is of a read-only workflow while this is not, or the reverse. */
  public boolean isOfOtherMode(Finding finding, List<Want> wants) {
    return isReadOnly()
        ? !finding.hasSnapshot() && !claimsBehind(finding, wants, (_, _, _) -> 0).isEmpty()
        : finding.hasSnapshot();
  }

  /** Returns the claims that {@link #apply} would add for a finding, without their margins. */
  public List<Claim> claimsOf(Finding finding, List<Want> wants) {
    return claimsBehind(finding, wants, (_, _, _) -> 0);
  }

  /** Returns claims on the space under which a failed match would fail again. */
  public List<Claim> blockedOn(Finding failed, List<Want> wants) {
    if (hasSnapshot()) {
      return List.of();
    }
    // A new tuple may be of no use to a filtered take, which must not keep it from waking others.
    boolean filtered = failed.getCeilingsList().stream().anyMatch(SeenCopies::hasScope);
    var taken = wants.stream().filter(it -> it.takes() && !filtered).map(Want::pattern).toList();
    var bounds = failed.toBuilder();
    for (var ceiling : bounds.getCeilingsBuilderList()) {
      // A run may go on after a review with takes whose tuples are gone. Those use up no new one.
      ceiling.setCopies(
          ceiling.getCopies() - pageCache.lostTakes(patternOf(ceiling.build(), wants)));
    }
    return claimsBehind(bounds.build(), wants, (_, _, _) -> 0).stream()
        .map(claim -> claim.toBuilder().setForTake(taken.contains(claim.getPattern())))
        .map(Claim.Builder::build)
        .toList();
  }

  /** Likewise for a match that has failed only since others have reserved what it takes. */
  public List<Claim> blockedOnReserved(List<Want> wants, Fit fit) throws PageWanted {
    var until = new ArrayList<Claim>();
    boolean isChoice = wants.getFirst().alternative() != wants.getLast().alternative();
    if (isChoice) {
      var matcher = new Matcher(privateTuples, pageCache, wants, fit);
      until.addAll(claimsBehind(matcher.matchDespiteReservations(), wants, (_, _, _) -> 0));
    }
    var taken = wants.stream().filter(it -> it.shared() && it.takes()).map(Want::channel);
    for (var channel : taken.distinct().toList()) {
      var version = pageCache.versionOf(channel);
      if (version != null) {
        var unchanged = Claim.newBuilder().setPattern(Patterns.any(channel)).setVersion(version);
        until.add(unchanged.setForTake(!isChoice).build());
      }
    }
    return until;
  }

  public void merge(int branch, int parent) {
    staging.merge(branch, parent);
    notes.merge(branch, parent);
    lots.merge(branch, parent);
    expiredWaits.taken.merge(branch, parent);
  }

  /** Drops what these branches staged. Returns a surviving branch that depended on it, if any. */
  public Optional<Integer> drop(Set<Integer> branches, Visitor changed) {
    var _ = notes.drop(branches, (_, _, _) -> {});
    lots.drop(branches);
    var survivor = staging.drop(branches, changed);
    var _ = expiredWaits.taken.drop(branches, (_, _, _) -> {});
    return survivor;
  }

  public List<Delta> deltas() {
    return listOf(staging);
  }

  private static List<Delta> listOf(Staging staging) {
    var deltas = new ArrayList<Delta>();
    staging.net.forEach(
        (channel, tuple, change) ->
            deltas.add(
                Delta.newBuilder().setChannel(channel).setTuple(tuple).setChange(change).build()));
    return deltas;
  }

  public SavedChannels save() {
    var saved = SavedChannels.newBuilder().addAllPrivateChannels(privateTuples.save());
    staging.save(saved);
    expiredWaits.save(saved);
    lots.save(saved);
    var savedNotes = SavedChannels.newBuilder();
    notes.save(savedNotes);
    if (savedNotes.getStagedCount() + savedNotes.getSharesCount() > 0) {
      saved.setNotes(savedNotes);
    }
    var snapshot = pageCache.snapshot();
    if (snapshot != null) {
      saved.setSnapshot(snapshot);
    }
    saved.setCountsClaimHashes(mayHaveCounted());
    return saved.addAllClaims(claims.save()).build();
  }

  public void restore(SavedChannels saved) {
    privateTuples.restore(saved.getPrivateChannelsList());
    staging.restore(saved);
    expiredWaits.restore(saved);
    lots.restore(saved);
    notes.restore(saved.getNotes());
    if (saved.hasSnapshot()) {
      pageCache.readAt(saved.getSnapshot());
    }
    saved.getClaimsList().forEach(each -> claims.add(each.getClaim(), each.getFirstEvent()));
    restoredOldCount = !saved.getCountsClaimHashes() && mayHaveCounted();
  }

  /** Whether it was restored from a checkpoint that may hold an earlier release's count. */
  public boolean hasRestoredOldCount() {
    return restoredOldCount;
  }

  private boolean mayHaveCounted() {
    return hasSnapshot() || claims.save().stream().anyMatch(it -> mayBeOfACount(it.getClaim()));
  }

  /** No other match bounds a pattern from both sides, though two can do so together. */
  private static boolean mayBeOfACount(Claim claim) {
    return claim.getMin() > 0 && claim.hasMax() && !Patterns.isExact(claim.getPattern());
  }

  private interface Margins {
    long of(Pattern pattern, int sign, long slack);
  }

  private Margins marginsOf(Observer observer) {
    return (pattern, sign, slack) ->
        staging.margin(observer.number(), observer::isWithin, pattern, sign, slack);
  }

  /** Converts a finding, which includes staged effects, into claims on committed tuples alone. */
  private List<Claim> claimsBehind(Finding finding, List<Want> wants, Margins margins) {
    var behind = new ArrayList<Claim>();
    if (finding.hasHash() || countsUnnamedTuples(finding, wants.getFirst())) {
      behind.add(hasHash(wants.getFirst().pattern(), finding.getHash()));
    }
    var picked = new HashMap<Pattern, Long>(2);
    for (var pick : finding.getPicksList()) {
      if (wants.get(pick.getWant()).shared()) {
        var tuple = patternOf(pick, wants);
        long least = picked.merge(tuple, pick.getCopies(), Long::sum);
        behind.add(atLeast(tuple, least, pick.getSeen(), margins));
      }
    }
    for (var floor : finding.getFloorsList()) {
      if (wants.get(floor.getWant()).shared()) {
        behind.add(atLeast(patternOf(floor, wants), floor.getCopies(), floor.getSeen(), margins));
      }
    }
    for (var ceiling : finding.getCeilingsList()) {
      if (wants.get(ceiling.getWant()).shared()) {
        var pattern = patternOf(ceiling, wants);
        behind.addAll(
            FilteredClaims.forShards(
                atMost(pattern, ceiling.getCopies(), ceiling.getSeen(), margins)));
      }
    }
    return behind;
  }

  /**
   * Whether this is a count of committed tuples that it does not name, which needs their hash. An
   * earlier release journaled none. That reads as the hash of no tuples, so the claim is false, and
   * a rewind makes the count again.
   */
  private boolean countsUnnamedTuples(Finding finding, Want want) {
    return want.verb() == Want.Verb.COUNT
        && want.shared()
        && !Patterns.isExact(want.pattern())
        && finding.getCount() > 0
        && finding.getPicksCount() == 0
        && finding.getCeilings(0).getCopies() > staging.net.of(want.pattern());
  }

  private static Claim hasHash(Pattern pattern, long hash) {
    return Claim.newBuilder().setPattern(pattern.toBuilder().setUnlessHash(hash)).setMax(0).build();
  }

  private Claim atLeast(Pattern pattern, long least, long seen, Margins margins) {
    long margin = least == 0 ? 0 : margins.of(pattern, 1, Math.max(0, seen - least));
    long min = least - staging.net.of(pattern) + margin;
    return Claim.newBuilder().setPattern(pattern).setMin(Math.max(0, min)).build();
  }

  private Claim atMost(Pattern pattern, long most, long seen, Margins margins) {
    long max = most - staging.net.of(pattern) - margins.of(pattern, -1, most - seen);
    return Claim.newBuilder().setPattern(pattern).setMax(max).build();
  }

  static Pattern patternOf(SeenCopies seenCopies, List<Want> wants) {
    if (seenCopies.hasScope()) {
      return seenCopies.getScope();
    }
    var pattern = wants.get(seenCopies.getWant()).pattern();
    return seenCopies.getTuple().isEmpty() || Patterns.isExact(pattern)
        ? pattern
        : Patterns.exactly(pattern.getChannel(), seenCopies.getTuple());
  }
}
