package dev.fermata.testkit.conflicts;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/** Pays or checks invoices, with draws, timers and races that depend on which are due. */
final class Invoices {
  record Invoice(int number) {}

  record Payment(int invoice, long reference) {}

  static final Channel<Invoice> DUE = Channels.named("invoices", Invoice.class).at("due");
  static final Operation<Payment, Payment> PAY = Operation.of("bank", "pay", Payment.class);
  static final Operation<Payment, Payment> CHECK =
      Operation.of("bank", "check", Payment.class).question();
  static final Operation<Invoice, Invoice> SIGN = Operation.of("boss", "sign", Invoice.class);

  /** A test holds this last call to change the invoices. Its posted answer is no reply. */
  static final Operation<Invoice, Invoice> FILE =
      Operation.of("archive", "file", Invoice.class).question();

  private Invoices() {}

  @Workflow
  static void payAfterManyDraws(Flow flow, Invoice summary) {
    var numbers = due(flow);
    var references = new ArrayList<Long>();
    for (int i = 0; i < 200 + numbers.size(); i++) {
      references.add(flow.random(Long.MAX_VALUE));
    }
    int next = 200;
    for (int number : numbers) {
      flow.call(PAY, new Payment(number, references.get(next++)));
    }
    flow.call(SIGN, summary);
    flow.call(FILE, summary);
  }

  /** Three workers have the invoices checked, and look at each answer. Two answers are enough. */
  @Workflow
  static void checkInAPool(Flow flow, Invoice summary) {
    var queue = flow.privateChannel(Invoice.class);
    var checked = flow.privateChannel(Invoice.class);
    for (int number : due(flow)) {
      flow.put(queue, new Invoice(number));
    }
    var workers = flow.forkEach(List.of(1, 2, 3), (branch, _) -> checkAll(branch, queue, checked));
    flow.take(checked, 2);
    workers.cancel();
    flow.call(SIGN, summary);
    flow.call(FILE, summary);
  }

  private static int checkAll(Flow flow, Channel<Invoice> queue, Channel<Invoice> checked) {
    while (true) {
      var invoice = flow.take(queue);
      if (flow.call(CHECK, new Payment(invoice.number(), 0)).invoice() != invoice.number()) {
        throw new IllegalStateException("the answer is for another invoice");
      }
      flow.put(checked, invoice);
    }
  }

  /** A fork for each invoice waits an hour, and pays it. */
  @Workflow
  static void payLater(Flow flow, Invoice summary) {
    for (int number : due(flow)) {
      flow.fork(
              branch -> {
                branch.sleep(Duration.ofHours(1));
                return branch.call(PAY, new Payment(number, 0));
              })
          .join();
    }
    flow.call(SIGN, summary);
    flow.call(FILE, summary);
  }

  /** Waits a minute for a check of what is due, and returns whether that came. */
  @Workflow
  static boolean checkOrGiveUp(Flow flow, Invoice summary) {
    int count = due(flow).size();
    var checked = flow.privateChannel(Payment.class);
    var check = flow.spawn(it -> it.put(checked, it.call(CHECK, new Payment(count, 0))));
    boolean came = flow.take(checked, Duration.ofMinutes(1)).isPresent();
    check.cancel();
    flow.call(SIGN, summary);
    flow.call(FILE, summary);
    return came;
  }

  /** Races a check of what is due against a timer, and then tells the boss which has won. */
  @Workflow
  static void checkInTime(Flow flow, Invoice summary) {
    int count = due(flow).size();
    var winner = flow.forkEach(List.of(0, 1), (branch, runner) -> run(branch, runner, count));
    flow.call(SIGN, new Invoice(winner.first(1).getFirst()));
    flow.call(PAY, new Payment(summary.number(), 0));
    flow.call(FILE, summary);
  }

  private static int run(Flow flow, int runner, int count) {
    if (runner == 0) {
      flow.call(CHECK, new Payment(count, 0));
      flow.call(CHECK, new Payment(0, 0));
    } else {
      flow.sleep(Duration.ofMinutes(1));
    }
    return runner;
  }

  private static TreeSet<Integer> due(Flow flow) {
    var numbers = new TreeSet<Integer>();
    flow.readAll(DUE).forEach(copies -> numbers.add(copies.tuple().number()));
    return numbers;
  }
}
