package dev.fermata.testkit.rewinds;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** Pays invoices in ways that do not show which invoice a time or a random number is for. */
final class Invoices {
  record Way(String name) {}

  record Invoice(int number) {}

  record Payment(int invoice, String reference) {}

  record Paid(List<Payment> payments) {}

  static final Channel<Invoice> DUE = Channels.named("invoices", Invoice.class).at("due");
  static final Operation<Payment, Payment> PAY = Operation.of("bank", "pay", Payment.class);
  static final Operation<Payment, Payment> CHECK =
      Operation.of("bank", "check", Payment.class).question();
  static final Operation<Payment, Payment> SIGN =
      Operation.of("boss", "sign", Payment.class).question();

  private Invoices() {}

  /** Returns the payments as the program has made them. */
  @Workflow
  static Paid payAll(Flow flow, Way way) {
    var started = flow.now();
    var due = flow.readAll(DUE).stream().map(it -> it.tuple().number()).sorted().toList();
    var indexes = IntStream.range(0, due.size()).boxed().toList();
    var paid = new ArrayList<Payment>();
    switch (way.name()) {
      case "index" ->
          paid.addAll(
              flow.forkEach(indexes, (branch, i) -> pay(branch, due.get(i), stamp(branch))).join());
      case "upfront" -> {
        var drafts = due.stream().map(it -> new Payment(it, uuid(flow))).toList();
        paid.addAll(flow.forkEach(drafts, (branch, draft) -> branch.call(PAY, draft)).join());
      }
      case "captured" -> {
        for (int invoice : due) {
          var reference = uuid(flow);
          paid.add(flow.fork(branch -> pay(branch, invoice, reference + stamp(branch))).join());
        }
      }
      case "in bulk" -> {
        var numbers = due.stream().map(_ -> flow.random(Long.MAX_VALUE)).toList();
        for (int i : indexes) {
          paid.add(pay(flow, due.get(i), numbers.get(i) + " "));
        }
      }
      case "each" -> {
        var invoices = due.stream().map(Invoice::new).toList();
        var total = "" + due.size();
        paid.addAll(
            flow.forkEach(invoices, (branch, it) -> pay(branch, it.number(), stamp(branch) + total))
                .join());
      }
      case "receipts", "receipts with sleeps", "receipts or stop", "changed receipts" ->
          payAndCheck(flow, way, due, paid);
      case "receipts in a fork" ->
          paid.addAll(
              flow.fork(branch -> new Paid(payAndCheck(branch, way, due, new ArrayList<>())))
                  .join()
                  .payments());
      case "recursion" -> payFrom(flow, due, started, paid);
      case "on the way back" -> payLast(flow, due, paid);
      case "first apart" -> {
        paid.add(pay(flow, due.getFirst(), uuid(flow) + flow.now() + started));
        for (int invoice : due.subList(1, due.size())) {
          paid.add(pay(flow, invoice, uuid(flow) + flow.now() + started));
        }
      }
      default -> {
        for (int invoice : due) {
          paid.add(pay(flow, invoice, reference(flow, way, invoice, due) + started));
        }
      }
    }
    flow.call(SIGN, new Payment(0, due + " " + started));
    return new Paid(paid);
  }

  /** Goes on only while each receipt is for the payment that it has asked for. */
  private static List<Payment> payAndCheck(
      Flow flow, Way way, List<Integer> due, List<Payment> paid) {
    for (int invoice : due) {
      if (way.name().equals("receipts with sleeps")) {
        flow.sleep(Duration.ofSeconds(1));
      }
      var total = way.name().equals("changed receipts") ? " of " + due.size() : "";
      var payment = new Payment(invoice, stamp(flow) + total);
      if (flow.call(PAY, payment).equals(payment)) {
        paid.add(payment);
      } else if (way.name().equals("receipts or stop")) {
        break;
      } else {
        throw new IllegalStateException("the receipt is for another payment");
      }
    }
    return paid;
  }

  private static void payFrom(Flow flow, List<Integer> due, Instant started, List<Payment> paid) {
    if (!due.isEmpty()) {
      paid.add(pay(flow, due.getFirst(), stamp(flow) + started));
      payFrom(flow, List.copyOf(due.subList(1, due.size())), started, paid);
    }
  }

  private static void payLast(Flow flow, List<Integer> due, List<Payment> paid) {
    if (!due.isEmpty()) {
      var reference = uuid(flow);
      payLast(flow, List.copyOf(due.subList(1, due.size())), paid);
      paid.add(pay(flow, due.getFirst(), reference));
    }
  }

  /** Returns how many different numbers it has drawn. */
  @Workflow
  static int drawsAndForks(Flow flow, Way way) {
    var numbers = new HashSet<Long>();
    for (int i = 0; i < 150; i++) {
      numbers.add(flow.random(Long.MAX_VALUE));
      flow.forkEach(List.of(2 * i, 2 * i + 1), (_, item) -> item).join();
    }
    return numbers.size();
  }

  private static String reference(Flow flow, Way way, int invoice, List<Integer> due) {
    return switch (way.name()) {
      case "uuid" -> uuid(flow) + flow.now().plusSeconds(60);
      case "sometimes" -> (invoice % 2 == 0 ? uuid(flow) : "") + stamp(flow);
      case "reads" ->
          stamp(flow)
              + flow.count(Channels.named("notes", Invoice.class).asStock().at("" + invoice));
      case "checked" -> stamp(flow) + flow.call(CHECK, new Payment(invoice, "" + due)).invoice();
      case "looked up" -> stamp(flow) + flow.call(CHECK, new Payment(invoice, "")).invoice();
      case "requoted" -> stamp(flow) + flow.call(CHECK, new Payment(invoice, "" + due.size()));
      case "checked late" -> {
        var stamp = stamp(flow);
        for (int i = 0; i < 1_100; i++) {
          var _ = flow.count(Channels.named("notes", Invoice.class).asStock().at("" + i));
        }
        yield stamp + flow.call(CHECK, new Payment(invoice, "" + due)).invoice();
      }
      case "changed" -> stamp(flow) + due;
      default -> stamp(flow);
    };
  }

  private static Payment pay(Flow flow, int invoice, String reference) {
    var payment = new Payment(invoice, reference);
    flow.call(PAY, payment);
    return payment;
  }

  private static String stamp(Flow flow) {
    return Long.toHexString(flow.random(Long.MAX_VALUE)) + " " + flow.now();
  }

  private static String uuid(Flow flow) {
    return new UUID(flow.random(Long.MAX_VALUE), flow.random(Long.MAX_VALUE)) + " ";
  }
}
