import com.sun.net.httpserver.HttpServer;
import dev.fermata.client.Client;
import dev.fermata.client.Condition;
import dev.fermata.client.Filter;
import dev.fermata.core.workflow.Program;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.*;
import java.util.concurrent.*;

/**
 * Times progress, labels, endings and retries. Compile both files against cli/target/lib.
 *
 * <pre>Inbox URL OFFICE_PORT park FROM UNTIL | lists | parts</pre>
 */
public final class Inbox {
  static final HttpClient HTTP = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  static final Map<String, CompletableFuture<String>> ARRIVALS = new ConcurrentHashMap<>();
  static final Set<String> PAYABLE = ConcurrentHashMap.newKeySet();
  static final Map<String, List<Double>> TIMES = new LinkedHashMap<>();
  static String url;
  static Client client;

  public static void main(String[] args) throws Exception {
    url = args[0];
    client = Client.of(List.of(url));
    switch (args[2]) {
      case "park" -> park(args[1], Integer.parseInt(args[3]), Integer.parseInt(args[4]));
      case "lists" -> lists();
      default -> parts(Integer.parseInt(args[1]));
    }
    System.exit(0);
  }

  static void park(String port, int from, int until) throws Exception {
    var jar = Program.pack(List.of(Parked.class)).toByteArray();
    client.admin().deploy(jar, Map.of("office", "http://127.0.0.1:" + port));
    var window = new Semaphore(1_500);
    long began = System.nanoTime();
    for (int n = from; n < until; n++) {
      window.acquire();
      client.async().start("po-" + n, "park", new Parked.Number(n)).thenRun(window::release);
      if (n % 50_000 == 0) System.out.printf("%d after %d s%n", n, (System.nanoTime() - began) / 1_000_000_000);
    }
    window.acquire(1_500);
  }

  static void lists() throws Exception {
    var queries =
        List.of(
            "label.approver=a#",
            "label.buyer=b#",
            "label.region=r0&label.approver=a#",
            "label.region=r0&label.size=s1&label.approver=a#",
            "label.approver=a#&label.buyer=b#",
            "label.region=r0&label.currency=c1",
            "type=park");
    for (int i = 0; i < 1_000; i++) get(queries.get(i % 4).replace("#", "" + i % 101));
    for (var query : queries) {
      var first = get(query.replace("#", "0"));
      var name = "%s (%d rows, %s)".formatted(query, first.split("\"id\":").length - 1, first.contains("\"next\":null") ? "all" : "more");
      for (int i = 0; i < 200; i++) {
        var one = query.replace("#", "" + i % 101);
        time(name, () -> get(one));
      }
    }
    for (int i = 0; i < 200; i++) {
      var filter = Filter.running().withLabel("approver", "a" + i % 101);
      var id = "po-" + i % 10;
      time("an inbox in Java", () -> client.workflows(filter, 50, null));
      time("progress in Java", () -> client.status(id).progress(Parked.Stage.class).orElseThrow());
    }
    report();
  }

  static void parts(int port) throws Exception {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    var office = HttpServer.create(new InetSocketAddress("127.0.0.1", port), 0);
    office.createContext("/", call -> {
      var id = call.getRequestHeaders().getFirst("Fermata-Workflow");
      var path = call.getRequestURI().getPath();
      call.getRequestBody().readAllBytes();
      call.sendResponseHeaders(path.equals("/ask") ? 202 : path.equals("/pay") && !PAYABLE.contains(id) ? 503 : 200, 2);
      call.getResponseBody().write("{}".getBytes());
      call.close();
      arrival(id + path).complete(call.getRequestHeaders().getFirst("Fermata-Reply-Token"));
    });
    office.start();
    var ids = new ArrayList<String>();
    for (int i = 0; i < 400; i++) ids.add(client.start("probe-" + UUID.randomUUID(), "probe", new Parked.Number(i)).id());
    for (var id : ids) {
      var reply = HttpRequest.newBuilder(URI.create(url + "/v1/replies/" + arrival(id + "/ask").join()));
      time("from an answer until its progress is read", () -> {
        HTTP.send(reply.POST(HttpRequest.BodyPublishers.ofString("{}")).build(), BodyHandlers.discarding());
        while (client.status(id).progress(Parked.Stage.class).isEmpty()) {}
        return 0;
      });
    }
    for (var id : ids) while (client.status(id).paused() == null) Thread.sleep(50);
    for (var id : ids.subList(0, 200)) {
      PAYABLE.add(id);
      time("from a retry until the commit", () -> {
        client.admin().retry(id, null);
        return client.result(id, Void.class);
      });
      time("from there until its named child's onEnd", () -> arrival("child-" + id + "/ended").join());
    }
    for (var id : ids.subList(200, 400)) {
      time("from a cancel by label until onEnd", () -> {
        client.cancel(id, Condition.labelled("probe", id));
        return arrival(id + "/ended").join();
      });
    }
    report();
  }

  static CompletableFuture<String> arrival(String name) {
    return ARRIVALS.computeIfAbsent(name, _ -> new CompletableFuture<>());
  }

  static String get(String query) throws Exception {
    var request = HttpRequest.newBuilder(URI.create(url + "/v1/workflows?state=running&" + query)).build();
    var body = HTTP.send(request, BodyHandlers.ofString()).body();
    if (!body.contains("\"silent\":[]")) System.out.println("Incomplete: " + query);
    return body;
  }

  static void time(String name, Callable<?> task) throws Exception {
    long began = System.nanoTime();
    task.call();
    TIMES.computeIfAbsent(name, _ -> new ArrayList<>()).add((System.nanoTime() - began) / 1e6);
  }

  static void report() {
    TIMES.forEach((name, all) -> {
      Collections.sort(all);
      System.out.printf("p50 %6.1f  p99 %6.1f ms  %s%n", all.get(all.size() / 2), all.get(all.size() * 99 / 100), name);
    });
  }
}
