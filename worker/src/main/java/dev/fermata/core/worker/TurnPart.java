package dev.fermata.core.worker;

import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.tuple.Patterns;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;

/**
 * Cuts a part down to what a turn needs. A shard judges a waiting contender anew whenever a hold on
 * its channels ends, and doing so for 50,000 tuples would stall its leader until it is deposed. A
 * turn only orders contenders, so a sample of each channel's tuples will do.
 */
final class TurnPart {
  private static final int TUPLES_OF_A_CHANNEL = 128;

  private TurnPart() {}

  /**
   * @param stale claims that are known to be false, which are kept before others
   */
  static Part of(Part whole, List<Claim> stale) {
    if (Math.max(whole.getClaimsCount(), whole.getDeltasCount()) <= TUPLES_OF_A_CHANNEL) {
      return whole;
    }
    var kept = new HashSet<Pattern>();
    var claimed = new HashMap<ChannelId, Integer>();
    for (var claims : List.of(stale, whole.getClaimsList())) {
      for (var claim : claims) {
        var pattern = claim.getPattern();
        if (!Patterns.isExact(pattern)
            || claimed.merge(pattern.getChannel(), 1, Integer::sum) <= TUPLES_OF_A_CHANNEL) {
          kept.add(pattern);
        }
      }
    }
    var part = whole.toBuilder().clearClaims().clearDeltas();
    whole.getClaimsList().stream()
        .filter(it -> kept.contains(it.getPattern()))
        .forEach(part::addClaims);
    var put = new HashMap<ChannelId, Integer>();
    for (var delta : whole.getDeltasList()) {
      if (delta.getChange() < 0
          ? kept.contains(Patterns.exactly(delta.getChannel(), delta.getTuple()))
          : put.merge(delta.getChannel(), 1, Integer::sum) <= TUPLES_OF_A_CHANNEL) {
        part.addDeltas(delta);
      }
    }
    return part.build();
  }
}
