package dev.fermata.warmup;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.Status;
import dev.fermata.memory.Scheduler;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import one.profiler.AsyncProfiler;

/**
 * Tidewell's purchase on three nodes in one thread, in virtual time: all but HTTP, sockets and RocksDB.
 * It gives the CPU time and the bytes allocated for a purchase, steadily even on a crowded machine.
 */
public final class OneThread {
  static final int ROUND = 8_000;
  static final int PER_MILLI = 4;
  static final String TERMS = "t".repeat(Integer.getInteger("terms", 16));
  static final String SUPPLIERS =
      IntStream.range(0, Integer.getInteger("suppliers", 10))
          .mapToObj(n -> "{\"name\":\"s" + n + "\",\"keyed\":true}")
          .collect(Collectors.joining(","));

  final Scheduler time = new Scheduler(1);
  final SplittableRandom random = new SplittableRandom(1);
  final WarmupCluster cluster =
      new WarmupCluster(time, loop -> (post, then) -> serve(post, loop, then), (_, logs) -> logs);
  int serial;
  int committed;

  public static void main(String[] args) throws Exception {
    var run = new OneThread();
    run.open(Path.of(args[0]));
    var clock = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    for (int round = 0; round < Integer.getInteger("rounds", 6); round++) {
      long nanos = clock.getCurrentThreadCpuTime();
      long bytes = clock.getCurrentThreadAllocatedBytes();
      run.buy();
      System.out.printf(
          "%d us, %.1f KB a purchase%n",
          (clock.getCurrentThreadCpuTime() - nanos) / 1000 / ROUND,
          (clock.getCurrentThreadAllocatedBytes() - bytes) / 1000.0 / ROUND);
    }
    var profiler = AsyncProfiler.getInstance();
    profiler.execute("start,event=cpu,interval=500us,filter");
    profiler.addThread(Thread.currentThread());
    run.buy();
    profiler.execute("stop,collapsed,total,file=" + args[1] + "/cpu.txt");
    profiler.execute("start,event=alloc,interval=64k");
    run.buy();
    profiler.execute("stop,collapsed,total,file=" + args[1] + "/alloc.txt");
    run.await();
    if (run.committed != run.serial) {
      throw new AssertionError(run.committed + " of " + run.serial + " committed");
    }
  }

  void open(Path jar) throws Exception {
    WarmupCluster.NODES.forEach(cluster::start);
    cluster.<String>ask((lane, then) -> lane.admin().bootstrap(WarmupCluster.PEERS, 6, 3, then));
    await();
    var url = "http://stubs.invalid";
    var services = Map.of("supplier", url, "credit", url, "approver", url, "auditor", url);
    var bytes = ByteString.copyFrom(Files.readAllBytes(jar));
    cluster.<Admin.Deployed>ask((lane, then) -> lane.admin().deploy(bytes, services, then));
    for (int n = 0; n < 1000; n++) {
      var id = "supply-" + n;
      var put = "{\"channel\":\"%s\",\"key\":\"%s\",\"tuple\":{},\"count\":1000000000000}";
      var body = text("{\"put\":[" + put.formatted("stock", "i" + n) + "," + put.formatted("escrow", "b" + n) + "]}");
      cluster.<Status>ask((lane, then) -> lane.clientService().transact(id, body, then));
      time.runFor(1);
    }
    await();
  }

  void buy() {
    for (int n = 1; n <= ROUND; n++) {
      var id = "po-" + ++serial;
      var input =
          text(
              "{\"buyer\":\"b" + skewed() + "\",\"lines\":[{\"item\":\"i" + skewed()
                  + "\",\"quantity\":2,\"price\":1250}],\"suppliers\":[" + SUPPLIERS
                  + "],\"minQuotes\":1,\"quoteTimeoutMs\":30000,\"approvalTimeoutMs\":86400000"
                  + (Boolean.getBoolean("reserve") ? ",\"reserve\":true}" : "}"));
      cluster.<Status>ask(
          (lane, then) -> lane.clientService().start(id, "purchase", input, "", then), _ -> follow(id));
      if (n % PER_MILLI == 0) {
        time.runFor(1);
      }
    }
  }

  void follow(String id) {
    cluster.<Status>ask(
        (lane, then) -> lane.clientService().status(id, 2_000, then),
        status -> {
          if (!status.hasEnding()) {
            follow(id);
          } else if (status.getEnding().getCommitted()) {
            committed++;
          }
        });
  }

  void serve(CallTransport.Post call, Loop caller, Consumer<CallTransport.Result> then) {
    var ref = "{\"ref\":\"" + Long.toHexString(random.nextLong()) + "\",";
    if (call.operation().equals("approve")) {
      var body = text(ref + "\"approved\":true}");
      caller.after(1, () -> then.accept(new CallTransport.Responded(202, ByteString.EMPTY)));
      time.after(
          1_000,
          () -> cluster.<Receipt>ask((lane, done) -> lane.clientService().reply(call.replyToken(), 200, body, done)));
      return;
    }
    var body =
        call.operation().equals("quote")
            ? text(ref + "\"amount\":" + random.nextInt(2000, 2500) + ",\"terms\":\"" + TERMS + "\"}")
            : text(ref + "\"ok\":true}");
    caller.after(20, () -> then.accept(new CallTransport.Responded(200, body)));
  }

  int skewed() {
    return (int) Math.pow(1000, random.nextDouble());
  }

  void await() {
    if (!time.runUntil(cluster::hasAnsweredAll, 60_000)) {
      throw new AssertionError("clients still wait");
    }
  }

  static ByteString text(String text) {
    return ByteString.copyFromUtf8(text);
  }
}
