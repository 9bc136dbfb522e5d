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
import toy.host.ToyHost;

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
      long apply(ToyHost host, long value) {
        return value + host.take();
      }
    },
    KEEP;

    long apply(ToyHost host, long value) {
      return value;
    }
  }

  interface Greeter {
    default String greet(ToyHost host) {
      Supplier<String> later = () -> name(host) + host.take();
      return later.get();
    }

    private String name(ToyHost host) {
      return host.echo("hello");
    }
  }

  static class Base implements Greeter {
    transient long total;

    long add(ToyHost host) {
      return total += host.take();
    }
  }

  static final class Sub extends Base {
    @Override
    long add(ToyHost host) {
      return super.add(host) * 2 + super.add(host);
    }

    final class Inner {
      long peek(ToyHost host) {
        return host.take() + total;
      }
    }
  }

  record Resource(ToyHost host, List<String> log, String name) implements AutoCloseable {
    @Override
    public void close() {
      log.add(name + host.take());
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

  public static Object loops(ToyHost host) {
    long sum = 0;
    outer:
    for (int i = 0; i < 4; i++) {
      int j = 0;
      do {
        if (host.take() % 5 == 0) {
          continue outer;
        }
        sum = sum * 31 + i * host.take();
      } while (++j < 2);
    }
    for (int weight : new int[] {3, 500, 7}) {
      sum += weight * host.take();
    }
    return sum;
  }

  public static Object primitives(ToyHost host) {
    byte b = -3;
    short s = 3000;
    char c = '\ud800';
    float f = 1.5f;
    double d = -0.0;
    boolean yes = true;
    String nothing = null;
    double[][] grid = {{1, 2}, {3}};
    char[] letters = {'a', 'é'};
    grid[1][0] += f * host.take() + d * host.take();
    String half = host.echo("" + c);
    return "" + b + s + (int) half.charAt(0) + f + d + yes + nothing + grid[1][0] + letters[1];
  }

  public static Object recursion(ToyHost host) {
    return fibonacci(host, 5);
  }

  private static long fibonacci(ToyHost host, int n) {
    return n < 2 ? host.take() : fibonacci(host, n - 1) + fibonacci(host, n - 2);
  }

  public static Object constructorArguments(ToyHost host) {
    var doubled = new Doubled(host.take());
    var pair = new Pair(new Square(host.take()), host.take() > 5 ? new Square(host.take()) : null);
    var guarded =
        new Square(
            switch ((int) host.take() % 1) {
              case 0 -> {
                try {
                  host.fail("no");
                  yield 1;
                } catch (ToyHost.Closed e) {
                  yield host.take();
                }
              }
              default -> 2;
            });
    return new StringBuilder(host.echo("=")).append(doubled).append(pair) + "" + guarded;
  }

  public static Object switchPatterns(ToyHost host) {
    return area(host, new Pair(new Square(2), new Pair(new Square(90), new Square(4))))
        + switch (host.echo("b")) {
          case "a" -> 1;
          case "b" -> host.take();
          default -> 3;
        };
  }

  private static long area(ToyHost host, Shape shape) {
    return switch (shape) {
      case Square(long side) when side > host.take() -> side;
      case Square square -> square.side() * host.take();
      case Pair(var left, var right) -> area(host, left) + area(host, right);
    };
  }

  public static Object inheritance(ToyHost host) {
    var sub = new Sub();
    Base base = host.take() > 0 ? sub : new Base();
    long sum = base.add(host) + sub.new Inner().peek(host);
    for (Op op : Op.values()) {
      sum =
          switch (op) {
            case ADD -> op.apply(host, sum);
            case KEEP -> op.apply(host, sum) + host.take();
          };
    }
    return sum + base.greet(host);
  }

  public static Object exceptions(ToyHost host) {
    List<String> log = new ArrayList<>();
    try (var a = new Resource(host, log, "a");
        var b = new Resource(host, log, "b")) {
      try {
        host.fail("closed");
      } catch (ToyHost.Closed | IllegalArgumentException e) {
        throw new Declined(host.take(), e);
      } finally {
        log.add("finally" + host.take());
      }
    } catch (Declined e) {
      host.take();
      log.add(e.getMessage() + e.getCause() + ((ToyHost.Closed) e.getCause()).code);
      log.add(List.of(e.getSuppressed()).toString());
    }
    try {
      Integer.parseInt("x" + host.take());
    } catch (NumberFormatException e) {
      log.add(host.take() + e.getMessage());
    }
    return log;
  }

  public static Object lambdas(ToyHost host) {
    long base = host.take();
    Function<Long, Function<Long, Long>> curried = x -> y -> base + x * y + host.take();
    LongSupplier bound = host::take;
    ToLongFunction<ToyHost> unbound = ToyHost::take;
    BiFunction<ToyHost, Integer, Long> named = Language::fibonacci;
    Function<Long, Square> constructor = Square::new;
    IntFunction<long[]> array = long[]::new;
    Function<Character, Long> widening = Language::widen;
    var marked = (LongSupplier & Marker & Serializable) () -> host.take();
    List<LongSupplier> stored = List.of(bound, marked, () -> curried.apply(2L).apply(3L));
    long sum = unbound.applyAsLong(host) + named.apply(host, 2) + widening.apply('a');
    for (var supplier : stored) {
      sum = sum * 7 + supplier.getAsLong();
    }
    return constructor.apply(sum) + "" + array.apply(2).length + (marked instanceof Marker);
  }

  private static long widen(long value) {
    return value;
  }

  public static Object oneInterfaceWithAndWithoutWaits(ToyHost host) {
    Function<Long, Long> waiting = x -> x + host.take();
    Function<Long, Long> pure = x -> x * 2;
    return List.of(1L, 2L).stream().map(x -> twice(pure, x)).toList() + "" + twice(waiting, 1);
  }

  private static long twice(Function<Long, Long> step, long value) {
    return step.apply(step.apply(value));
  }
}
