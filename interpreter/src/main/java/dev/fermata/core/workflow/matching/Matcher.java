package dev.fermata.core.workflow.matching;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.schema.journal.SeenCopies;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.matching.PageCache.PageWanted;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides one match, and changes nothing. Besides the copies that it picks, it records why each
 * earlier alternative failed.
 *
 * <p>A shard cannot recognize a malformed tuple, and so counts it. A claim that at most n tuples
 * fit therefore has two parts: at most n + m match, and each of the m malformed ones is still
 * there.
 */
final class Matcher {
  private final Deltas privateTuples;
  private final PageCache pageCache;
  private final List<Want> wants;
  private final Fit fit;

  private Withheld fromTakes = Withheld.NOTHING;
  private boolean takesOnlyFree;
  private final Finding.Builder finding = Finding.newBuilder();

  Matcher(Deltas privateTuples, PageCache pageCache, List<Want> wants, Fit fit) {
    this.fit = fit;

    this.privateTuples = privateTuples;
    this.pageCache = pageCache;
    this.wants = wants;
  }

  Finding match() throws PageWanted {
    var first = wants.getFirst();
    switch (first.verb()) {
      case COUNT -> count(first);
      case EXISTS -> exists(first);
      case TAKE_ALL, READ_ALL -> pickAll();
      case READ_FIRST -> pickFirst(first);
      case READ_EVERY_KEY -> pageCache.everyKey().pickFirst(first, fit, finding);
      case TAKE, READ -> chooseFree();
    }
    return finding.build();
  }

  /** What a take or a read would find if nothing were reserved. */
  Finding matchDespiteReservations() throws PageWanted {
    choose();
    return finding.build();
  }

  private void count(Want want) throws PageWanted {
    if (fit.filterOf(0) != null) {
      // No pattern describes the tuples that pass, so each of them is claimed.
      finding.setCount(pickAll());
      return;
    }
    long malformed = want.shared() && !Patterns.isExact(want.pattern()) ? countMalformed(want) : 0;
    long count = want.shared() ? pageCache.count(want.pattern()) : privateTuples.of(want.pattern());
    var exactly = seenCopies(0, ByteString.EMPTY, count, count);
    finding.setAlternative(1).setCount(Math.max(0, count - malformed));
    finding.addFloors(exactly).addCeilings(exactly);
  }

  /**
   * A tuple that the count has not opened may be malformed, so it claims by their hash that the
   * tuples stay the same. The malformed ones may come from an earlier page than that hash, and are
   * claimed by themselves.
   */
  private long countMalformed(Want want) throws PageWanted {
    var census = pageCache.census(want.pattern(), fit.readerOf(0), tuple -> fit.test(0, tuple));
    var all = census.all();
    if (all != null && all.copies() > 0) {
      finding.setHash(all.hash());
    }
    long malformed = 0;
    for (var row : census.malformed.entrySet()) {
      long left = Math.max(0, row.getValue() + pageCache.staged(want, row.getKey()));
      var exactly = seenCopies(0, row.getKey(), left, left);
      if (left > 0) {
        finding.addFloors(exactly);
      }
      finding.addCeilings(exactly);
      malformed = Math.addExact(malformed, left);
    }
    return malformed;
  }

  private void exists(Want want) throws PageWanted {
    long count = pageCache.count(want.pattern());
    finding.setAlternative(1).setCount(count);
    if (count > 0) {
      finding.addFloors(seenCopies(0, ByteString.EMPTY, 1, count));
    } else {
      finding.addCeilings(seenCopies(0, ByteString.EMPTY, 0, 0));
    }
  }

  private long pickAll() throws PageWanted {
    var all = gather(0, Long.MAX_VALUE);
    all.counts().forEach((tuple, count) -> finding.addPicks(seenCopies(0, tuple, count, count)));
    finding.setAlternative(1);
    atMost(0, all.total(), all);
    return all.total();
  }

  /**
   * A shard cannot order tuples whose constructor may change what is compared. The finding then has
   * all that match, in their order, and the program gets the first of those.
   */
  private void pickFirst(Want want) throws PageWanted {
    var all =
        want.shared() && fit.filterOf(0) == null
            ? pageCache.gatherFirst(want, fit)
            : gather(0, Long.MAX_VALUE);
    var sorted = new ProgramOrder(want, fit).sorted(all.counts().keySet());
    for (var tuple : want.shared() ? sorted : sorted.stream().limit(want.copies()).toList()) {
      long count = all.counts().getOrDefault(tuple, 0L);
      finding.addPicks(seenCopies(0, tuple, count, count));
    }
    finding.setAlternative(1);
    atMost(0, all.total(), all);
  }

  /**
   * Reservations never change which alternative matches, or what it claims. They only change the
   * copies that it takes, or refuse it.
   */
  private void chooseFree() throws PageWanted {
    choose();
    if (!takesReserved(finding)) {
      return;
    }
    var free = new Matcher(privateTuples, pageCache, wants, fit);
    free.fromTakes = pageCache::reservedAmong;
    free.takesOnlyFree = true;
    free.choose();
    finding.clearPicks();
    if (free.finding.getAlternative() == finding.getAlternative() && !takesReserved(free.finding)) {
      finding.addAllPicks(free.finding.getPicksList());
    } else {
      finding.clearFloors().clearCeilings().setReserved(true);
    }
  }

  private boolean takesReserved(Finding.Builder found) {
    if (!pageCache.showsReservations()) {
      return false;
    }
    var taken = new HashMap<Pattern, Long>();
    for (var pick : found.getPicksList()) {
      var want = wants.get(pick.getWant());
      if (want.shared() && want.takes()) {
        var tuple = Patterns.exactly(want.channel(), pick.getTuple());
        if (taken.merge(tuple, pick.getCopies(), Long::sum) > pageCache.free(tuple)) {
          return true;
        }
      }
    }
    return false;
  }

  private void choose() throws PageWanted {
    for (int from = 0, to = 0; from < wants.size(); from = to) {
      int alternative = wants.get(from).alternative();
      while (to < wants.size() && wants.get(to).alternative() == alternative) {
        to++;
      }
      // Private channels come first: a shortage there needs no request to a shard and no claim.
      if (to - from == 1 ? pick(from) : join(from, to, false) && join(from, to, true)) {
        finding.setAlternative(alternative);
        return;
      }
      finding.clearPicks();
    }
  }

  private boolean join(int from, int to, boolean shared) throws PageWanted {
    var byChannel = new LinkedHashMap<ChannelId, List<Integer>>();
    for (int i = from; i < to; i++) {
      if (wants.get(i).shared() == shared) {
        byChannel.computeIfAbsent(wants.get(i).channel(), _ -> new ArrayList<>()).add(i);
      }
    }
    return allHold(
        byChannel.values(),
        rivals -> rivals.size() == 1 ? pick(rivals.getFirst()) : assignAmong(rivals));
  }

  private interface Part<T> {
    boolean holds(T part) throws PageWanted;
  }

  /**
   * Tests the parts in order. Once one lacks a page, as many more as have held ask for theirs. So n
   * parts take log n tries, and a match that fails has read at most twice what it needed.
   */
  private static <T> boolean allHold(Collection<T> parts, Part<T> test) throws PageWanted {
    PageWanted wanted = null;
    int credit = 0;
    for (var part : parts) {
      if (wanted != null && credit-- == 0) {
        break;
      }
      try {
        if (!test.holds(part) && wanted == null) {
          return false;
        }
        credit += wanted == null ? 1 : 0;
      } catch (PageWanted e) {
        wanted = e;
      }
    }
    if (wanted != null) {
      throw wanted;
    }
    return true;
  }

  private boolean pick(int index) throws PageWanted {
    long missing = wants.get(index).copies();
    var candidates = gather(index, missing);
    if (candidates.total() < missing) {
      return tooFew(index, missing, candidates);
    }
    for (var candidate : candidates.counts().entrySet()) {
      long copies = Math.min(missing, candidate.getValue());
      if (copies > 0) {
        finding.addPicks(seenCopies(index, candidate.getKey(), copies, candidate.getValue()));
        missing -= copies;
      }
    }
    return true;
  }

  private boolean assignAmong(List<Integer> competitors) throws PageWanted {
    // A want with enough candidates for all rivals can never be short, so that many suffice.
    long together = copiesFor(competitors);
    var candidates = new LinkedHashMap<Integer, Candidates>();
    Part<Integer> hasEnough =
        index -> {
          var among = gather(index, together);
          candidates.put(index, among);
          long copies = wants.get(index).copies();
          return among.total() >= copies || tooFew(index, copies, among);
        };
    if (!allHold(competitors, hasEnough)) {
      return false;
    }
    var assignment = new CopyAssignment();
    for (var rival : candidates.entrySet()) {
      var competing =
          assignment.serve(rival.getKey(), wants.get(rival.getKey()).copies(), rival.getValue());
      if (!competing.isEmpty()) {
        return tooFewForAll(competing, candidates);
      }
    }
    candidates.forEach((index, among) -> pickAssigned(index, among, assignment));
    return true;
  }

  private void pickAssigned(int index, Candidates among, CopyAssignment assignment) {
    for (var candidate : among.counts().entrySet()) {
      long copies = assignment.held(index, candidate.getKey());
      if (copies > 0) {
        finding.addPicks(seenCopies(index, candidate.getKey(), copies, candidate.getValue()));
      }
    }
  }

  private boolean tooFew(int index, long needed, Candidates all) {
    atMost(index, needed - 1, all);
    return false;
  }

  private void atMost(int index, long most, Candidates all) {
    long malformed = all.malformedTotal();
    pinMalformed(index, all);
    var ceiling = seenCopies(index, ByteString.EMPTY, most + malformed, all.total() + malformed);
    finding.addCeilings(
        all.scope == null ? ceiling : ceiling.toBuilder().setScope(all.scope).build());
  }

  private void pinMalformed(int index, Candidates all) {
    all.malformed().forEach((tuple, n) -> finding.addFloors(seenCopies(index, tuple, n, n)));
  }

  /**
   * Records a shortage among several wants. A claim cannot cover a union of patterns, so for
   * different patterns it claims each one's tuples exactly as they are.
   */
  private boolean tooFewForAll(Set<Integer> competing, Map<Integer, Candidates> candidates) {
    boolean alike =
        competing.stream().map(index -> wants.get(index).pattern()).distinct().count() == 1;
    for (var rival : candidates.entrySet()) {
      int index = rival.getKey();
      var all = rival.getValue();
      if (competing.contains(index)) {
        if (alike) {
          return tooFew(index, copiesFor(competing), all);
        }
        tooFew(index, all.total() + 1, all);
        all.counts().forEach((tuple, n) -> finding.addFloors(seenCopies(index, tuple, n, n)));
      }
    }
    return false;
  }

  private long copiesFor(Iterable<Integer> indexes) {
    long copies = 0;
    for (int index : indexes) {
      copies = Math.addExact(copies, wants.get(index).copies());
    }
    return copies;
  }

  private Candidates gather(int index, long enough) throws PageWanted {
    var want = wants.get(index);
    if (!want.shared()) {
      return privateTuples.gatherAdded(want.pattern(), enough);
    }
    var withheld = want.takes() ? fromTakes : Withheld.NOTHING;
    Predicate<ByteString> fits = tuple -> fit.test(index, tuple);
    var filter = fit.filterOf(index);
    boolean freeOnly = takesOnlyFree && want.takes() && !Patterns.isExact(want.pattern());
    if (filter == null) {
      return pageCache.gather(want, enough, fits, withheld, freeOnly);
    }
    if (enough < Long.MAX_VALUE) {
      // Most tuples are stored as they are read, and an index finds those.
      var likely = new Candidates();
      pageCache.gather(want, enough, fits, withheld, freeOnly).counts().entrySet().stream()
          .filter(it -> filter.passes().test(it.getKey()))
          .forEach(it -> likely.add(it.getKey(), it.getValue()));
      if (likely.total() >= enough) {
        return likely;
      }
    }
    return pageCache.gatherAll(filter, fits, withheld);
  }

  private static SeenCopies seenCopies(int want, ByteString tuple, long copies, long seen) {
    return SeenCopies.newBuilder()
        .setWant(want)
        .setTuple(tuple)
        .setCopies(copies)
        .setSeen(seen)
        .build();
  }
}
