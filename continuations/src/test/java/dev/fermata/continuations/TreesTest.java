package dev.fermata.continuations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.continuations.runtime.Step;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tree is searched along the same paths after a restore, or in a copy, as it was before. */
class TreesTest {
  private static final String MEMBERS =
      """
      record Slot(int from, int to) {}
      static class Tally {
        int comparisons;
        Comparator<Integer> counting = (a, b) -> { comparisons++; return a - b; };
        Set<Integer> set = new TreeSet<>(counting);
        Map<Integer, Integer> map = new TreeMap<>(counting);
        Queue<Integer> heap = new PriorityQueue<>(counting);
      }
      static class Quote implements Comparable<Quote> {
        int price;
        Quote(int price) { this.price = price; }
        public int compareTo(Quote other) { return price - other.price; }
        public String toString() { return "" + price; }
      }
      """;

  /** The colours show only in later rotations, so each tree goes on changing. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        var v = new TreeMap<Slot, Integer>((a, b) -> a.to() <= b.from() ? -1 : b.to() <= a.from() ? 1 : 0);
        var seen = "";
        for (int i = 0; i < 200; i++) {
          int at = i * i * 37 % 101;
          if (i % 3 == 2) v.remove(new Slot(at, at + 9)); else v.put(new Slot(at, at + 1), i);
          PAUSE;
          seen += " " + v.get(new Slot(at / 2, at + 20));
        }
        return seen + v + v.descendingKeySet();
        """,
        """
        var v = new TreeSet<>(List.of(new Quote(12), new Quote(10)));
        PAUSE;
        var dearer = v.last();
        dearer.price = 8;
        return v.remove(dearer) + " " + v.add(dearer) + v;
        """,
        """
        var v = new TreeMap<int[], String>(Comparator.comparing(a -> a[0]));
        v.put(new int[] {1}, "a");
        v.put(new int[] {2}, "b");
        v.lastKey()[0] = 1;
        PAUSE;
        var seen = v.get(new int[] {1}) + v.get(new int[] {2}) + v.values();
        return seen + v.remove(new int[] {1}) + v.get(new int[] {1}) + v.values();
        """,
        """
        var v = new Tally();
        for (int i = 0; i < 20; i++) {
          PAUSE;
          v.set.add(i * 7 % 20);
          v.map.put(i * 7 % 20, i);
          v.heap.add(i * 7 % 20);
        }
        return v.heap.poll() + " " + v.heap + v.comparisons;
        """,
        """
        var v = new PriorityQueue<>(List.of(new Quote(10), new Quote(12), new Quote(11)));
        v.peek().price = 20;
        PAUSE;
        return v.poll() + " " + v.poll() + v;
        """
      })
  void itKeepsItsLayout(String body) {
    var inJava = Source.start(MEMBERS, body.replace("PAUSE", "")).finish();
    var program = Source.load(MEMBERS, body.replace("PAUSE", "host.take()"));
    var run = Run.start(program, "run");
    while (run.isSuspended()) {
      run = Run.restore(program, run.save());
      run.resume();
    }

    assertThat(inJava).isInstanceOf(Step.Returned.class);
    assertThat(run.finish()).isEqualTo(inJava);
    assertThat(Source.start(MEMBERS, body.replace("PAUSE", "v = host.fork(v)")).finish())
        .isEqualTo(inJava);
  }
}
