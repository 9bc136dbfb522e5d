package dev.fermata.core.workflow.matching;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.journal.SavedChannels;
import dev.fermata.core.schema.journal.SavedChannels.Grounded;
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
 */
final class ExpiredWaits {
  private final Staging staging;
  private final SizeEstimate sizeEstimate;

  /** The absences that no check has confirmed yet. */
  private final List<Grounded> unconfirmed = new ArrayList<>(0);

  /** How many copies of each pattern may be left at the end, and which wait would get one more. */
  private final Map<Pattern, Grounded> spares = new LinkedHashMap<>(0);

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
   * @param takes whether it would have taken them
   */
  void add(Pattern pattern, long most, boolean takes, long event) {
    if (channels.add(pattern.getChannel())) {
      staging.copyTakesTo(taken, pattern.getChannel());
    }
    long spare = most - staging.net.of(pattern) - taken(pattern);
    var known = spares.get(pattern);
    long earlier = known == null ? Long.MAX_VALUE : known.getClaim().getMax();
    // A spare copy goes to the last wait that can take it. That satisfies the earlier ones too, and
    // cuts off the least.
    if (spare < earlier || (spare == earlier && takes)) {
      keep(atMost(pattern, spare, event));
    }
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

  boolean anyOn(ChannelId channel) {
    return channels.contains(channel);
  }

  List<Grounded> unconfirmed() {
    return unconfirmed;
  }

  void checked() {
    unconfirmed.clear();
  }

  /** Returns what must hold when the workflow ends. */
  List<Grounded> atTheEnd() {
    var claims = new ArrayList<Grounded>(spares.size());
    spares.forEach(
        (pattern, it) ->
            claims.addAll(
                forShards(
                    atMost(pattern, it.getClaim().getMax() + taken(pattern), it.getFirstEvent()))));
    return claims;
  }

  /** A checkpoint is stored only after a check, so it has nothing that is unconfirmed. */
  void save(SavedChannels.Builder saved) {
    if (!spares.isEmpty()) {
      taken.save(saved.getExpiredWaitsBuilder().addAllClaims(spares.values()));
    }
  }

  void restore(SavedChannels saved) {
    taken.restore(saved.getExpiredWaits());
    saved.getExpiredWaits().getClaimsList().forEach(this::keep);
  }

  /** A cancelled branch's put may have served a take, which now needs a committed copy. */
  private long taken(Pattern pattern) {
    return Math.max(taken.net.removedOf(pattern), staging.net.removedOf(pattern));
  }

  private void keep(Grounded spare) {
    var pattern = spare.getClaim().getPattern();
    channels.add(pattern.getChannel());
    if (spares.put(pattern, spare) == null) {
      sizeEstimate.add(pattern.getSerializedSize());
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
