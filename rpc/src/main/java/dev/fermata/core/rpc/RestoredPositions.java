package dev.fermata.core.rpc;

import dev.fermata.core.schema.Ancestor;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.View;
import dev.fermata.core.tuple.SerialOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Tells a restored cluster's positions from those of every other history: its predecessor's after
 * the backup, and those of other restores. A client that holds such a position has seen commits
 * that are lost, and must be told so.
 *
 * <p>Two restores of one backup know nothing of each other, so each draws an offset of 117 random
 * bits and adds it to all its positions. A position is accepted only if, without that offset, it is
 * one that the cluster can have reached. A cluster that is founded empty has an offset too, since
 * it may take the place of one that was lost. See journal/bugs/27-feed-after-restores.md.
 */
public final class RestoredPositions {
  /** The term of a position of a cluster without an offset is below this. */
  private static final long GENERATION = 1L << 48;

  /** An offset's term is drawn from this part of the terms that are left. */
  private static final int SHARE_OF_TERMS = 256;

  /** A counter begins again with each epoch, and takes years to get this far. */
  private static final long MAX_COUNTER = 1L << 48;

  /**
   * An epoch may name an entry that was never committed, and so lie beyond a later leader's log.
   */
  private static final long MAX_UNCOMMITTED_ENTRIES = 1 << 14;

  private static final int MAX_ANCESTORS = 100;

  private RestoredPositions() {}

  /** The offset for a new restore. It lies well above what the old cluster may have reached. */
  public static Position newOffset(Position backup, RandomGenerator random) {
    long least = backup.getTerm() + 2 * GENERATION;
    long choices = Math.max(1, (Long.MAX_VALUE - least) / SHARE_OF_TERMS);
    return Position.newBuilder()
        .setTerm(least + random.nextLong(choices))
        .setCounter(random.nextLong(1, 1L << 62))
        .build();
  }

  /** The offset for a cluster that is founded empty, given its random id. */
  public static Position firstOffset(long cluster) {
    return newOffset(Position.getDefaultInstance(), new SplittableRandom(cluster));
  }

  /** What is added to the term of each new position, so that it sorts after the backup's. */
  public static long termOffset(View view) {
    return Math.max(view.getTermOffset(), view.getOrigin().getPosition().getTerm());
  }

  public static Position offset(View view) {
    return Position.newBuilder()
        .setTerm(view.getTermOffset())
        .setCounter(view.getCounterOffset())
        .build();
  }

  /**
   * Whether the cluster can tell that it did not give out this position before now. Unless it was
   * restored, it leaves a position in the future to be refused as a bad request.
   */
  public static boolean isForeign(Position position, Position now, View view) {
    return view.getTermOffset() != 0
        && (view.hasOrigin() || SerialOrder.isBefore(position, now))
        && !isBetween(offset(view), position, now);
  }

  /**
   * Whether the position may come from a history that this cluster does not continue. It knows its
   * own positions, its ancestors' up to their backups, and the beginning of all histories.
   */
  public static boolean mayBeLost(Position position, Position now, View view) {
    return !position.equals(Position.getDefaultInstance())
        && isForeign(position, now, view)
        && ancestorsOf(view).stream()
            .noneMatch(it -> isBetween(it.getOffset(), position, it.getLast()));
  }

  /** The last clusters whose histories this one continues, as far as their offsets are known. */
  public static List<Ancestor> ancestorsOf(View view) {
    var all = new ArrayList<>(view.getAncestorsList());
    var backup = view.getOrigin().getPosition();
    if (view.hasOrigin()
        && (view.hasBackupOffset() || Long.compareUnsigned(backup.getTerm(), GENERATION) < 0)) {
      all.add(Ancestor.newBuilder().setOffset(view.getBackupOffset()).setLast(backup).build());
    }
    return all.subList(Math.max(0, all.size() - MAX_ANCESTORS), all.size());
  }

  /** Whether a cluster with this offset can have given out the position, up to its latest one. */
  private static boolean isBetween(Position offset, Position position, Position latest) {
    if (SerialOrder.isBefore(position, offset) || SerialOrder.isBefore(latest, position)) {
      return false;
    }
    if (offset.getCounter() == 0) {
      return true; // It was founded or restored in an earlier format.
    }
    long counter = position.getCounter() - offset.getCounter();
    long maxCounter = Math.max(MAX_COUNTER, latest.getCounter() - offset.getCounter());
    return Long.compareUnsigned(counter, maxCounter) <= 0
        && logIndex(position, offset) <= logIndex(latest, offset) + MAX_UNCOMMITTED_ENTRIES;
  }

  /** The lower half of an epoch is an index in the control group's log. */
  private static long logIndex(Position position, Position offset) {
    return Integer.toUnsignedLong((int) (position.getTerm() - offset.getTerm()));
  }
}
