package dev.fermata.core.rpc;

import dev.fermata.core.schema.Check;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.SerialOrder;

/**
 * Checks of one tuple's count, as one check of their narrowest bounds. If they have positions, it
 * covers all from the lowest to the highest.
 */
final class CombinedCheck implements Combination {
  private final Check.Builder check = Check.newBuilder();
  private final Claim.Builder narrowest = Claim.newBuilder();

  static boolean accepts(Check check) {
    return check.getClaimsCount() == 1 && Patterns.isExact(check.getClaims(0).getPattern());
  }

  @Override
  public boolean add(SpaceRequest request) {
    var claim = request.getCheck().getClaims(0);
    if (narrowest.hasPattern() && !narrowest.getPattern().equals(claim.getPattern())) {
      return false;
    }
    narrowest.setPattern(claim.getPattern()).setMin(Math.max(narrowest.getMin(), claim.getMin()));
    if (claim.hasMax() && (!narrowest.hasMax() || claim.getMax() < narrowest.getMax())) {
      narrowest.setMax(claim.getMax());
    }
    if (request.getCheck().hasPosition()) {
      var position = request.getCheck().getPosition();
      check.setPosition(SerialOrder.later(check.getPosition(), position));
      if (!check.hasUnchangedSince() || SerialOrder.isBefore(position, check.getUnchangedSince())) {
        check.setUnchangedSince(position);
      }
    }
    return true;
  }

  @Override
  public SpaceRequest request() {
    return SpaceRequest.newBuilder().setCheck(check.clearClaims().addClaims(narrowest)).build();
  }

  @Override
  public boolean answersAll(SpaceResponse response) {
    var checked = response.getChecked();
    return checked.getStaleCount() == 0 && !checked.getHeldUp() && !checked.getExpired();
  }
}
