package dev.fermata.core.archive;

import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.Piece;
import java.time.Duration;

/**
 * The fence of a standby's archive. Its methods block, and refuse with an {@link
 * IllegalArgumentException}.
 *
 * <p>Invariant: there is a promotion only if the archive proves that its last cut has all that
 * anybody has seen of the old cluster. Anything else must be restored.
 *
 * @param last the cut from which the promoted cluster goes on
 */
public record Promotion(ArchiveCut last) {
  /**
   * For this long after the fence the old cluster may still act: its lease runs out, its last calls
   * leave, and its clocks may be a little slower.
   */
  public static final Duration WAIT =
      ArchiveLease.LENGTH.plusMillis(DeedGate.LEAVES_WITHIN_MILLIS).plusSeconds(1);

  /** Each shard's last piece says with this that no workflow needs to pause. */
  public static final Piece CLOSING = Piece.newBuilder().setLastState(true).build();

  /**
   * What an operator vouches for, since the store cannot show it.
   *
   * @param neverForced nobody has stopped the archive by force
   * @param original this is the store that the old cluster wrote to
   */
  public record Word(boolean neverForced, boolean original) {}

  /** Refuses an archive through which whoever now serves its data cannot be fenced. */
  public static void requireOpenTo(String heir, ArchiveCut latest) {
    if (latest.getEnd() != ArchiveCut.End.NONE && !latest.getHeir().equals(heir)) {
      var who =
          latest.getEnd() == ArchiveCut.End.STOPPED
              ? "This archive was stopped, and its cluster went on without it."
              : "Cluster %s has been promoted from this archive.".formatted(latest.getHeir());
      throw new IllegalArgumentException(
          who
              + " A promotion would lack all that came after, and fence nobody. Promote from that"
              + " cluster's present archive, or go back to this one with 'fermata restore'.");
    }
  }

  /** Returns the promotion as it would be now, or refuses it. This changes nothing. */
  public static Promotion foresee(Archive archive, long wallMillis, Word word) {
    return judge(archive, archive.latest(), wallMillis, word);
  }

  /**
   * Stops the old cluster, but leaves it the next cut. Returns the promotion as it would be if none
   * came. {@link #fence} follows after the {@link #WAIT}.
   */
  public static Promotion begin(Archive archive, String heir, long wallMillis, Word word) {
    var latest = archive.latest();
    requireOpenTo(heir, latest);
    var foreseen = judge(archive, latest, wallMillis, word);
    archive.beginFence(heir);
    return foreseen;
  }

  /** Ends the archive, or finds the end that an earlier try has given it. */
  public static Promotion fence(Archive archive, String heir, long wallMillis, Word word) {
    var _ = begin(archive, heir, wallMillis, word);
    var end = archive.fenceFor(heir, wallMillis);
    requireOpenTo(heir, end);
    return judge(archive, end, wallMillis, word);
  }

  private static Promotion judge(Archive archive, ArchiveCut latest, long wallMillis, Word word) {
    var last = archive.restorable(latest);
    boolean hasEnded = latest.getEnd() != ArchiveCut.End.NONE;
    if (!last.getStandby()) {
      throw refusal(
          "This archive is a backup, or an earlier release wrote it. Its cluster did not wait for it.");
    }
    if (last.getNumber() != latest.getNumber() - (hasEnded ? 1 : 0)) {
      throw refusal("The archive's last recovery point is damaged.");
    }
    if (!word.original && !last.getStoreIdentity().equals(archive.identity())) {
      throw refusal(
          "This may be a copy of the store that the old cluster wrote to. If it is that very store, add --original.");
    }
    boolean isRecent =
        latest.getEnd() == ArchiveCut.End.FENCED
            ? CutLease.heldAt(latest.getFencedWallMillis(), last, archive)
            : CutLease.holdsAt(wallMillis, last);
    if (!word.neverForced && !last.getComplete() && !isRecent) {
      throw refusal(
          "The archive had no recovery point in the last %d minutes, so it may have been stopped by force. If it was not, add --never-forced."
              .formatted(CutLease.LENGTH.toMinutes()));
    }
    return new Promotion(last);
  }

  private static IllegalArgumentException refusal(String why) {
    return new IllegalArgumentException(
        "A promotion could lose what clients have seen. "
            + why
            + " To go on from this archive with that risk, stop the old cluster and run 'fermata restore'.");
  }
}
