package dev.fermata.testkit.calls;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Keyed;
import dev.fermata.api.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** An order that changes its reservation, reads in order and is patched, in two editions. */
final class Supplies {
  record Unit() {}

  record Offer(int cents) {}

  /**
   * @param sizes its reservation has one after the other
   * @param readsAt the round in which it reads the offers, and to which a new one rewinds it
   */
  record Order(String item, List<Integer> sizes, int readsAt) {}

  record Mail(String order, int round, String text) {}

  record Progress(int size) {}

  record Issued(int edition, List<Integer> offers, List<String> peeked, List<Mail> mails) {}

  static final Channels<Unit> STOCK = Channels.named("stock", Unit.class).asStock();
  static final Channels<Offer> OFFERS = Channels.named("offers", Offer.class).asStock();
  static final Duration ROUND = Duration.ofSeconds(20);
  static final int LISTED = 3;

  /** It is shorter than an order takes, so each must renew it. */
  private static final Duration RESERVATION = ROUND.multipliedBy(3);

  private static final Operation<Mail, Unit> MAIL =
      Operation.of("mail", "send", Unit.class).keyed();

  private Supplies() {}

  static Issued order(Flow flow, Order order, int edition) {
    var peeked = names(flow.peekFirst(OFFERS.everyKey().ascending(Offer::cents), LISTED));
    var goods = flow.reserve(STOCK.at(order.item()), order.sizes().getFirst(), RESERVATION);
    var offers = new ArrayList<Integer>();
    var mails = new ArrayList<Mail>();
    for (int round = 0; round < order.sizes().size(); round++) {
      if (round == order.readsAt()) {
        flow.readFirst(OFFERS.at(order.item()).ascending(Offer::cents), LISTED)
            .forEach(it -> offers.add(it.tuple().cents()));
      }
      int size = order.sizes().get(round);
      if (!flow.resize(goods, size).isGranted() || !flow.renew(goods, RESERVATION).isGranted()) {
        throw flow.abort("refused in round " + round);
      }
      flow.publish(new Progress(size));
      mails.add(new Mail(flow.id(), round, edition > 1 && flow.patched("typo") ? "the" : "teh"));
      flow.call(MAIL, mails.getLast());
      flow.sleep(ROUND);
    }
    return new Issued(edition, offers, peeked, mails);
  }

  /** Its second read must undo all that has happened since its first. */
  static List<String> report(Flow flow) {
    var _ = flow.readFirst(OFFERS.everyKey(), 1);
    flow.sleep(ROUND.multipliedBy(2));
    return names(flow.readFirst(OFFERS.everyKey().ascending(Offer::cents), LISTED));
  }

  /** How many copies are free. */
  static int probe(Flow flow, Order order) {
    var held = flow.reserve(STOCK.at(order.item()), 0, RESERVATION);
    int copies = 0;
    while (flow.resize(held, copies + 1).isGranted()) {
      copies++;
    }
    var _ = flow.resize(held, 0);
    return copies;
  }

  private static List<String> names(List<Keyed<Offer>> offers) {
    return offers.stream().map(it -> it.tuple().cents() + " " + it.key()).toList();
  }
}
