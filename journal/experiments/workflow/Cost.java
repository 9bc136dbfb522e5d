import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import dev.fermata.core.schema.*;
import dev.fermata.core.workflow.*;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.stream.*;

/**
 * What the interpreter alone costs, in one thread's CPU time. Run it from the repository's root,
 * after a build, with core and its libraries on the class path.
 */
public class Cost {
  static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  static final ByteString ANSWER =
      text("{'ref':'q-123456-s12','amount':2750,'terms':'net 30','ok':true,'approved':true}");

  /** A space with a million copies of one tuple, or else with endless different ones. */
  static boolean allDifferent;

  static int hops;

  public static void main(String[] arguments) throws Exception {
    var tidewell = load("examples/tidewell/target/tidewell.jar");
    var classics = load("examples/classics/target/classics.jar");
    purchases(tidewell, 3);
    purchases(tidewell, 18);
    for (int rounds : new int[] {400_000, 40_000, 400_000}) {
      history(tidewell, purchase(18, rounds), rounds + " rounds");
    }
    for (boolean different : new boolean[] {false, true}) {
      allDifferent = different;
      var input = "{'gated':true,'key':'k','matches':40000}";
      history(classics, start("drain", input), "40000 takes, all different: " + different);
    }
  }

  static void purchases(Program program, int suppliers) {
    var start = purchase(suppliers, 0);
    long nanos = best(8, () -> IntStream.range(0, 10_000).forEach(_ -> finish(program, start)));
    long before = heap();
    var parked =
        Stream.generate(() -> park(program, start, new ArrayList<>())).limit(10_000).toList();
    System.out.printf(
        "%d suppliers: %.1f us, %d bytes parked%n",
        suppliers, nanos / 1e7, (heap() - before) / parked.size());
  }

  static void history(Program program, Start start, String name) {
    var appends = new ArrayList<Progress>();
    long run =
        best(
            3,
            () -> {
              appends.clear();
              hops = 0;
              park(program, start, appends);
            });
    var latest = History.newBuilder().setStart(start);
    var whole = latest.clone();
    for (var append : appends) {
      var segment = append.getSegment();
      whole.addSegments(segment).setUntil(segment.getFrom() + segment.getCount());
      latest.addSegments(segment).setUntil(whole.getUntil());
      if (append.hasCheckpoint()) {
        latest.setCheckpoint(append.getCheckpoint()).clearSegments();
      }
    }
    System.out.printf(
        "%s: run %d ms, %d hops, %d events, %d appends of %d bytes in all, checkpoint %d bytes, resume %.2f ms (%d events), from zero %d ms%n",
        name,
        run / 1_000_000,
        hops,
        whole.getUntil(),
        appends.size(),
        appends.stream().mapToLong(Progress::getSerializedSize).sum(),
        latest.getCheckpoint().getState().size(),
        best(50, () -> Execution.resume(program, latest.build()).run(1)) / 1e6,
        Execution.resume(program, latest.build()).replayed(),
        best(3, () -> Execution.resume(program, whole.build()).run(1)) / 1_000_000);
  }

  static Execution park(Program program, Start start, List<Progress> appends) {
    var execution = Execution.resume(program, History.newBuilder().setStart(start).build());
    settle(execution, appends);
    execution.claims();
    appends.add(execution.drain());
    return execution;
  }

  static void finish(Program program, Start start) {
    var appends = new ArrayList<Progress>();
    var execution = park(program, start, appends);
    for (var call : appends.getFirst().getIntentsList()) {
      execution.answer(Answer.newBuilder().setCall(call.getCall()).setBody(ANSWER).build());
      settle(execution, appends);
    }
    if (!(execution.run(1) instanceof Pause.Returned)) {
      throw new AssertionError(execution.run(1));
    }
    execution.claims();
    execution.drain();
  }

  static void settle(Execution execution, List<Progress> appends) {
    while (true) {
      switch (execution.run(1)) {
        case Pause.Looking(var find) -> execution.found(page(find));
        case Pause.Yielded _ -> appends.add(execution.drain());
        default -> {
          return;
        }
      }
    }
  }

  static Found page(Find find) {
    hops++;
    var page = Found.newBuilder();
    if (!allDifferent) {
      var tuple =
          find.getPattern().getExact().isEmpty()
              ? text("{'number':1}")
              : find.getPattern().getExact();
      return page.addRows(Row.newBuilder().setTuple(tuple).setCount(1_000_000)).build();
    }
    long from = find.getAfter().isEmpty() ? 0 : Long.parseLong(find.getAfter().toStringUtf8());
    long to = from + Math.min(find.getCopies(), 1_000);
    LongStream.range(from, to)
        .forEach(n -> page.addRowsBuilder().setTuple(text("{'number':" + n + "}")).setCount(1));
    return page.setNext(text("" + to)).build();
  }

  static Start purchase(int suppliers, int rounds) {
    var all =
        IntStream.range(0, suppliers)
            .mapToObj(i -> "{'keyed':" + (i % 2 == 0) + ",'name':'s" + i + "'}");
    return start(
        "purchase",
        """
        {'approvalTimeoutMs':86400000,'buyer':'b3','lines':[{'item':'i7','price':1250,'quantity':2},\
        {'item':'i9','price':500,'quantity':1}],'minQuotes':1,'quoteTimeoutMs':30000,'rounds':%d,'suppliers':[%s]}"""
            .formatted(rounds, all.collect(Collectors.joining(","))));
  }

  static Start start(String type, String input) {
    return Start.newBuilder()
        .setWorkflow("po-12345")
        .setType(type)
        .setInput(text(input))
        .setSecret(text("0123456789abcdef"))
        .build();
  }

  static long best(int times, Runnable work) {
    long best = Long.MAX_VALUE;
    for (int i = 0; i < times; i++) {
      long before = THREADS.getCurrentThreadCpuTime();
      work.run();
      best = Math.min(best, THREADS.getCurrentThreadCpuTime() - before);
    }
    return best;
  }

  static long heap() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  static Program load(String jar) throws Exception {
    return Program.load(ByteString.copyFrom(Files.readAllBytes(Path.of(jar))));
  }

  static ByteString text(String json) {
    return ByteString.copyFromUtf8(json.replace('\'', '"'));
  }
}
