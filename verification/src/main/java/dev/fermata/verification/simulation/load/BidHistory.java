package dev.fermata.verification.simulation.load;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.AppliedCommit;
import dev.fermata.core.schema.Position;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.verification.simulation.programs.Auctions.Bid;
import dev.fermata.verification.simulation.programs.Auctions.Search;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The oracle for ordered reads. It works out the bids at any position from the change feed, and
 * filters and sorts them in plain Java.
 */
final class BidHistory {
  record Placed(String lot, Bid bid) {}

  /**
   * What a read or a workflow was given.
   *
   * @param search an empty lot stands for all of them
   * @param limit how many rows it should have, if there are enough
   * @param withOwn whether it saw the search's own bid on top of the committed ones
   */
  record Answer(
      Search search,
      Position position,
      List<Map.Entry<Placed, Long>> rows,
      int limit,
      boolean isOrdered,
      boolean withOwn) {}

  private final List<AppliedCommit> commits = new ArrayList<>();

  static Bid bidOf(Json tuple) {
    var until = (Json.Text) requireNonNull(tuple.at(List.of("until")));
    return new Bid(
        numberOf(tuple, "number"),
        numberOf(tuple, "price"),
        numberOf(tuple, "grade"),
        until.value());
  }

  static Placed placed(String lot, ByteString tuple) {
    return new Placed(lot, bidOf(Json.parse(tuple)));
  }

  static int numberOf(Json object, String field) {
    return ((Json.Decimal) requireNonNull(object.at(List.of(field)))).value().intValueExact();
  }

  void add(List<AppliedCommit> more) {
    commits.addAll(more);
  }

  /** A peek must be right just before some commit, which is its own at the latest. */
  Optional<String> problemWithPeek(Answer answer) {
    boolean wasRight =
        commits.stream()
            .map(AppliedCommit::getPosition)
            .filter(position -> SerialOrder.isBefore(position, answer.position))
            .anyMatch(position -> problemAt(position, answer).isEmpty());
    return wasRight ? Optional.empty() : problemWith(answer);
  }

  Optional<String> problemWith(Answer answer) {
    return problemAt(answer.position, answer);
  }

  private Optional<String> problemAt(Position position, Answer answer) {
    var counts = new HashMap<Placed, Long>();
    commits.stream()
        .filter(commit -> SerialOrder.isBefore(commit.getPosition(), position))
        .flatMap(commit -> commit.getDeltasList().stream())
        .forEach(
            it ->
                counts.merge(
                    placed(it.getChannel().getKey(), it.getTuple()), it.getChange(), Long::sum));
    return problemWith(answer, counts);
  }

  /** Bids with one price may come in any order, so it compares prices, and then looks each up. */
  static Optional<String> problemWith(Answer answer, Map<Placed, Long> committed) {
    var search = answer.search;
    var counts = new HashMap<>(committed);
    if (answer.withOwn) {
      counts.merge(new Placed(search.lot(), search.own()), 1L, Long::sum);
    }
    counts.entrySet().removeIf(it -> it.getValue() == 0 || !matches(search, it.getKey()));
    Comparator<Integer> order =
        search.descends() ? Comparator.reverseOrder() : Comparator.naturalOrder();
    var expected =
        counts.keySet().stream().map(it -> it.bid.price()).sorted(order).limit(answer.limit);
    var prices = answer.rows.stream().map(it -> it.getKey().bid.price());
    var wanted = expected.toList();
    boolean isRight =
        wanted.equals((answer.isOrdered ? prices : prices.sorted(order)).toList())
            && answer.rows.stream().allMatch(it -> counts.remove(it.getKey(), it.getValue()));
    return isRight ? Optional.empty() : Optional.of(answer + " should have the prices " + wanted);
  }

  private static boolean matches(Search search, Placed placed) {
    return (search.lot().isEmpty() || search.lot().equals(placed.lot))
        && placed.bid.price() >= search.leastPrice()
        && (search.grade() < 0 || placed.bid.grade() == search.grade());
  }
}
