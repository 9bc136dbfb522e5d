package dev.fermata.verification.demo;

import dev.fermata.client.Client;
import dev.fermata.client.RefusedException;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Purchase;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a person be Tidewell's approver. It answers their purchases with 202, and posts the reply
 * when they decide.
 */
final class Approvals {
  /** The call that asks for an approval. */
  record Request(String order, String buyer, long listValue) {}

  record Verdict(String ref, boolean approved) {}

  /**
   * A purchase in the person's list.
   *
   * @param outcome null until they have decided
   */
  record Item(Request request, String token, @Nullable String outcome) {}

  private static final String PREFIX = "for-you-";
  private static final Duration TO_END = Duration.ofSeconds(10);

  private final Client client;
  private final Supplier<Purchase> wishes;
  private final SortedMap<String, Item> pendingApprovals = new ConcurrentSkipListMap<>();
  private final AtomicInteger orders = new AtomicInteger();

  Approvals(Client client, Supplier<Purchase> wishes) {
    this.client = client;
    this.wishes = wishes;
  }

  /** Starts a purchase, and returns once it is in the list. */
  void order() {
    var id = PREFIX + "%02d".formatted(orders.incrementAndGet());
    client.start(id, Purchase.TYPE, wishes.get());
    Await.require("the request for an approval", () -> pendingApprovals.containsKey(id));
  }

  /** Empty if it is for the person. The purchases in the background are approved at once. */
  Optional<Verdict> receive(Request request, String token) {
    if (!request.order().startsWith(PREFIX)) {
      return Optional.of(new Verdict("routine", true));
    }
    pendingApprovals.putIfAbsent(request.order(), new Item(request, token, null));
    return Optional.empty();
  }

  void decide(String order, boolean approved) {
    var item = pendingApprovals.get(order);
    if (item == null) {
      return;
    }
    try {
      client.reply(item.token(), new Verdict("you", approved));
    } catch (RefusedException _) {
      // It has ended meanwhile, and its status says how.
    }
    var status = client.await(order, TO_END);
    var outcome = status.state() + (status.reason() == null ? "" : ": " + status.reason());
    pendingApprovals.put(order, new Item(item.request(), item.token(), outcome));
  }

  Collection<Item> pendingApprovals() {
    return pendingApprovals.values();
  }
}
