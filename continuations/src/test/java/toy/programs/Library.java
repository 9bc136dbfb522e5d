package toy.programs;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toMap;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.*;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import toy.host.ToyHost;

/** Everyday uses of the JDK, with its objects alive across waits. */
public class Library {
  enum Size {
    S,
    M,
    L
  }

  record Item(String name, int price) {}

  private static final DateTimeFormatter DAY = DateTimeFormatter.ofPattern("yyyy/MM/dd");
  private static final Comparator<Item> BY_PRICE = Comparator.comparingInt(Item::price);
  private static final Map<String, List<Item>> MENU = Map.of("tea", List.of(new Item("green", 3)));

  /** Equal by name, and a member of a set that it leads to. */
  static final class Member {
    String name;
    Set<Member> friends = new HashSet<>();
    List<Member> circle;

    @Override
    public boolean equals(Object other) {
      return other instanceof Member member && member.name.equals(name);
    }

    @Override
    public int hashCode() {
      return name.hashCode();
    }
  }

  record Countdown(int from) implements Iterable<Integer> {
    @Override
    public Iterator<Integer> iterator() {
      return new Iterator<>() {
        int next = from;

        @Override
        public boolean hasNext() {
          return next > 0;
        }

        @Override
        public Integer next() {
          return next--;
        }
      };
    }
  }

  public static Object values(ToyHost host) {
    var formatter = DAY;
    var values =
        List.of(
            new BigDecimal("12.50").setScale(3, RoundingMode.HALF_UP),
            BigInteger.TWO.pow(100),
            Instant.ofEpochSecond(5, 6).atZone(ZoneId.of("Europe/Paris")),
            Duration.ofMillis(-1500),
            DayOfWeek.MONDAY,
            new UUID(1, 2),
            Optional.of(new StringBuilder("text")),
            OptionalInt.empty(),
            Pattern.compile("a+"),
            Item.class.getSimpleName(),
            BitSet.valueOf(new byte[] {5}),
            Map.entry("k", 1000));
    var day = LocalDate.of(2027, 1, 4).plusDays(host.take());
    host.take();
    return values + day.format(formatter) + String.format("%05d", host.take()) + Math.sqrt(2);
  }

  public static Object text(ToyHost host) {
    String[] words = "a1 b22,c".split("[ ,]");
    var digits = Pattern.compile("\\d+").matcher(words[1]);
    String found = digits.find() ? digits.group() : "";
    host.take();
    return found + words[0].replaceAll("(\\d)", "<$1>").toUpperCase() + words[2].matches("\\w");
  }

  public static Object writingThroughIterators(ToyHost host) {
    Map<Integer, Long> map = new HashMap<>();
    IntStream.range(0, 4).forEach(i -> map.put(i, (long) i));
    for (var entry : map.entrySet()) {
      entry.setValue(host.take() + entry.getValue());
    }
    for (var values = map.values().iterator(); values.hasNext(); ) {
      if ((values.next() + host.take()) % 3 == 0) {
        values.remove();
      }
    }
    var list = new LinkedList<>(List.of(1L, 2L, 3L));
    for (var cursor = list.listIterator(); cursor.hasNext(); ) {
      cursor.set(cursor.next() + host.take());
      cursor.add(host.take());
    }
    return map + "" + list;
  }

  public static Object views(ToyHost host) {
    var tree = new TreeMap<>(Map.of(1, "a", 2, "b", 3, "c", 4, "d"));
    var head = tree.headMap(3, true).descendingMap();
    var list = new ArrayList<>(List.of(1, 2, 3, 4, 5));
    var middle = list.subList(1, 4);
    var readOnly = Collections.unmodifiableList(list);
    String[] array = {"x", "y"};
    var backed = Arrays.asList(array);
    middle.remove(0);
    var seen = new StringBuilder();
    for (var key : head.keySet()) {
      seen.append(key).append(host.take());
    }
    for (var element : list.reversed()) {
      seen.append(element).append(host.take());
    }
    for (var back = new ArrayDeque<>(list).descendingIterator(); back.hasNext(); ) {
      seen.append(back.next()).append(host.take());
    }
    tree.put(0, "z");
    middle.add(9);
    array[0] = "w";
    return "" + seen + head + middle + readOnly + backed;
  }

  public static Object comparators(ToyHost host) {
    var queue = new PriorityQueue<>(BY_PRICE.reversed());
    var sorted = new TreeSet<>(Comparator.comparing(Item::name).thenComparing(BY_PRICE));
    var words = new TreeMap<String, Long>(String.CASE_INSENSITIVE_ORDER);
    var natural = new TreeSet<Long>(Comparator.reverseOrder());
    Predicate<String> blank = String::isBlank;
    var filled = blank.negate();
    var same = Function.<String>identity().andThen(String::length);
    for (int i = 0; i < 6; i++) {
      var item = new Item("i" + i, (int) host.take() % 3);
      queue.add(item);
      sorted.add(item);
      words.merge(i % 2 == 0 ? "a" : "A", 1L, Long::sum);
      natural.add(host.take());
    }
    var order = new ArrayList<Item>();
    while (!queue.isEmpty()) {
      order.add(host.echo(queue.poll()));
    }
    return "" + order + sorted + words + natural + filled.test("x") + same.apply("four");
  }

  public static Object collected(ToyHost host) {
    var groups = IntStream.range(0, 6).boxed().collect(groupingBy(i -> i % 3, counting()));
    var halves = Stream.of(1, 2, 3).collect(partitioningBy(i -> i > 1));
    var squares = Stream.of(1, 2, 3).collect(toMap(i -> i, i -> i * i));
    var withNull = Stream.of("a", null).toList();
    var ranked = squares.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList();
    long sum = 0;
    for (var entry : ranked) {
      sum += host.take() * entry.getValue();
    }
    for (int n : new Countdown(3)) {
      sum += n * host.take();
    }
    return "" + groups + halves + withNull.contains(null) + sum;
  }

  public static Object queues(ToyHost host) {
    var deque = new ArrayDeque<>(List.of(1, 2, 1, 3));
    var heap = new PriorityQueue<>(List.of(5, 1, 4, 2));
    for (var cursor = deque.iterator(); cursor.hasNext(); ) {
      if (cursor.next() + host.take() == 86) {
        cursor.remove();
      }
    }
    for (var cursor = heap.iterator(); cursor.hasNext(); ) {
      if (host.echo(cursor.next()) % 2 == 0) {
        cursor.remove();
      }
    }
    List<Integer> linked = new LinkedList<>(deque);
    var backwards = linked.reversed();
    var cursor = new LinkedList<>(deque).descendingIterator();
    var latest = new LinkedHashMap<>(Map.of(1, 2)).reversed();
    host.take();
    return "" + deque + heap.poll() + heap + backwards + cursor.next() + latest;
  }

  public static Object enumCollections(ToyHost host) {
    var counts = new EnumMap<Size, Long>(Size.class);
    var seen = EnumSet.noneOf(Size.class);
    for (Size size : EnumSet.allOf(Size.class)) {
      counts.put(size, host.take());
      seen.add(size);
    }
    return "" + counts + EnumSet.copyOf(List.copyOf(seen));
  }

  public static Object cycles(ToyHost host) {
    Member ann = new Member();
    Member bob = new Member();
    ann.name = "ann";
    bob.name = "bob";
    ann.friends.addAll(List.of(ann, bob));
    bob.friends.add(ann);
    List<Member> circle = List.of(ann, bob);
    ann.circle = circle;
    host.take();
    Member first = circle.getFirst();
    return ""
        + (first.circle == circle)
        + first.friends.contains(first)
        + circle.getLast().friends.contains(first);
  }

  public static Object identities(ToyHost host) {
    Item constant = MENU.get("tea").getFirst();
    Long big = 1000L;
    Long same = big;
    Long other = 1000L;
    host.take();
    return List.of(constant == MENU.get("tea").getFirst(), big == same, big == other);
  }

  public static Object changeWhileIterating(ToyHost host) {
    var list = new ArrayList<>(List.of(1, 2, 3));
    try {
      for (int element : list) {
        list.add(element);
        host.take();
      }
      return "unnoticed";
    } catch (ConcurrentModificationException e) {
      return "noticed";
    }
  }
}
