package dev.fermata.core.space.leader;

import dev.fermata.core.admission.Budgets;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.StoredTuple;
import dev.fermata.core.space.Escrow;
import dev.fermata.core.space.Space;
import dev.fermata.core.space.channel.Slice;
import dev.fermata.core.tuple.Patterns;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Answers provisional matches from the committed tuples, oldest first.
 *
 * <p>Takers are <i>steered</i>: each is offered tuples that no other has lately been offered and no
 * hold is taking, so that the workers of a queue do not all stage the same job. An offer reserves
 * nothing. If there are not enough other tuples, a taker gets the plain page like anyone else.
 */
final class MatchFinder {
  static final long OFFER_MILLIS = 10_000;

  /** How often the search goes back to the head, for tuples whose offers have lapsed. */
  private static final long SWEEP_MILLIS = 1_000;

  private static final int MAX_REMEMBERED = 20_000;

  /** The copies of one tuple that have been offered, and the taker that was offered them first. */
  private record Offer(String taker, long copies, long lapsesAt) {}

  /** Where a search for a pattern may start. */
  private record Start(long age, long lapsesAt) {}

  /** A pattern as one taker uses it, or, with an empty name, as newcomers do. */
  private record Search(Pattern pattern, String taker) {}

  private final Space space;
  private final DeadlineQueue deadlines;
  private final Budgets budgets;
  private final LinkedHashMap<Long, Offer> offersByAge = new LinkedHashMap<>();
  private final LinkedHashMap<Search, Start> starts = new LinkedHashMap<>();

  MatchFinder(Space space, DeadlineQueue deadlines, Budgets budgets) {
    this.budgets = budgets;
    this.space = space;
    this.deadlines = deadlines;
  }

  Found find(Find find) {
    var pattern = find.getPattern();
    if (find.getCountOnly()) {
      return Found.newBuilder().setTotal(space.channels.count(pattern)).build();
    }
    var after = find.getAfter();
    long from = after.size() == Long.BYTES ? after.asReadOnlyByteBuffer().getLong() : 0;
    var found = isSteerable(find) ? steered(find, from) : null;
    if (found != null) {
      return found;
    }
    var page = new FoundPage(find);
    space
        .channels
        .oldestFirst(pattern, from, slice(), stored -> page.add(stored, stored.getCount()))
        .ifPresent(page::continueAt);
    return page.found(false);
  }

  /** A page ends when it has examined this much, even if it has found nothing. */
  private Slice slice() {
    return new Slice(budgets.sliceTuples(), budgets.sliceBytes());
  }

  private boolean isSteerable(Find find) {
    return !find.getTaker().isEmpty()
        && find.getCopies() > 0
        && !Patterns.isExact(find.getPattern())
        && space.channels.distinct(find.getPattern().getChannel()) > 1;
  }

  /**
   * A newcomer starts where the last one found something, and so does not step over everybody
   * else's offers. A taker that has been here before starts at its own.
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
    boolean[] skipped = {startAge > from};
    var unexamined =
        space.channels.oldestFirst(
            find.getPattern(),
            Math.max(from, startAge),
            slice(),
            stored -> {
              long free = stored.getCount() - offeredOrHeld(stored, find, escrow);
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
      starts.putLast(own, new Start(age, now + OFFER_MILLIS));
      starts.putLast(
          newcomers, new Start(age, start == null ? now + SWEEP_MILLIS : start.lapsesAt()));
    }
    return page.found(skipped[0]);
  }

  /** A held copy has usually been offered too, so the two are not added up. */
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
        offersByAge.put(stored.getAge(), new Offer(find.getTaker(), copies, now + OFFER_MILLIS));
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
