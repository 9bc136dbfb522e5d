package dev.fermata.core.backup;

import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.StoreEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Cuts the large values of a backup into parts, each sent in a piece of its own, so that a value of
 * any size can be restored. It numbers each shard's pieces anew, and always in the same way, so a
 * restore can still be repeated.
 */
public final class PieceSplitter {
  private static final int MAX_PART_BYTES = 2 << 20;

  private final Map<Integer, Long> counts = new HashMap<>();

  /** Must be given each shard's pieces in order. */
  public List<Piece> split(Piece whole) {
    var pieces = new ArrayList<Piece>();
    var piece = whole.toBuilder().clearEntries().clearCommands().clearLast();
    for (var entry : whole.getEntriesList()) {
      int offset = 0;
      for (; entry.getValue().size() - offset > MAX_PART_BYTES; offset += MAX_PART_BYTES) {
        pieces.add(numbered(piece.addEntries(part(entry, offset))));
        piece.clearEntries();
      }
      piece.addEntries(part(entry, offset));
    }
    pieces.add(numbered(piece.addAllCommands(whole.getCommandsList()).setLast(whole.getLast())));
    return pieces;
  }

  private static StoreEntry part(StoreEntry entry, int offset) {
    var value = entry.getValue();
    int end = Math.min(value.size(), offset + MAX_PART_BYTES);
    return entry.toBuilder()
        .setValue(value.substring(offset, end))
        .setOffset(offset)
        .setPartial(end < value.size())
        .build();
  }

  private Piece numbered(Piece.Builder piece) {
    return piece.setNumber(counts.merge(piece.getShard(), 1L, Long::sum) - 1).build();
  }
}
