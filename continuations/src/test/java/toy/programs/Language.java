package toy.programs;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import toy.host.Desk;

/** The constructs of the language, each with a wait inside. */
public class Language {
  sealed interface Shape {}

  record Square(long side) implements Shape {}

  record Pair(Shape left, Shape right) implements Shape {}

  record Doubled(long value) {
    Doubled {
      value *= 2;
    }
  }

  enum Op {
    ADD {
      @Override
      long apply(Desk desk, long value) {
        return value + desk.take();
      }
    },
    KEEP;

    long apply(Desk desk, long value) {
      return value;
    }
  }

  interface Greeter {
    default String greet(Desk desk) {
      Supplier<String> later = () -> name(desk) + desk.take();
      return later.get();
    }

    private String name(Desk desk) {
      return desk.echo("hello");
    }
  }

  static class Base implements Greeter {
    transient long total;

    long add(Desk desk) {
      return total += desk.take();
    }
  }

  static final class Sub extends Base {
    @Override
    long add(Desk desk) {
      return super.add(desk) * 2 + super.add(desk);
    }

    final class Inner {
      long peek(Desk desk) {
        return desk.take() + total;
      }
    }
  }

  record Resource(Desk desk, List<String> log, String name) implements AutoCloseable {
    @Override
    public void close() {
      log.add(name + desk.take());
      throw new IllegalStateException(name);
    }
  }

  static final class Declined extends Exception {
    final long amount;

    Declined(long amount, Throwable cause) {
      super("declined", cause);
      this.amount = amount;
    }

    @Override
    public String getMessage() {
      return super.getMessage() + " " + amount;
    }
  }

  interface Marker {}

  public static Object loops(Desk desk) {
    long sum = 0;
    outer:
    for (int i = 0; i < 4; i++) {
      int j = 0;
      do {
        if (desk.take() % 5 == 0) {
          continue outer;
        }
        sum = sum * 31 + i * desk.take();
      } while (++j < 2);
    }
    for (int weight : new int[] {3, 500, 7}) {
      sum += weight * desk.take();
    }
    return sum;
  }

  public static Object primitives(Desk desk) {
    byte b = -3;
    short s = 3000;
    char c = '\ud800';
    float f = 1.5f;
    double d = -0.0;
    boolean yes = true;
    String nothing = null;
    double[][] grid = {{1, 2}, {3}};
    char[] letters = {'a', 'é'};
    grid[1][0] += f * desk.take() + d * desk.take();
    String half = desk.echo("" + c);
    return "" + b + s + (int) half.charAt(0) + f + d + yes + nothing + grid[1][0] + letters[1];
  }

  public static Object recursion(Desk desk) {
    return fibonacci(desk, 5);
  }

  private static long fibonacci(Desk desk, int n) {
    return n < 2 ? desk.take() : fibonacci(desk, n - 1) + fibonacci(desk, n - 2);
  }

  public static Object constructorArguments(Desk desk) {
    var doubled = new Doubled(desk.take());
    var pair = new Pair(new Square(desk.take()), desk.take() > 5 ? new Square(desk.take()) : null);
    var guarded =
        new Square(
            switch ((int) desk.take() % 1) {
              case 0 -> {
                try {
                  desk.fail("no");
                  yield 1;
                } catch (Desk.Closed e) {
                  yield desk.take();
                }
              }
              default -> 2;
            });
    return new StringBuilder(desk.echo("=")).append(doubled).append(pair) + "" + guarded;
  }

  public static Object switchPatterns(Desk desk) {
    return area(desk, new Pair(new Square(2), new Pair(new Square(90), new Square(4))))
        + switch (desk.echo("b")) {
          case "a" -> 1;
          case "b" -> desk.take();
          default -> 3;
        };
  }

  private static long area(Desk desk, Shape shape) {
    return switch (shape) {
      case Square(long side) when side > desk.take() -> side;
      case Square square -> square.side() * desk.take();
      case Pair(var left, var right) -> area(desk, left) + area(desk, right);
    };
  }

  public static Object inheritance(Desk desk) {
    var sub = new Sub();
    Base base = desk.take() > 0 ? sub : new Base();
    long sum = base.add(desk) + sub.new Inner().peek(desk);
    for (Op op : Op.values()) {
      sum =
          switch (op) {
            case ADD -> op.apply(desk, sum);
            case KEEP -> op.apply(desk, sum) + desk.take();
          };
    }
    return sum + base.greet(desk);
  }

  public static Object exceptions(Desk desk) {
    List<String> log = new ArrayList<>();
    try (var a = new Resource(desk, log, "a");
        var b = new Resource(desk, log, "b")) {
      try {
        desk.fail("closed");
      } catch (Desk.Closed | IllegalArgumentException e) {
        throw new Declined(desk.take(), e);
      } finally {
        log.add("finally" + desk.take());
      }
    } catch (Declined e) {
      desk.take();
      log.add(e.getMessage() + e.getCause() + ((Desk.Closed) e.getCause()).code);
      log.add(List.of(e.getSuppressed()).toString());
    }
    try {
      Integer.parseInt("x" + desk.take());
    } catch (NumberFormatException e) {
      log.add(desk.take() + e.getMessage());
    }
    return log;
  }

  public static Object lambdas(Desk desk) {
    long base = desk.take();
    Function<Long, Function<Long, Long>> curried = x -> y -> base + x * y + desk.take();
    LongSupplier bound = desk::take;
    ToLongFunction<Desk> unbound = Desk::take;
    BiFunction<Desk, Integer, Long> named = Language::fibonacci;
    Function<Long, Square> constructor = Square::new;
    IntFunction<long[]> array = long[]::new;
    Function<Character, Long> widening = Language::widen;
    var marked = (LongSupplier & Marker & Serializable) () -> desk.take();
    List<LongSupplier> stored = List.of(bound, marked, () -> curried.apply(2L).apply(3L));
    long sum = unbound.applyAsLong(desk) + named.apply(desk, 2) + widening.apply('a');
    for (var supplier : stored) {
      sum = sum * 7 + supplier.getAsLong();
    }
    return constructor.apply(sum) + "" + array.apply(2).length + (marked instanceof Marker);
  }

  private static long widen(long value) {
    return value;
  }

  public static Object oneInterfaceWithAndWithoutWaits(Desk desk) {
    Function<Long, Long> waiting = x -> x + desk.take();
    Function<Long, Long> pure = x -> x * 2;
    return List.of(1L, 2L).stream().map(x -> twice(pure, x)).toList() + "" + twice(waiting, 1);
  }

  private static long twice(Function<Long, Long> step, long value) {
    return step.apply(step.apply(value));
  }
}
