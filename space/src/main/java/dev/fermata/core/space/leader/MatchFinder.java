package dev.fermata.core.space.leader;

import dev.fermata.core.admission.Budgets;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.StoredTuple;
import dev.fermata.core.space.Escrow;
import dev.fermata.core.space.Space;
import dev.fermata.core.space.channel.FreeSearch;
import dev.fermata.core.space.channel.Slice;
import dev.fermata.core.tuple.Ordering;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.RowId;
import dev.fermata.core.tuple.SerialOrder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@code Find} from the committed tuples, oldest first. The answer is provisional, and
 * ignores holds.
 *
 * <p>Takers are <i>steered</i>: each is offered tuples that no other taker was recently offered and
 * that no hold is taking, so that the consumers of a queue do not all stage the same job. The
 * effect is like SQL's SKIP LOCKED, but an offer reserves nothing. If there are too few such
 * tuples, the taker gets the plain page.
 */
final class MatchFinder {

  private static final int MAX_REMEMBERED = 20_000;

  /** The copies of one tuple that have been offered, and the taker that was offered them first. */
  private record Offer(String taker, long copies, long lapsesAt) {}

  /** The age at which a search for a pattern may start. */
  private record Start(long age, long lapsesAt) {}

  /**
   * A pattern and the taker that uses it. An empty taker stands for all takers that have not
   * searched yet.
   */
  private record Search(Pattern pattern, String taker) {}

  private final Space space;
  private final DeadlineQueue deadlines;
  private final Budgets budgets;
  private final FittingTuples fitting = new FittingTuples();
  private final LinkedHashMap<Long, Offer> offersByAge = new LinkedHashMap<>();
  private final LinkedHashMap<Search, Start> starts = new LinkedHashMap<>();

  MatchFinder(Space space, DeadlineQueue deadlines, Budgets budgets) {
    this.budgets = budgets;
    this.space = space;
    this.deadlines = deadlines;
  }

  Found find(Find find) {
    var found = committed(find).toBuilder().setApplied(space.recent.highest()).build();
    var channel = find.getPattern().getChannel();
    if (find.getWorkflow().isEmpty() || !space.channels.hasTickets(channel)) {
      return found;
    }
    var marked = found.toBuilder();
    if (find.getCountOnly() && Patterns.isExact(find.getPattern())) {
      marked.addRowsBuilder().setTuple(find.getPattern().getExact()).setCount(found.getTotal());
    }
    var reserved = space.tickets.ofOthers(channel, find.getWorkflow());
    marked.getRowsBuilderList().forEach(it -> it.setReserved(reserved.applyAsLong(it.getTuple())));
    return marked.build();
  }

  boolean mayHaveFreeCopies(ChannelId channel) {
    boolean[] found = {false};
    FreeSearch.Visitor first =
        (_, _) -> {
          found[0] = true;
          return false;
        };
    return freeSearch(Patterns.any(channel), "").run(0, slice(), first).isPresent() || found[0];
  }

  private Found committed(Find find) {
    var pattern = find.getPattern();
    if (find.getCountOnly()) {
      return total(pattern);
    }
    if (Ordering.isIn(pattern)) {
      return inOrder(find);
    }
    boolean counts = !find.getReader().isEmpty();
    long from = counts ? fitting.skip(find) : FoundPage.ageOf(find.getAfter());
    var found = isSteerable(find) ? steered(find, from) : null;
    if (found != null) {
      return found;
    }
    var page = new FoundPage(find);
    var unexamined =
        find.getFreeOnly()
            ? freeSearch(pattern, find.getWorkflow()).run(from, slice(), page::add)
            : space.channels.oldestFirst(pattern, from, slice(), it -> page.add(it, it.getCount()));
    unexamined.ifPresent(page::continueAt);
    var rows = page.found(false);
    if (!counts || !rows.getNext().isEmpty()) {
      return rows;
    }
    var all = space.channels.hash(pattern);
    return rows.toBuilder().setTotal(all.copies()).setHash(all.hash()).build();
  }

  private Found inOrder(Find find) {
    var pattern = find.getPattern();
    var matches = Patterns.matcher(pattern);
    var page = new FoundPage(find);
    var slice = slice();
    var query = Query.newBuilder().setPattern(pattern).build();
    var from = RowId.ofCursor(find.getAfter());
    space.channels.sorted.visit(
        query,
        from,
        Math.clamp(find.getCopies() + 1, 1, budgets.sliceTuples()),
        (row, stored) -> {
          if (page.isFull() || slice.isUsedUp()) {
            page.continueAt(row);
            return false;
          }
          slice.spend(stored == null ? 0 : stored.getTuple().size());
          if (stored != null && matches.test(stored.getTuple())) {
            page.addRow(stored);
          }
          return true;
        });
    if (budgets.checksIndexes()) {
      IndexCheck.run(space, query, from);
    }
    return page.found(false);
  }

  private Found total(Pattern pattern) {
    var found = Found.newBuilder().setTotal(space.channels.count(pattern));
    if (Patterns.isExact(pattern) && found.getTotal() > 0) {
      Predicate<StoredTuple> date =
          it -> {
            found.setFirstPut(it.getFirstPut());
            found.setLastPut(SerialOrder.later(it.getFirstPut(), it.getLastPut()));
            return false;
          };
      var _ = space.channels.oldestFirst(pattern, 0, slice(), date);
    }
    return found.build();
  }

  /** Returns the page if it has enough copies whichever holds commit, or else null. */
  @Nullable Found findDespiteHolds(Find find) {
    if (find.getCountOnly() || find.getCopies() <= 0 || Ordering.isIn(find.getPattern())) {
      return null;
    }
    var channel = find.getPattern().getChannel();
    var escrow = space.holds.on(channel);
    var found = find(find);
    long missing = find.getCopies();
    for (var row : found.getRowsList()) {
      long held = -escrow.sums(Patterns.exactly(channel, row.getTuple())).swing().min();
      missing -= Math.clamp(row.getCount() - held - row.getReserved(), 0, missing);
    }
    return missing == 0 ? found : null;
  }

  /** Returns the budget of one page. The page ends when that is used up, even if it is empty. */
  private Slice slice() {
    return new Slice(budgets.sliceTuples(), budgets.sliceBytes());
  }

  private FreeSearch freeSearch(Pattern pattern, String workflow) {
    return new FreeSearch(space.channels, space.tickets.table, pattern, workflow);
  }

  private boolean isSteerable(Find find) {
    return !find.getTaker().isEmpty()
        && find.getCopies() > 0
        && !Patterns.isExact(find.getPattern())
        && space.channels.distinct(find.getPattern().getChannel()) > 1;
  }

  /**
   * Finds tuples that were not offered to other takers, or returns null if there are too few. A new
   * taker starts where the previous new taker found a match, so it need not skip all earlier
   * offers. A returning taker starts where its own first search found one.
   */
  private @Nullable Found steered(Find find, long from) {
    long now = deadlines.millis();
    forgetLapsed(now);
    var newcomers = new Search(find.getPattern(), "");
    var own = new Search(find.getPattern(), find.getTaker());
    var known = startOf(own, now);
    var start = known != null ? known : startOf(newcomers, now);
    long startAge = start == null ? 0 : start.age();

    var page = new FoundPage(find);
    var escrow = space.holds.on(find.getPattern().getChannel());
    // The search passes over reserved tuples without a word.
    boolean[] skipped = {
      startAge > from || space.channels.hasTickets(find.getPattern().getChannel())
    };
    var unexamined =
        freeSearch(find.getPattern(), find.getTaker())
            .run(
                Math.max(from, startAge),
                slice(),
                (stored, unreserved) -> {
                  long free =
                      Math.min(unreserved, stored.getCount() - offeredOrHeld(stored, find, escrow));
                  skipped[0] |= free <= 0;
                  return free <= 0 || page.add(stored, free);
                });
    if (!page.isFull() && unexamined.isEmpty()) {
      return null;
    }
    unexamined.ifPresent(page::continueAt);

    offer(page.tuples(), find, now);
    if (known == null && from == 0) {
      long age =
          page.tuples().isEmpty() ? unexamined.orElseThrow() : page.tuples().getFirst().getAge();
      starts.putLast(own, new Start(age, now + deadlines.timings().shard().offerMillis));
      starts.putLast(
          newcomers,
          new Start(
              age,
              start == null
                  ? now + deadlines.timings().shard().offerSweepMillis
                  : start.lapsesAt()));
    }
    return page.found(skipped[0]);
  }

  /**
   * Counts the copies that were offered to others or that holds are taking. A held copy has usually
   * been offered too, so this is the maximum of the two and not their sum.
   */
  private long offeredOrHeld(StoredTuple stored, Find find, Escrow escrow) {
    var offer = offersByAge.get(stored.getAge());
    long offered = offer == null || offer.taker().equals(find.getTaker()) ? 0 : offer.copies();
    var exact = Patterns.exactly(find.getPattern().getChannel(), stored.getTuple());
    return Math.max(offered, -escrow.sums(exact).swing().min());
  }

  private void offer(List<StoredTuple> tuples, Find find, long now) {
    long wanted = find.getCopies();
    for (var stored : tuples) {
      long copies = Math.clamp(wanted, 1, stored.getCount());
      wanted -= copies;
      var earlier = offersByAge.get(stored.getAge());
      if (earlier == null) {
        offersByAge.put(
            stored.getAge(),
            new Offer(find.getTaker(), copies, now + deadlines.timings().shard().offerMillis));
      } else if (!earlier.taker().equals(find.getTaker())) {
        var more = new Offer(earlier.taker(), earlier.copies() + copies, earlier.lapsesAt());
        offersByAge.put(stored.getAge(), more);
      }
    }
  }

  private @Nullable Start startOf(Search search, long now) {
    var start = starts.get(search);
    return start != null && start.lapsesAt() > now ? start : null;
  }

  private void forgetLapsed(long now) {
    forgetOldest(offersByAge, offer -> offer.lapsesAt() <= now);
    forgetOldest(starts, start -> start.lapsesAt() <= now);
  }

  private static <V> void forgetOldest(SequencedMap<?, V> map, Predicate<V> lapsed) {
    while (!map.isEmpty()
        && (map.size() > MAX_REMEMBERED || lapsed.test(map.firstEntry().getValue()))) {
      map.pollFirstEntry();
    }
  }
}
