package dev.fermata.continuations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.continuations.codec.DamagedCheckpointException;
import dev.fermata.continuations.runtime.Step;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Collections in a cycle come back as they were, from a checkpoint and in a copy, or not at all.
 */
class CyclesTest {
  private static final String MEMBERS =
      """
      static class Book {
        Map<String, Integer> rank = new HashMap<>();
        Map<String, Integer> prices = new TreeMap<>(Comparator.comparing(n -> rank.get(n)));
        Set<String> cheapest = new TreeSet<>(Comparator.comparing(n -> prices.getOrDefault(n, 0)));
        Book(String... names) {
          for (var name : names) {
            rank.put(name, rank.size());
            prices.put(name, 100 - rank.size());
            cheapest.add(name);
          }
        }
      }
      record Bidder(Auction auction, int id) {}
      static class Auction {
        Map<Bidder, Integer> prices = new HashMap<>();
        Queue<Bidder> cheapest = new PriorityQueue<>(Comparator.comparingInt(b -> prices.getOrDefault(b, 0)));
        Bidder bid(int id, int price) {
          var bidder = new Bidder(this, id);
          prices.put(bidder, price);
          cheapest.add(bidder);
          return bidder;
        }
      }
      static class Bid implements Comparable<Bid> {
        Collection<Bid> better;
        List<Object> views = new ArrayList<>();
        String price;
        public int compareTo(Bid other) { return price.compareTo(other.price); }
        public String toString() { return price; }
        static TreeSet<Bid> ranked() {
          var bids = new TreeSet<Bid>();
          for (var price : List.of("a", "b", "c")) {
            var bid = new Bid();
            bid.price = price;
            bids.add(bid);
            bid.better = Collections.unmodifiableSet(bids.headSet(bid));
            bid.views.add(Optional.of(bids.tailSet(bids.first(), true).headSet(bid, true)));
          }
          return bids;
        }
      }
      static class Offers {
        Map<String, Integer> prices = new HashMap<>(Map.of("acme", 10, "bolt", 12));
        TreeMap<String, String> days = new TreeMap<>(Comparator.comparing(name -> prices.getOrDefault(name, 0)));
        SortedMap<String, String> cheap = days.headMap("bolt");
        Offers() { days.putAll(Map.of("acme", "monday", "bolt", "friday")); }
      }
      static class Pager {
        List<Object> page;
        static List<Object> within(int end) {
          var pager = new Pager();
          var all = new ArrayList<Object>(List.of(pager, "a", "b"));
          pager.page = all.subList(0, end);
          return all;
        }
      }
      static class Knot {
        boolean loose = true;
        Set<Knot> all = new HashSet<>();
        Knot() { all.add(this); loose = false; }
        public int hashCode() { return loose ? 1 : all.size(); }
      }
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          new Book("acme", "bolt", "cogs") | v.cheapest | [cogs, bolt, acme]
          new Auction().bid(1, 30); v.auction().bid(2, 10); v.auction().bid(3, 20) | v.auction().cheapest.poll().id() | 2
          new Offers() | v.cheap | {acme=monday}
          Bid.ranked() | v.pollFirst() + " " + v.last().better + v.last().views | a [b][Optional[[b, c]]]
          Bid.ranked().last().better | v | [a, b]
          Bid.ranked().last().better.iterator(); v.next() | v.next().better | [a]
          """)
  void aComparatorMayLookInACollectionOfTheSameCycle(String value, String look, String seen) {
    var waits = Source.load(MEMBERS, "var v = %s; host.take(); return %s;".formatted(value, look));
    var forks = "var v = %s; v = host.fork(v); return %s;".formatted(value, look);

    assertThat(resultOf(Run.restore(waits, Run.start(waits, "run").save()))).hasToString(seen);
    assertThat(resultOf(Source.start(MEMBERS, forks))).hasToString(seen);
  }

  @ParameterizedTest
  @CsvSource({
    "Pager.within(0), A subList is reached",
    "Pager.within(2), A subList is reached",
    "new Knot(), until it is filled"
  })
  void whatCannotBeRebuiltIsRefused(String value, String why) {
    var waits = Source.load(MEMBERS, "var v = %s; host.take(); return v;".formatted(value));
    byte[] checkpoint = Run.start(waits, "run").save();

    assertThatThrownBy(() -> Run.restore(waits, checkpoint))
        .isInstanceOf(DamagedCheckpointException.class)
        .hasMessageContaining(why);
    assertThat(Source.start(MEMBERS, "host.fork(%s);".formatted(value)).finish().toString())
        .contains("Sample.java", why);
  }

  private static Object resultOf(Run run) {
    return ((Step.Returned) run.finish()).value();
  }
}
