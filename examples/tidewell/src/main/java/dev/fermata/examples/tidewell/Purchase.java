package dev.fermata.examples.tidewell;

import static dev.fermata.examples.tidewell.Books.ORDERS;
import static dev.fermata.examples.tidewell.Books.RESERVATIONS;
import static dev.fermata.examples.tidewell.Books.escrowOf;
import static dev.fermata.examples.tidewell.Books.stockOf;
import static dev.fermata.examples.tidewell.Partners.APPROVE;
import static dev.fermata.examples.tidewell.Partners.CHECK_CREDIT;
import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Flow;
import dev.fermata.api.Retry;
import dev.fermata.api.Workflow;
import dev.fermata.examples.tidewell.Books.Order;
import dev.fermata.examples.tidewell.Books.Reservation;
import dev.fermata.examples.tidewell.Partners.Enquiry;
import dev.fermata.examples.tidewell.Partners.Summary;
import dev.fermata.examples.tidewell.Request.Supplier;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** One purchase, from the stock check to the order. It may take days, and is one transaction. */
public final class Purchase {
  private record Offer(String supplier, String ref, long amount) {}

  private Purchase() {}

  @Workflow(pauseOnFailure = true)
  public static Order purchase(Flow flow, Request request) {
    if (request.reserve()) {
      reserveStock(flow, request);
    } else {
      for (var line : request.lines()) {
        if (!flow.tryTake(stockOf(line.item()), line.quantity())) {
          throw flow.abort("sold-out");
        }
      }
    }

    var summary = new Summary(flow.id(), request.buyer(), request.listValue());
    var patience = request.approvalTimeout();
    var retry = request.retry();
    var quotes = flow.fork(branch -> gatherOffers(branch, request));
    var credit = flow.fork(branch -> checkCredit(branch, summary, patience, retry));
    var approval = flow.fork(branch -> seekApproval(branch, summary, patience, retry));
    var digest = request.rounds() > 0 ? Negotiation.hold(flow, request) : null;

    var offers = quotes.join();
    var best = Collections.min(offers, comparingLong(Offer::amount));
    var order =
        new Order(
            flow.id(),
            request.lines(),
            best.amount(),
            best.supplier(),
            offers.stream().map(Offer::ref).toList(),
            credit.join(),
            approval.join(),
            digest);

    if (!flow.tryTake(escrowOf(request.buyer()), order.amount())) {
      throw flow.abort("no-funds");
    }
    for (var line : request.lines()) {
      flow.put(RESERVATIONS.at(line.item()), new Reservation(flow.id(), line.quantity()));
    }
    flow.put(ORDERS.at(request.buyer()), order);
    return order;
  }

  /** In the order of the items, so that of two rivals one gets them all. */
  private static void reserveStock(Flow flow, Request request) {
    for (var line : request.lines().stream().sorted(comparing(Line::item)).toList()) {
      var stock = flow.reserve(stockOf(line.item()), line.quantity(), request.reservationTime());
      if (!stock.isGranted()) {
        throw flow.abort(stock.isContested() ? "reserved" : "sold-out");
      }
    }
  }

  /** A quote that fails, times out or is lost is just missing. */
  private static List<Offer> gatherOffers(Flow flow, Request request) {
    var lines = request.lines();
    var patience = request.quoteTimeout();
    var retry = request.retry();
    var offers =
        flow.forkEach(
                request.suppliers(),
                (branch, supplier) -> ask(branch, supplier, lines, patience, retry))
            .first(request.quotesWanted());
    if (offers.isEmpty() || offers.size() < request.minQuotes()) {
      throw flow.abort("too-few-quotes");
    }
    return offers;
  }

  private static Offer ask(
      Flow flow, Supplier supplier, List<Line> lines, Duration patience, Retry retry) {
    var enquiry = new Enquiry(flow.id(), supplier.name(), lines);
    var quote = flow.call(Partners.quoteBy(supplier, retry).within(patience), enquiry);
    return new Offer(supplier.name(), quote.ref(), quote.amount());
  }

  private static String checkCredit(Flow flow, Summary summary, Duration patience, Retry retry) {
    try {
      var rating = flow.call(CHECK_CREDIT.within(patience).retrying(retry), summary);
      if (!rating.ok()) {
        throw flow.abort("no-credit");
      }
      return rating.ref();
    } catch (CallFailed e) {
      throw flow.abort("no-credit");
    }
  }

  private static String seekApproval(Flow flow, Summary summary, Duration patience, Retry retry) {
    try {
      var verdict = flow.call(APPROVE.within(patience).retrying(retry), summary);
      if (!verdict.approved()) {
        throw flow.abort("rejected");
      }
      return verdict.ref();
    } catch (CallFailed e) {
      throw flow.abort(e.kind() == CallFailed.Kind.TIMED_OUT ? "approval-expired" : "rejected");
    }
  }
}
