package toy.programs;

import java.util.*;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import toy.host.Desk;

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

  public static Object hashMapOrderPresized(Desk desk) {
    return inOrder(desk, fill(new HashMap<>(1024), 10).keySet(), keys(10));
  }

  public static Object hashSetOrderAfterRemovals(Desk desk) {
    Set<Integer> set = new HashSet<>(keys(200));
    set.removeIf(key -> key % 19 != 0);
    return inOrder(desk, set, keys(200).stream().filter(key -> key % 19 == 0).toList());
  }

  public static Object enumKeyOrder(Desk desk) {
    return inOrder(desk, new HashSet<>(List.of(Color.values())), List.of(Color.values()));
  }

  public static Object enumKeyLookup(Desk desk) {
    return findsAll(desk, new HashSet<>(List.of(Color.values())), Color.values());
  }

  public static Object enumKeyLookupViaCollector(Desk desk) {
    return findsAll(desk, Stream.of(Color.values()).collect(Collectors.toSet()), Color.values());
  }

  public static Object enumKeyLookupInSetOf(Desk desk) {
    return findsAll(desk, Set.of(Color.values()), Color.values());
  }

  public static Object identityKeyLookup(Desk desk) {
    Object[] keys = Stream.generate(Object::new).limit(8).toArray();
    return findsAll(desk, new HashSet<>(List.of(keys)), keys);
  }

  public static Object setOfOrder(Desk desk) {
    return inOrder(desk, Set.of(keys(500).toArray()), keys(500))
        && inOrder(desk, Set.of("c", "a", "d", "b"), List.of("c", "a", "d", "b"));
  }

  public static Object mapOfOrder(Desk desk) {
    return inOrder(desk, Map.copyOf(fill(new HashMap<>(), 500)).keySet(), keys(500))
        && inOrder(desk, Map.of("c", 1, "a", 2, "b", 3).values(), List.of(1, 2, 3));
  }

  public static Object keySetView(Desk desk) {
    var map = fill(new HashMap<>(), 4);
    var view = map.keySet();
    desk.take();
    fill(map, 5);
    return inOrder(desk, view, keys(5));
  }

  public static Object iteratorArrayList(Desk desk) {
    return iterates(desk, new ArrayList<>(keys(5)));
  }

  public static Object iteratorHashMap(Desk desk) {
    return iterates(desk, fill(new HashMap<>(), 20).keySet());
  }

  public static Object iteratorTreeMap(Desk desk) {
    return iterates(desk, fill(new TreeMap<>(), 20).keySet());
  }

  public static Object identityHashCode(Desk desk) {
    var painted = new Painted(Color.A, new int[1], new Object());
    var things = List.of(new Object(), new Plain(), painted, Set.of(Color.B), (Runnable) () -> {});
    String before = things.hashCode() + " " + Objects.hash(painted, Color.C) + things;
    desk.take();
    return before.equals(things.hashCode() + " " + Objects.hash(painted, Color.C) + things);
  }

  public static Object staticSentinel(Desk desk) {
    Object held = SENTINEL;
    desk.take();
    return held == SENTINEL;
  }

  public static Object stringIdentity(Desk desk) {
    String held = "literal";
    String built = new StringBuilder("lit").append("eral").toString();
    desk.take();
    return held == "literal" && built != "literal";
  }

  public static Object linkedMap40k(Desk desk) {
    return inOrder(desk, fill(new LinkedHashMap<>(), 40_000).keySet(), keys(40_000));
  }

  record Link(long[] payload, Link next) {}

  public static Object chainOf100k(Desk desk) {
    Link chain = null;
    for (int i = 0; i < 100_000; i++) {
      chain = new Link(new long[] {i}, chain);
    }
    int length = 0;
    for (Link at = desk.fork(desk.echo(chain)); at != null; at = at.next()) {
      length++;
    }
    return length == 100_000;
  }

  public static Object deadLocalThatCannotBeSaved(Desk desk) {
    Stream<Integer> stream = Stream.of(1, 2);
    long count = stream.count();
    desk.take();
    return count == 2;
  }

  private static List<Integer> keys(int count) {
    return IntStream.range(0, count).mapToObj(i -> i * 37).toList();
  }

  private static Map<Integer, Integer> fill(Map<Integer, Integer> map, int count) {
    keys(count).forEach(key -> map.put(key, key / 37));
    return map;
  }

  private static boolean inOrder(Desk desk, Collection<?> items, List<?> expected) {
    desk.take();
    return new ArrayList<>(items).equals(expected);
  }

  private static boolean findsAll(Desk desk, Set<?> set, Object[] keys) {
    desk.take();
    return Stream.of(keys).allMatch(set::contains);
  }

  private static boolean iterates(Desk desk, Collection<Integer> items) {
    List<Integer> seen = new ArrayList<>();
    for (Integer item : items) {
      seen.add(desk.echo(item));
    }
    return seen.equals(keys(items.size()));
  }
}
