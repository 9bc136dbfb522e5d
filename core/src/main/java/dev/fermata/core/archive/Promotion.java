package dev.fermata.core.archive;

import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.Piece;
import java.time.Duration;
import java.time.Instant;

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

  /** A shard that takes writes for this long with no new cut leaves a note in the archive. */
  static final Duration STALL = Duration.ofSeconds(30);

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

  /** Refuses an archive whose cluster is known to have gone on long after its last cut. */
  public static void requireCurrent(Archive archive, ArchiveCut latest) {
    if (latest.getEnd() == ArchiveCut.End.NONE
        && !latest.getComplete()
        && archive.stalledAfter(latest.getNumber())) {
      throw new IllegalArgumentException(
          ("The old cluster took writes for over %d s after the archive's last cut, of %s, and a promotion would lose those."
                  + " Nothing was changed. If that cluster runs, 'fermata archive' says there why it makes no cut. To give them up, add --accept-loss.")
              .formatted(STALL.toSeconds(), Instant.ofEpochMilli(latest.getWallMillis())));
    }
  }

  /**
   * Stops the old cluster, but leaves it the next cut. Returns the promotion as it would be if none
   * came. {@link #fence} follows after the {@link #WAIT}.
   */
  public static Promotion begin(Archive archive, String heir, long wallMillis, Word word) {
    archive.beginFence(heir);
    var latest = archive.latest();
    return latest.getEnd() == ArchiveCut.End.NONE && knowsLeases(latest)
        ? judge(archive, archive.restorable(latest), latest.getNumber(), wallMillis, word)
        : fence(archive, heir, wallMillis, word);
  }

  /** Ends the archive, or finds the end that an earlier try has given it. It blocks. */
  public static Promotion fence(Archive archive, String heir, long wallMillis, Word word) {
    var end = archive.fenceFor(heir, wallMillis);
    requireOpenTo(heir, end);
    return judge(
        archive, archive.restorable(end), end.getNumber() - 1, end.getFencedWallMillis(), word);
  }

  private static Promotion judge(
      Archive archive, ArchiveCut last, long lastNumber, long fencedWallMillis, Word word) {
    if (last.getNumber() != lastNumber) {
      return new Promotion(last, "The archive's last cut is damaged.");
    } else if (!word.original && !last.getStoreIdentity().equals(archive.identity())) {
      return new Promotion(last, "This may be a copy of the store that the old cluster wrote to.");
    } else if (!word.neverForced
        && !last.getComplete()
        && !CutLease.heldAt(fencedWallMillis, last, archive)) {
      return new Promotion(
          last,
          "The archive had no cut in the last %d minutes, so it may have been stopped by force."
              .formatted(CutLease.LENGTH.toMinutes()));
    }
    return new Promotion(last, "");
  }

  /** Whether the old cluster is sure to have stopped once the {@link #WAIT} is over. */
  public boolean stopsTheOldCluster() {
    return doubt.isEmpty() && knowsLeases(last);
  }

  /** Whether the promoted cluster is sure to have all that the old one has confirmed. */
  public boolean losesNothing() {
    return doubt.isEmpty() && last.getComplete();
  }

  /**
   * Earlier releases name no store in their cuts, and stop only once they read the archive's end.
   */
  private static boolean knowsLeases(ArchiveCut cut) {
    return !cut.getStoreIdentity().isEmpty();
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
