package dev.fermata.core.workflow.matching;

import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.journal.SavedChannels.Grounded;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A workflow's read set, merged to one claim for each pattern, so that reading the same tuples many
 * times costs no more than reading them once.
 */
public final class Claims {
  private final Map<Pattern, Grounded> byPattern = new LinkedHashMap<>(2);
  private final SizeEstimate sizeEstimate;
  private boolean unchecked;

  Claims(SizeEstimate sizeEstimate) {
    this.sizeEstimate = sizeEstimate;
  }

  public List<Claim> all() {
    var all = new ArrayList<Claim>(byPattern.size());
    byPattern.forEach((_, grounded) -> all.add(grounded.getClaim()));
    return all;
  }

  public List<Claim> first(int most) {
    return byPattern.values().stream().limit(most).map(Grounded::getClaim).toList();
  }

  public boolean hasUnchecked() {
    return unchecked;
  }

  public void checked() {
    unchecked = false;
  }

  /** Returns the earliest event that any of these claims depends on. An unknown claim gives 0. */
  public long firstEventBehind(List<Claim> claims) {
    return claims.stream()
        .map(claim -> byPattern.getOrDefault(claim.getPattern(), Grounded.getDefaultInstance()))
        .mapToLong(Grounded::getFirstEvent)
        .min()
        .orElse(0);
  }

  void add(Claim claim, long event) {
    var known = byPattern.get(claim.getPattern());
    if (known == null) {
      if (claim.getMin() > 0 || claim.hasMax()) {
        sizeEstimate.add(claim.getPattern().getSerializedSize());
        keep(claim, event);
      }
      return;
    }
    var earlier = known.getClaim();
    boolean raises = claim.getMin() > earlier.getMin();
    boolean lowers = claim.hasMax() && (!earlier.hasMax() || claim.getMax() < earlier.getMax());
    if (raises || lowers) {
      var merged = earlier.toBuilder().setMin(Math.max(claim.getMin(), earlier.getMin()));
      keep((lowers ? merged.setMax(claim.getMax()) : merged).build(), known.getFirstEvent());
    }
  }

  Collection<Grounded> save() {
    return byPattern.values();
  }

  private void keep(Claim claim, long firstEvent) {
    var grounded = Grounded.newBuilder().setClaim(claim).setFirstEvent(firstEvent).build();
    byPattern.put(claim.getPattern(), grounded);
    unchecked = true;
  }
}
