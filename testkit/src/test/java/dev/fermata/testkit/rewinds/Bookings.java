package dev.fermata.testkit.rewinds;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;

/** Ordinary programs, as users first write them. Payments and verdicts are deeds. */
final class Bookings {
  record Ask(String text) {}

  static final Channels<Ask> SEATS = Channels.named("seats", Ask.class);
  static final Channels<Ask> APPROVALS = Channels.named("approvals", Ask.class);
  static final Operation<Ask, Ask> PAY = Operation.of("bank", "pay", Ask.class);
  static final Operation<Ask, Ask> ASK = Operation.of("shop", "ask", Ask.class).keyed().question();
  static final Operation<Ask, Ask> APPROVE = Operation.of("boss", "approve", Ask.class).question();
  static final Duration PATIENCE = Duration.ofSeconds(8);

  private Bookings() {}

  /** The bank's branch comes after one for each supplier. */
  @Workflow
  static int purchase(Flow flow, Ask way) {
    var suppliers =
        flow.readAll(SEATS.at("")).stream()
            .map(copies -> copies.tuple())
            .sorted(Comparator.comparing(Ask::text))
            .toList();
    var quotes = flow.forkEach(suppliers, (branch, supplier) -> branch.call(ASK, supplier));
    var bank = flow.fork(branch -> branch.call(PAY, new Ask("100 for ann")));
    int count = quotes.join().size();
    bank.join();
    flow.call(APPROVE, way);
    return count;
  }

  /** Its payment holds a time from before its match, or from after it. */
  @Workflow(pauseOnFailure = true)
  static void stamp(Flow flow, Ask way) {
    Instant first = way.text().equals("clock first") ? flow.now() : null;
    flow.take(SEATS.at(""));
    var orderedAt = first == null ? flow.now() : first;
    flow.call(PAY, new Ask("" + orderedAt));
    flow.call(APPROVE, way);
  }

  /** Tells the bank whether an answer has beaten a second. */
  @Workflow
  static String race(Flow flow, Ask way) {
    flow.take(SEATS.at(""));
    var racers =
        flow.forkEach(
            List.of("approved", "too late"),
            (branch, verdict) -> {
              if (verdict.equals("approved")) {
                branch.call(ASK, way);
              } else {
                branch.sleep(Duration.ofSeconds(1));
              }
              return verdict;
            });
    var verdict = flow.call(PAY, new Ask(racers.first(1).getFirst()));
    flow.call(APPROVE, way);
    return verdict.text();
  }

  /** Asks about its seat, waits for the approval or just sleeps, and pays for that seat. */
  @Workflow
  static String book(Flow flow, Ask way) {
    var seat = flow.take(SEATS.at(""));
    flow.call(ASK, seat);
    if (way.text().equals("sleep")) {
      flow.sleep(PATIENCE);
    } else if (flow.take(APPROVALS.at(seat.text()), PATIENCE).isEmpty()) {
      throw flow.abort("no-approval");
    }
    flow.call(PAY, seat);
    flow.call(APPROVE, way);
    return seat.text();
  }

  /** Each supplier that has a unit is asked, and the first quote wins. */
  @Workflow
  static String firstQuote(Flow flow, Ask way) {
    var quote = way.text().equals("deed") ? ASK.deed() : ASK;
    var quotes =
        flow.forkEach(
                List.of("fast", "slow"),
                (branch, supplier) -> {
                  branch.tryTake(SEATS.at(supplier)).orElseThrow();
                  return branch.call(quote, new Ask(supplier)).text();
                })
            .first(1);
    flow.call(APPROVE, way);
    return quotes.getFirst();
  }
}
