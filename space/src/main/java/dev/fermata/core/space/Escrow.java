package dev.fermata.core.space;

import static dev.fermata.core.port.Invariants.invariant;

import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.space.channel.Channels;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The holds on one channel, and the rule by which a new hold is granted. It follows the escrow
 * method (O'Neil, "The Escrow Transactional Method", 1986).
 *
 * <p>Invariant: the claims of every hold stay true, whichever of the <i>other</i> holds commit. For
 * a hold in a chain, its predecessors always count as committed, and its followers never do.
 *
 * <p>There is a {@link PatternSums} for each pattern that is claimed and each tuple that is
 * changed, so a grant costs the same however many holds there are. Only the first claim of a
 * pattern with conditions examines every hold. The puts of a bulk part get no sums until another
 * hold claims their tuples. Nor has a channel any until somebody asks for one, so blind puts cost
 * little.
 */
public final class Escrow {
  /** A part with more changes than this is a bulk part. */
  static final int BULK_CHANGES = 256;

  /** Sums for so many puts can still be made in one task. A hot channel holds thousands. */
  private static final int MAX_BLIND_PUTS = 8_192;

  private final ChannelId channel;
  private final Channels channels;
  private final PatternMap<PatternSums> sumsByPattern = new PatternMap<>();

  /** The held parts by the number of their hold, which is the order in which they were granted. */
  private final NavigableMap<Long, ChannelPart> channelParts = new TreeMap<>();

  /** The held bulk parts. */
  private final List<ChannelPart> bulkParts = new ArrayList<>(0);

  private long gains;
  private long netLoss;
  private long netGain;
  private int changers;
  private int takers;
  private boolean keepsSums;

  /** Until then, how many puts are held. That bounds the work of catching up. */
  private int blindPuts;

  Escrow(ChannelId channel, Channels channels) {
    this.channel = channel;
    this.channels = channels;
  }

  public NavigableMap<Long, ChannelPart> channelParts() {
    return channelParts;
  }

  private boolean isChanging() {
    return changers > 0;
  }

  /** Whether some hold is of a kind that could make a claim of this part false. */
  public boolean threatens(ChannelPart channelPart) {
    return channelPart.isThreatenedBy(takers > 0, gains > 0);
  }

  /** Whether some hold may change a tuple that matches the pattern. */
  boolean mayChange(Pattern pattern) {
    return isChanging()
        && (!Patterns.isExact(pattern)
            || !bulkParts.isEmpty()
            || !keepsSums
            || sumsByPattern.get(pattern) != null);
  }

  public PatternSums sums(Pattern pattern) {
    keepSums();
    var sums = sumsByPattern.get(pattern);
    return sums != null ? sums : newSums(pattern);
  }

  public Verdict judge(ChannelPart channelPart) {
    var verdict = Verdict.GRANTED;
    for (var claim : channelPart.claims().entrySet()) {
      var possible = sums(claim.getKey()).possible(channels);
      if (claim.getValue().includesNone(possible)) {
        return Verdict.STALE;
      }
      verdict = claim.getValue().includesAll(possible) ? verdict : Verdict.BUSY;
    }
    verdict = worse(verdict, judgeRoom(channelPart));
    return verdict != Verdict.GRANTED || isTolerated(channelPart) ? verdict : Verdict.BUSY;
  }

  /**
   * Judges a part that commits only after all the present holds, so it cannot harm their claims.
   */
  Verdict judgeAfterAll(ChannelPart channelPart) {
    for (var claim : channelPart.claims().entrySet()) {
      var sums = sums(claim.getKey());
      var possible = sums.possible(channels);
      // The sums only say whether a hash may change.
      var afterAll =
          claim.getKey().hasUnlessHash()
              ? possible
              : Bounds.exactly(possible.min() + sums.swing().max());
      if (!claim.getValue().includesAll(afterAll)) {
        return judge(channelPart);
      }
    }
    return judgeRoom(channelPart);
  }

  /**
   * Combines two verdicts. From the worst, they are STALE, OVERFLOW, RESERVED, BUSY and GRANTED.
   */
  static Verdict worse(Verdict a, Verdict b) {
    if (a == Verdict.STALE || b == Verdict.STALE) {
      return Verdict.STALE;
    }
    if (a == Verdict.OVERFLOW || b == Verdict.OVERFLOW) {
      return Verdict.OVERFLOW;
    }
    if (a == Verdict.RESERVED || b == Verdict.RESERVED) {
      return Verdict.RESERVED;
    }
    return a == Verdict.GRANTED ? b : a;
  }

  void add(long number, ChannelPart channelPart) {
    if (!channelPart.claims().isEmpty()
        || channelPart.changes().size() > BULK_CHANGES
        || blindPuts > MAX_BLIND_PUTS) {
      keepSums();
    }
    if (keepsSums) {
      addSums(channelPart);
    } else {
      blindPuts += channelPart.changes().size();
    }
    channelParts.put(number, channelPart);
    countTotals(channelPart, 1);
  }

  private void keepSums() {
    if (!keepsSums) {
      keepsSums = true;
      if (blindPuts > 0) {
        channelParts.values().forEach(this::addSums);
      }
    }
  }

  private void addSums(ChannelPart channelPart) {
    boolean bulk = channelPart.changes().size() > BULK_CHANGES;
    forEachPattern(channelPart, bulk, this::retain);
    if (bulk) {
      bulkParts.add(channelPart);
    }
    count(channelPart, sumsByPattern.nets(channelPart), 1);
  }

  private void removeSums(ChannelPart channelPart, boolean committed) {
    boolean bulk = bulkParts.remove(channelPart);
    var nets = sumsByPattern.nets(channelPart);
    count(channelPart, nets, -1);
    if (committed) {
      channelPart.claims().forEach(this::checkStillTrue);
      nets.forEach(PatternSums::committed);
    }
    forEachPattern(channelPart, bulk, this::release);
  }

  void remove(long number, ChannelPart channelPart, boolean committed) {
    var held = channelParts.remove(number);
    invariant(held != null, "a hold is released from %s, where it has no part", channel);
    countTotals(channelPart, -1);
    if (keepsSums) {
      removeSums(channelPart, committed);
    } else {
      blindPuts -= channelPart.changes().size();
    }
    invariant(
        !channelParts.isEmpty() || (gains == 0 && netLoss == 0 && netGain == 0 && changers == 0),
        "the sums of %s outlive its holds",
        channel);
  }

  /**
   * Commits the first puts of an unconditional part, and returns them. The rest stays held. No
   * other hold's claim can turn false, since each was granted both with all of these puts and with
   * none.
   */
  ChannelPart commitFirst(ChannelPart held, int puts) {
    keepSums();
    var first = held.splitOff(puts);
    sumsByPattern
        .nets(first)
        .forEach(
            (sums, net) -> {
              sums.move(net, -1);
              sums.committed(net);
            });
    netGain -= first.gains();
    gains -= first.gains();
    forEachPattern(first, bulkParts.contains(held), this::release);
    return first;
  }

  /**
   * Checks that a hold's claim is true when it commits. It uses only a count that is already in
   * memory, as it is once another hold has been judged against the claim.
   */
  private void checkStillTrue(Pattern pattern, Bounds claimed) {
    invariant(
        !sums(pattern).contradicts(claimed),
        "a hold on %s commits although its claim of %s is false",
        channel,
        claimed);
  }

  private boolean isTolerated(ChannelPart channelPart) {
    for (var net : sumsByPattern.nets(channelPart).entrySet()) {
      if (!net.getKey().tolerates(net.getValue(), channels)) {
        return false;
      }
    }
    return true;
  }

  /** Checks that the part's puts cannot take a count past its limit. */
  private Verdict judgeRoom(ChannelPart channelPart) {
    if (!channelPart.puts()) {
      return Verdict.GRANTED;
    }
    long total = channels.total(channel);
    if (channelPart.gains() <= Limits.MAX_COPIES - total - gains) {
      return Verdict.GRANTED; // The channel's total is far enough from the limit.
    }
    var verdict = room(new Bounds(total, total + gains), channelPart.gains(), Bounds.MAX);
    for (var change : channelPart.changes()) {
      var possible = sums(Patterns.exactly(channel, change.tuple())).possible(channels);
      verdict = worse(verdict, room(possible, change.amount(), Limits.MAX_COPIES));
    }
    return verdict;
  }

  private static Verdict room(Bounds possible, long more, long most) {
    if (possible.max() <= most - more) {
      return Verdict.GRANTED;
    }
    return possible.min() <= most - more ? Verdict.BUSY : Verdict.OVERFLOW;
  }

  private void count(ChannelPart channelPart, Map<PatternSums, Long> nets, int sign) {
    nets.forEach((sums, net) -> sums.move(net, sign));
    for (var claim : channelPart.claims().entrySet()) {
      var sums = sums(claim.getKey());
      sums.claim(claim.getValue(), nets.getOrDefault(sums, 0L), sign);
    }
  }

  private void countTotals(ChannelPart channelPart, int sign) {
    long net = channelPart.net(Change::amount);
    netLoss += sign * Math.min(net, 0);
    netGain += sign * Math.max(net, 0);
    gains += sign * channelPart.gains();
    takers += channelPart.takes() ? sign : 0;
    changers += channelPart.changes().isEmpty() ? 0 : sign;
  }

  private PatternSums newSums(Pattern pattern) {
    var sums = new PatternSums(pattern);
    if (Patterns.isWildcard(pattern)) {
      sums.move(netLoss, 1);
      sums.move(netGain, 1);
    } else if (Patterns.isExact(pattern)) {
      // A tuple that any other part changes has its sums already.
      bulkParts.forEach(channelPart -> sums.move(channelPart.amountOf(pattern.getExact()), 1));
    } else if (isChanging()) {
      var weight = ChannelPart.weight(pattern);
      channelParts.values().forEach(channelPart -> sums.move(channelPart.net(weight), 1));
    }
    return sums;
  }

  private void forEachPattern(ChannelPart channelPart, boolean bulk, Consumer<Pattern> action) {
    channelPart.claims().keySet().forEach(action);
    if (bulk) {
      return;
    }
    for (var change : channelPart.changes()) {
      if (change.amount() > 0) { // Takes were visited above, as claims.
        action.accept(Patterns.exactly(channel, change.tuple()));
      }
    }
  }

  private void retain(Pattern pattern) {
    var sums = sums(pattern);
    sums.retain();
    sumsByPattern.put(pattern, sums);
  }

  private void release(Pattern pattern) {
    if (sums(pattern).release()) {
      sumsByPattern.remove(pattern);
    }
  }
}
