package toy.programs;

import java.time.DateTimeException;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.AbstractSequentialList;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import toy.host.ToyHost;

/**
 * Does random things to the JDK's collections and to its own, to their views, iterators and
 * entries, with waits and forks in between. It returns a log of all that it has seen.
 */
public final class Juggler {
  private static final int STEPS = 120;

  private final boolean wild;
  private long random;
  private int callsOfOwnCode;
  private final StringBuilder log = new StringBuilder();
  private final List<Map<String, Integer>> maps = new ArrayList<>();
  private final List<Collection<?>> collections = new ArrayList<>();
  private final List<Iterator<?>> iterators = new ArrayList<>();
  private final List<Map.Entry<String, Integer>> entries = new ArrayList<>();
  private final List<Job> jobs = new ArrayList<>();

  private Juggler(long seed, boolean wild) {
    this.wild = wild;
    random = seed * 0x9e3779b97f4a7c15L;
  }

  /**
   * @param wild whether it also does what Java leaves undefined, such as changing a collection
   *     beneath its iterator. The result must then still be the same wherever it resumes
   */
  public static String run(ToyHost host, Long seed, Boolean wild) {
    var juggler = new Juggler(seed, wild);
    juggler.addMap();
    juggler.addList();
    for (int i = 0; i < STEPS; i++) {
      switch (juggler.below(20)) {
        case 0, 1, 2 -> host.take();
        case 3 -> juggler.note(new DateTimeException("at " + host.take()).getMessage());
        case 4 -> juggler = wild ? juggler : host.fork(juggler);
        default -> juggler.tryAStep();
      }
    }
    return juggler.log + " calls " + juggler.callsOfOwnCode;
  }

  private void tryAStep() {
    try {
      step();
    } catch (RuntimeException e) {
      note(e.getClass().getSimpleName());
    }
  }

  private void step() {
    switch (below(24)) {
      case 0 -> addMap();
      case 1 -> addList();
      case 2 -> maps.add(viewOf(any(maps)));
      case 3, 4 -> collections.add(partOf(any(maps)));
      case 5 -> collections.add(viewOf(any(collections)));
      case 6, 7, 8 -> iterators.add(any(collections).iterator());
      case 9, 10, 11, 12, 13 -> advance();
      case 14 -> removeThroughAnIterator();
      case 15, 16 -> change(any(maps));
      case 17 -> keepAnEntry(any(maps));
      case 18, 19 -> note(entries.isEmpty() ? "" : any(entries).getValue());
      case 20 -> note(entries.isEmpty() ? "" : any(entries).setValue(below(100)));
      case 21 -> note(any(collections).size());
      case 22 -> addARange();
      default -> putOffAJob();
    }
  }

  private void addMap() {
    Map<String, Integer> map =
        switch (below(5)) {
          case 0 -> new LinkedHashMap<>();
          case 1 -> new TreeMap<>();
          case 2 -> new TreeMap<>(Comparator.<String>reverseOrder());
          case 3 -> new CountingMap();
          default -> new CopyingMap();
        };
    for (int i = 0; i < 6; i++) {
      map.put(key(), below(100));
    }
    maps.add(map);
  }

  private void addList() {
    var numbers = List.of(1, 2, 3, 4, 5, 6);
    collections.add(
        switch (below(5)) {
          case 0 -> new ArrayList<>(numbers);
          case 1 -> new LinkedList<>(numbers);
          case 2 -> new LinkedList<>(numbers).reversed();
          case 3 -> new CountingChain(numbers);
          default -> new CountingList();
        });
  }

  private Map<String, Integer> viewOf(Map<String, Integer> map) {
    if (map instanceof NavigableMap<String, Integer> tree && below(3) > 0) {
      return below(2) == 0 ? tree.descendingMap() : tree.headMap(key(), true);
    }
    return Collections.unmodifiableMap(map);
  }

  private Collection<?> partOf(Map<String, Integer> map) {
    return switch (below(3)) {
      case 0 -> map.keySet();
      case 1 -> map.values();
      default -> map.entrySet();
    };
  }

  private Collection<?> viewOf(Collection<?> collection) {
    if (wild && collection instanceof List<?> list && below(3) > 0) {
      return below(2) == 0 ? list.reversed() : list.subList(0, list.size() / 2);
    }
    return Collections.unmodifiableCollection(collection);
  }

  private void advance() {
    var iterator = iterators.isEmpty() ? null : any(iterators);
    if (iterator != null && iterator.hasNext()) {
      note(iterator.next());
    }
  }

  private void removeThroughAnIterator() {
    if (!iterators.isEmpty()) {
      var iterator = any(iterators);
      forgetWhatAChangeSpoils();
      iterators.add(iterator);
      try {
        iterator.remove();
      } catch (IllegalStateException | UnsupportedOperationException _) {
        note("refused"); // Where both apply, either may be thrown.
      }
    }
  }

  private void change(Map<String, Integer> map) {
    forgetWhatAChangeSpoils();
    switch (below(8)) {
      case 0 -> map.clear();
      case 1, 2, 3 -> note(map.remove(key()));
      default -> note(map.put(key(), below(100)));
    }
  }

  private void forgetWhatAChangeSpoils() {
    if (!wild) {
      iterators.clear();
      entries.clear(); // One that is removed still follows its key, which is a known issue.
    }
  }

  private void keepAnEntry(Map<String, Integer> map) {
    int skipped = below(4);
    for (var entry : map.entrySet()) {
      if (skipped-- == 0 && (wild || map instanceof LinkedHashMap)) {
        entries.add(entry);
      }
    }
  }

  private void addARange() {
    var byDay = new TreeSet<Job>(Comparator.comparingInt(job -> job.day));
    for (int day = 0; day < 12; day += 2) {
      jobs.add(new Job(day));
      byDay.add(jobs.getLast());
    }
    var due = byDay.headSet(new Job(below(12)));
    collections.add(due);
    iterators.add(due.iterator());
  }

  private void putOffAJob() {
    if (wild && !jobs.isEmpty()) {
      any(jobs).day += below(9) - 2;
    }
  }

  private void note(Object seen) {
    log.append(seen).append(' ');
  }

  private String key() {
    return "k" + below(8);
  }

  private <T> T any(List<T> choices) {
    return choices.get(choices.size() - 1 - below(Math.min(3, choices.size())));
  }

  private int below(int bound) {
    random = random * 6364136223846793005L + 1442695040888963407L;
    return (int) ((random >>> 33) % bound);
  }

  private static final class Job {
    int day;

    Job(int day) {
      this.day = day;
    }

    @Override
    public String toString() {
      return "day" + day;
    }
  }

  private final class CountingList extends AbstractList<Integer> {
    @Override
    public Integer get(int index) {
      return ++callsOfOwnCode;
    }

    @Override
    public int size() {
      return 6;
    }
  }

  private final class CountingChain extends AbstractSequentialList<Integer> {
    private final List<Integer> numbers;

    CountingChain(List<Integer> numbers) {
      this.numbers = new ArrayList<>(numbers);
    }

    @Override
    public ListIterator<Integer> listIterator(int index) {
      callsOfOwnCode++;
      return numbers.listIterator(index);
    }

    @Override
    public int size() {
      return numbers.size();
    }
  }

  /** It inherits its {@code keySet} and {@code values}. */
  private class CountingMap extends AbstractMap<String, Integer> {
    final Map<String, Integer> inner = new LinkedHashMap<>();

    @Override
    public Integer put(String key, Integer value) {
      return inner.put(key, value);
    }

    @Override
    public Set<Entry<String, Integer>> entrySet() {
      return new AbstractSet<>() {
        @Override
        public Iterator<Entry<String, Integer>> iterator() {
          callsOfOwnCode++;
          return inner.entrySet().iterator();
        }

        @Override
        public int size() {
          return inner.size();
        }
      };
    }
  }

  private final class CopyingMap extends CountingMap {
    @Override
    public Set<String> keySet() {
      return wild ? new TreeSet<>(inner.keySet()) : inner.keySet();
    }
  }
}
