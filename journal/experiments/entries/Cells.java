import java.util.*;
import java.util.function.*;

/**
 * Compares three kinds of map entry with plain Java's, on random programs. See bug 3702.
 * Run it with `java Cells.java`.
 */
public class Cells {
  /** Today's entry looks its key up. */
  static class ByKey extends LinkedHashMap<Object, Integer> {
    Supplier<Integer> entry(Object key) {
      Integer seen = get(key);
      return () -> getOrDefault(key, seen);
    }
  }

  /** Each insertion detaches the entries that were handed out for its key. */
  static class ByInsertions extends ByKey {
    final Map<Object, boolean[]> attached = new HashMap<>();

    @Override
    Supplier<Integer> entry(Object key) {
      var isOwn = attached.computeIfAbsent(key, _ -> new boolean[] {true});
      Integer seen = get(key);
      return () -> isOwn[0] ? getOrDefault(key, seen) : seen;
    }

    @Override
    protected boolean removeEldestEntry(Map.Entry<Object, Integer> eldest) {
      var old = attached.remove(lastEntry().getKey());
      if (old != null) {
        old[0] = false;
      }
      return false;
    }
  }

  /** An entry reads only its cell, which each write keeps up to date or gives up. */
  static class ByWrites extends ByKey {
    final Map<Object, Integer[]> cells = new HashMap<>();

    @Override
    Supplier<Integer> entry(Object key) {
      var cell = cells.computeIfAbsent(key, _ -> new Integer[] {get(key)});
      return () -> cell[0];
    }

    private Integer writing(Object key, Supplier<Integer> write) {
      if (!containsKey(key)) {
        cells.remove(key);
      }
      var result = write.get();
      if (cells.containsKey(key) && containsKey(key)) {
        cells.get(key)[0] = get(key);
      }
      return result;
    }

    @Override
    public Integer put(Object key, Integer value) {
      return writing(key, () -> super.put(key, value));
    }

    @Override
    public Integer merge(
        Object key, Integer value, BiFunction<? super Integer, ? super Integer, ? extends Integer> f) {
      return writing(key, () -> super.merge(key, value, f));
    }
  }

  record Colliding(int number) {
    @Override
    public int hashCode() {
      return 1;
    }
  }

  public static void main(String[] args) {
    for (boolean collide : List.of(false, true)) {
      for (var kind : List.<Supplier<ByKey>>of(ByKey::new, ByInsertions::new, ByWrites::new)) {
        int wrong = 0;
        for (int seed = 0; seed < 2_000; seed++) {
          wrong += agrees(kind.get(), new Random(seed), collide) ? 0 : 1;
        }
        var name = kind.get().getClass().getSimpleName();
        System.out.printf("%s, colliding keys %s: %d of 2000 differ%n", name, collide, wrong);
      }
    }
  }

  static boolean agrees(ByKey map, Random random, boolean collide) {
    var plain = new LinkedHashMap<Object, Integer>();
    var held = new ArrayList<BooleanSupplier>();
    for (int step = 0; step < 100; step++) {
      int number = random.nextInt(16);
      Object key = collide ? new Colliding(number) : "k" + number;
      int value = step;
      Consumer<Map<Object, Integer>> change =
          switch (random.nextInt(6)) {
            case 0, 1 -> it -> it.put(key, value);
            case 2 -> it -> it.merge(key, value, Integer::sum);
            case 3 -> it -> it.keySet().removeIf(key::equals);
            default -> _ -> {};
          };
      change.accept(plain);
      change.accept(map);
      for (var node : plain.entrySet()) {
        if (node.getKey().equals(key)) {
          var entry = map.entry(key);
          held.add(() -> node.getValue().equals(entry.get()));
        }
      }
    }
    return held.stream().allMatch(BooleanSupplier::getAsBoolean);
  }
}
