package dev.fermata.core.archive;

import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.Piece;
import java.time.Duration;

/**
 * The fence of an archive, and what it proves.
 *
 * @param last the cut from which the promoted cluster goes on
 * @param doubt why the old cluster may not be fenced, and may have made deeds that this cut lacks;
 *     or "" if neither can be
 */
public record Promotion(ArchiveCut last, String doubt) {
  /**
   * For this long after the fence the old cluster may still act: its lease runs out, its last calls
   * leave, and its clocks may be a little slower.
   */
  public static final Duration WAIT =
      ArchiveLease.LENGTH.plusMillis(DeedGate.LEAVES_WITHIN_MILLIS).plusSeconds(1);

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

  /** Fences the archive, or finds the fence of an earlier try. It blocks. */
  public static Promotion fence(Archive archive, String heir, long wallMillis, Word word) {
    var end = archive.fenceFor(heir, wallMillis);
    requireOpenTo(heir, end);
    var last = archive.restorable(end);
    if (last.getNumber() != end.getNumber() - 1) {
      return new Promotion(last, "The archive's last cut is damaged.");
    } else if (!word.original && !last.getStoreIdentity().equals(archive.identity())) {
      return new Promotion(last, "This may be a copy of the store that the old cluster wrote to.");
    } else if (!word.neverForced && !CutLease.heldAt(end, archive)) {
      return new Promotion(
          last,
          "The archive had no cut in the last %d minutes, so it may have been stopped by force."
              .formatted(CutLease.LENGTH.toMinutes()));
    }
    return new Promotion(last, "");
  }

  /** What each shard's last piece says about the workflows that must pause. */
  public Piece closing() {
    return doubt.isEmpty()
        ? Piece.newBuilder()
            .setLastState(last.getWaivedCount() == 0)
            .addAllWaived(last.getWaivedList())
            .build()
        : Piece.getDefaultInstance();
  }
}
