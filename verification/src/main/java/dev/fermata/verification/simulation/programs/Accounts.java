package dev.fermata.verification.simulation.programs;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Counted tuples across shards, a branch whose effects are dropped, and a workflow that only reads.
 */
public final class Accounts {
  public record Coin() {}

  public record Transfer(String from, String to, long coins) {}

  public record Moved() {}

  public record Inspection(List<String> accounts) {}

  public record Balances(List<Long> coins) {}

  /** Whether one account covers a stake, and what the others hold. */
  public record Declaration(String account, long stake, List<String> others) {}

  public record Declared(boolean covered, List<Long> coins) {}

  private static final Channels<Coin> COINS = Channels.named("coins", Coin.class).asStock();
  private static final Channels<Coin> FORGERIES = Channels.named("forgeries", Coin.class);

  private Accounts() {}

  @Workflow
  public static Moved transfer(Flow flow, Transfer transfer) {
    var forged = flow.privateChannel(Coin.class);
    var forger =
        flow.spawn(
            branch -> {
              branch.put(FORGERIES.at(transfer.to()), new Coin());
              branch.put(forged, new Coin());
              branch.sleep(Duration.ofDays(1));
            });
    flow.read(forged);
    flow.put(COINS.at(transfer.to()), new Coin(), transfer.coins());
    if (!flow.tryTake(COINS.at(transfer.from()), transfer.coins())) {
      throw flow.abort("too-poor");
    }
    forger.cancel();
    return new Moved();
  }

  @Workflow
  public static Balances inspect(Flow flow, Inspection inspection) {
    return new Balances(
        flow.forkEach(inspection.accounts(), (branch, account) -> branch.count(COINS.at(account)))
            .join());
  }

  /** Tells a service all that it has seen, in a subject such as "true 3 0". */
  @Workflow
  public static Declared declare(Flow flow, Declaration declaration) {
    var began = flow.now().toString();
    var account = COINS.at(declaration.account());
    boolean covered = flow.tryTake(account, declaration.stake());
    var subject = String.valueOf(covered);
    var coins = new ArrayList<Long>();
    for (var other : declaration.others()) {
      coins.add(flow.count(COINS.at(other)));
      subject += " " + coins.getLast();
    }
    Oracle.askAt(flow, Oracle.CONSULT, subject, began);
    if (covered) {
      flow.put(account, new Coin(), declaration.stake());
    }
    return new Declared(covered, coins);
  }
}
