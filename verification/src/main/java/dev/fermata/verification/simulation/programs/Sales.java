package dev.fermata.verification.simulation.programs;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Retry;
import dev.fermata.api.Workflow;
import java.time.Duration;

/**
 * A consumer's and a schedule's workflows that make deeds, undo them, fail and meet reservations.
 */
public final class Sales {
  public static final String SERVICE = "till";

  public record Sale(int number) {}

  public record Closed(int number, boolean paid) {}

  public record Payday(String at) {}

  public record Crate() {}

  public record Verdict(boolean yes) {}

  private static final Channels<Closed> CLOSED = Channels.named("sales.closed", Closed.class);
  private static final Channels<Crate> CRATES = Channels.named("crates", Crate.class);

  private static final Operation<Sale, Verdict> WIRE = Operation.of(SERVICE, "wire", Verdict.class);
  private static final Operation<Payday, Verdict> WAGE =
      Operation.of(SERVICE, "wage", Verdict.class);
  private static final Operation<Sale, Verdict> CHARGE =
      Operation.of(SERVICE, "charge", Verdict.class).keyed().retrying(Retry.upTo(1));
  private static final Operation<Sale, Verdict> REFUND =
      Operation.of(SERVICE, "refund", Verdict.class).keyed();
  private static final Operation<Sale, Verdict> ASK =
      Operation.of(SERVICE, "ask", Verdict.class).question();

  private Sales() {}

  @Workflow
  public static void sellOnce(Flow flow, Sale sale) {
    boolean paid = true;
    switch (sale.number() % 5) {
      case 0 -> {
        flow.call(WIRE, sale);
        if (!flow.call(ASK, sale).yes()) {
          throw flow.abort("no-courier");
        }
      }
      case 1 -> {
        flow.call(CHARGE, sale);
        if (!flow.call(ASK, sale).yes()) {
          flow.call(REFUND, sale);
          throw flow.abort("no-courier");
        }
      }
      case 2 -> paid = tryToCharge(flow, sale);
      case 3 -> {
        flow.call(CHARGE, sale);
        flow.sleep(Duration.ofMillis(700));
        var _ = flow.take(CRATES.at(""));
      }
      default -> {
        flow.call(CHARGE, sale);
        throw flow.abort(sale.number() % 2 == 0 ? "reserved" : "no-match");
      }
    }
    flow.put(CLOSED.at(""), new Closed(sale.number(), paid));
  }

  @Workflow
  public static void payWage(Flow flow, Payday day) {
    flow.call(WAGE, day);
    if (day.at().endsWith("0Z")) {
      throw flow.abort("unlucky");
    }
  }

  /** Reserves as many crates as the sale's number, and then changes its mind. */
  @Workflow
  public static void hoardCrates(Flow flow, Sale sale) {
    var _ = flow.reserve(CRATES.at(""), sale.number(), Duration.ofSeconds(9));
    flow.sleep(Duration.ofSeconds(6));
    throw flow.abort("changed-my-mind");
  }

  private static boolean tryToCharge(Flow flow, Sale sale) {
    try {
      flow.call(CHARGE, sale);
      return true;
    } catch (CallFailed e) {
      if (e.mayHaveActed()) {
        throw flow.abort("unknown");
      }
      return false;
    }
  }
}
