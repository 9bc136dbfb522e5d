package dev.fermata.core.workflow.matching;

import static dev.fermata.core.port.Invariants.invariant;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.schema.journal.SeenCopies;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.RowId;
import dev.fermata.core.tuple.SerialOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Caches the pages of committed tuples that a workflow has fetched, so that consecutive matches on
 * a channel do not each ask the shard. The cache is neither journaled nor trusted: whatever a match
 * concludes from it becomes a claim. It is cleared whenever the workflow waits or rewinds.
 *
 * <p>A read-only workflow fetches all its pages from one snapshot, whose position is journaled.
 */
public final class PageCache {
  /**
   * Well above a workflow's budget for claims, so only a match that would exceed that gets here.
   */
  private static final int MAX_BYTES = 24 << 20;

  /** The same for a read-only workflow, whose only budget is that for all it matches. */
  private static final int MAX_READ_ONLY_BYTES = 136 << 20;

  private static final int MAX_PAGES_AT_ONCE = 32;

  /** A match cannot be decided without the pages that {@link #wanted} now asks for. */
  public static final class PageWanted extends Exception {
    private static final long serialVersionUID = 1;

    private PageWanted() {
      super(null, null, false, false);
    }
  }

  /** How far the tuples that match one pattern have been fetched. */
  private static final class Cursor {
    final List<Row> rows = new ArrayList<>();
    ByteString next = ByteString.EMPTY;
    long copies;
    boolean ended;
    boolean steered;
    boolean refusesSteering;

    /** All rows before this index have been taken. Valid while {@code asOfReturns} is current. */
    int firstLeft;

    long asOfReturns;

    /** What its shard had applied by the first page. Null until then, and for a guess. */
    @Nullable Position applied;

    void add(Found page) {
      if (applied == null && page.hasApplied()) {
        applied = page.getApplied();
      }
      for (var row : page.getRowsList()) {
        rows.add(row);
        // Steering passes over such a row, unless it has searched all the rest in vain.
        refusesSteering |= row.getReserved() > 0 && row.getReserved() >= row.getCount();
        copies = Math.min(copies + row.getCount(), Long.MAX_VALUE / 2);
      }
      next = page.getNext();
      ended = next.isEmpty();
      steered |= page.getSteered();
    }
  }

  private record Total(long copies, List<Dates> dates) {
    static Total of(Found found) {
      var dates = new Dates(found.getFirstPut(), found.getLastPut());
      return new Total(found.getTotal(), List.of(found.hasLastPut() ? dates : Dates.UNKNOWN));
    }
  }

  private record Search(Pattern pattern, ByteString reader) {}

  private record Request(Find find, Consumer<Found> then) {}

  private final String workflow;
  private final Staging staging;
  private final Claims claims;
  private Map<Pattern, Cursor> cursors = new HashMap<>();
  private final Map<Pattern, Cursor> cursorsOfFree = new HashMap<>(0);
  private Map<Pattern, Total> totals = new HashMap<>();
  private final Map<Search, Census> censuses = new HashMap<>(0);

  /** In the order of their answers. Two for one pattern would add the same rows twice. */
  private final SequencedMap<Pattern, Request> requests = new LinkedHashMap<>(2);

  /**
   * The rows on these pages of which other workflows have reserved copies, by their exact pattern.
   */
  private final Map<Pattern, Row> reserved = new HashMap<>(0);

  /** For each channel with tickets, the version of its first page. */
  private final Map<ChannelId, Long> versions = new HashMap<>(0);

  /** The patterns whose cursors began with a linearizable read. */
  private final Set<Pattern> linearizable = new HashSet<>(0);

  private @Nullable EveryKeyPages everyKey;
  private boolean readsLinearizably;
  private long bytes;
  private boolean allowsGuesses = true;
  private boolean needsDates;
  private Function<Pattern, List<ByteString>> preferred = _ -> List.of();

  /** Whether some of those bytes were fetched for matches that have ended. */
  private boolean holdsEarlierPages;

  private final boolean readOnly;

  /** Null until a match of a read-only workflow has been journaled. */
  private @Nullable Position snapshot;

  /**
   * The position that pages are read at. Until there is a snapshot, it is cleared with the pages.
   */
  private @Nullable Position pagesAt;

  PageCache(String workflow, Staging staging, Claims claims, boolean readOnly) {
    this.claims = claims;
    this.workflow = workflow;
    this.staging = staging;
    this.readOnly = readOnly;
  }

  boolean isReadOnly() {
    return readOnly;
  }

  /** The position that a read-only workflow reads at, once its first match has ended. */
  public @Nullable Position snapshot() {
    return snapshot;
  }

  void readAt(Position position) {
    snapshot = position;
    pagesAt = position;
  }

  @Nullable Position pagesAt() {
    return pagesAt;
  }

  public boolean wantsAPage() {
    return !requests.isEmpty();
  }

  /** The next pages to give to {@link #found}, in order. None depends on another. */
  public List<Find> wanted() {
    var finds = new Find[Math.min(requests.size(), MAX_PAGES_AT_ONCE)];
    var next = requests.values().iterator();
    Arrays.setAll(finds, _ -> next.next().find());
    return List.of(finds);
  }

  public void found(Found found) {
    if (wantsAPage()) {
      if (found.hasSnapshot()) {
        pagesAt = found.getSnapshot();
      }
      var request = requests.pollFirstEntry().getValue();
      noteReserved(request.find().getPattern().getChannel(), found);
      request.then().accept(found);
      bytes += found.getSerializedSize();
    }
    if (isFull()) {
      requests.clear();
    }
  }

  private boolean isFull() {
    return bytes > (readOnly ? MAX_READ_ONLY_BYTES : MAX_BYTES);
  }

  private void noteReserved(ChannelId channel, Found page) {
    if (page.getVersion() != 0) {
      versions.putIfAbsent(channel, page.getVersion());
    }
    for (var row : page.getRowsList()) {
      if (row.getReserved() > 0) {
        reserved.put(Patterns.exactly(channel, row.getTuple()), row);
      } else if (showsReservations()) {
        reserved.remove(Patterns.exactly(channel, row.getTuple()));
      }
    }
  }

  @Nullable Long versionOf(ChannelId channel) {
    return versions.get(channel);
  }

  boolean showsReservations() {
    return !reserved.isEmpty();
  }

  /**
   * How many of these committed copies a take must leave. It goes by what is free on the tuple's
   * latest page, since a count and the reservations of different pages may not fit together.
   */
  long reservedAmong(ChannelId channel, ByteString tuple, long committed) {
    var exact = Patterns.exactly(channel, tuple);
    return Math.max(0, committed + Math.max(0, staging.net.of(exact)) - free(exact));
  }

  /** The most copies of a tuple that the reservations of others leave to a further take. */
  long free(Pattern exact) {
    var row = reserved.get(exact);
    return row == null
        ? Long.MAX_VALUE
        : row.getCount() - row.getReserved() + staging.net.of(exact);
  }

  /** A worker may guess the page for some copies of one tuple, but never that for all of them. */
  public void allowGuesses(boolean allowed) {
    allowsGuesses = allowed;
  }

  /** A worker may guess a page, or offer what another workflow has staged. Neither has dates. */
  public void askForDates(boolean isNeeded) {
    needsDates = isNeeded;
  }

  /** An ordinary page can lack an acknowledged commit, which only the check of a claim finds. */
  public void readLinearizably(boolean isNeeded) {
    readsLinearizably = isNeeded && !readOnly;
  }

  /** Says which tuples a take of a pattern is to try before those that a shard offers it. */
  public void prefer(Function<Pattern, List<ByteString>> tuples) {
    preferred = tuples;
  }

  /** Whether a shard has left older tuples out of this pattern's pages, or marked them reserved. */
  public boolean wasSteered(Pattern pattern) {
    var cursor = cursors.get(pattern);
    return cursor != null && (cursor.steered || showsReservations());
  }

  public void forget(Pattern pattern) {
    cursors.remove(pattern);
    linearizable.remove(pattern);
  }

  public void forget() {
    if (!cursors.isEmpty() || !totals.isEmpty()) {
      cursors = new HashMap<>();
      totals = new HashMap<>();
    }
    everyKey = null;
    versions.clear();
    linearizable.clear();
    cursorsOfFree.clear();
    censuses.clear();
    reserved.clear();
    pagesAt = snapshot;
    bytes = 0;
    holdsEarlierPages = false;
  }

  void matchEnded() {
    holdsEarlierPages = bytes > 0;
  }

  /** No claim can cover every key, so only a snapshot is read in that way. */
  public EveryKeyPages everyKey() {
    invariant(readOnly, "every key is read without a snapshot");
    everyKey = everyKey == null ? new EveryKeyPages(this) : everyKey;
    return everyKey;
  }

  /** Runs a census to its end. The next {@link #count} is of the tuples that it has covered. */
  Census census(Pattern pattern, ByteString reader, Predicate<ByteString> fits) throws PageWanted {
    var census =
        censuses.computeIfAbsent(
            new Search(pattern, reader), _ -> new Census(pattern, reader, readOnly));
    bytes -= census.open(fits);
    var next = census.next();
    if (next != null) {
      throw ask(next, census::found);
    }
    var all = census.all();
    if (all != null) {
      totals.put(pattern, new Total(all.copies(), census.dates()));
    }
    return census;
  }

  /**
   * When a picked tuple had enough copies, or null if no page says so. A shard knows that only of
   * its first and its last copy.
   *
   * @param atTheLatest whether the copies between those count as the last, or else as the first
   */
  public @Nullable Position cameAt(Want want, SeenCopies pick, boolean atTheLatest) {
    long needed = pick.getCopies() - staged(want, pick.getTuple());
    if (needed <= 0) {
      return Position.getDefaultInstance();
    }
    var row = rowOf(want, pick);
    if (row == null) {
      return null;
    }
    boolean isFirst = needed < row.getCount() && (needed == 1 || !atTheLatest);
    return isFirst ? row.getFirstPut() : Dates.of(row).last();
  }

  /** When the committed tuples were put that these wants have picked or counted. */
  public List<Dates> datesOf(List<Want> wants, Finding finding, IntPredicate counts) {
    if (finding.getPicksCount() == 0 && finding.getCount() > 0) {
      return datesOfTotal(wants.getFirst().pattern());
    }
    var dates = new ArrayList<Dates>(finding.getPicksCount());
    for (var pick : finding.getPicksList()) {
      var want = wants.get(pick.getWant());
      if (want.shared() && counts.test(pick.getWant())) {
        var last = cameAt(want, pick, true);
        if (last == null) {
          dates.addAll(datesOnOtherPages(want.channel(), pick.getTuple()));
        } else {
          var row = pick.getCopies() - staged(want, pick.getTuple()) > 1 ? rowOf(want, pick) : null;
          dates.add(new Dates(row == null ? last : row.getFirstPut(), last));
        }
      }
    }
    return dates;
  }

  /** A filter reads a coarser pattern, and a take that prefers its earlier tuple only counts it. */
  private List<Dates> datesOnOtherPages(ChannelId channel, ByteString tuple) {
    var rows =
        cursors.entrySet().stream()
            .filter(it -> it.getKey().getChannel().equals(channel) && it.getValue().applied != null)
            .flatMap(it -> it.getValue().rows.stream());
    var dates = rows.filter(it -> it.getTuple().equals(tuple)).map(Dates::of).toList();
    return dates.isEmpty() ? datesOfTotal(Patterns.exactly(channel, tuple)) : dates;
  }

  private List<Dates> datesOfTotal(Pattern pattern) {
    var total = totals.get(pattern);
    return total == null ? List.of(Dates.UNKNOWN) : total.dates();
  }

  /** Null unless a shard has shown the tuple with its dates. */
  private @Nullable Row rowOf(Want want, SeenCopies pick) {
    var cursor = cursors.get(want.pattern());
    for (int i = cursor == null ? 0 : cursor.firstLeft;
        cursor != null && i < cursor.rows.size();
        i++) {
      var row = cursor.rows.get(i);
      boolean isAGuess = cursor.applied == null && !row.hasFirstPut();
      if (!isAGuess && row.getTuple().equals(pick.getTuple())) {
        return row;
      }
    }
    return null;
  }

  /**
   * A position by which all was put that the finding could have picked in place of its tuples. It
   * is null if that is not known, or if no other tuple would do.
   */
  public @Nullable Position readAt(List<Want> wants, Finding finding) {
    Position earliest = null;
    for (var pick : finding.getPicksList()) {
      var want = wants.get(pick.getWant());
      if (want.shared() && !Patterns.isExact(want.pattern())) {
        var cursor = cursors.get(want.pattern());
        if (readOnly || cursor == null || cursor.applied == null) {
          return null;
        }
        earliest =
            earliest == null ? cursor.applied : SerialOrder.earlier(earliest, cursor.applied);
      }
    }
    return earliest;
  }

  /** How many of the staged takes that fit this pattern are of copies that its pages lack. */
  long lostTakes(Pattern pattern) {
    var whole = pattern.getExceptCount() == 0 ? pattern : pattern.toBuilder().clearExcept().build();
    var cursor = cursors.get(whole);
    if (cursor == null || !cursor.ended || cursor.steered || staging.net.removedOf(whole) == 0) {
      return 0;
    }
    var fits = Patterns.matcher(whole);
    var lacking = new HashMap<ByteString, Long>();
    staging.net.forEachIn(whole.getChannel(), (tuple, change) -> lacking.put(tuple, -change));
    pattern.getExceptList().forEach(row -> lacking.remove(row.getTuple()));
    cursor.rows.forEach(
        row -> lacking.computeIfPresent(row.getTuple(), (_, n) -> n - row.getCount()));
    lacking.entrySet().removeIf(it -> it.getValue() <= 0 || !fits.test(it.getKey()));
    return lacking.values().stream().mapToLong(Long::longValue).sum();
  }

  /** The net change that is staged for a tuple. */
  long staged(Want want, ByteString tuple) {
    return staging.net.of(want.channel(), tuple);
  }

  /** How many copies match, staged effects included. */
  long count(Pattern pattern) throws PageWanted {
    var committed = totals.get(pattern);
    if (committed == null) {
      throw ask(
          findOf(pattern).setCountOnly(true).build(),
          found -> totals.put(pattern, Total.of(found)));
    }
    // A negative sum means that an earlier claim is stale, which its check will detect.
    return Math.max(0, Math.addExact(committed.copies(), staging.net.of(pattern)));
  }

  /**
   * Gathers at least {@code enough} copies, staged ones first, or else all that there are.
   *
   * @param freeOnly whether it may leave out tuples of which others have reserved every copy
   */
  Candidates gather(
      Want want, long enough, Predicate<ByteString> fits, Withheld withheld, boolean freeOnly)
      throws PageWanted {
    var pattern = want.pattern();
    var found = staging.net.gatherAdded(pattern, enough);
    if (found.total() >= enough) {
      return found;
    }
    for (var tuple : want.isSteerable() ? preferred.apply(pattern) : List.<ByteString>of()) {
      long left = count(Patterns.exactly(want.channel(), tuple));
      long committed = Math.min(left, left - staging.net.of(want.channel(), tuple));
      if (committed > 0 && fits.test(tuple)) {
        found.add(tuple, left - withheld.among(want.channel(), tuple, committed));
      }
      if (found.total() >= enough) {
        return found;
      }
    }
    var cursor = cursorOf(pattern);
    if (freeOnly && (!cursor.ended || cursor.steered)) {
      cursor = cursorsOfFree.computeIfAbsent(pattern, _ -> new Cursor());
    }
    if (cursor.ended || found.total() + cursor.copies >= enough) {
      scan(cursor, want, enough, fits, withheld, found);
    }
    if (found.total() >= enough || (cursor.ended && !cursor.steered)) {
      return found;
    }
    if (cursor.ended) { // Steering hid some tuples, so read again without it: an absence needs the
      // complete list.
      cursor = new Cursor();
      cursor.refusesSteering = true;
      cursors.put(pattern, cursor);
    }
    throw ask(nextPage(cursor, want, enough - found.total(), freeOnly), cursor::add);
  }

  /** Gathers the first tuples of an ordered pattern. */
  Candidates gatherFirst(Want want, Fit fit) throws PageWanted {
    var cursor = cursorOf(want.pattern());
    var unread = cursor.ended ? null : RowId.ofCursor(cursor.next);
    var found = new FirstTuples(want, fit).among(cursor.rows, unread, staging.net);
    if (found == null) {
      long rows = Math.max(want.copies(), cursor.rows.size());
      throw ask(findOf(want.pattern()).setAfter(cursor.next).setCopies(rows).build(), cursor::add);
    }
    return found;
  }

  /** Fetches all that the filter's coarse pattern matches, and gathers the tuples that pass. */
  Candidates gatherAll(Fit.Filter filter, Predicate<ByteString> fits, Withheld withheld)
      throws PageWanted {
    var coarse = filter.coarse();
    var cursor = cursorOf(coarse);
    if (cursor.steered) {
      cursor = new Cursor();
      cursors.put(coarse, cursor);
    }
    cursor.refusesSteering = true;
    if (!cursor.ended) {
      throw ask(findOf(coarse).setAfter(cursor.next).build(), cursor::add);
    }
    var committed = new LinkedHashMap<ByteString, Long>();
    staging.net.forEachIn(coarse.getChannel(), (tuple, _) -> committed.put(tuple, 0L));
    committed.keySet().removeIf(Patterns.matcher(coarse).negate());
    cursor.rows.forEach(row -> committed.put(row.getTuple(), row.getCount()));

    var found = new Candidates();
    var scope = coarse.toBuilder();
    committed.forEach(
        (tuple, count) -> {
          long left = count + staging.net.of(coarse.getChannel(), tuple);
          if (!filter.passes().test(tuple)) {
            scope.addExceptBuilder().setTuple(tuple).setCount(count);
          } else if (count > 0 && left > 0 && !fits.test(tuple)) {
            found.passOver(tuple, left);
          } else {
            found.add(
                tuple, left - withheld.among(coarse.getChannel(), tuple, Math.min(left, count)));
          }
        });
    found.scope = scope.build();
    return found;
  }

  private Cursor cursorOf(Pattern pattern) {
    if (readsLinearizably && linearizable.add(pattern)) {
      cursors.remove(pattern);
      cursorsOfFree.remove(pattern);
    }
    return cursors.computeIfAbsent(pattern, _ -> new Cursor());
  }

  private void scan(
      Cursor cursor,
      Want want,
      long enough,
      Predicate<ByteString> fits,
      Withheld withheld,
      Candidates found) {
    if (cursor.asOfReturns != staging.returns()) {
      cursor.asOfReturns = staging.returns();
      cursor.firstLeft = 0;
    }
    for (int i = cursor.firstLeft; i < cursor.rows.size() && found.total() < enough; i++) {
      var row = cursor.rows.get(i);
      long left = row.getCount() + staging.net.of(want.channel(), row.getTuple());
      if (left > 0 && !found.counts().containsKey(row.getTuple()) && !fits.test(row.getTuple())) {
        found.passOver(row.getTuple(), left);
      } else {
        long committed = Math.min(left, row.getCount());
        found.add(row.getTuple(), left - withheld.among(want.channel(), row.getTuple(), committed));
      }
      if (left <= 0 && i == cursor.firstLeft) {
        cursor.firstLeft++;
      }
    }
  }

  /** Requests as many copies as all earlier pages held, so that page sizes double. */
  private Find nextPage(Cursor cursor, Want want, long missing, boolean freeOnly) {
    long copies = Math.max(missing, cursor.copies);
    boolean steer = want.isSteerable() && !cursor.refusesSteering && !freeOnly;
    return findOf(want.pattern())
        .setFreeOnly(freeOnly)
        .setAfter(cursor.next)
        .setCopies(copies > Limits.MAX_COPIES || forbidsAGuessOf(want.pattern()) ? 0 : copies)
        .setTaker(steer ? workflow : "")
        .build();
  }

  /** A pattern has one claim, so a wrong guess would be held against its earlier matches too. */
  private boolean forbidsAGuessOf(Pattern pattern) {
    return Patterns.isExact(pattern) && (!allowsGuesses || claims.has(pattern));
  }

  private Find.Builder findOf(Pattern pattern) {
    return Find.newBuilder()
        .setPattern(pattern)
        .setWorkflow(workflow)
        .setLinearizable(readsLinearizably)
        .setNeedsDates(needsDates);
  }

  PageWanted ask(Find find, Consumer<Found> then) {
    if (isFull()) {
      if (!holdsEarlierPages) {
        throw new IllegalArgumentException(
            "A match on %s covers more tuples than a workflow can hold. Use a narrower pattern."
                .formatted(Namespace.localName(find.getPattern().getChannel().getName())));
      }
      forget(); // The limit is for one match, so this one begins again with all the room.
    }
    var at = pagesAt == null ? Position.getDefaultInstance() : pagesAt;
    // The first page of a snapshot comes alone, since it gives the others their position.
    if (!readOnly || pagesAt != null || requests.isEmpty()) {
      var placed = readOnly ? find.toBuilder().setSnapshot(at).build() : find;
      requests.putIfAbsent(find.getPattern(), new Request(placed, then));
    }
    return new PageWanted();
  }
}
