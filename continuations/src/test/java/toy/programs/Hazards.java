package toy.programs;

import java.util.*;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import toy.host.ToyHost;

/**
 * The probes that broke the general serializers (journal/continuations.md). Each says whether it
 * saw the right thing. The three that must be refused are in {@code RefusalTest}.
 */
public class Hazards {
  enum Color {
    A,
    B,
    C,
    D,
    E,
    F,
    G,
    H
  }

  record Painted(Color color, int[] coats, Object token) {}

  static final class Plain {}

  private static final Object SENTINEL = new Object();

  public static Object hashMapOrderPresized(ToyHost host) {
    return inOrder(host, fill(new HashMap<>(1024), 10).keySet(), keys(10));
  }

  public static Object hashSetOrderAfterRemovals(ToyHost host) {
    Set<Integer> set = new HashSet<>(keys(200));
    set.removeIf(key -> key % 19 != 0);
    return inOrder(host, set, keys(200).stream().filter(key -> key % 19 == 0).toList());
  }

  public static Object enumKeyOrder(ToyHost host) {
    return inOrder(host, new HashSet<>(List.of(Color.values())), List.of(Color.values()));
  }

  public static Object enumKeyLookup(ToyHost host) {
    return findsAll(host, new HashSet<>(List.of(Color.values())), Color.values());
  }

  public static Object enumKeyLookupViaCollector(ToyHost host) {
    return findsAll(host, Stream.of(Color.values()).collect(Collectors.toSet()), Color.values());
  }

  public static Object enumKeyLookupInSetOf(ToyHost host) {
    return findsAll(host, Set.of(Color.values()), Color.values());
  }

  public static Object identityKeyLookup(ToyHost host) {
    Object[] keys = Stream.generate(Object::new).limit(8).toArray();
    return findsAll(host, new HashSet<>(List.of(keys)), keys);
  }

  public static Object setOfOrder(ToyHost host) {
    return inOrder(host, Set.of(keys(500).toArray()), keys(500))
        && inOrder(host, Set.of("c", "a", "d", "b"), List.of("c", "a", "d", "b"));
  }

  public static Object mapOfOrder(ToyHost host) {
    return inOrder(host, Map.copyOf(fill(new HashMap<>(), 500)).keySet(), keys(500))
        && inOrder(host, Map.of("c", 1, "a", 2, "b", 3).values(), List.of(1, 2, 3));
  }

  public static Object keySetView(ToyHost host) {
    var map = fill(new HashMap<>(), 4);
    var view = map.keySet();
    host.take();
    fill(map, 5);
    return inOrder(host, view, keys(5));
  }

  public static Object iteratorArrayList(ToyHost host) {
    return iterates(host, new ArrayList<>(keys(5)));
  }

  public static Object iteratorHashMap(ToyHost host) {
    return iterates(host, fill(new HashMap<>(), 20).keySet());
  }

  public static Object iteratorTreeMap(ToyHost host) {
    return iterates(host, fill(new TreeMap<>(), 20).keySet());
  }

  public static Object identityHashCode(ToyHost host) {
    var painted = new Painted(Color.A, new int[1], new Object());
    var things = List.of(new Object(), new Plain(), painted, Set.of(Color.B), (Runnable) () -> {});
    String before = things.hashCode() + " " + Objects.hash(painted, Color.C) + things;
    host.take();
    return before.equals(things.hashCode() + " " + Objects.hash(painted, Color.C) + things);
  }

  public static Object staticSentinel(ToyHost host) {
    Object held = SENTINEL;
    host.take();
    return held == SENTINEL;
  }

  public static Object stringIdentity(ToyHost host) {
    String held = "literal";
    String built = new StringBuilder("lit").append("eral").toString();
    host.take();
    return held == "literal" && built != "literal";
  }

  public static Object linkedMap40k(ToyHost host) {
    return inOrder(host, fill(new LinkedHashMap<>(), 40_000).keySet(), keys(40_000));
  }

  record Link(long[] payload, Link next) {}

  public static Object chainOf100k(ToyHost host) {
    Link chain = null;
    for (int i = 0; i < 100_000; i++) {
      chain = new Link(new long[] {i}, chain);
    }
    int length = 0;
    for (Link at = host.fork(host.echo(chain)); at != null; at = at.next()) {
      length++;
    }
    return length == 100_000;
  }

  public static Object deadLocalThatCannotBeSaved(ToyHost host) {
    Stream<Integer> stream = Stream.of(1, 2);
    long count = stream.count();
    host.take();
    return count == 2;
  }

  private static List<Integer> keys(int count) {
    return IntStream.range(0, count).mapToObj(i -> i * 37).toList();
  }

  private static Map<Integer, Integer> fill(Map<Integer, Integer> map, int count) {
    keys(count).forEach(key -> map.put(key, key / 37));
    return map;
  }

  private static boolean inOrder(ToyHost host, Collection<?> items, List<?> expected) {
    host.take();
    return new ArrayList<>(items).equals(expected);
  }

  private static boolean findsAll(ToyHost host, Set<?> set, Object[] keys) {
    host.take();
    return Stream.of(keys).allMatch(set::contains);
  }

  private static boolean iterates(ToyHost host, Collection<Integer> items) {
    List<Integer> seen = new ArrayList<>();
    for (Integer item : items) {
      seen.add(host.echo(item));
    }
    return seen.equals(keys(items.size()));
  }
}
