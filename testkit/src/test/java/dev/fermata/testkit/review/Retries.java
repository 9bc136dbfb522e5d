package dev.fermata.testkit.review;

import static dev.fermata.testkit.review.Inboxes.INBOX;
import static dev.fermata.testkit.review.Polls.ASK;
import static dev.fermata.testkit.review.Polls.FEE;
import static dev.fermata.testkit.review.Polls.HOUR;
import static dev.fermata.testkit.review.Polls.LEASE;
import static dev.fermata.testkit.review.Polls.MAIL;
import static dev.fermata.testkit.review.Polls.OK;
import static dev.fermata.testkit.review.Polls.PRICE;
import static dev.fermata.testkit.review.Polls.RATE;
import static dev.fermata.testkit.review.Polls.SIGN;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Flow;
import dev.fermata.api.Is;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.review.Polls.Amount;
import dev.fermata.testkit.review.Polls.Text;

/** Workflows that are retried more than once, or before they have begun to wait for a reply. */
final class Retries {
  private Retries() {}

  /** Its yes follows the fee in the journal, although it was asked for before. */
  @Workflow
  static long thanks(Flow flow, Text unused) {
    var price = flow.read(PRICE);
    flow.call(MAIL, new Text("please"));
    flow.sleep(HOUR);
    var _ = flow.read(FEE);
    flow.sleep(HOUR);
    var _ = flow.take(OK);
    flow.call(ASK, new Amount(0));
    flow.sleep(HOUR);
    return price.cents();
  }

  @Workflow
  static long asksAboutAFee(Flow flow, Text unused) {
    var price = flow.read(PRICE);
    flow.call(MAIL, new Text("please"));
    flow.sleep(HOUR);
    flow.count(RATE); // A new claim has all of them checked before the next sleep.
    flow.sleep(HOUR);
    var _ = flow.read(FEE);
    flow.call(ASK, new Amount(0));
    flow.sleep(HOUR);
    flow.count(Polls.STOCK);
    flow.sleep(HOUR);
    var _ = flow.take(OK);
    return price.cents();
  }

  @Workflow
  static long needsTwoVotes(Flow flow, Text how) {
    var price = flow.read(PRICE);
    flow.call(MAIL, new Text("please"));
    flow.sleep(HOUR);
    flow.count(RATE);
    flow.sleep(HOUR);
    long votes =
        switch (how.text()) {
          case "count" -> flow.count(OK);
          case "exactly" -> flow.count(OK.exactly(Polls.YES));
          default -> flow.takeAll(OK).stream().mapToLong(it -> it.count()).sum();
        };
    return votes >= 2 ? price.cents() : 0;
  }

  @Workflow
  static long waitsLate(Flow flow, Text how) {
    var price = flow.read(PRICE);
    flow.call(MAIL, new Text("please"));
    if (how.text().equals("asks twice")) {
      flow.call(ASK, price);
    }
    flow.sleep(HOUR);
    flow.count(RATE);
    flow.sleep(HOUR);
    var _ = flow.take(OK);
    flow.sleep(HOUR);
    return price.cents();
  }

  @Workflow
  static long asksAgainAboutAFee(Flow flow, Text unused) {
    flow.call(MAIL, new Text("please"));
    var _ = flow.take(OK);
    var fee = flow.read(FEE);
    flow.call(MAIL, new Text("and the fee?"));
    flow.sleep(HOUR);
    flow.count(RATE);
    flow.sleep(HOUR);
    var _ = flow.take(OK);
    return fee.cents();
  }

  /** The approver rewrites a record that was there before. */
  @Workflow
  static long pollsARecord(Flow flow, Text how) {
    var price = flow.read(PRICE);
    flow.call(MAIL, new Text("please"));
    while (flow.read(LEASE).cents() == 0) {
      flow.sleep(HOUR);
      flow.count(RATE);
      flow.sleep(HOUR);
    }
    return how.text().equals("ignores") ? 0 : price.cents();
  }

  /** Only a dear order waits for the yes. */
  @Workflow
  static long asksAnyway(Flow flow, Text unused) {
    var price = flow.read(PRICE);
    flow.call(MAIL, new Text("please"));
    flow.sleep(HOUR);
    if (price.cents() > 1_000) {
      var _ = flow.take(OK);
    }
    return price.cents();
  }

  /** It sees the approver's record only by a peek, once its pin has failed. */
  @Workflow
  static long peeksAtARecord(Flow flow, Text how) {
    var price = flow.read(PRICE);
    flow.call(MAIL, new Text("please"));
    for (int hour = 0; flow.tryRead(LEASE.exactly(new Amount(0))).isPresent(); hour++) {
      flow.sleep(HOUR);
      flow.count(RATE.exactly(new Amount(hour)));
    }
    boolean reads = how.text().equals("reads if dear") && price.cents() > 1_000;
    var decision = reads ? flow.read(LEASE) : flow.peek(LEASE).orElseThrow();
    flow.sleep(HOUR.multipliedBy(2));
    return price.cents() * decision.cents();
  }

  /** It may tell its reply apart by a negative amount. */
  @Workflow
  static long servesSlowly(Flow flow, Text how) {
    boolean tellsApart = how.text().equals("apart");
    var request = flow.take(tellsApart ? INBOX.where(Amount::cents, Is.above(0L)) : INBOX);
    flow.call(MAIL, new Text("please"));
    flow.sleep(HOUR);
    flow.count(RATE);
    flow.sleep(HOUR);
    var _ =
        switch (how.text()) {
          case "peek" -> flow.peek(INBOX);
          case "look" -> flow.tryTake(INBOX);
          case "wait" -> flow.take(INBOX, HOUR);
          default -> flow.take(INBOX.where(Amount::cents, -1L), HOUR);
        };
    return request.cents();
  }

  @Workflow(pauseOnFailure = true)
  static long servesAfterAFailure(Flow flow, Text unused) {
    boolean isSigned = true;
    try {
      flow.call(SIGN, new Text("please"));
    } catch (CallFailed _) {
      isSigned = false;
    }
    var request = flow.take(INBOX);
    flow.call(ASK, new Amount(0));
    if (!isSigned) {
      throw new IllegalStateException("unsigned");
    }
    var _ = flow.take(INBOX, HOUR);
    return request.cents();
  }
}
