package dev.fermata.verification.known;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Pays invoices in ways that a rewind still repeats. */
final class Invoices {
  record Invoice(int number) {}

  record Payment(int invoice, long reference) {}

  static final Channel<Invoice> DUE = Channels.named("invoices", Invoice.class).at("due");
  static final Operation<Payment, Payment> PAY = Operation.of("bank", "pay", Payment.class);
  static final Operation<Invoice, Invoice> SIGN = Operation.of("boss", "sign", Invoice.class);
  static final Operation<Invoice, Invoice> REMIND = Operation.of("boss", "remind", Invoice.class);
  static final Operation<Invoice, Invoice> APPROVE =
      Operation.of("boss", "approve", Invoice.class).keyed();
  static final int APPROVED = 1;
  static final int LATE = 2;

  private Invoices() {}

  @Workflow
  static int payAll(Flow flow, Invoice summary) {
    var numbers = due(flow);
    for (int number : numbers) {
      flow.call(PAY, new Payment(number, flow.random(Long.MAX_VALUE)));
    }
    flow.call(SIGN, summary);
    return numbers.size();
  }

  /** Gives each invoice a branch, and an item that differs from the others only at its end. */
  @Workflow
  static int payPadded(Flow flow, Invoice summary) {
    var items = new ArrayList<List<Integer>>();
    for (int number : due(flow)) {
      items.add(IntStream.range(0, 40).mapToObj(i -> i == 39 ? number : 0).toList());
    }
    flow.forkEach(
            items,
            (branch, item) ->
                branch.call(PAY, new Payment(item.getLast(), branch.random(Long.MAX_VALUE))))
        .join();
    flow.call(SIGN, summary);
    return items.size();
  }

  /** Races an approval against a reminder that is followed by a sleep, and pays by the winner. */
  @Workflow
  static int race(Flow flow, Invoice summary) {
    var count = new Invoice(due(flow).size());
    var racers =
        flow.forkEach(
            List.of(APPROVED, LATE),
            (branch, verdict) -> {
              if (verdict == APPROVED) {
                branch.call(APPROVE, summary);
              } else {
                branch.call(REMIND, count);
                branch.sleep(Duration.ofHours(1));
              }
              return verdict;
            });
    int winner = racers.first(1).getFirst();
    flow.call(PAY, new Payment(winner, 0));
    flow.call(SIGN, summary);
    return winner;
  }

  private static TreeSet<Integer> due(Flow flow) {
    var numbers = new TreeSet<Integer>();
    flow.readAll(DUE).forEach(copies -> numbers.add(copies.tuple().number()));
    return numbers;
  }
}
