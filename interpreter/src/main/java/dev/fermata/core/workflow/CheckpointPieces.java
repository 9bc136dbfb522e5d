package dev.fermata.core.workflow;

import dev.fermata.continuations.codec.Codec;
import dev.fermata.core.schema.Checkpoint;
import java.util.List;
import java.util.stream.IntStream;

/** Cuts a checkpoint that is too large for one message, log entry or value of the store. */
public final class CheckpointPieces {
  /** The most that the codec writes, with its checksum. */
  public static final int MAX_TOTAL_BYTES = Codec.MAX_COMPRESSIBLE_BYTES + Integer.BYTES;

  private static final int PIECE_BYTES = 2 << 20;

  private CheckpointPieces() {}

  public static boolean areNeededFor(Checkpoint checkpoint) {
    return checkpoint.getState().size() > Checkpoints.MAX_BYTES;
  }

  /** Returns the checkpoint itself if it is small enough. */
  public static List<Checkpoint> of(Checkpoint whole) {
    if (!areNeededFor(whole)) {
      return List.of(whole);
    }
    var state = whole.getState();
    int pieces = Math.ceilDiv(state.size(), PIECE_BYTES);
    return IntStream.range(0, pieces)
        .mapToObj(
            piece -> {
              int from = piece * PIECE_BYTES;
              var part = state.substring(from, Math.min(from + PIECE_BYTES, state.size()));
              return whole.toBuilder().setState(part).setPieces(pieces).setPiece(piece).build();
            })
        .toList();
  }

  /** Returns the pieces so far, followed by the next one. It copies no bytes. */
  public static Checkpoint join(Checkpoint soFar, Checkpoint next) {
    return Checkpoint.newBuilder()
        .setAt(next.getAt())
        .setState(soFar.getState().concat(next.getState()))
        .build();
  }

  /** About the size of the checkpoint that this piece belongs to. */
  public static long totalBytes(Checkpoint piece) {
    return (long) piece.getPieces() * PIECE_BYTES;
  }
}
