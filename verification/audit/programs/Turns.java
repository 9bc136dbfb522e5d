package audit;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Http;
import dev.fermata.api.Operation;
import dev.fermata.api.SkipsMalformed;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Workflows whose world turns under them: by a commit just before their start, a rewind, or a migration to VERSION 1. */
public final class Turns {
  static final int VERSION = 0;

  public record Job(String key, String mode) {}

  public record Ask(String what, String text) {}

  public record Told(String text) {}

  public record Text(@Http.Body String text) {}

  public record Name(String name) {}

  public record Order(String name, String status, long changed, int version) {}

  @SkipsMalformed
  public record Amount(int cents) {
    public Amount {
      if (VERSION == 0 && cents > 100) {
        throw new IllegalArgumentException("too much");
      }
    }
  }

  static final Channels<Name> SEATS = Channels.named("seats", Name.class);
  static final Channels<Name> SIGNS = Channels.named("signs", Name.class);
  static final Channels<Job> DONE = Channels.named("done", Job.class);
  static final Channels<Order> ORDERS = Channels.named("orders", Order.class);
  static final Channels<Amount> AMOUNTS = Channels.named("amounts", Amount.class);
  static final Operation<Ask, Told> ONCE = Operation.of("desk", "once", Told.class).onCancel("withdrawn");
  static final Operation<Ask, Told> KEYED = Operation.of("desk", "keyed", Told.class).keyed();

  /** A seat was put, and acknowledged, before this was started. */
  @Workflow
  public static String follows(Flow flow, Job job) {
    if (job.mode().startsWith("parent of ")) {
      flow.put(SEATS.at(job.key()), new Name("a"));
      return flow.startAfterCommit("follows", new Job(job.key(), job.mode().substring(10)));
    }
    var names = names(flow, job);
    switch (job.mode()) {
      case "tell" -> keyed(flow, "saw", "" + names.size());
      case "quotes" -> {
        var quotes = flow.privateChannel(Told.class);
        var askers = flow.forkEach(names, (branch, name) -> {
          branch.put(quotes, new Told(keyed(branch, "quote", name)));
          return name;
        });
        boolean isQuoted = flow.take(quotes, Duration.ofSeconds(3)).isPresent();
        askers.cancel();
        return isQuoted ? "saw 1" : "no quote in 3 s";
      }
      default -> {
        if (names.isEmpty()) {
          throw flow.abort("saw 0");
        }
      }
    }
    return "saw " + names.size();
  }

  @Workflow
  public static String timers(Flow flow, Job job) {
    var names = names(flow, job);
    for (var name : names) {
      if (job.mode().equals("loop")) {
        sleepAndPay(flow, name);
      } else {
        flow.fork(branch -> sleepAndPay(branch, name)).join();
      }
    }
    return ask(flow, "gate", "");
  }

  @Workflow
  public static String otherWay(Flow flow, Job job) {
    if (names(flow, job).contains("b")) {
      ask(flow, "first way", "" + flow.now().toEpochMilli());
      ask(flow, "gate", "");
      return "0";
    }
    return "" + flow.now().toEpochMilli();
  }

  @Workflow
  public static String changedItem(Flow flow, Job job) {
    var orders = new ArrayList<Order>();
    for (var copies : flow.readAll(ORDERS.at(job.key()))) {
      orders.add(copies.tuple());
    }
    if (job.mode().equals("sorted")) {
      orders.sort((one, other) -> one.name().compareTo(other.name()));
    }
    var draws = flow.forkEach(orders, (branch, order) -> new Ask("pay " + order.name(), "" + branch.random(1_000_000_000))).join();
    for (var draw : draws) {
      flow.call(ONCE, draw);
    }
    return ask(flow, "gate", "");
  }

  /** Three workers share a queue of approvers, and two approvals are enough. */
  @Workflow
  public static String approvals(Flow flow, Job job) {
    var queue = flow.privateChannel(Name.class);
    var approved = flow.privateChannel(Told.class);
    for (var name : names(flow, job)) {
      flow.put(queue, new Name(name));
    }
    var workers = flow.forkEach(List.of("x", "y", "z"), (branch, worker) -> {
      var name = branch.take(queue).name();
      branch.put(approved, new Told(ask(branch, name.equals("a") ? "hold" : "small", name)));
      return worker;
    });
    flow.take(approved, 2);
    workers.cancel();
    return ask(flow, "gate", "");
  }

  @Workflow
  public static String watched(Flow flow, Job job) {
    var watcher = flow.fork(branch -> {
      branch.read(SIGNS.at(job.key()));
      throw branch.abort("withdrawn");
    });
    if (flow.tryTake(SEATS.at(job.key())).isEmpty()) {
      ask(flow, "hold", "back order");
    }
    watcher.cancel();
    return ask(flow, "gate", "");
  }

  /** One transaction moves the permit between its two reads. */
  @Workflow
  public static String torn(Flow flow, Job job) {
    var payment = flow.fork(branch -> branch.call(ONCE, new Ask("hold", "payment")).text());
    boolean isHere = flow.tryRead(SIGNS.at(job.key())).isPresent();
    ask(flow, "gate", "");
    if (!isHere && flow.tryRead(SEATS.at(job.key() + "-far")).isEmpty()) {
      payment.cancel();
      flow.sleep(Duration.ofSeconds(2));
      return "no permit";
    }
    return payment.join();
  }

  @Workflow
  public static List<Long> clock(Flow flow, Job job) {
    var times = new ArrayList<Long>();
    for (int round = 0; round < 3; round++) {
      times.add(flow.now().toEpochMilli());
      tree(flow, 9);
      flow.sleep(Duration.ofSeconds(2));
    }
    return times;
  }

  /** Each mode is changed in another way by VERSION 1. */
  @Workflow
  public static String mended(Flow flow, Job job) {
    boolean isPlain = names(flow, job).contains("b");
    switch (job.mode()) {
      case "timeout" -> flow.call(KEYED.within(Duration.ofSeconds(VERSION == 0 ? 25 : 86_400)), new Ask("gate", ""));
      case "open-call" -> {
        var charge = flow.fork(branch -> branch.call(ONCE, new Ask("hold", VERSION == 1 && !isPlain ? "80" : "100")));
        flow.sleep(Duration.ofSeconds(1));
        ask(flow, "gate", "");
        // A second look that contradicts the first makes the next call wait for a rewind.
        ask(flow, isPlain ? "small" : "rewound", "" + names(flow, job));
        charge.join();
      }
      case "old-call" -> flow.call(ONCE, new Ask("gate", "" + VERSION));
      case "cancelled-call" -> {
        var charge = flow.fork(branch -> branch.call(ONCE, new Ask("hold", "charge " + VERSION)));
        flow.sleep(Duration.ofSeconds(1));
        if (isPlain) {
          charge.cancel();
        } else {
          try {
            charge.join();
          } catch (CallFailed e) {
            return e.kind().name();
          }
        }
      }
      case "draws" -> {
        long gift = isPlain ? 0 : flow.random(1000);
        flow.call(ONCE, new Ask("pay", flow.random(1_000_000_000) + " " + flow.now()));
        var own = flow.privateChannel(Name.class);
        for (int round = 0; round < 1500; round++) {
          flow.put(own, new Name("" + gift));
          flow.take(own);
        }
      }
      case "answer" -> {
        var watcher = flow.fork(branch -> branch.read(SIGNS.at(job.key())));
        ask(flow, "gate", "");
        if (VERSION == 1) {
          throw new IllegalStateException("the answer does not fit");
        }
        watcher.cancel();
      }
      case "take" -> {
        if (VERSION == 0) {
          flow.tryTake(SIGNS.at(job.key()), 3);
        } else {
          flow.take(SIGNS.at(job.key()), 3);
        }
      }
      case "malformed" -> {
        int found = flow.takeAll(AMOUNTS.at(job.key())).size();
        ask(flow, "gate", "");
        return VERSION + " found " + found;
      }
      default -> {}
    }
    if (!List.of("timeout", "open-call", "old-call", "answer").contains(job.mode())) {
      ask(flow, "gate", "");
    }
    return "version " + VERSION;
  }

  @Workflow
  public static void forwards(Flow flow, Job job) {
    flow.put(DONE.at(job.key()), job);
  }

  @Workflow
  public static void refuses(Flow flow, Name name) {
    keyed(flow, "attempt", name.name());
    throw flow.abort("no");
  }

  @Workflow
  public static void accepts(Flow flow, Name name) {
    flow.put(SIGNS.at("accepted"), name);
  }

  @Workflow
  public static void lingers(Flow flow, Job job) {
    keyed(flow, "began", "");
    flow.sleep(Duration.ofSeconds(5));
  }

  @Workflow
  public static String fetches(Flow flow, Job job) {
    try {
      return flow.call(Operation.of("desk", "text", Text.class), new Ask("latin", job.mode())).text();
    } catch (CallFailed e) {
      return e.kind().name();
    }
  }

  /** It has twenty suspended branches: one at the gate, and the others until a sign is put. */
  @Workflow
  public static int wide(Flow flow, Job job) {
    var items = new ArrayList<String>();
    for (int index = 0; index < 20; index++) {
      items.add("s" + index);
    }
    var all = flow.forkEach(items, (branch, item) ->
        item.equals("s19") ? ask(branch, "gate", "") : branch.read(SIGNS.at(job.key()).where(Name::name, item)).name()).join();
    flow.put(SEATS.at(job.key()), new Name(all.getLast()));
    return all.size();
  }

  private static void tree(Flow flow, int depth) {
    flow.now();
    if (depth > 1) {
      tree(flow, depth - 1);
      tree(flow, depth - 1);
    }
  }

  private static String sleepAndPay(Flow flow, String name) {
    flow.sleep(Duration.ofSeconds(4));
    return flow.call(ONCE, new Ask("pay " + name, "")).text();
  }

  private static List<String> names(Flow flow, Job job) {
    var names = new ArrayList<String>();
    for (var seat : flow.readAll(SEATS.at(job.key()))) {
      names.add(seat.tuple().name());
    }
    names.sort(null);
    return names;
  }

  private static String ask(Flow flow, String what, String text) {
    return flow.call(KEYED.question(), new Ask(what, text)).text();
  }

  private static String keyed(Flow flow, String what, String text) {
    return flow.call(KEYED, new Ask(what, text)).text();
  }
}
