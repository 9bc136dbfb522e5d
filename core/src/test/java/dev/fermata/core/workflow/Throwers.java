package dev.fermata.core.workflow;

import static dev.fermata.core.workflow.SharedTypes.A;
import static dev.fermata.core.workflow.SharedTypes.ECHO;
import static java.util.Objects.requireNonNull;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.core.workflow.SharedTypes.Item;
import dev.fermata.core.workflow.SharedTypes.None;
import java.io.IOException;
import java.util.AbstractList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Programs that throw something, in each place where the interpreter calls their code. */
final class Throwers {
  /** How many kinds of throwable {@link #raise} knows. */
  static final int KINDS = 7;

  /** Refuses itself with the throwable of that kind, unless the kind is negative. */
  record Picky(int n) {
    Picky {
      if (n >= 0) {
        raise(n);
      }
    }
  }

  /** Nothing can be asked of it. */
  static final class Hostile extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    @Override
    public String getMessage() {
      throw new Hostile();
    }

    @Override
    public StackTraceElement[] getStackTrace() {
      throw new InternalError("no trace");
    }
  }

  static final class FalseShortage extends OutOfMemoryError {
    private static final long serialVersionUID = 1;
  }

  static final class Key {
    int kind = -1;

    @Override
    public int hashCode() {
      return new Picky(kind).n();
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return this == other;
    }
  }

  /** Only a restore compares the bound of its view, which throws once that has no price. */
  static final class Book {
    final Map<String, Integer> prices = new HashMap<>(Map.of("acme", 10, "bolt", 12));
    final TreeMap<String, String> offers =
        new TreeMap<>(Comparator.comparing(name -> requireNonNull(prices.get(name))));
    final SortedMap<String, String> cheap = offers.headMap("bolt");
  }

  private Throwers() {}

  private static void raise(int kind) {
    Throwers.<RuntimeException>sneak(
        switch (kind) {
          case 0 -> new Error("plain");
          case 1 -> new InternalError("unreachable");
          case 2 -> new AssertionError("asserted");
          case 3 -> new IOException("checked");
          case 4 -> new IllegalStateException("ordinary");
          case 5 -> new FalseShortage();
          default -> new Hostile();
        });
  }

  @SuppressWarnings("unchecked") // That is the purpose. Kotlin does it all the time.
  private static <T extends Throwable> void sneak(Throwable thrown) throws T {
    throw (T) thrown;
  }

  private static Set<Key> armed(int kind) {
    var key = new Key();
    var keys = new HashSet<>(List.of(key));
    key.kind = kind;
    return keys;
  }

  private static void waitUntilACheckpoint(Flow flow) {
    var nothing = flow.privateChannel(Item.class);
    for (int i = 0; i < 1_100; i++) {
      flow.tryTake(nothing);
    }
  }

  @Workflow
  static void inTheRoot(Flow flow, Item kind) {
    raise(kind.n());
  }

  @Workflow
  static void inABranch(Flow flow, Item kind) {
    flow.spawn(_ -> raise(kind.n())).join();
  }

  @Workflow
  static int inAJoin(Flow flow, Item kind) {
    return flow.fork(_ -> armed(kind.n())).join().size();
  }

  @Workflow
  static List<Integer> inTheResult(Flow flow, Item kind) {
    return new AbstractList<>() {
      @Override
      public Integer get(int index) {
        return new Picky(kind.n()).n();
      }

      @Override
      public int size() {
        return 1;
      }
    };
  }

  @Workflow
  static void inTheInput(Flow flow, Picky input) {}

  @Workflow
  static int inATuple(Flow flow, None none) {
    return flow.take(Channels.named("picky", Picky.class).at("k")).n();
  }

  @Workflow
  static int inASave(Flow flow, Item kind) {
    var keys = armed(kind.n());
    waitUntilACheckpoint(flow);
    return keys.size();
  }

  @Workflow
  static long draws(Flow flow, None none) {
    return flow.random(10);
  }

  @Workflow
  static int inARestore(Flow flow, None none) {
    var book = new Book();
    book.offers.put("acme", "monday");
    book.prices.remove("bolt");
    waitUntilACheckpoint(flow);
    int echoed = flow.call(ECHO, flow.take(A)).n();
    book.prices.put("bolt", 12);
    return echoed + book.cheap.size();
  }
}
