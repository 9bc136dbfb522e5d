package dev.fermata.core.workflow.matching;

import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.journal.SavedChannels.Grounded;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A workflow's read set, merged to one claim for each pattern, so that reading the same tuples many
 * times costs no more than reading them once.
 */
public final class Claims {
  private final Map<Pattern, Grounded> byPattern = new LinkedHashMap<>(2);
  private final SizeEstimate sizeEstimate;
  private final ExpiredWaits expiredWaits;
  private boolean unchecked;
  private boolean ended;

  /** The claims with those of the expired waits, or null if that must be worked out again. */
  private @Nullable Map<Pattern, Grounded> inForce;

  Claims(SizeEstimate sizeEstimate, ExpiredWaits expiredWaits) {
    this.sizeEstimate = sizeEstimate;
    this.expiredWaits = expiredWaits;
  }

  public List<Claim> all() {
    var all = new ArrayList<Claim>(byPattern.size());
    inForce().forEach((_, grounded) -> all.add(grounded.getClaim()));
    return all;
  }

  public boolean isEmpty() {
    return byPattern.isEmpty();
  }

  public List<Claim> first(int most) {
    return byPattern.values().stream().limit(most).map(Grounded::getClaim).toList();
  }

  /** Whether earlier matches have found so many copies of this very pattern. */
  public boolean needs(Pattern pattern, long copies) {
    var known = byPattern.get(pattern);
    return known != null && known.getClaim().getMin() >= copies;
  }

  /** Whether an earlier match or timeout rests on this very pattern. */
  boolean has(Pattern pattern) {
    return byPattern.containsKey(pattern) || expiredWaits.has(pattern);
  }

  public boolean hasUnchecked() {
    return unchecked;
  }

  /** Whether a wait has timed out since the last check. */
  public boolean hasUncheckedTimeout() {
    return !expiredWaits.unconfirmed().isEmpty();
  }

  public void checked() {
    unchecked = false;
    expiredWaits.checked();
    inForce = null;
  }

  /** The workflow is to commit or abort, so what its expired waits have left must hold too. */
  public void end() {
    ended = true;
    inForce = null;
  }

  /** Returns the earliest event that any of these claims depends on. An unknown claim gives 0. */
  public long firstEventBehind(List<Claim> claims) {
    return claims.stream()
        .map(claim -> inForce().getOrDefault(claim.getPattern(), Grounded.getDefaultInstance()))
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
    var merged = both(known.getClaim(), claim);
    if (merged != null) {
      keep(merged, known.getFirstEvent());
    }
  }

  /** The lower bound that is claimed for this very pattern. */
  long minOf(Pattern pattern) {
    return byPattern.getOrDefault(pattern, Grounded.getDefaultInstance()).getClaim().getMin();
  }

  /** Only the cut of a reservation takes back some of a claim. See {@link Lots}. */
  void lower(Pattern pattern, long min) {
    var known = byPattern.get(pattern);
    if (known != null && min < known.getClaim().getMin()) {
      keep(known.getClaim().toBuilder().setMin(min).build(), known.getFirstEvent());
      if (min == 0 && !known.getClaim().hasMax()) {
        byPattern.remove(pattern);
      }
    }
  }

  void withdrawAll() {
    byPattern.clear();
    checked();
  }

  /** Has the next check confirm that a wait was right to time out. */
  void confirmTimeout(Pattern pattern, long max, long event) {
    expiredWaits.confirm(pattern, max, event);
    inForce = null;
  }

  Collection<Grounded> save() {
    return byPattern.values();
  }

  private void keep(Claim claim, long firstEvent) {
    var grounded = Grounded.newBuilder().setClaim(claim).setFirstEvent(firstEvent).build();
    byPattern.put(claim.getPattern(), grounded);
    unchecked = true;
    inForce = null;
  }

  private Map<Pattern, Grounded> inForce() {
    if (inForce != null) {
      return inForce;
    }
    var more = new ArrayList<>(expiredWaits.unconfirmed());
    more.addAll(ended ? expiredWaits.atTheEnd() : List.of());
    var all = more.isEmpty() ? byPattern : new LinkedHashMap<>(byPattern);
    more.forEach(it -> all.merge(it.getClaim().getPattern(), it, Claims::both));
    inForce = all;
    return all;
  }

  private static Grounded both(Grounded one, Grounded other) {
    var merged = both(one.getClaim(), other.getClaim());
    if (merged == null) {
      return one;
    }
    // Of two upper bounds the lower is false whenever one is. A rewind to the other may change
    // nothing.
    long event = Math.min(one.getFirstEvent(), other.getFirstEvent());
    return merged.getMin() == 0
        ? other
        : one.toBuilder().setClaim(merged).setFirstEvent(event).build();
  }

  /** Returns what both claims say together, or null if the second adds nothing. */
  private static @Nullable Claim both(Claim earlier, Claim claim) {
    boolean raises = claim.getMin() > earlier.getMin();
    boolean lowers = claim.hasMax() && (!earlier.hasMax() || claim.getMax() < earlier.getMax());
    if (!raises && !lowers) {
      return null;
    }
    var merged = earlier.toBuilder().setMin(Math.max(claim.getMin(), earlier.getMin()));
    return (lowers ? merged.setMax(claim.getMax()) : merged).build();
  }
}
