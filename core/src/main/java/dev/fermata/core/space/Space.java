package dev.fermata.core.space;

import dev.fermata.core.port.Store;
import dev.fermata.core.schema.SpaceCommand;
import dev.fermata.core.schema.Verdict;

/** One shard's replicated part of the space. */
public final class Space {
  public Space(Store store) {}

  public Verdict apply(SpaceCommand command, long shardTime) {
    return Verdict.BUSY;
  }

  public void save() {}

  public int holds() {
    return 0;
  }
}
