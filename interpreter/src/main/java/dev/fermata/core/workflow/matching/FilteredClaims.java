package dev.fermata.core.workflow.matching;

import dev.fermata.core.schema.Claim;
import dev.fermata.core.tuple.Patterns;
import java.util.ArrayList;
import java.util.List;

/** Restates a claim that leaves out the tuples which a {@link Fit.Filter} refused, for a shard. */
final class FilteredClaims {
  private FilteredClaims() {}

  /**
   * At most n of the other tuples match if at most n + m match in all, and the m committed copies
   * of those left out are still there.
   */
  static List<Claim> forShards(Claim atMost) {
    var pattern = atMost.getPattern();
    if (pattern.getExceptCount() == 0) {
      return List.of(atMost);
    }
    var claims = new ArrayList<Claim>();
    long max = atMost.getMax();
    for (var row : pattern.getExceptList()) {
      if (row.getCount() > 0) {
        var tuple = Patterns.exactly(pattern.getChannel(), row.getTuple());
        claims.add(Claim.newBuilder().setPattern(tuple).setMin(row.getCount()).build());
        max = Math.addExact(max, row.getCount());
      }
    }
    claims.add(
        Claim.newBuilder().setPattern(pattern.toBuilder().clearExcept()).setMax(max).build());
    return claims;
  }
}
