package dev.fermata.core.rpc;

import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;
import dev.fermata.core.tuple.Patterns;

/** Finds of some copies of one tuple, as one find of the most. Its row has the whole count. */
final class CombinedFind implements Combination {
  /** No workflow has this id, so all reservations are those of others. */
  private static final String STRANGER = "\n";

  private final Find.Builder find = Find.newBuilder().setWorkflow(STRANGER);

  /** The taker does not matter, since there is no other tuple to steer it to. */
  static boolean accepts(Find find) {
    return Patterns.isExact(find.getPattern())
        && find.getCopies() > 0
        && find.toBuilder()
                .clearPattern()
                .clearCopies()
                .clearTaker()
                .clearWorkflow()
                .build()
                .getSerializedSize()
            == 0;
  }

  @Override
  public boolean add(SpaceRequest request) {
    var next = request.getFind();
    if (find.hasPattern() && !find.getPattern().equals(next.getPattern())) {
      return false;
    }
    find.setPattern(next.getPattern()).setCopies(Math.max(find.getCopies(), next.getCopies()));
    return true;
  }

  @Override
  public SpaceRequest request() {
    return SpaceRequest.newBuilder().setFind(find).build();
  }

  @Override
  public boolean answersAll(SpaceResponse response) {
    return response.hasFound()
        && response.getFound().getRowsList().stream().allMatch(row -> row.getReserved() == 0);
  }
}
