package dev.fermata.core.space;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.tuple.Patterns;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The claims and changes that one {@code Part} has on one channel. Claims of the same pattern are
 * merged, and so are changes of the same tuple.
 */
public final class ChannelPart {
  /**
   * The cap on one change. It exceeds any real count, and two such changes can be added without
   * overflow.
   */
  private static final long TOO_MANY = Bounds.MAX / 2;

  private final ChannelId channel;
  private Map<Pattern, Bounds> claims = Map.of();
  private Map<ByteString, Change> changes = Map.of();
  private long gains;
  private boolean takes;
  private boolean hasFloor;
  private boolean hasCeiling;

  private ChannelPart(ChannelId channel) {
    this.channel = channel;
  }

  public static List<ChannelPart> of(Part part) {
    var channelParts = new LinkedHashMap<ChannelId, ChannelPart>(4);
    for (var claim : part.getClaimsList()) {
      var pattern = claim.getPattern();
      channelParts
          .computeIfAbsent(pattern.getChannel(), ChannelPart::new)
          .claim(pattern, Bounds.of(claim));
    }
    for (var delta : part.getDeltasList()) {
      channelParts.computeIfAbsent(delta.getChannel(), ChannelPart::new).add(delta);
    }
    channelParts.values().forEach(ChannelPart::complete);
    return new ArrayList<>(channelParts.values());
  }

  public ChannelId channel() {
    return channel;
  }

  public Map<Pattern, Bounds> claims() {
    return claims;
  }

  public Collection<Change> changes() {
    return changes.values();
  }

  /** Whether it only puts, and claims nothing. Every take has a claim. */
  boolean isUnconditional() {
    return claims.isEmpty() && !changes.isEmpty();
  }

  /** Moves the first puts of an unconditional part, and never all, to a new part. */
  ChannelPart splitOff(int puts) {
    var first = new ChannelPart(channel);
    var rest = changes.values().iterator();
    while (first.changes.size() < puts) {
      var put = rest.next();
      rest.remove();
      first.changes = SmallMaps.with(first.changes, put.tuple(), put);
    }
    first.complete();
    gains -= first.gains;
    return first;
  }

  Stream<Delta> deltas() {
    return changes.values().stream()
        .map(
            it ->
                Delta.newBuilder()
                    .setChannel(channel)
                    .setTuple(it.tuple())
                    .setChange(it.amount())
                    .build());
  }

  /** The change to one tuple's count, or 0. */
  long amountOf(ByteString tuple) {
    var change = changes.get(tuple);
    return change == null ? 0 : change.amount();
  }

  /** The number of copies that this part puts, capped at {@link Bounds#MAX} + 1. */
  public long gains() {
    return gains;
  }

  public boolean takes() {
    return takes;
  }

  public boolean puts() {
    return gains > 0;
  }

  /** The sum of what the changes weigh. */
  long net(ToLongFunction<Change> weight) {
    long net = 0;
    for (var change : changes.values()) {
      net += weight.applyAsLong(change);
    }
    return net;
  }

  /** Returns how far a change can move the pattern's count. Any change spoils a hash. */
  static ToLongFunction<Change> weight(Pattern pattern) {
    var selector = selector(pattern);
    return pattern.hasUnlessHash()
        ? change -> selector.test(change) ? 1 : 0
        : change -> selector.test(change) ? change.amount() : 0;
  }

  /**
   * Whether either part could make a claim of the other false. It compares only takes with minimums
   * and puts with maximums, and ignores which tuples they concern.
   */
  public boolean mayClashWith(ChannelPart other) {
    return threatens(other) || other.threatens(this);
  }

  /** Returns a test for the changes whose tuples match the pattern. */
  static Predicate<Change> selector(Pattern pattern) {
    if (Patterns.isExact(pattern)) {
      return change -> change.tuple().equals(pattern.getExact());
    }
    if (pattern.getConditionsCount() == 0) {
      return _ -> true;
    }
    var conditions = Patterns.conditions(pattern);
    return change -> conditions.test(change.tuple(), change.parsed());
  }

  private boolean threatens(ChannelPart other) {
    return other.isThreatenedBy(takes, puts());
  }

  boolean isThreatenedBy(boolean anyTake, boolean anyPut) {
    return (anyTake && hasFloor) || (anyPut && hasCeiling);
  }

  private void claim(Pattern pattern, Bounds bounds) {
    var earlier = claims.get(pattern);
    claims = SmallMaps.with(claims, pattern, earlier == null ? bounds : earlier.and(bounds));
    hasFloor |= bounds.hasFloor();
    hasCeiling |= bounds.hasCeiling();
  }

  private void add(Delta delta) {
    var earlier = changes.get(delta.getTuple());
    long amount = limited(delta.getChange()) + (earlier == null ? 0 : earlier.amount());
    changes =
        SmallMaps.with(changes, delta.getTuple(), new Change(delta.getTuple(), limited(amount)));
  }

  private static long limited(long amount) {
    return Math.clamp(amount, -TOO_MANY, TOO_MANY);
  }

  /**
   * Drops changes of zero, and adds a claim for each take, so that no count can fall below zero
   * whatever the worker has claimed.
   */
  private void complete() {
    if (changes.size() > 1) {
      changes.values().removeIf(change -> change.amount() == 0);
    } else if (net(Change::amount) == 0) {
      changes = Map.of();
    }
    for (var change : changes.values()) {
      if (change.amount() < 0) {
        takes = true;
        claim(Patterns.exactly(channel, change.tuple()), new Bounds(-change.amount(), Bounds.MAX));
      } else {
        gains = Math.min(gains + change.amount(), Bounds.MAX + 1);
      }
    }
  }
}
