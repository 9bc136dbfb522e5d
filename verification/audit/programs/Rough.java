package audit;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Fork;
import dev.fermata.api.Operation;
import dev.fermata.api.Retry;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Workflows that are hard on the cluster. Most wait at a gate, where the audit takes away what they
 * have matched, so that they are rewound. Each returns what it was told, and leaves two receipts.
 */
public final class Rough {
  public record Job(String name, String mode) {}

  public record Ask(String what, String text) {}

  public record Told(String ref, String text) {}

  public record Seat(String name) {}

  public record Receipt(String name) {}

  public record Bulk(String text) {}

  public record Marble(String name, int colour) {}

  public record Tick(String at) {}

  public record Touchy(String name) {
    public Touchy {
      if (name.equals("bad")) {
        throw new Error("a bad tuple");
      }
    }
  }

  static final Channels<Seat> SEATS = Channels.named("seats", Seat.class);
  static final Channels<Receipt> RECEIPTS = Channels.named("receipts", Receipt.class);
  static final Channels<Bulk> BULK = Channels.named("bulk", Bulk.class);
  static final Channels<Marble> MARBLES = Channels.named("marbles", Marble.class);
  static final Channels<Touchy> TOUCHY = Channels.named("touchy", Touchy.class);
  static final Operation<Ask, Told> ONCE = Operation.of("desk", "once", Told.class);
  static final Operation<Ask, Told> KEYED = Operation.of("desk", "keyed", Told.class).keyed();

  /** A rewind changes how many branches there are, and which of them asks the bank. Only in "paid" are quotes deeds. */
  @Workflow
  public static List<String> forks(Flow flow, Job job) {
    var early = job.mode().equals("stamped") ? flow.fork(Rough::stamp) : null;
    var names = new ArrayList<String>();
    for (var seat : flow.readAll(SEATS.at(job.name()))) {
      names.add(seat.tuple().name());
    }
    names.sort(null);
    var told = new ArrayList<String>();
    var quote = job.mode().equals("paid") ? ONCE : ONCE.question();
    var quotes = flow.forkEach(names, (branch, name) -> ask(branch, quote, "quote", name));
    Fork.Task<String> bank = branch -> once(branch, "bank", "");
    switch (job.mode()) {
      case "moved" -> told.add(names.size() == 2 ? once(flow, "bank", "") : flow.fork(bank).join());
      case "nested" -> told.add(flow.fork(branch -> branch.fork(bank).join()).join());
      case "twins" -> told.addAll(flow.forkEach(List.of(1, 2), (branch, _) -> once(branch, "twin", "")).join());
      case "stamped" -> told.add(early.join());
      case "stamped late" -> told.add(flow.fork(Rough::stamp).join());
      default -> told.add(flow.fork(bank).join());
    }
    told.addAll(quotes.join());
    told.add(gate(flow));
    return finish(flow, job, told);
  }

  /** An answer races a timer, and a service is told the winner, the time and a random number. */
  @Workflow
  public static List<String> race(Flow flow, Job job) {
    var began = flow.now();
    var early = job.mode().equals("after the match") ? flow.take(SEATS.at(job.name())) : null;
    var racers =
        flow.forkEach(
            List.of("answer", "timer"),
            (branch, racer) -> {
              if (racer.equals("answer")) {
                keyed(branch, "racer");
              } else {
                branch.sleep(Duration.ofSeconds(1));
              }
              return racer;
            });
    var seat = early == null ? flow.take(SEATS.at(job.name())) : early;
    var winner = once(flow, "winner", racers.first(1).getFirst());
    var stamp = once(flow, "stamp", began + " " + flow.random(1_000_000_000));
    return finish(flow, job, List.of(winner, stamp, gate(flow), "seat " + seat.name()));
  }

  /** After the rewind it meets a timeout as long as the sleep that it has already had. */
  @Workflow
  public static List<String> timer(Flow flow, Job job) {
    if (flow.tryTake(SEATS.at(job.name())).isPresent()) {
      flow.sleep(Duration.ofSeconds(3));
      return finish(flow, job, List.of(gate(flow), "seat old"));
    }
    var before = keyed(flow, "before 3");
    flow.take(SEATS.at("nowhere"), Duration.ofSeconds(3));
    return finish(flow, job, List.of(before, keyed(flow, "after")));
  }

  @Workflow
  public static List<String> nap(Flow flow, Job job) {
    var before = keyed(flow, "before " + job.mode());
    flow.sleep(Duration.ofSeconds(Long.parseLong(job.mode())));
    return finish(flow, job, List.of(before, keyed(flow, "after"), stamp(flow)));
  }

  /** A keyed call loses a race against a seat, and is wanted again when that seat is gone. */
  @Workflow
  public static List<String> wanted(Flow flow, Job job) {
    var sources =
        flow.forkEach(
            List.of("seat old", "agency"),
            (branch, source) -> {
              if (source.equals("agency")) {
                return keyed(branch, "agency");
              }
              branch.sleep(Duration.ofMillis(300));
              branch.take(SEATS.at(job.name()));
              return source;
            });
    return finish(flow, job, List.of(sources.first(1).getFirst(), gate(flow)));
  }

  /** It waits for a tuple that comes only when the gates open. */
  @Workflow
  public static List<String> patient(Flow flow, Job job) {
    var bank = once(flow, "bank", "");
    var gate = flow.fork(branch -> gate(branch));
    var seat = flow.take(SEATS.at(job.name()));
    return finish(flow, job, List.of(bank, gate.join(), "seat " + seat.name()));
  }

  @Workflow
  public static List<String> webhook(Flow flow, Job job) {
    var operation = KEYED.within(Duration.ofSeconds(4)).onCancel("withdrawn");
    return finish(flow, job, List.of(ask(flow, operation, "hook " + job.mode(), "")));
  }

  @Workflow
  public static List<String> fails(Flow flow, Job job) {
    finish(flow, job, List.of());
    switch (job.mode()) {
      case "exception" -> throw new IllegalStateException("on purpose");
      case "error" -> throw new Error("on purpose");
      case "internal" -> throw new InternalError("on purpose");
      case "memory" -> throw new OutOfMemoryError("on purpose");
      case "linkage" -> throw new NoClassDefFoundError("on purpose");
      case "assertion" -> throw new AssertionError("on purpose");
      case "recursion" -> depth(0);
      case "branch" -> flow.fork(Rough::throwInBranch).join();
      case "tuple" -> flow.tryTake(TOUCHY.at("all"));
      default -> {
        var options = new Operation.Options("GET ", Retry.standard(), "", false);
        var operation = new Operation<Ask, Told>("desk2", "keyed", Told.class, true, Duration.ofSeconds(2), options);
        flow.call(operation, new Ask("bad method", ""));
      }
    }
    throw flow.abort("survived");
  }

  /** Holds a large tuple and a large answer across a wait, and stores a half of each. */
  @Workflow
  public static List<String> large(Flow flow, Job job) {
    var text = flow.take(BULK.at(job.name())).text();
    var answer = flow.call(KEYED, new Ask("large", text));
    var gate = gate(flow);
    int half = text.length() / 2;
    flow.put(BULK.at(job.name()), new Bulk(text.substring(0, half) + answer.text().substring(half)));
    return finish(flow, job, List.of(gate));
  }

  @Workflow
  public static List<String> tally(Flow flow, Job job) {
    long count = flow.count(MARBLES.at("jar").where(Marble::colour, Integer.parseInt(job.mode())));
    return finish(flow, job, List.of("count " + count));
  }

  @Workflow
  public static List<String> parent(Flow flow, Job job) {
    var told = job.mode().equals("gated") ? List.of(gate(flow)) : List.<String>of();
    for (int child = 0; child < 5; child++) {
      flow.startAfterCommit("child", new Job(job.name() + "/" + child, ""));
    }
    flow.callAfterCommit(KEYED, new Ask("deed", ""));
    return finish(flow, job, told);
  }

  /** Also what the consumer runs. */
  @Workflow
  public static void child(Flow flow, Job job) {
    once(flow, "pay", job.name());
    finish(flow, job, List.of());
  }

  @Workflow
  public static void tick(Flow flow, Tick tick) {
    child(flow, new Job("tick " + tick.at(), ""));
  }

  private static String throwInBranch(Flow branch) {
    branch.sleep(Duration.ofMillis(100));
    throw new InternalError("on purpose");
  }

  private static int depth(int level) {
    return level < 0 ? 0 : depth(level + 1) + 1;
  }

  private static String stamp(Flow flow) {
    return once(flow, "stamp", flow.now() + " " + flow.random(1_000_000_000));
  }

  private static String once(Flow flow, String what, String text) {
    return ask(flow, ONCE, what, text);
  }

  private static String keyed(Flow flow, String what) {
    return ask(flow, KEYED, what, "");
  }

  private static String gate(Flow flow) {
    return ask(flow, KEYED.question(), "gate", "");
  }

  private static String ask(Flow flow, Operation<Ask, Told> operation, String what, String text) {
    try {
      return what + ":" + text + "=" + flow.call(operation, new Ask(what, text)).ref();
    } catch (CallFailed e) {
      return what + ":" + text + "=" + e.kind();
    }
  }

  private static List<String> finish(Flow flow, Job job, List<String> told) {
    int key = Math.floorMod(job.name().hashCode(), 32);
    flow.put(RECEIPTS.at("a" + key), new Receipt(job.name()));
    flow.put(RECEIPTS.at("b" + key), new Receipt(job.name()));
    return told;
  }
}
