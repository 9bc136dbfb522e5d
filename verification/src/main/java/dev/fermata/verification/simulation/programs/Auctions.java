package dev.fermata.verification.simulation.programs;

import dev.fermata.api.Channels;
import dev.fermata.api.Copies;
import dev.fermata.api.EveryKey;
import dev.fermata.api.Flow;
import dev.fermata.api.Is;
import dev.fermata.api.Keyed;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.List;

/** Workflows that return the first bids of a lot, which others change meanwhile. */
public final class Auctions {
  /**
   * @param until when it expires
   */
  public record Bid(int number, int price, int grade, String until) {}

  /**
   * @param grade only the bids of this grade, or all if it is negative
   * @param own a bid that the workflow puts before it reads
   */
  public record Search(
      String lot,
      int grade,
      int leastPrice,
      boolean descends,
      int limit,
      int waitMillis,
      Bid own) {}

  public record Shortlist(List<Copies<Bid>> bids) {}

  public record Survey(List<Keyed<Bid>> bids) {}

  public static final String CHANNEL = "bids";
  private static final Channels<Bid> BIDS = Channels.named(CHANNEL, Bid.class).asStock();

  private Auctions() {}

  /** Takes the best bid, so that two such workflows conflict. */
  @Workflow
  public static Shortlist award(Flow flow, Search search) {
    var lot = BIDS.at(search.lot());
    flow.put(lot, search.own());
    var first = first(flow, search);
    if (!first.bids().isEmpty() && !flow.tryTake(lot.exactly(first.bids().getFirst().tuple()), 1)) {
      throw flow.abort("gone");
    }
    flow.sleep(Duration.ofMillis(search.waitMillis()));
    return first;
  }

  /** Its second read must undo what has changed since its first. */
  @Workflow(readOnly = true)
  public static Shortlist rank(Flow flow, Search search) {
    var _ = flow.tryRead(BIDS.at(search.lot()));
    flow.sleep(Duration.ofMillis(search.waitMillis()));
    return first(flow, search);
  }

  /** Like {@link #rank}, for all lots. */
  @Workflow(readOnly = true)
  public static Survey rankAll(Flow flow, Search search) {
    var _ = flow.readFirst(BIDS.everyKey().where(Bid::grade, 0), 1);
    flow.sleep(Duration.ofMillis(search.waitMillis()));
    return new Survey(flow.readFirst(inAllLots(search), search.limit()));
  }

  /** Its peek is of some position before its commit. */
  @Workflow
  public static Survey glance(Flow flow, Search search) {
    var bids = flow.peekFirst(inAllLots(search), search.limit());
    flow.put(BIDS.at("glances"), search.own());
    flow.sleep(Duration.ofMillis(search.waitMillis()));
    return new Survey(bids);
  }

  private static EveryKey<Bid> inAllLots(Search search) {
    var bids = BIDS.everyKey().where(Bid::price, Is.atLeast(search.leastPrice()));
    var graded = search.grade() < 0 ? bids : bids.where(Bid::grade, search.grade());
    return search.descends() ? graded.descending(Bid::price) : graded.ascending(Bid::price);
  }

  private static Shortlist first(Flow flow, Search search) {
    var bids = BIDS.at(search.lot()).where(Bid::price, Is.atLeast(search.leastPrice()));
    var graded = search.grade() < 0 ? bids : bids.where(Bid::grade, search.grade());
    var ordered = search.descends() ? graded.descending(Bid::price) : graded.ascending(Bid::price);
    return new Shortlist(flow.readFirst(ordered, search.limit()));
  }
}
