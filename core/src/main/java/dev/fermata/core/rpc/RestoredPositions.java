package dev.fermata.core.rpc;

import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.View;
import dev.fermata.core.tuple.SerialOrder;
import java.util.random.RandomGenerator;

/**
 * Keeps a restored cluster's positions distinct from those that its predecessor gave out after the
 * backup. A reader of the change feed that holds such a position has seen commits that are lost,
 * and must be told so.
 *
 * <p>A position's term has the control group's Raft term in its upper half. The highest 16 bits are
 * here called its generation, and each restore begins a new one.
 */
public final class RestoredPositions {
  private static final int GENERATION_SHIFT = 48;

  private RestoredPositions() {}

  /**
   * The offset for a new restore. It skips a generation, which the old cluster may have reached,
   * and begins at a random Raft term, so that two restores of one backup are unlikely to overlap.
   */
  public static long newTermOffset(Position backup, RandomGenerator random) {
    return ((generationOf(backup) + 2) << GENERATION_SHIFT)
        + (random.nextLong(1 << 15) << Integer.SIZE);
  }

  /** What is added to the term of each new position, so that it sorts after the backup's. */
  public static long termOffset(View view) {
    return Math.max(view.getTermOffset(), view.getOrigin().getPosition().getTerm());
  }

  /**
   * Whether the position may come from a history that this cluster does not continue. The cluster
   * knows only of its own restore, so this is true for all generations before the backup's.
   */
  public static boolean mayBeLost(Position position, View view) {
    var backup = view.getOrigin().getPosition();
    return Long.compareUnsigned(position.getTerm(), view.getTermOffset()) < 0
        && (SerialOrder.isBefore(backup, position)
            || generationOf(position) < generationOf(backup));
  }

  private static long generationOf(Position position) {
    return position.getTerm() >>> GENERATION_SHIFT;
  }
}
