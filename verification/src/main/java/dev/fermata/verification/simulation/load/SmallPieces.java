package dev.fermata.verification.simulation.load;

import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.StoreEntry;
import dev.fermata.verification.simulation.world.SeededRandom;
import java.util.ArrayList;
import java.util.List;

/**
 * Cuts a shard's backup into small pieces, so that faults meet a restore within every table, within
 * values and between the commands of the tail. A simulated shard would otherwise fit in one piece.
 */
final class SmallPieces {
  private static final int USUAL_CUTS_IN_A_PIECE = 20;

  private final List<Piece> pieces = new ArrayList<>();
  private final SeededRandom random;

  private SmallPieces(SeededRandom random) {
    this.random = random;
  }

  static List<Piece> cut(List<Piece> whole, SeededRandom random) {
    var small = new SmallPieces(random);
    whole.forEach(small::cut);
    return small.pieces;
  }

  private void cut(Piece whole) {
    var piece = whole.toBuilder().clearEntries().clearCommands().clearLast();
    double chance =
        USUAL_CUTS_IN_A_PIECE / (1.0 + whole.getEntriesCount() + whole.getCommandsCount());
    int table = -1;
    for (var entry : whole.getEntriesList()) {
      boolean beginsTable = entry.getKey().byteAt(0) != table;
      table = entry.getKey().byteAt(0);
      if (beginsTable || random.chance(chance)) {
        addInHalves(entry, piece);
      } else {
        piece.addEntries(entry);
      }
    }
    for (var command : whole.getCommandsList()) {
      if (random.chance(chance)) {
        end(piece);
      }
      piece.addCommands(command);
    }
    if (whole.getLast() || piece.getEntriesCount() + piece.getCommandsCount() > 0) {
      end(piece.setLast(whole.getLast()));
    }
  }

  private void addInHalves(StoreEntry entry, Piece.Builder piece) {
    var value = entry.getValue();
    int half = value.size() / 2;
    end(piece.addEntries(entry.toBuilder().setValue(value.substring(0, half)).setPartial(true)));
    end(piece.addEntries(entry.toBuilder().setValue(value.substring(half)).setOffset(half)));
  }

  private void end(Piece.Builder piece) {
    pieces.add(piece.setNumber(pieces.size()).build());
    piece.clearEntries().clearCommands();
  }
}
