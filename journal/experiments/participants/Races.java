package races;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The program of check.py. A commit puts a tuple that names each prepare which it has used. */
public final class Races {
  public record Plan(String kind, String key, long millis, boolean heavy) {}

  public record Price(long cents) {}

  /** The service behaves as {@code how} says. */
  public record Charge(long cents, String how) {}

  public record Debit(String account, long cents) {}

  public record Hold(String id) {}

  public record Unit() {}

  public record Used(List<String> holds, long voted) {}

  static final Channels<Price> PRICE = Channels.named("price", Price.class);
  static final Channels<Used> USED = Channels.named("used", Used.class);
  static final Operation<Charge, Hold> HOLD =
      Operation.of("bank", "hold", Hold.class).prepares("confirm", "release");
  static final Operation<Charge, Hold> HASTY = HOLD.within(Duration.ofMillis(400));
  static final Operation<Charge, Hold> FILE = Operation.of("audit", "file", Hold.class).prepares();
  static final Operation<Debit, Unit> DEBIT =
      Operation.of("ledger", "debit", Unit.class).prepares();

  /** check.py compiles a second version with the other value. */
  static final int KEPT = 0;

  @Workflow
  public static Used trade(Flow flow, Plan plan) {
    var holds = new ArrayList<String>();
    var price = PRICE.at(plan.key());
    var nap = Duration.ofMillis(plan.millis());
    long voted = 0;
    for (int i = 0; plan.heavy() && i < 200; i++) {
      voted += "x".repeat(1 << 20).indexOf('x');
    }
    switch (plan.kind()) {
      case "rewind", "cancel", "abort" -> {
        holds.add(flow.call(HOLD, new Charge(flow.read(price).cents(), "")).id());
        flow.sleep(nap);
        if (plan.kind().equals("abort")) {
          throw flow.abort("unwanted");
        }
      }
      case "waver" -> {
        var hold = flow.fork(branch -> branch.call(HOLD, new Charge(1, "")));
        flow.sleep(Duration.ofMillis(plan.millis() / 8));
        if (flow.read(price).cents() % 2 == 0) {
          holds.add(hold.join().id());
        } else {
          hold.cancel();
        }
        flow.sleep(nap);
      }
      case "choose" -> {
        var both =
            List.of(
                flow.fork(branch -> branch.call(HOLD, new Charge(1, ""))),
                flow.fork(branch -> branch.call(HOLD, new Charge(2, ""))));
        flow.sleep(nap);
        both.get(1 - KEPT).cancel();
        flow.read(price);
        holds.add(both.get(KEPT).join().id());
      }
      case "first" ->
          holds.add(
              flow.forkEach(List.of(1, 2, 3), (branch, n) -> branch.call(HOLD, new Charge(n, "")))
                  .first(1)
                  .getFirst()
                  .id());
      case "overtaken", "late", "no", "flaky", "posted" -> {
        try {
          holds.add(flow.call(HASTY, new Charge(plan.millis(), plan.kind())).id());
        } catch (CallFailed e) {
          flow.read(price);
        }
        flow.sleep(nap);
      }
      case "gated" -> {
        holds.add(flow.call(HOLD, new Charge(1, "")).id());
        flow.read(price);
      }
      case "vote", "veto" -> {
        voted = flow.read(price).cents();
        flow.atCommit(DEBIT, new Debit(plan.kind() + plan.millis() % 50, voted));
        flow.atCommit(FILE, new Charge(voted, ""));
      }
      case "row" -> {
        voted = 1;
        flow.atCommit(DEBIT, new Debit("vote0", voted));
      }
      default -> throw flow.abort("unknown");
    }
    var used = new Used(holds, voted);
    flow.put(USED.at(flow.id()), used);
    return used;
  }

  @Workflow
  public static void raise(Flow flow, Plan plan) {
    flow.put(PRICE.at(plan.key()), new Price(flow.take(PRICE.at(plan.key())).cents() + 1));
  }
}
