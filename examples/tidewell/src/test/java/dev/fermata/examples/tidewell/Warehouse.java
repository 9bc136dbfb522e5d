package dev.fermata.examples.tidewell;

import static dev.fermata.examples.tidewell.Books.STOCK;

import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import dev.fermata.examples.tidewell.Books.Unit;

/** Changes the stock of an item in the middle of a purchase, which no call of the test kit can. */
final class Warehouse {
  /**
   * @param delay how many calls to make first
   */
  record Move(String item, int units, int delay) {}

  static final Operation<Unit, Unit> PING =
      Operation.<Unit, Unit>of("warehouse", "ping", Unit.class).question();

  private Warehouse() {}

  @Workflow
  static int move(Flow flow, Move move) {
    for (int i = 0; i < move.delay(); i++) {
      flow.call(PING, new Unit());
    }
    if (move.units() < 0) {
      flow.take(STOCK.at(move.item()).exactly(new Unit()), -move.units());
    } else {
      flow.put(STOCK.at(move.item()), new Unit(), move.units());
    }
    return move.units();
  }
}
