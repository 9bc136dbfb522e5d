package dev.fermata.examples.tidewell;

/** So many units of one item, at a list price for each. */
public record Line(String item, long quantity, long price) {
  public Line {
    Books.checkKey("item", item);
    Books.checkAmount("quantity", quantity, 1);
    Books.checkAmount("price", price, 0);
  }
}
