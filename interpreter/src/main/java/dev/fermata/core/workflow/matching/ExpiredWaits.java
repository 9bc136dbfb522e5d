package dev.fermata.core.workflow.matching;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.journal.SavedChannels;
import dev.fermata.core.schema.journal.SavedChannels.Grounded;
import dev.fermata.core.schema.journal.SavedChannels.Timeouts;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the waits that have timed out claim. A timeout is an outside event, so such a wait claims
 * less than a {@code tryTake} does. See journal/timed-out-waits.md.
 *
 * <p>Its tuple must be absent at one check, before anything outside can learn of the timeout, since
 * the wait's last read may have missed a commit. From then on a tuple may arrive. It matters only
 * if it is still there at the workflow's end, and the workflow has not taken it.
 *
 * <p>Invariant: a false claim names a wait that the committed copies would serve. Otherwise the
 * rewind to it would change nothing, and come again for ever.
 */
final class ExpiredWaits {
  private final Staging staging;
  private final SizeEstimate sizeEstimate;

  /** The absences that no check has confirmed yet. */
  private final List<Grounded> unconfirmed = new ArrayList<>(0);

  private final Map<Pattern, Timeouts> byPattern = new LinkedHashMap<>(0);

  private final Set<ChannelId> channels = new HashSet<>(0);

  /**
   * The committed copies that the workflow has taken from those channels. One that it has put back
   * still counts, and counts once if it is taken again.
   */
  final Staging taken = new Staging(new SizeEstimate());

  ExpiredWaits(Staging staging, SizeEstimate sizeEstimate) {
    this.staging = staging;
    this.sizeEstimate = sizeEstimate;
  }

  /**
   * Adds a wait that has found too few copies.
   *
   * @param most how many it may see, with the staged effects, and still fail
   * @param tooFew how many committed copies that comes to
   * @param takes whether it would have taken them
   */
  void add(Pattern pattern, long most, long tooFew, boolean takes, long event) {
    if (channels.add(pattern.getChannel())) {
      staging.copyTakesTo(taken, pattern.getChannel());
    }
    long spare = most - staging.net.of(pattern) - taken(pattern);
    var timeouts = byPattern.getOrDefault(pattern, Timeouts.getDefaultInstance()).toBuilder();
    if (!timeouts.hasSpare() || comesFirst(spare, takes, timeouts.getSpare())) {
      timeouts.setSpare(atMost(pattern, spare, event)).setTooFew(tooFew);
    }
    if (!timeouts.hasNeediest() || comesFirst(tooFew, takes, timeouts.getNeediest())) {
      timeouts.setNeediest(atMost(pattern, tooFew, event));
    }
    keep(timeouts.build());
  }

  /**
   * A spare copy goes to the last wait that can take it. That satisfies the earlier ones too, and
   * cuts off the least.
   */
  private static boolean comesFirst(long max, boolean takes, Grounded earlier) {
    return max < earlier.getClaim().getMax() || (max == earlier.getClaim().getMax() && takes);
  }

  /** Asks for the next check to confirm that at most so many committed copies match. */
  void confirm(Pattern pattern, long max, long event) {
    unconfirmed.addAll(forShards(atMost(pattern, max, event)));
  }

  /** Counts a take that has just been staged. */
  void took(int branch, ChannelId channel, ByteString tuple) {
    if (channels.contains(channel)) {
      long more = taken.net.of(channel, tuple) - staging.net.of(channel, tuple);
      if (more > 0) {
        taken.stage(branch, channel, tuple, -more);
      }
    }
  }

  boolean has(Pattern pattern) {
    return byPattern.containsKey(pattern);
  }

  List<Grounded> unconfirmed() {
    return unconfirmed;
  }

  void checked() {
    unconfirmed.clear();
  }

  /** Returns what must hold when the workflow ends. */
  List<Grounded> atTheEnd() {
    var claims = new ArrayList<Grounded>(byPattern.size());
    byPattern.forEach((pattern, timeouts) -> claims.addAll(forShards(atTheEnd(pattern, timeouts))));
    return claims;
  }

  private Grounded atTheEnd(Pattern pattern, Timeouts timeouts) {
    long max = timeouts.getSpare().getClaim().getMax() + taken(pattern);
    if (max >= timeouts.getTooFew()) {
      return atMost(pattern, max, timeouts.getSpare().getFirstEvent());
    }
    // Takes from before that wait were dropped with their branch. It would still not see the
    // copies.
    var neediest = timeouts.getNeediest();
    return atMost(pattern, Math.max(max, neediest.getClaim().getMax()), neediest.getFirstEvent());
  }

  /** A checkpoint is stored only after a check, so it has nothing that is unconfirmed. */
  void save(SavedChannels.Builder saved) {
    if (!byPattern.isEmpty()) {
      taken.save(saved.addAllTimeouts(byPattern.values()).getExpiredWaitsBuilder());
    }
  }

  void restore(SavedChannels saved) {
    taken.restore(saved.getExpiredWaits());
    saved.getTimeoutsList().forEach(this::keep);
  }

  /** A cancelled branch's put may have served a take, which now needs a committed copy. */
  private long taken(Pattern pattern) {
    return Math.max(taken.net.removedOf(pattern), staging.net.removedOf(pattern));
  }

  private void keep(Timeouts timeouts) {
    var pattern = timeouts.getSpare().getClaim().getPattern();
    channels.add(pattern.getChannel());
    if (byPattern.put(pattern, timeouts) == null) {
      sizeEstimate.add(2 * pattern.getSerializedSize());
    }
  }

  private static List<Grounded> forShards(Grounded atMost) {
    return FilteredClaims.forShards(atMost.getClaim()).stream()
        .map(claim -> atMost.toBuilder().setClaim(claim).build())
        .toList();
  }

  private static Grounded atMost(Pattern pattern, long max, long event) {
    var claim = Claim.newBuilder().setPattern(pattern).setMax(max);
    return Grounded.newBuilder().setClaim(claim).setFirstEvent(event).build();
  }
}
