import com.google.protobuf.ByteString;
import dev.fermata.core.schema.*;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Pause;
import dev.fermata.core.workflow.Program;
import java.lang.management.ManagementFactory;
import one.profiler.AsyncProfiler;

/**
 * Runs programs on the interpreter alone, and prints the thread's CPU time, the bytes allocated, and
 * a hash of the events and intents. Arguments: tidewell.jar, classics.jar, a regex of cases, and
 * perhaps a folder for profiles.
 */
record Case(String name, Program program, String type, String input, boolean reloads) {}

static final ByteString QUOTE = utf8("{\"amount\":120,\"ref\":\"q-1234567\",\"terms\":\"0123456789abcdef\"}");
static final ByteString RATING = utf8("{\"ok\":true,\"ref\":\"c-1234567\"}");
static final ByteString VERDICT = utf8("{\"approved\":true,\"ref\":\"a-1234567\"}");
static final com.sun.management.ThreadMXBean THREADS = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
final Found.Builder sentences = Found.newBuilder();
boolean hashes;
int hash;
int claims;

void main(String[] args) throws Exception {
  var tidewell = Program.load(ByteString.copyFrom(Files.readAllBytes(Path.of(args[0]))));
  var classics = Program.load(ByteString.copyFrom(Files.readAllBytes(Path.of(args[1]))));
  for (int i = 0; i < 300; i++) {
    sentences.addRowsBuilder().setCount(1).setTuple(utf8("{\"text\":\"the fox w" + i % 70 + " has seen v" + i + "\"}"));
  }
  for (var each : List.of(
      new Case("purchase", tidewell, "purchase", purchase(10, 1, 0, 0), false),
      new Case("3-suppliers", tidewell, "purchase", purchase(3, 1, 0, 0), false),
      new Case("18-suppliers", tidewell, "purchase", purchase(18, 1, 0, 0), false),
      new Case("2000-suppliers", tidewell, "purchase", purchase(2000, 1, 0, 0), false),
      new Case("8-lines", tidewell, "purchase", purchase(10, 8, 0, 0), false),
      new Case("reloaded", tidewell, "purchase", purchase(10, 1, 0, 0), true),
      new Case("40000-rounds", tidewell, "purchase", purchase(10, 1, 40_000, 0), false),
      new Case("10-resumes", tidewell, "purchase", purchase(10, 1, 10_000, 1_000), true),
      new Case("philosophers", classics, "dine", "{\"helpings\":20,\"seats\":15}", false),
      new Case("bag", classics, "countPrimes", "{\"below\":20000,\"workers\":8}", false),
      new Case("pipeline", classics, "indexWords", "{\"book\":\"b\"}", false))) {
    if (each.name().matches(args[2])) {
      measure(each, args.length > 3 ? args[3] : null);
    }
  }
}

void measure(Case each, String profiles) throws Exception {
  var start = Start.newBuilder().setWorkflow("po-1234567").setType(each.type()).setInput(utf8(each.input()));
  var history = History.newBuilder().setStart(start.setSecret(utf8("sixteen bytes..."))).build();
  hashes = true;
  hash = 0;
  run(each, history);
  hashes = false;
  double micros = Double.MAX_VALUE, kilobytes = 0;
  for (int round = Integer.getInteger("rounds", 8); round > 0; round--) {
    long time = THREADS.getCurrentThreadCpuTime(), bytes = THREADS.getCurrentThreadAllocatedBytes();
    int runs = repeat(each, history, 500);
    micros = Math.min(micros, (THREADS.getCurrentThreadCpuTime() - time) / 1e3 / runs);
    kilobytes = (THREADS.getCurrentThreadAllocatedBytes() - bytes) / 1e3 / runs;
  }
  System.out.printf("%-16s %10.1f us %10.1f KB  %08x%n", each.name(), micros, kilobytes, hash);
  if (profiles != null) {
    var profiler = AsyncProfiler.getInstance();
    profiler.execute("start,event=cpu,interval=250us,filter");
    profiler.addThread(Thread.currentThread());
    int runs = repeat(each, history, 2000);
    profiler.execute("stop,collapsed,total,file=" + profiles + "/cpu.txt");
    profiler.execute("start,event=alloc,interval=64k");
    for (int i = 0; i < runs; i++) {
      run(each, history);
    }
    profiler.execute("stop,collapsed,total,file=" + profiles + "/alloc.txt");
    Files.writeString(Path.of(profiles, "purchases"), "" + runs);
  }
}

int repeat(Case each, History history, int millis) {
  int runs = 0;
  for (long end = System.nanoTime() + millis * 1_000_000L; System.nanoTime() < end; runs++) {
    run(each, history);
  }
  return runs;
}

/** Calls are answered together, but for the approver, who comes last. Timers fire one at a time. */
void run(Case each, History first) {
  var execution = Execution.resume(each.program(), first);
  var stored = each.reloads() ? first.toBuilder() : null;
  var open = new ArrayDeque<Intent>();
  while (true) {
    var pause = execution.run(1_000);
    if (pause instanceof Pause.Reading(var find)) {
      var exact = find.getPattern().getExact();
      execution.found(exact.isEmpty() ? sentences.build() : Found.newBuilder().addRows(Row.newBuilder().setTuple(exact).setCount(1_000_000)).build());
      continue;
    }
    if (execution.needsCheck() || pause instanceof Pause.Returned) {
      claims += execution.claims().size();
      execution.checked();
    }
    var progress = execution.drain();
    if (hashes) {
      hash = 31 * hash + progress.getSegment().getEvents().hashCode();
      progress.getIntentsList().forEach(it -> hash = 31 * hash + it.toByteString().hashCode());
    }
    if (pause instanceof Pause.Returned) {
      return;
    } else if (pause instanceof Pause.Aborted) {
      throw new AssertionError(pause);
    }
    for (var intent : progress.getIntentsList()) {
      if (intent.getKind() != Intent.Kind.MEMO) {
        open.add(intent);
      }
    }
    if (stored != null) {
      var segment = progress.getSegment();
      stored.addSegments(segment).setUntil(segment.getFrom() + segment.getCount()).addAllFacts(progress.getFactsList());
      if (progress.hasCheckpoint()) {
        stored.setCheckpoint(progress.getCheckpoint()).clearSegments();
      }
    }
    if (pause instanceof Pause.Waiting) {
      if (stored != null) {
        open.forEach(it -> stored.addOpenCalls(it.getCall()));
        execution = Execution.resume(each.program(), stored.build());
        stored.clearOpenCalls();
      }
      boolean alone = open.size() == 1;
      for (int left = open.peek().getKind() == Intent.Kind.TIMER ? 1 : open.size(); left > 0; left--) {
        var call = open.remove();
        if (!alone && call.getService().equals("approver")) {
          open.add(call);
          continue;
        }
        var answer = answerTo(call);
        execution.answer(answer);
        if (stored != null) {
          stored.addAnswers(answer);
        }
      }
    }
  }
}

Answer answerTo(Intent call) {
  var answer = Answer.newBuilder().setCall(call.getCall());
  return switch (call.getService()) {
    case "" -> answer.setKind(Answer.Kind.TIMED_OUT).build();
    case "supplier" -> answer.setBody(QUOTE).build();
    case "approver" -> answer.setBody(VERDICT).build();
    default -> answer.setBody(RATING).build();
  };
}

String purchase(int suppliers, int lines, int rounds, int reportEvery) {
  return """
      {"approvalTimeoutMs":600000,"buyer":"buyer-17","lines":[%s],"minQuotes":1,"quoteTimeoutMs":60000,\
      "reportEvery":%d,"rounds":%d,"suppliers":[%s]}"""
      .formatted(list(lines, "{\"item\":\"item-%d\",\"price\":100,\"quantity\":2}"), reportEvery, rounds,
          list(suppliers, "{\"keyed\":true,\"name\":\"supplier-%d\"}"));
}

String list(int items, String form) {
  return IntStream.range(0, items).mapToObj(form::formatted).collect(Collectors.joining(","));
}

static ByteString utf8(String text) {
  return ByteString.copyFromUtf8(text);
}
