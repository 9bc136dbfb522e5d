package mixed;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** The workflows of mixed_load.py. Each holds much in one way, and books one sale at its end. */
public final class MixedLoad {
  public record Job(String key, int bytes, long dueMillis, String text) {}

  public record Doc(String text) {}

  public record Coin(String kind) {}

  public record Receipt(String workflow) {}

  private static final Operation<Doc, Doc> FETCH = Operation.of("docs", "fetch", Doc.class);
  private static final Operation<Doc, Doc> STORE = Operation.of("docs", "store", Doc.class);
  private static final Channels<Doc> DOCS = Channels.named("docs", Doc.class);
  private static final Channels<Doc> CRUMBS = Channels.named("crumbs", Doc.class);
  private static final Channels<Doc> GATES = Channels.named("gates", Doc.class);
  private static final Channels<Coin> COINS = Channels.named("coins", Coin.class);
  private static final Channels<Receipt> RECEIPTS = Channels.named("receipts", Receipt.class);

  private MixedLoad() {}

  @Workflow
  public static int buy(Flow flow, Job job) {
    flow.read(GATES.at("go"));
    return book(flow, job, job.bytes());
  }

  /** Waits with a claim on a large tuple. */
  @Workflow
  public static int review(Flow flow, Job job) {
    var doc = flow.take(DOCS.at(flow.id()));
    flow.read(GATES.at("go"));
    return book(flow, job, doc.text().length());
  }

  /** Has a large input, and is due together with the others. */
  @Workflow
  public static int due(Flow flow, Job job) {
    var left = Duration.between(flow.now(), Instant.ofEpochMilli(job.dueMillis()));
    if (left.isPositive()) {
      flow.sleep(left);
    }
    return book(flow, job, job.text().length());
  }

  @Workflow
  public static int hoard(Flow flow, Job job) {
    var kept = new byte[job.bytes()];
    flow.read(GATES.at("go"));
    flow.count(DOCS.at(job.key()));
    return book(flow, job, 0) + kept.length;
  }

  @Workflow
  public static int fetch(Flow flow, Job job) {
    return book(flow, job, callSeven(flow, FETCH, 0));
  }

  @Workflow
  public static int upload(Flow flow, Job job) {
    callSeven(flow, STORE, job.bytes());
    return book(flow, job, job.bytes());
  }

  @Workflow
  public static int split(Flow flow, Job job) {
    flow.read(GATES.at("go"));
    for (int i = 0; i < 4; i++) {
      flow.startAfterCommit("due", new Job(job.key(), 0, 0, "x".repeat(job.bytes())));
    }
    return book(flow, job, job.bytes());
  }

  @Workflow
  public static int bulk(Flow flow, Job job) {
    flow.read(GATES.at("go"));
    for (int i = 0; i < 7; i++) {
      flow.put(DOCS.at(flow.id()), new Doc(i + "x".repeat(job.bytes())));
    }
    return book(flow, job, job.bytes());
  }

  /** Puts many small tuples, which take far more of the heap than their bytes. */
  @Workflow
  public static int crumbs(Flow flow, Job job) {
    flow.read(GATES.at("go"));
    for (int i = 0; i < job.bytes(); i++) {
      flow.put(CRUMBS.at(flow.id()), new Doc(String.valueOf(i)));
    }
    return book(flow, job, job.bytes());
  }

  @Workflow
  public static String render(Flow flow, Job job) {
    flow.read(GATES.at("go"));
    return "x".repeat(book(flow, job, job.bytes()));
  }

  /** Returns the length of the shortest answer. */
  private static int callSeven(Flow flow, Operation<Doc, Doc> operation, int bytes) {
    List<Integer> numbers = new ArrayList<>();
    for (int i = 0; i < 7; i++) {
      numbers.add(i);
    }
    var lengths =
        flow.forkEach(
            numbers,
            (branch, i) ->
                branch.call(operation.keyed(), new Doc(i + "x".repeat(bytes))).text().length());
    int shortest = Integer.MAX_VALUE;
    for (int length : lengths.join()) {
      shortest = Math.min(shortest, length);
    }
    return shortest;
  }

  private static int book(Flow flow, Job job, int result) {
    flow.take(COINS.at(job.key()));
    flow.put(RECEIPTS.at(job.key()), new Receipt(flow.id()));
    return result;
  }
}
