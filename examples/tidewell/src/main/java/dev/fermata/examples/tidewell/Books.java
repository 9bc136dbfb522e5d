package dev.fermata.examples.tidewell;

import dev.fermata.api.Channels;
import dev.fermata.api.Pattern;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What Tidewell keeps in the space. */
public final class Books {
  /** One unit of an item, or one cent. All are alike, so only their number matters. */
  public record Unit() {}

  public record Reservation(String order, long quantity) {}

  /**
   * @param quotes the references of the quotes, in the order in which they came
   * @param digest null without a negotiation
   */
  public record Order(
      String order,
      List<Line> lines,
      long amount,
      String supplier,
      List<String> quotes,
      String credit,
      String approval,
      @Nullable String digest) {}

  // By item.
  public static final Channels<Unit> STOCK = Channels.named("stock", Unit.class).asStock();
  public static final Channels<Reservation> RESERVATIONS =
      Channels.named("reservations", Reservation.class);

  // By buyer.
  public static final Channels<Unit> ESCROW = Channels.named("escrow", Unit.class).asStock();
  public static final Channels<Order> ORDERS = Channels.named("orders", Order.class);

  private static final long MOST_UNITS = 1L << 53;
  private static final int MOST_KEY_CHARS = 256;

  private Books() {}

  static Pattern<Unit> stockOf(String item) {
    return STOCK.at(item).exactly(new Unit());
  }

  static Pattern<Unit> escrowOf(String buyer) {
    return ESCROW.at(buyer).exactly(new Unit());
  }

  static void checkKey(String what, String key) {
    if (key.isEmpty() || key.length() > MOST_KEY_CHARS) {
      throw new IllegalArgumentException(
          what + " must have 1 to " + MOST_KEY_CHARS + " characters");
    }
  }

  static void checkAmount(String what, long amount, long least) {
    if (amount < least || amount > MOST_UNITS) {
      throw new IllegalArgumentException(what + " must be from " + least + " to 2^53");
    }
  }
}
