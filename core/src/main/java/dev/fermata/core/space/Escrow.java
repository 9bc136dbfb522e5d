package dev.fermata.core.space;

import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.space.channel.Channels;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The holds on one channel, and the grant rule: a stake is granted if its claims, and those of
 * every stake granted before, stay true whichever of the <i>other</i> holds commit.
 *
 * <p>There is a {@link Tally} for each pattern that is claimed and each tuple that is changed, so a
 * grant costs the same however many holds there are. Only the first claim of a pattern with
 * conditions looks at them all.
 */
public final class Escrow {
  private final ChannelId channel;
  private final Channels channels;
  private final PatternMap<Tally> tallies = new PatternMap<>();

  /** By the number of their hold, which is the order of their grants. */
  private final NavigableMap<Long, Stake> stakes = new TreeMap<>();

  private long gains;
  private long netLoss;
  private long netGain;
  private int changers;

  Escrow(ChannelId channel, Channels channels) {
    this.channel = channel;
    this.channels = channels;
  }

  public NavigableMap<Long, Stake> stakes() {
    return stakes;
  }

  public boolean isChanging() {
    return changers > 0;
  }

  /** Whether some hold may change a tuple that matches. */
  boolean mayChange(Pattern pattern) {
    return isChanging() && (!Patterns.isExact(pattern) || tallies.get(pattern) != null);
  }

  public Tally tally(Pattern pattern) {
    var tally = tallies.get(pattern);
    return tally != null ? tally : newTally(pattern);
  }

  public Verdict judge(Stake stake) {
    var verdict = Verdict.GRANTED;
    for (var claim : stake.claims().entrySet()) {
      var possible = tally(claim.getKey()).possible(channels);
      if (claim.getValue().includesNone(possible)) {
        return Verdict.STALE;
      }
      verdict = claim.getValue().includesAll(possible) ? verdict : Verdict.BUSY;
    }
    verdict = worse(verdict, judgeRoom(stake));
    return verdict != Verdict.GRANTED || isTolerated(stake) ? verdict : Verdict.BUSY;
  }

  /** Of two verdicts on pieces of a part, the one that stands for the whole. */
  static Verdict worse(Verdict a, Verdict b) {
    if (a == Verdict.STALE || b == Verdict.STALE) {
      return Verdict.STALE;
    }
    if (a == Verdict.OVERFLOW || b == Verdict.OVERFLOW) {
      return Verdict.OVERFLOW;
    }
    return a == Verdict.GRANTED ? b : a;
  }

  void add(long number, Stake stake) {
    forEachPattern(stake, this::retain);
    stakes.put(number, stake);
    count(stake, tallies.nets(stake), 1);
  }

  void remove(long number, Stake stake, boolean committed) {
    stakes.remove(number);
    var nets = tallies.nets(stake);
    count(stake, nets, -1);
    if (committed) {
      nets.forEach(Tally::committed);
    }
    forEachPattern(stake, this::release);
  }

  private boolean isTolerated(Stake stake) {
    for (var net : tallies.nets(stake).entrySet()) {
      if (!net.getKey().tolerates(net.getValue(), channels)) {
        return false;
      }
    }
    return true;
  }

  /** Whether there is room for what the stake puts. */
  private Verdict judgeRoom(Stake stake) {
    if (!stake.puts()) {
      return Verdict.GRANTED;
    }
    long total = channels.total(channel);
    if (stake.gains() <= Limits.MOST_COPIES - total - gains) {
      return Verdict.GRANTED; // No tuple need be looked up to know that.
    }
    var verdict = room(new Bounds(total, total + gains), stake.gains(), Bounds.MOST);
    for (var change : stake.changes()) {
      var possible = tally(Patterns.exactly(channel, change.tuple())).possible(channels);
      verdict = worse(verdict, room(possible, change.amount(), Limits.MOST_COPIES));
    }
    return verdict;
  }

  private static Verdict room(Bounds possible, long more, long most) {
    if (possible.max() <= most - more) {
      return Verdict.GRANTED;
    }
    return possible.min() <= most - more ? Verdict.BUSY : Verdict.OVERFLOW;
  }

  private void count(Stake stake, Map<Tally, Long> nets, int sign) {
    nets.forEach((tally, net) -> tally.move(net, sign));
    for (var claim : stake.claims().entrySet()) {
      var tally = tally(claim.getKey());
      tally.claim(claim.getValue(), nets.getOrDefault(tally, 0L), sign);
    }
    long net = stake.net(_ -> true);
    netLoss += sign * Math.min(net, 0);
    netGain += sign * Math.max(net, 0);
    gains += sign * stake.gains();
    changers += stake.changes().isEmpty() ? 0 : sign;
  }

  private Tally newTally(Pattern pattern) {
    var tally = new Tally(pattern);
    // An exact tuple that some hold changes has a tally already, so a new one starts at nothing.
    if (Patterns.isWildcard(pattern)) {
      tally.move(netLoss, 1);
      tally.move(netGain, 1);
    } else if (!Patterns.isExact(pattern) && isChanging()) {
      var selector = Stake.selector(pattern);
      stakes.values().forEach(stake -> tally.move(stake.net(selector), 1));
    }
    return tally;
  }

  private void forEachPattern(Stake stake, Consumer<Pattern> action) {
    stake.claims().keySet().forEach(action);
    for (var change : stake.changes()) {
      if (change.amount() > 0) { // A take is among the claims.
        action.accept(Patterns.exactly(channel, change.tuple()));
      }
    }
  }

  private void retain(Pattern pattern) {
    var tally = tally(pattern);
    tally.retain();
    tallies.put(pattern, tally);
  }

  private void release(Pattern pattern) {
    if (tally(pattern).release()) {
      tallies.remove(pattern);
    }
  }
}
