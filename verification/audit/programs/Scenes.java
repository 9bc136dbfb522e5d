package audit;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;

/** The workflows of the scenes. Most wait at a gate, which the audit opens when all is set. */
public final class Scenes {
  public record Job(String key, String mode) {}

  public record Ask(String what, String text) {}

  public record Told(String text) {}

  public record Unit() {}

  public record Count(int number) {}

  public record Name(String name) {}

  static final class Quiet extends RuntimeException {
    Quiet() {
      super("quiet", null, false, false);
    }
  }

  static final Channels<Unit> STOCK = Channels.named("stock", Unit.class);
  static final Channels<Count> COUNTERS = Channels.named("counters", Count.class);
  static final Channels<Name> SOLD = Channels.named("sold", Name.class);
  static final Channels<Name> SEATS = Channels.named("seats", Name.class);
  static final Operation<Ask, Told> ONCE = Operation.of("desk", "once", Told.class);
  static final Operation<Ask, Told> KEYED = Operation.of("desk", "keyed", Told.class).keyed();

  /** Moves a unit of stock to the key that `mode` names. */
  @Workflow
  public static String buy(Flow flow, Job job) {
    if (flow.tryTake(STOCK.at(job.key())).isEmpty()) {
      throw flow.abort("sold-out");
    }
    flow.put(SOLD.at(job.mode()), new Name(flow.id()));
    return keyed(flow, "gate", "");
  }

  @Workflow
  public static int increment(Flow flow, Job job) {
    int number = flow.take(COUNTERS.at(job.key())).number();
    keyed(flow, "gate", "");
    flow.put(COUNTERS.at(job.key()), new Count(number + 1));
    return number;
  }

  /** Pays the price that it has read, so it is in conflict if that changes while it waits at its gate. */
  @Workflow
  public static void paysThePrice(Flow flow, Job job) {
    flow.call(ONCE, new Ask("pay", "" + flow.read(COUNTERS.at(job.key())).number()));
    ask(flow, "gate", "");
    flow.put(SOLD.at(job.key()), new Name(flow.id()));
  }

  /** Its input, its answer, its own memory or its computing is large. */
  @Workflow
  public static int heavy(Flow flow, Job job) {
    var held = job.mode().equals("hoard") ? noise(600_000) : new byte[0];
    int work = job.mode().equals("busy") ? noise(3_000_000)[0] : 0;
    int length = work + keyed(flow, job.mode().equals("answer") ? "large" : "small", "").length();
    flow.sleep(Duration.ofSeconds(3));
    flow.put(SOLD.at(job.key()), new Name(flow.id()));
    return length + held.length + job.mode().length();
  }

  /** Changes no tuple, and would end otherwise if it ran again. */
  @Workflow
  public static long idle(Flow flow, Job job) {
    flow.sleep(Duration.ofMillis(flow.random(300)));
    if (!job.mode().equals("blind")) {
      flow.tryRead(STOCK.at(job.key()));
    }
    if (job.mode().equals("abort")) {
      throw flow.abort("no " + flow.random(1_000_000_000));
    }
    return flow.random(1_000_000_000);
  }

  @Workflow(readOnly = true)
  public static long report(Flow flow, Job job) {
    return idle(flow, job);
  }

  /** Makes 40,000 matches while it holds something, and tells a service its digest before and after a gate. */
  @Workflow
  public static String history(Flow flow, Job job) {
    var joiner = new StringJoiner(",");
    var held = noise(job.mode().startsWith("bytes ") ? Integer.parseInt(job.mode().substring(6)) : 0);
    long digest = 0;
    for (int round = 0; round < 40_000; round++) {
      digest = digest * 31 + flow.read(COUNTERS.at(job.key())).number() + round;
      if (round % 1000 == 0) {
        joiner.add(Long.toString(digest + flow.random(1000)));
      }
    }
    keyed(flow, "gate", joiner + " " + Arrays.hashCode(held));
    return joiner + " " + Arrays.hashCode(held);
  }

  /** Each of its answers is the same in Java, whether or not the wait saved and restored what it holds. */
  @Workflow
  public static List<Boolean> resumed(Flow flow, Job job) {
    var quiet = new Quiet();
    var causeless = new IllegalStateException("none", null);
    var name = SEATS.at("x").name();
    var timeout = KEYED.timeout();
    for (int round = 0; round < 3000; round++) {
      flow.read(COUNTERS.at(job.key()));
    }
    keyed(flow, "gate", "");
    quiet.addSuppressed(new IllegalStateException());
    boolean refusesCause = false;
    try {
      causeless.initCause(quiet);
    } catch (IllegalStateException expected) {
      refusesCause = true;
    }
    return List.of(quiet.getSuppressed().length == 0, refusesCause, name == SEATS.at("x").name(), timeout == KEYED.timeout());
  }

  /** Pays for each seat with a random number in the request. The audit adds a seat at the front. */
  @Workflow
  public static void pays(Flow flow, Job job) {
    var began = flow.now() + " " + flow.random(1_000_000_000);
    var names = new ArrayList<String>();
    for (var seat : flow.readAll(SEATS.at(job.key()))) {
      names.add(seat.tuple().name());
    }
    names.sort(null);
    var indexes = new ArrayList<Integer>();
    var paths = new ArrayList<List<String>>();
    for (var name : names) {
      indexes.add(indexes.size());
      paths.add(new ArrayList<>(Collections.nCopies(50, "same")));
      paths.getLast().add(name);
    }
    switch (job.mode()) {
      case "plain items" -> flow.forkEach(names, (branch, name) -> branch.call(ONCE, new Ask("pay " + name, began))).join();
      case "items" -> flow.forkEach(names, Scenes::pay).join();
      case "indexes" -> flow.forkEach(indexes, (branch, index) -> pay(branch, names.get(index))).join();
      case "deep items" -> flow.forkEach(paths, (branch, path) -> pay(branch, path.getLast())).join();
      default -> {
        for (var name : names) {
          pay(flow, name);
        }
      }
    }
    ask(flow, "gate", "");
  }

  /** The branch that wins first asks about a seat, which the audit then replaces by one whose answer is slow. */
  @Workflow
  public static void races(Flow flow, Job job) {
    var seat = flow.read(SEATS.at(job.key())).name();
    var racers =
        flow.forkEach(
            List.of("answer", "rival"),
            (branch, racer) -> {
              if (racer.equals("answer")) {
                ask(branch, seat.equals("slow") ? "slow" : "small", seat);
                ask(branch, "small", "approval");
              } else if (job.mode().equals("race of calls")) {
                ask(branch, "slow at first", "");
              } else {
                branch.sleep(Duration.ofSeconds(4));
              }
              return racer;
            });
    flow.call(ONCE, new Ask("winner", racers.first(1).getFirst()));
    ask(flow, "gate", "");
  }

  @Workflow
  public static String asks(Flow flow, Job job) {
    try {
      return flow.call(Operation.of("desk", job.key(), Told.class), new Ask(job.mode(), "")).text();
    } catch (CallFailed e) {
      return e.kind() + " " + e.status() + " " + e.body() + " " + e.headers();
    }
  }

  private static String pay(Flow flow, String name) {
    return flow.call(ONCE, new Ask("pay " + name, flow.now() + " " + flow.random(1_000_000_000))).text();
  }

  private static byte[] noise(int length) {
    var bytes = new byte[length];
    long state = length;
    for (int index = 0; index < length; index++) {
      state = state * 6364136223846793005L + 1442695040888963407L;
      bytes[index] = (byte) (state >>> 56);
    }
    return bytes;
  }

  private static String ask(Flow flow, String what, String text) {
    return flow.call(KEYED.question(), new Ask(what, text)).text();
  }

  private static String keyed(Flow flow, String what, String text) {
    return flow.call(KEYED, new Ask(what, text)).text();
  }
}
