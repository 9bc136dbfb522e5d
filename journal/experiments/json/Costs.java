import com.google.protobuf.ByteString;
import dev.fermata.client.Status;
import dev.fermata.client.json.JsonValues;
import dev.fermata.core.schema.*;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.workflow.binding.*;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;

/** One thread's time and garbage for JSON, small and large: java -cp 'cli/target/lib/*' Costs.java */
public class Costs {
  record Quote(String ref, long amount, String terms) {}
  record Line(String item, int quantity, long price) {}
  record Order(String order, List<Line> lines) {}

  static Object kept;

  static void time(String name, Callable<Object> work) throws Exception {
    var thread = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    double best = 1e18, bytes = 0;
    for (int round = 0, n = 4; round < 9; round++, n = (int) Math.max(4, 6e7 / best)) {
      long cpu = thread.getCurrentThreadCpuTime(), heap = thread.getCurrentThreadAllocatedBytes();
      for (int i = 0; i < n; i++) kept = work.call();
      best = Math.min(best, (thread.getCurrentThreadCpuTime() - cpu) / (double) n);
      bytes = (thread.getCurrentThreadAllocatedBytes() - heap) / (double) n;
    }
    System.out.printf("%-28s %9.2f us %9.2f KB%n", name, best / 1e3, bytes / 1e3);
  }

  static Callable<Object> call(String type, String name, Object... arguments) throws Exception {
    var method = Arrays.stream(Class.forName("dev.fermata." + type).getDeclaredMethods()).filter(it -> it.getName().equals(name)).findFirst().get();
    method.setAccessible(true);
    return () -> method.invoke(null, arguments);
  }

  static ByteString json(String text) { return ByteString.copyFromUtf8(text.replace('\'', '"')); }

  public static void main(String[] none) throws Exception {
    for (int size : new int[] {16, 4096}) {
      var quote = json("{'ref':'q-17','amount':1250,'terms':'" + "x".repeat(size) + "'}");
      time("read a quote of " + size, () -> Decoder.ANSWER.decode(quote, Quote.class));
    }
    for (int size : new int[] {3, 5000}) {
      var order = new Order("po-17", IntStream.range(0, size).mapToObj(i -> new Line("i" + i, 2, 1250)).toList());
      var text = Encoder.encode(order);
      var start = json("{'type':'t','input':" + text.toStringUtf8() + "}");
      var status = dev.fermata.core.schema.Status.newBuilder().setWorkflow("po-17").setEnding(Ending.newBuilder().setCommitted(true).setResult(text)).build();
      var document = call("node.gateway.Documents", "status", status);
      var sent = ((ByteString) document.call()).toByteArray();
      var rows = order.lines.stream().map(it -> Row.newBuilder().setKey("k").setCount(1).setTuple(Encoder.encode(it)).build()).toList();
      var puts = json("{'put':" + rows.stream().map(it -> "{'channel':'c','key':'k','tuple':" + it.getTuple().toStringUtf8() + "}").toList() + "}");
      time("read lines " + size, () -> Decoder.INPUT.decode(text, Order.class));
      time("write lines " + size, () -> Encoder.encode(order));
      time("a start's body " + size, call("node.gateway.ClientRoutes$StartForm", "of", start));
      time("a transaction " + size, call("core.workflow.Transaction", "parse", puts));
      time("a status " + size, document);
      time("a page " + size, call("node.gateway.Documents", "reading", new Snapshots.Reading(Position.getDefaultInstance(), List.of(rows), null)));
      time("the client's result " + size, () -> JsonValues.fromJson(JsonValues.parse(sent), Status.class).result(Order.class));
    }
  }
}
