package dev.fermata.verification.driver;

import dev.fermata.verification.history.Event.Query;
import dev.fermata.verification.history.Event.Read;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** The channels that a run has filled, so that it can end by reading all of them back. */
public final class SeededChannels {
  private static final int PUTS_A_TRANSACTION = 250;
  private static final int QUERIES_A_READ = 100;

  private final Driver driver;
  private final String name;
  private final List<Query> accounts = new ArrayList<>();
  private int transactions;

  /** Copies of a tuple, for a transaction to put. */
  public record Put(String channel, String key, Object tuple, long count) {}

  /** Drivers that share a name and make the same puts make them once: the ids are the same. */
  public SeededChannels(Driver driver, String name) {
    this.driver = driver;
    this.name = name;
  }

  public void stock(List<String> items, long units) {
    put(items.stream().map(item -> new Put("stock", item, Map.of(), units)).toList());
    items.forEach(item -> watch("stock", item));
    items.forEach(item -> watch("reservations", item));
  }

  public void fund(List<String> buyers, long cents) {
    if (cents > 0) {
      put(buyers.stream().map(buyer -> new Put("escrow", buyer, Map.of(), cents)).toList());
    }
    buyers.forEach(buyer -> watch("escrow", buyer));
    buyers.forEach(buyer -> watch("orders", buyer));
  }

  public void put(List<Put> puts) {
    for (var some : puts.stream().gather(Gatherers.windowFixed(PUTS_A_TRANSACTION)).toList()) {
      Await.join(driver.transact(name + "-put" + transactions++, Map.of("put", some)));
    }
  }

  public void watch(String channel, String key) {
    accounts.add(Query.all(channel, key));
  }

  /** Reads every account into the history, where the checker compares it with its own. */
  public List<Read> audit() {
    return audit(0, 1);
  }

  /** Reads one of so many parts of the accounts, for drivers that share the channels. */
  public List<Read> audit(int part, int parts) {
    return IntStream.range(0, accounts.size())
        .filter(n -> n % parts == part)
        .mapToObj(accounts::get)
        .gather(Gatherers.windowFixed(QUERIES_A_READ))
        .map(some -> Await.join(driver.read(some, driver.clock().now())))
        .toList();
  }
}
