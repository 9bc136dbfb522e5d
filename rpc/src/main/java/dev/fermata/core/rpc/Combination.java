package dev.fermata.core.rpc;

import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;

/** Several requests about one hot channel, which a {@link Combiner} sends as one. */
sealed interface Combination permits CombinedPrepare, CombinedCheck, CombinedFind {
  /** Adds a request, or returns false if it cannot go with the others. The first always can. */
  boolean add(SpaceRequest request);

  SpaceRequest request();

  /** Whether this response is right for every member. If not, each must ask alone. */
  boolean answersAll(SpaceResponse response);
}
