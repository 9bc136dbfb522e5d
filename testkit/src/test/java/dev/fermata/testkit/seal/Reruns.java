package dev.fermata.testkit.seal;

import static dev.fermata.testkit.seal.Purchases.GET;
import static dev.fermata.testkit.seal.Purchases.HOUR;
import static dev.fermata.testkit.seal.Purchases.LAMPS;
import static dev.fermata.testkit.seal.Purchases.LIST;
import static dev.fermata.testkit.seal.Purchases.MAIL;
import static dev.fermata.testkit.seal.Purchases.OK;
import static dev.fermata.testkit.seal.Purchases.ORDERS;
import static dev.fermata.testkit.seal.Purchases.SEATS;
import static dev.fermata.testkit.seal.Purchases.SHOW;
import static dev.fermata.testkit.seal.Purchases.SIGN;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.seal.Purchases.Amount;
import dev.fermata.testkit.seal.Purchases.Text;
import java.time.Duration;
import java.util.List;

/** Purchases whose reruns can find all their old tuples again, and still have another price. */
final class Reruns {
  /**
   * @param before how the price comes about before the match that is cut, or ""
   * @param price how it comes about after that match, or ""
   * @param isPosted whether the yes is a posted answer, and not a tuple
   */
  record Way(String before, String price, boolean isPosted, boolean showsThePrice) {}

  private Reruns() {}

  /** It is cut at its lamp if the yes is posted, and otherwise at its look for that yes. */
  @Workflow
  static long buys(Flow flow, Way way) {
    var noon = flow.now().plus(Duration.ofHours(12));
    long cents = priceOf(flow, way.before());
    boolean isApproved = !way.isPosted() && flow.tryRead(OK).isPresent();
    if (way.isPosted()) {
      flow.take(LAMPS);
    }
    if (way.price().equals("clock")) {
      cents += flow.now().isAfter(noon) ? 90_000 : 900;
    } else {
      cents += priceOf(flow, way.price());
    }
    if (isApproved) {
      flow.sleep(HOUR); // This leaves time for a change before the rerun speaks.
    }
    if (way.showsThePrice()) {
      flow.publish(new Amount(cents));
    }
    var signature =
        flow.fork(branch -> way.isPosted() ? branch.call(SIGN, new Text("please")) : null);
    flow.call(SHOW, new Amount(isApproved ? 1 : 0));
    flow.call(MAIL, new Text("notice"));
    signature.join();
    if (!way.isPosted() && !isApproved) {
      flow.read(OK);
    }
    flow.put(ORDERS, new Amount(cents));
    return cents;
  }

  private static long priceOf(Flow flow, String how) {
    return switch (how) {
      case "" -> 0;
      case "list" -> flow.read(LIST).cents();
      case "lot" -> flow.take(SEATS).cents();
      case "two lots" -> flow.take(LIST).cents() + flow.take(LIST).cents();
      case "a hundred lots" -> {
        long sum = 0;
        for (int i = 0; i < 100; i++) {
          sum += flow.take(LIST).cents();
        }
        yield sum;
      }
      case "first of two lots" -> {
        long first = flow.take(LIST).cents();
        flow.take(LIST);
        yield first;
      }
      case "offers" -> {
        var first = flow.take(LIST, HOUR);
        flow.take(LIST, HOUR);
        yield first.map(Amount::cents).orElse(900L);
      }
      case "race" -> flow.forkEach(List.of(true, false), Reruns::quoteOrList).first(1).getFirst();
      default -> throw new IllegalArgumentException(how);
    };
  }

  private static long quoteOrList(Flow flow, boolean asks) {
    return asks ? flow.call(GET, new Amount(1)).cents() : flow.read(LIST).cents();
  }
}
